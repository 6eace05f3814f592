package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

var metering = []mutation{
	{"a lane whose copies are free", "lanes/copies.go", theAttack("ByShowingEachBundleToAnotherFive"), []string{"l.meter(m.Bundle)", ""}},
}

// A liar offers nearly twice its lane's rate, and shows each bundle to another five of the nine honest operators. None of those gives
// receipts for more than the rate, and the liars supply the other four.
func TestAttackByShowingEachBundleToAnotherFive(t *testing.T) {
	t.Parallel()
	const rate, length, leeway = 10_000, 40 * time.Second, 12 * time.Second
	for name, load := range map[string]func(w *world) func(*wire.Bundle) *record.Record{
		"of claims": func(w *world) func(*wire.Bundle) *record.Record {
			return func(b *wire.Bundle) *record.Record {
				claim := w.sign(w.coin(0), nil)
				b.Envelopes = []seal.Envelope{w.seal(claim)}
				return claim
			}
		},
		"of updates": func(w *world) func(*wire.Bundle) *record.Record {
			var owned []*record.Record
			for i := range 200 {
				owned = append(owned, w.insistAt(w.sign(w.coin(0), nil), setOf(w.serving()[i%9].seat)).record)
				w.pass(20 * ms)
			}
			w.await(w.unanswered)
			w.await(w.referee.unsaved)
			// Honest seats would repair the updates in their own lanes, as they would carry any client's.
			w.drop(func(from, _ *machine, m wire.Message) bool { return !from.lies && is[*wire.Bundle](m) })
			return func(b *wire.Bundle) *record.Record {
				content := w.successor(owned[b.Number].Name, owned[b.Number])
				content.Data = make([]byte, record.MaxData)
				b.Updates = []*record.Record{w.referee.meet(must(content.Sign(w.cast.id, owned[b.Number], w.cast.owners...)), true)}
				return b.Updates[0]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(13, followers)
			s.rules.ClaimBytes, s.rules.UpdateBytes, s.segment = rate, rate, 0
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				fill, honest, costs := load(w), slices.Collect(w.honest().Seats()), map[record.Slot]int{}
				for number, until := uint64(0), w.now+length; w.now < until; number++ {
					b := &wire.Bundle{Seat: 3, Number: number}
					slot := fill(b).Slot()
					costs[slot], honest = b.Cost(), append(honest[5:], honest[:5]...)
					w.tell(setOf(honest[:5]...), 3, b)
					w.liarsReport(w.honest(), vouch(number, b))
					w.pass(time.Duration(b.Cost()) * time.Second / (rate * 7 / 4))
				}
				var saved time.Duration
				for slot, cost := range costs {
					if w.referee.winners[slot] != nil {
						saved += time.Duration(cost) * time.Second / rate
					}
				}
				t.Log("the lane has added what it carries in", saved)
				if w.assume(saved > length/2); saved > length+leeway {
					w.violate("in %v the lane has added what it carries in %v", length, saved)
				}
			})
		})
	}
}

// A liar keeps its lane over its meter at four honest seats, by copies alone, and then shows those four a client's envelope.
func TestAttackByKeepingALaneOverItsMeter(t *testing.T) {
	const rate, junk = 30_000, 9500 * ms
	s := usual(13, followers)
	s.rules.ClaimBytes, s.segment = rate, 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		five := setOf(0, 1, 2, 4, 5)
		four, number := w.honest()&^five, uint64(0)
		fresh := func() (*wire.Bundle, time.Duration) {
			b := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.seal(w.sign(w.coin(0), nil))}}
			return b, time.Duration(b.Cost()) * time.Second / rate
		}
		stream := func() time.Duration {
			b, takes := fresh()
			w.tell(five, 3, b)
			w.liarsReport(w.honest(), vouch(number, b))
			number++
			return takes
		}
		for sent := time.Duration(0); sent < junk; {
			b, takes := fresh()
			w.tell(four, 3, b)
			sent += takes
			w.pass(stream())
		}
		for ahead := time.Duration(0); ahead < 1200*ms; {
			ahead += stream()
		}
		for until := w.now + time.Second; w.now < until; {
			w.pass(stream())
		}
		c := w.newClient(w.sign("victim.ark", nil))
		w.tell(four, 3, &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{c.envelope}})
		w.pass(stream())
		c.send(four)
		began := w.now
		for c.outcome == nil && w.now < began+25*time.Second {
			w.pass(stream())
		}
		if w.now-began > 2*time.Second {
			w.violate("a claim at four honest seats has waited %v", w.now-began)
		}
	})
}
