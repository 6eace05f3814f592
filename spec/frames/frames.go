// Package frames models one operator's write-ahead log, as internal/core/signer writes it and internal/core/node trims and reads it.
//
// The other models take it that an operator which restarts or resumes remembers all that still binds it. This one checks that. It has
// no peers: the log may decide, count or drop what the operator has said at any time.
package frames

import (
	"slices"

	"github.com/ark-registry/ark/spec/search"
)

// Forgotten says that the operator takes part, and does not know of something that it has said and that still binds it.
const Forgotten search.Verdict = "forgotten"

const (
	maxFrames = 6
	maxHeight = 3
)

// Notes are some of the things that a frame can hold.
type notes uint8

const (
	mark    notes = 1 << iota // of an update that is merely good
	receipt                   // that shows the mark
	winners                   // of one block
	done                      // in a report
	vote                      // for a block on a chain that can never be decided
	block                     // that one, as the last that the operator has prepared

	spoken = receipt | winners | done | vote // A frame with one of these has a batch.
)

type frame struct {
	holds  notes
	height uint8 // that the log had, by the signer's word
}

type state struct {
	frames          [maxFrames]frame // The ones that have been deleted are empty.
	written         uint8
	filling         notes // the next frame
	height, givenUp uint8 // as the signer has them

	inSession        bool
	stopped          bool  // It has found frames missing, and leaves the rest to package epochs.
	knows            notes // in this session
	executed, ledger uint8 // the heights that its executor and its checkpoint have reached

	// The fields from here on are the model's record of what has happened, which no restart takes back.
	said     notes // The receipt is here only while the log may count it.
	wonAt    uint8 // the height of the winners
	doneAt   uint8 // that of the block which holds the done, or 0
	lostTail bool  // The newest frame has gone from under the running operator.
}

// A model is a world, and the rule that has been removed from it, if any.
type model struct {
	world
	without string
}

// keeps reports whether a rule is in force.
func (m *model) keeps(rule string) bool { return m.without != rule }

func (m *model) Start() state { return state{inSession: true} }

type next = func(state, search.Step)

func step(verb, object string) search.Step {
	return search.Step{Actor: "the operator", Verb: verb, Object: object}
}

func (m *model) Steps(s state, to next) {
	if s.stopped {
		return
	}
	if s.inSession {
		m.speak(s, to)
		m.follow(s, to)
	} else if s.filling == 0 {
		m.resume(s, to)
	}
	if t := s; s.filling != 0 && s.written < maxFrames {
		t.write()
		to(t, step("writes", "a frame"))
	}
	m.suffer(s, to)
}

// speak generates the steps in which the operator signs whatever the world allows. A mark that it holds is not stored
// again.
func (m *model) speak(s state, to next) {
	queue := func(n notes, object string) {
		if t := s; m.notes&n != 0 && (s.said|s.filling)&n&spoken == 0 {
			t.filling, t.knows = s.filling|n&^(s.knows&mark), s.knows|n
			if n == winners {
				t.wonAt = s.executed
			}
			to(t, step("queues", object))
		}
	}
	queue(mark|receipt, "a receipt")
	queue(done, "its done")
	queue(vote|block, "a vote on a dead fork")
	if s.executed > s.ledger {
		queue(winners, "the winners of the last block")
	}
}

func (s *state) write() {
	if s.inSession {
		s.height = s.executed
	}
	s.frames[s.written] = frame{s.filling, s.height}
	s.written, s.said, s.filling = s.written+1, s.said|s.filling&spoken, 0
}

// follow generates a session's other steps: a block, a checkpoint, and its end.
func (m *model) follow(s state, to next) {
	if t := s; s.executed < maxHeight {
		t.executed++
		to(t, step("executes", "a block"))
	}
	if t := s; s.ledger < s.executed && s.written < maxFrames {
		t.ledger++
		m.land(&t)
		to(t, step("reaches", "a checkpoint, and trims"))
	}
	if s.inSession, s.knows = false, 0; m.keeps("session: at its end the signer is told the log's height") {
		s.height = s.executed
	}
	to(s, step("ends", "its session"))
}

// land gives up the frames that the ledger's checkpoint has made needless, and deletes those that the one before it gave up.
func (m *model) land(s *state) {
	if (s.said|s.filling)&receipt == 0 {
		s.knows &^= mark | receipt
	}
	if m.keeps("trim: the last block prepared is noted again") {
		s.filling |= s.knows & block
	}
	floor, sought := s.written, s.knows&(mark|receipt)&^s.filling // Each of those keeps the newest frame that holds it.
	for serial, f := range slices.Backward(s.frames[:s.written]) {
		if f.holds&sought != 0 || f.holds&done != 0 && !s.ledgerHasDone() || f.holds&spoken != 0 && f.height >= s.ledger {
			floor, sought = uint8(serial), sought&^f.holds
		}
	}
	s.write()
	clear(s.frames[:s.givenUp])
	s.givenUp = floor
}

func (s *state) ledgerHasDone() bool { return s.doneAt != 0 && s.doneAt <= s.ledger }

// resume begins a session without a restart, from the ledger's checkpoint or any later one.
func (m *model) resume(s state, to next) {
	s.stopped = s.lostTail && m.keeps("resume: the last frame read is the last that was written")
	if m.keeps("resume: what was given up is kept again") {
		s.givenUp = 0
	}
	for ; s.ledger <= maxHeight; s.ledger++ {
		to(m.begin(s), step("resumes from", "a checkpoint"))
	}
}

// begin starts a session from the frames and the ledger.
func (m *model) begin(s state) state {
	s.inSession, s.executed, s.knows = true, s.ledger, 0
	for _, f := range s.frames {
		s.knows |= f.holds
	}
	if s.ledgerHasDone() && m.keeps("resume: its done is read from the checkpoint too") {
		s.knows |= done
	}
	return s
}

// suffer generates the steps that the log and the machine impose on the operator.
func (m *model) suffer(s state, to next) {
	if t := s; s.said&receipt != 0 {
		t.said &^= receipt
		to(t, search.Step{Actor: "the log", Verb: "drops", Object: "the receipt"})
	}
	if t := s; s.said&done != 0 && s.doneAt == 0 {
		t.doneAt = s.executed + 1
		to(t, search.Step{Actor: "the log", Verb: "takes", Object: "the done"})
	}
	if s.lostTail { // A restart would now be one on an old disk.
		return
	}
	if t := s; m.losesFiles && s.written > 0 {
		t.frames[s.written-1], t.lostTail = frame{}, true
		to(t, step("loses", "its newest frame"))
	}
	s.filling, s.givenUp = 0, 0
	to(m.begin(s), step("is", "restarted"))
}

// Judge compares what the operator knows with what binds it.
func (m *model) Judge(s *state) search.Verdict {
	binds := s.said & done
	if s.said&receipt != 0 {
		binds |= mark
	}
	if s.said&vote != 0 {
		binds |= block
	}
	if s.wonAt > s.ledger {
		binds |= s.said & winners
	}
	if s.inSession && !s.stopped && binds&^s.knows != 0 {
		return Forgotten
	}
	return search.Holds
}

// Reduce has nothing to drop.
func (m *model) Reduce(*state) {}

// Goal always holds, since this model is only about safety.
func (m *model) Goal(*state) bool { return true }
