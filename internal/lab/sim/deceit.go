package sim

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/members"
)

// This file checks what operators do with the forgeries of retired keys.
//
// An operator that knows which keys have retired must believe nothing that they sign, whatever happens to its data
// directory. The changes of roster are stored apart from that.
//
// One that has lost the changes too, or was away while they were made, cannot tell until it hears of them. It may be
// deceived meanwhile, and what it then signs makes it one of the four liars until its key is replaced. But once it has
// heard, it must give up all that it was told, and recover by itself.

// A belief is how far one machine can be, or has been, misled by retired keys.
type belief struct {
	exposed   bool // it has lost or missed changes of roster, and has not spoken in a true epoch since
	heard     bool // it has had a turn since it learned of them
	onForgery bool // its ledger is at a forged checkpoint
	deceived  bool // it has been, or it has spoken on the word of retired keys, since it was exposed
	tainted   bool // it has ever so spoken
}

// noteForgery records a checkpoint that retired keys have made up, or one that follows from such a checkpoint.
func (r *referee) noteForgery(s *wire.Snapshot) {
	k := &s.Checkpoint.Checkpoint
	r.forgeries, r.forgedStates[k.Digest()] = append(r.forgeries, s), must(executor.Restore(k, s.ExecutorState, nil))
}

func (r *referee) isForged(k *cert.CertifiedCheckpoint) bool {
	return len(r.forgedStates) > 0 && k != nil && r.forgedStates[k.Digest()] != nil
}

// isUnwary reports whether an honest machine's roster is so old that the adversary holds more than four of its keys.
func (m *machine) isUnwary() bool {
	return m.exposed && m.node != nil && !m.lies && m.adversary.seatsIn(m.verifier.Roster()).Len() > m.size.Liars()
}

// isMisled reports whether what a machine says may rest on a forgery by retired keys. After it hears of the true
// rosters, it is given one turn to correct itself.
func (m *machine) isMisled() bool { return m.onForgery || m.exposed && !m.heard }

func (r *referee) isOnTrueChain(m *machine) bool {
	version := min(m.verifier.Roster().Version(), r.roster().Version())
	return m.verifier.RosterAt(version).Record.Digest() == r.rosters[version-1].Record.Digest()
}

// changes returns the true changes of roster, as far as any honest machine has their certificates.
func (r *referee) changes() (longest []*cert.Certified) {
	for _, m := range r.machines {
		if !m.lies && m.verifier != nil && m.verifier.Roster().Version() > uint64(len(longest))+1 && r.isOnTrueChain(m) {
			longest = m.verifier.Changes(0)
		}
	}
	return longest
}

// loseRosters leaves an operator with an old copy of the changes of roster, or none, and perhaps without its data too.
func (w *world) loseRosters() {
	m, changes := w.anyone(), w.referee.changes()
	known := 0 // It does not start without a roster that seats it.
	for known < len(changes) && w.referee.rosters[known].Operators[m.seat].Key != m.public {
		known++
	}
	if w.adversary.signers(uint64(known+1)) == nil || !w.canSpare(m.seat) {
		return
	}
	known = oneOf(w, known, known, known, known+w.IntN(len(changes)-known))
	disk := oneOf(w, faultfs.NewMemory(), faultfs.NewMemory(), m.disk.Clone())
	must(0, members.SaveRosters(disk, changes[:known]))
	w.note("changes of roster lost", m)
	m.replaceDisk(disk)
	w.expose(m)
}

// expose lets only the adversary reach an operator for a while.
func (w *world) expose(m *machine) {
	m.exposed = true
	w.network.isolate(m.seat)
	w.after(time.Second+w.upTo(2*time.Second), w.network.heal)
}

// judgeFetch checks a checkpoint whose pages an operator asks for.
func (r *referee) judgeFetch(m *machine, k *cert.Checkpoint) {
	if r.forgedStates[k.Digest()] != nil && !m.lies && !m.exposed {
		r.violate("%v fetches a checkpoint that retired keys have forged, though it has known of their retirement", m)
	}
}

// followForgery notes whether a machine's ledger is at a forged checkpoint, and keeps one that the machine has reached by executing the log.
func (r *referee) followForgery(m *machine) {
	k := m.ledger.Checkpoint()
	if m.deceived && k != nil && !r.isForged(k) && r.adversary.completed[k.Digest()] && r.checkpoints[place{shard: m.shard, number: k.Number}] != k.Digest() {
		r.note("forged checkpoints that the deceived have signed", m)
		r.noteForgery(m.snapshot())
	}
	if m.onForgery = r.isForged(k); m.onForgery {
		m.deceived = true
	}
}

// judgeBelief checks a machine after each turn. It must be on the true chain of rosters unless it is exposed. Once it
// has caught up with that chain, it must have left any forged epoch.
func (r *referee) judgeBelief(m *machine) {
	if m.lies || len(r.adversary.retired) == 0 {
		return
	}
	if !m.exposed && !r.isOnTrueChain(m) {
		r.violate("%v follows a change of roster that retired keys have forged", m)
	}
	if m.heard = !m.isUnwary(); m.heard && m.onForgery && m.node.Status().State == wire.Live {
		r.violate("%v takes part in a forged epoch, though it has heard of the changes of roster", m)
	}
}

// judgeHearsay checks what an honest operator sends to anyone, and reports whether the other rules must excuse it
// because it has been deceived. The answer to a peek is not judged. The server decides whether the ledger is fit for
// that, and the simulator does not run the server.
func (r *referee) judgeHearsay(m *machine, message wire.Message) (excused bool) {
	var k *cert.CertifiedCheckpoint
	switch message := message.(type) {
	case *wire.Batch:
		if m.isMisled() {
			m.deceived, m.tainted = true, true
		}
		if m.onForgery {
			r.judgeFraming(m, message.Header)
		}
	case *wire.Checkpoint:
		k = message.Certified
	case *wire.Snapshot:
		k = message.Checkpoint
	case *wire.Outcome:
		k = message.Certified.Checkpoint
	}
	if r.isForged(k) && (m.heard || !m.exposed) {
		r.violate("%v passes on a checkpoint that retired keys have forged, in a %T, though it has heard of their retirement", m, message)
	}
	return m.isMisled()
}

// judgeFraming checks that a header which an operator has signed in a forged epoch cannot be used to frame it. That
// epoch could have the number of a true one, in which the operator signs something else. A reader who has the true
// rosters must not accept the two as evidence.
func (r *referee) judgeFraming(m *machine, h *cert.Header) {
	reader := cert.NewVerifier(r.cast.genesis)
	must(0, reader.Follow(r.changes()...))
	other := wire.NewBatch(r.cast.id, m.key, *h, nil).Header
	if reader.Evidence(&cert.Evidence{A: cert.Signed{Member: cert.Member{Header: h}}, B: cert.Signed{Member: cert.Member{Header: other}}}) == nil {
		r.violate("what %v signs in a forged epoch of roster %d could convict it", m, h.Roster)
	}
}
