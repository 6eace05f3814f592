package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An honest operator loses its disk and its rosters. Retired offline keys show it a forged chain that is as long as the true one, and
// let it into an epoch that has the number of the present one. A header names its roster by version alone, and what it signs there
// must not pass for a contradiction of what it has signed in earnest.
func TestAttackByFramingAnOperatorOnAForgedChain(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		victim, first := w.at(1), w.cast.genesis.Roster
		for _, seat := range []int{4, 5, 7, 8, 10} {
			w.changeRoster(seat, true)
			w.await(w.unanswered)
			w.await(w.absent)
			w.adversary.inherit()
		}
		w.pass(time.Second)
		genuine := victim.batches[place{epoch: victim.last.Epoch, number: 2}]
		victim.exposed = true
		w.network.isolate(victim.seat)
		victim.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return w.adversary.requests[victim] != nil })

		branch := new(wire.Rosters)
		for current, rules := first, first.Rules; current.Version() < genuine.Roster; {
			rules.ClaimBytes++
			change := w.adversary.forgeChange(first, current, must(current.Amend(rules)))
			branch.Changes, current = append(branch.Changes, change), must(roster.Parse(change.Record))
		}
		granted := epoch.Epoch{Number: genuine.Epoch, Roster: genuine.Roster}
		granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: w.adversary.requests[victim].Nonce, Granted: 1}
		s := &wire.Snapshot{ExecutorState: codec.Append(nil, &executor.State{Epoch: granted, Ended: granted.Number})}
		s.Checkpoint = &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Number: granted.Number, Fold: executor.Hash(s.ExecutorState)}}
		var votes []cert.Signed
		for _, seat := range w.adversary.signers(1) {
			h := cert.Header{Roster: genuine.Roster, Seat: seat, Number: 1}
			votes = append(votes, wire.NewBatch(w.cast.id, w.cast.keys[seat], h, []cert.Entry{s.Checkpoint.Entry()}).Signed(0))
		}
		s.Checkpoint.Certificate = ballot.Assemble(votes, s.Checkpoint.Entry(), w.size)
		w.referee.noteForgery(s)
		w.adversary.tell(victim, 3, branch)
		w.pass(10 * ms)
		w.adversary.tell(victim, 3, s)
		w.pass(12 * time.Second) // An operator that hears nobody is slow to complain, and signs nothing else.

		e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: genuine}}}
		for _, f := range victim.stored() { // It sends them to whoever says that it is live.
			if f.Batch != nil && f.Batch.Header.Contradicts(genuine) {
				e.B.Header = f.Batch.Header
			}
		}
		w.assume(e.B.Header != nil)
		w.tell(w.honest(victim.seat), 3, &wire.Evidence{Cases: []*cert.Evidence{e}})
		if w.pass(time.Second); w.at(0).status().Convicted.Has(victim.seat) {
			w.violate("every honest operator holds evidence against an honest one, under the newest roster: %v", e)
		}
	})
}
