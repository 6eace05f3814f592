package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These attacks come at earlier fixes from another side. None of them has worked.

// An update that never settles keeps a frame on disk, and with it a mark that the operator has forgotten. The operator endorses a rival
// of that on the fast path. A resumption brings the mark back, and the liars then ask for a receipt on the strength of it.
func TestAttackOnAMarkThatComesBackAfterItsRivalWasEndorsed(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= flattering // So the log goes on without the victim.
		claim, other, victim := w.claimed("a.ark"), w.claimed("b.ark"), w.at(1)
		release, transfer := w.release(claim), w.sign(claim.Name, claim)
		repairs := func(_, _ *machine, m wire.Message) bool { return is[*wire.Bundle](m) }
		w.drop(repairs)
		w.bundle(setOf(victim.seat), 3, release, w.sign(other.Name, other))
		lapsed := victim.checkpoint + w.limits.TallyLife + 2
		w.until(func() bool { return victim.checkpoint > lapsed })

		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, transfer)
		w.drop(func(from, to *machine, m wire.Message) bool { return repairs(from, to, m) || to == victim })
		w.until(func() bool { return w.at(0).checkpoint > victim.checkpoint+uint64(w.limits.Kept) })
		mend := w.drop(repairs)
		w.until(victim.hasResumed)
		w.pass(500 * ms)
		w.assume(victim.storedMark(release))

		w.liarsReport(w.honest(), vouch(1, w.bundle(setOf(0, 1, 8, 10, 11), 3, release)))
		w.pass(time.Second)
		mend()
		w.settle()
	})
}

// The ledger of a shard that does not decide the roster never shows a change. So an outgoing operator there can sign the end of its
// last epoch, be shown that certificate too, and still know only the old roster. Before and after, it must not speak for that roster.
func TestAttackByAHandoverInAnotherShard(t *testing.T) {
	s := usual(4, setOf(3))
	s.shards = 2
	play(t, s, func(w *world) {
		w.await(w.absent)
		shard := 1 - executor.RosterName.Shard(s.shards)
		claim, informed, leaving, away := w.claimed(w.coin(shard)), w.machines[shard], w.machines[2+shard], w.machines[4+shard]
		next := informed.checkpoint + 1
		w.until(func() bool { return min(informed.checkpoint, leaving.checkpoint, away.checkpoint) == next })
		w.drop(func(_, to *machine, m wire.Message) bool {
			news := is[*wire.Rosters](m) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) || says(m, cert.KindCheckpoint)
			return to == away || to == leaving && news
		})
		change := must(must(w.referee.roster().Replace(1, w.cast.operator(4))).Sign(w.cast.id, w.referee.roster().Record, w.cast.offline...))
		courier, decider := &courier{w, func(m *machine) bool { return m != leaving && m != away }}, w.machines[1-shard]
		decider.turn(0, func() { decider.node.Submit(courier, nil, []*record.Record{w.referee.meet(change, true)}) })
		w.until(func() bool { return informed.status().Epoch > 0 })
		last := informed.ledger.Checkpoint()
		w.outgoingCalls = true
		w.install(1, w.cast.keys[4], true)
		w.mustWin(w.insistAt(w.sign(claim.Name, claim), setOf(0)))

		w.referee.read(claim.Slot().Name, 0)
		w.pass(ms)
		w.adversary.tell(leaving, 3, &wire.Checkpoint{Certified: last})
		w.until(func() bool { return leaving.checkpoint == last.Number })
		for range 100 {
			w.referee.read(claim.Slot().Name, 0)
			w.pass(ms)
		}
		w.assume(leaving.verifier.Roster().Version() == 1)
	})
}

// A record has rotted in an operator's ledger, and is read off the loop, for a write that follows it. Whatever the
// operator has stored by the time that it stops, it stands by after a restart, and that must agree with its peers and
// with itself.
func TestAttackOnReadsOfTheLedgerBesideTheCore(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(w *world, claim *record.Record) *record.Record{
		"for an update":                  func(w *world, claim *record.Record) *record.Record { return w.sign(claim.Name, claim) },
		"for a claim of a released name": (*world).release,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(4, 0), func(w *world) {
				w.await(w.absent)
				victim, rotten := w.at(1), before(w, w.claimed("a.ark"))
				w.insistAt(rotten, setOf(0))
				// A tick that is already on its way would take the turns back from the script, and blame the operator for stopping.
				w.until(func() bool { return victim.holds(rotten.Slot()) && !victim.poked })
				rotten = w.referee.winners[rotten.Slot()] // with a release's date
				at := strings.Index(victim.disk.Contents()["ledger-pages"], string(rotten.Bytes()))
				w.assume(at > 0 && victim.disk.Flip("ledger-pages", int64(at)+20))

				w.insistAt(w.sign(rotten.Name, rotten), setOf(0))
				w.insistAt(w.sign("b.ark", nil), setOf(0))
				victim.poked, victim.wakeAt = true, 0 // The script gives it its turns, and its work goes on after it has failed.
				for range 1000 {
					victim.node.Tick()
					w.pass(ms)
				}
				w.assume(victim.node.Err() != nil)
				for _, f := range victim.stored() {
					if f.Batch != nil {
						w.referee.overhear(victim, f.Batch)
					}
				}
				victim.crash(0)
				w.settle()
			})
		})
	}
}

// An operator that is left behind at the end of an epoch is quick to take a snapshot. The liars have the certificate that it was
// waiting for come at one moment after another of that resumption, so that it sets out for the next epoch in both ways at once.
func TestAttackByLandingAnOperatorWhileItLeaps(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 60*ms; delay += 6 * ms {
		t.Run(delay.String(), func(t *testing.T) {
			play(t, usual(4, setOf(3)), func(w *world) {
				w.await(w.absent)
				claim, victim := w.claimed("a.ark"), w.at(1)
				w.amendSlightly()
				mend := w.drop(func(_, to *machine, m wire.Message) bool {
					return to == victim && (is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) || says(m, cert.KindCheckpoint))
				})
				show := func(number uint64) {
					w.adversary.tell(victim, 3, &wire.Checkpoint{Certified: w.referee.snapshots[place{number: number}].Checkpoint})
				}
				w.until(func() bool { return w.at(0).status().Epoch > 0 })
				last, update := w.at(0).status().Epoch, w.sign(claim.Name, claim)
				for w.insistAt(update, setOf(0)); victim.checkpoint < last-1; w.pass(20 * ms) {
					show(victim.checkpoint + 1)
				}
				w.until(func() bool { return w.at(0).holds(update.Slot()) && w.at(2).holds(update.Slot()) })
				w.pass(w.limits.HeartbeatEvery + 50*ms)

				w.adversary.tell(victim, 3, w.at(0).snapshot())
				w.pass(delay + ms)
				w.assume(victim.node.Stats().Resumptions == 1)
				show(last)
				w.insistAt(w.sign(update.Name, update), setOf(0))
				w.pass(200 * ms)
				mend()
				w.settle()
			})
		})
	}
}
