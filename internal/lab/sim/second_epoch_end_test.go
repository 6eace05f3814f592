package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// side plays one side of a partition as a world of its own, in which some seats are absent. All such worlds have the same genesis and
// keys, so a seat that is present in two of them equivocates, although it runs the ordinary code in each.
func side(t *testing.T, absent roster.Set, script func(w *world)) (played *world) {
	perform(t, usual(13, 0), func(w *world) {
		for seat := range absent.Seats() {
			w.at(seat).switchOff()
		}
		w.await(w.absent)
		script(w)
		played = w
	})
	return played
}

// bringOver starts an absent operator on the disk that it has on another side. This side's referee knows nothing of what it has said
// there, and so counts it as a liar, though one with no vice.
func (w *world) bringOver(from *machine) *machine {
	return w.bringOverAt(from, must(ledger.Stored(from.disk.Clone(), from.verifier)).Number)
}

// bringOverAt is bringOver for a ledger that may have stored no checkpoint.
func (w *world) bringOverAt(from *machine, checkpoint uint64) *machine {
	m := w.machines[from.seat]
	w.adversary.corrupt(m.public)
	m.off, m.heeds, m.disk, m.kept = false, true, from.disk.Clone(), from.kept
	m.checkpoint = checkpoint
	m.crash(0)
	return m
}

// awaitReturn waits until some operators take part, on a ledger that has a record.
func (w *world) awaitReturn(laggards []*machine, saved *record.Record) {
	w.await(func() string {
		for _, m := range laggards {
			if m.status().State != wire.Live || !m.holds(saved.Slot()) {
				return m.String() + " has not returned"
			}
		}
		return ""
	})
}

// Four operators are cut off while the other nine replace a key and take up the new roster. With the retired key, the liars end the old
// epoch a second time for those four, on another ledger, and then fall silent. The four must give that ledger up and take part again.
func TestLaggardsReturnFromASecondEndOfTheirEpoch(t *testing.T) {
	t.Parallel()
	t.Run("before the true end", func(t *testing.T) { returnFromASecondEnd(t, 1, -1) })
	t.Run("at the same number", func(t *testing.T) { returnFromASecondEnd(t, 4, 0) })
}

// The four must not give up their memory on hearing the truth, since the five others could not let them back in.
func TestLaggardsReturnFromASecondEndBeyondTheTrueOne(t *testing.T) { returnFromASecondEnd(t, 12, +1) }

// The log starts afresh in both epochs, so the four would draw the true blocks against forged names, and later against the true ones.
func TestAttackByASecondEndWithTheNumberOfTheTrueOne(t *testing.T) {
	playSecondEnd(t, 4, 0, func(w *world, laggards []*machine, saved *record.Record) {
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) })
		for range 100 {
			w.pass(100 * ms)
			for _, m := range laggards {
				if m.node != nil && m.status().Present.Has(m.seat) && !m.holds(saved.Slot()) {
					w.violate("%v takes part in the true epoch, on a forged ledger", m)
				}
			}
		}
	})
}

func returnFromASecondEnd(t *testing.T, claims, order int) {
	playSecondEnd(t, claims, order, func(w *world, laggards []*machine, saved *record.Record) {
		w.awaitReturn(laggards, saved)
		w.claimed("c.ark")
	})
}

// playSecondEnd has the second end follow so many claims. Its number must then compare with the true end's as order says. It heals the
// partition, and goes on with a record that only the true side has saved.
func playSecondEnd(t *testing.T, claims, order int, goOn func(w *world, laggards []*machine, saved *record.Record)) {
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	t.Parallel()
	forge := func(claims int, pause time.Duration) *world {
		return side(t, informed, func(w *world) {
			for range claims {
				w.claimed(w.coin(0))
			}
			w.pass(pause)
			w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
			w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
			w.pass(time.Second)
		})
	}
	side(t, cutOff, func(w *world) {
		w.claimed("a.ark")
		saved := w.claimed("b.ark")
		w.changeRosterAndCall(outgoing)
		w.await(w.unanswered)
		w.await(w.absent)
		trueEnd := w.at(0).status().Epoch
		w.until(func() bool { return w.at(0).checkpoint > trueEnd && w.at(outgoing).checkpoint > trueEnd })
		forged := forge(claims, 0)
		// A claim takes about one checkpoint, but may take two. So the search stays near the number, and shifts the timing until it hits that.
		for tries := 1; cmp.Compare(forged.at(7).status().Epoch, trueEnd) != order; tries++ {
			w.assume(tries <= 24)
			claims = max(claims+cmp.Compare(order, cmp.Compare(forged.at(7).status().Epoch, trueEnd)), 0)
			forged = forge(claims, time.Duration(tries)*w.limits.TickAfter/7%w.limits.TickAfter)
		}

		for seat := range followers.With(outgoing).Seats() {
			w.machines[seat].switchOff()
		}
		var laggards []*machine
		for seat := range cutOff.Seats() {
			laggards = append(laggards, w.bringOver(forged.at(seat)))
		}
		goOn(w, laggards, saved)
	})
}

// The new roster certifies its first checkpoint, and a reader verifies that, but the liars keep the certificate from the five honest signers.
// The outgoing key leaks only then. It and the liars lead four laggards beyond the true end, and fall silent.
//
// The newcomer has been let in by hand, so that key still counts, and is the fifth. The shard then stands still until a liar relents. But
// the five keep the saved claim, the four say nothing under the new roster, and they return as soon as one liar shows them its checkpoint.
func TestLaggardsReturnThoughLiarsKeepTheNewRostersFirstCertificate(t *testing.T) {
	t.Parallel()
	for name, withheld := range map[string]bool{"withheld": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				saved := w.claimed("a.ark")
				mend := w.drop(func(from, to *machine, m wire.Message) bool {
					b, isBatch := m.(*wire.Batch)
					return withheld && followers.Has(from.seat) && !followers.Has(to.seat) &&
						(isBatch && b.Header.Roster == 2 && says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
				})
				w.changeRosterAndCall(outgoing)
				liar := w.at(3)
				w.until(func() bool { return liar.inForce == 2 && liar.checkpoint > liar.status().Epoch })
				w.pass(20 * time.Second)
				end, reader := liar.status().Epoch, must(cert.NewReader(w.cast.genesis, liar.verifier.Changes(0)...))
				must(0, reader.Checkpoint(liar.ledger.Checkpoint(), 0))
				w.assume(w.machines[outgoing].status().State == wire.Retired && (w.at(0).checkpoint == end) == withheld)
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}
				w.pass(time.Second)
				mend()

				forged := side(t, informed, func(f *world) { f.until(func() bool { return f.allHave(cutOff, end+1) }) })
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOver(forged.at(seat)))
				}
				if withheld {
					w.pass(time.Minute)
					for _, m := range laggards {
						if k := m.ledger.Checkpoint(); !m.holds(saved.Slot()) && (m.stored()[len(m.stored())-1].Roster == 2 || reader.Checkpoint(k, 0) == nil) {
							w.violate("%v has gone on to the new roster with a forged ledger", m)
						}
					}
					for _, m := range w.serving() {
						if !m.holds(saved.Slot()) {
							w.violate("%v has given up a saved claim", m)
						}
					}
					liar.off = false
					liar.crash(0)
				}
				w.awaitReturn(laggards, saved)
				w.claimed("b.ark")
			})
		})
	}
}
