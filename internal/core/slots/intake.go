package slots

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Opening a claim's slot begins all the work that the claim will cost. So an operator that has more than it can do opens only a few
// between one Tick and the next, and the rest wait here, in a queue for each seat. Votes, notices and updates pass them by, and
// the lateness of the answers tells the seats to slow down.

const (
	// openEach is how many records' slots are opened for one Tick. All that they lead to takes some milliseconds.
	openEach = 256
	// openEvery is how often that many are opened while the operator is pressed.
	openEvery = 100 * time.Millisecond
)

// intake is the bundles that have been taken, and whose slots are yet to be opened.
type intake struct {
	lines     [roster.MaxSeats]intakeLine
	signers   map[record.Digest]roster.Set // of those that wait, by root
	opened    int                          // records, since renewedAt
	renewedAt time.Duration
	turn      int // the served of the line that went last
}

type intakeLine struct {
	waiting []arrival
	served  int // records, but for the time in which it had nothing waiting
	// unseconded is at most how many of the lane's slots fewer than five are known to have.
	unseconded int
	// unshared is set while too many of its slots are not known to be with a quorum.
	unshared bool
	pausedAt time.Duration // the last review that found it paused
}

// An arrival is a bundle, or the number with which to answer one, or both.
type arrival struct {
	bundle *cert.Bundle
	load   lanes.Load
	number uint64
	at     time.Duration
}

// enqueue has a seat's arrival dealt with in its turn, which may be at once. Answers keep the order of the bundles.
func (t *Table) enqueue(seat int, a arrival) {
	in := &t.intake
	line := &in.lines[seat]
	if a.bundle != nil && a.load.Cost[lanes.Claims] == 0 {
		t.unpack(a.bundle)
		a.bundle = nil
	}
	if len(line.waiting) == 0 {
		line.served = max(line.served, in.turn)
		if a.bundle == nil || in.opened < openEach && len(in.signers) == 0 && !t.paused(seat) {
			t.serve(seat, a)
			return
		}
	}
	a.at = t.Now
	line.waiting = append(line.waiting, a)
	if a.bundle != nil {
		in.signers[a.bundle.Root()] = in.signers[a.bundle.Root()].With(seat)
		t.Lanes[seat].Queue(a.load, 1)
		t.Desk.Expect(a.bundle.Records)
	}
}

// paused reports whether a lane must wait for others to vote in its slots. An operator cannot let go of a slot once it has voted, so
// this bounds what a liar can leave it with, by bundles that it shows to nobody else.
func (t *Table) paused(seat int) bool {
	line := &t.intake.lines[seat]
	return line.unshared || line.unseconded > lanes.MaxUnseconded(t.Rules())
}

// intakeDelay returns how long a bundle has waited for no reason but that this operator is behind. Its signer may not know of that,
// if liars answer in this operator's place, so a claim can wait here for longer than its pledge would keep a thief waiting.
func (t *Table) intakeDelay() (longest time.Duration) {
	for seat := range t.intake.lines {
		line := &t.intake.lines[seat]
		if t.paused(seat) {
			line.pausedAt = t.Now
		}
		if len(line.waiting) > 0 {
			longest = max(longest, t.Now-max(line.waiting[0].at, line.pausedAt))
		}
	}
	return min(longest, wire.NoticeLife/2)
}

// recountIntake takes the number of each lane's slots that fewer than five are known to have, and fewer than a quorum. The first
// bound is not enough, since the liars and this operator are five. If more lanes exceed the second than there can be liars, an honest
// operator is behind or away. None waits then, or each operator could be waiting for slots that the others will not open.
func (t *Table) recountIntake(unseconded, inquorate [roster.MaxSeats]int) {
	var over roster.Set
	for seat, count := range inquorate {
		if count > 2*lanes.MaxUnseconded(t.Rules()) {
			over = over.With(seat)
		}
	}
	for seat := range t.intake.lines {
		line := &t.intake.lines[seat]
		line.unseconded, line.unshared = unseconded[seat], over.Has(seat) && over.Len() <= t.Size.Liars()
	}
}

// serveIntake opens the next few bundles, those of the lanes that have had least first, and returns when to go on.
func (t *Table) serveIntake() (wake time.Duration) {
	in := &t.intake
	if !t.Pressed || t.Now >= in.renewedAt+openEvery {
		in.opened, in.renewedAt = 0, t.Now
	}
	for {
		next := -1
		for seat := range int(t.Size) {
			line := &in.lines[seat]
			if len(line.waiting) > 0 && (next < 0 || line.served < in.lines[next].served) && (!t.paused(seat) || t.Lanes[seat].Suspect(t.Now)) {
				next = seat
			}
		}
		switch {
		case next < 0:
			return world.Never
		case in.opened >= openEach && t.Pressed:
			return in.renewedAt + openEvery
		case in.opened >= openEach:
			return t.Now + 1
		}
		a := t.dequeue(next)
		if a.bundle != nil && t.Lanes[next].Suspect(t.Now) && !t.vouched(t.bundles.missing[a.bundle.Root()]) {
			a.bundle = nil
		}
		t.serve(next, a)
	}
}

func (t *Table) dequeue(seat int) arrival {
	in := &t.intake
	line := &in.lines[seat]
	a := line.waiting[0]
	line.waiting[0], line.waiting = arrival{}, line.waiting[1:]
	if a.bundle != nil {
		t.Lanes[seat].Queue(a.load, -1)
		root := a.bundle.Root()
		in.signers[root] = in.signers[root].Without(seat)
		if in.signers[root] == 0 {
			delete(in.signers, root)
		}
	}
	return a
}

func (t *Table) serve(seat int, a arrival) {
	if a.bundle != nil {
		in, count := &t.intake, len(a.bundle.Records)
		line := &in.lines[seat]
		in.turn = line.served
		in.opened += count
		line.served += count
		line.unseconded += count
		t.unpack(a.bundle)
	}
	if a.number != 0 {
		t.checks.queue.Push(turn{seat, lanes.Claims}, check{answers: a.number}, 0)
	}
}

// clearIntake drops all that a seat has waiting.
func (t *Table) clearIntake(seat int) {
	for len(t.intake.lines[seat].waiting) > 0 {
		t.dequeue(seat)
	}
}
