package sim

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A sponsor hands each claim to two seats again and again, also in new envelopes, and a second sponsor's rivals all
// lose. Meanwhile one of the seats is killed, loses its power or loses its disk.
func TestBillsAreExactBesideKillsAndLostDisks(t *testing.T) {
	t.Parallel()
	for _, drawCheckpoints := range []int{0, 6} {
		t.Run(fmt.Sprint("windows of ", drawCheckpoints), func(t *testing.T) {
			s := usual(4, 0)
			if s.rules.Opening = (roster.Opening{ClaimsPerDay: 100_000, ClaimsBurst: 30_000}); drawCheckpoints > 0 {
				s.rules.DrawUntil, s.rules.DrawCheckpoints = draws.DrawUntil, drawCheckpoints
			}
			play(t, s, func(w *world) {
				const names, losers = 120, 10
				w.await(w.absent)
				var claims []*client
				for i := range names {
					claims = append(claims, w.pester(sponsors[0], w.sign(w.coin(0), nil), w.at(1), w.at(2)))
					switch m := w.at(2); {
					case i%30 != 15 || m.node == nil:
					case i/30 == 0:
						m.crash(w.upTo(2 * time.Second))
					case i/30 == 3:
						m.replaceDisk(faultfs.NewMemory())
					default:
						m.kill(w.upTo(5 * time.Second))
					}
					w.pass(200 * ms)
				}
				for _, c := range claims {
					w.mustWin(c)
				}
				for _, c := range claims[:losers] {
					rival := w.pester(sponsors[1], w.sign(c.record.Name, nil), w.at(1))
					w.until(func() bool { return rival.outcome != nil })
				}
				w.dropSponsors()
				w.pass(2 * w.limits.SheetSpan)
				for _, m := range w.serving() {
					billed := m.billed()
					of := func(seat, sponsor int) bills.Line { return billed[patronage{0, seat, tagOf(seat, sponsors[sponsor])}] }
					won, rivals := of(1, 0).Won+of(2, 0).Won, of(1, 1)
					if won != names || rivals.Won != 0 || rivals.Units < losers || len(billed) != 3 {
						w.violate("%v has the bills %v, for %d names and %d losers", m, billed, names, losers)
					}
				}
				w.settle()
			})
		})
	}
}

// pester has a sponsor hand a claim to one of some seats, and again about once a second until it has an outcome.
func (w *world) pester(sponsor admission.Sponsor, r *record.Record, seats ...*machine) *client {
	c := w.newClient(r)
	c.sponsor = sponsor
	var try func()
	try = func() {
		if c.outcome != nil {
			return
		}
		if w.chance(0.3) {
			c.envelope = w.seal(r)
		}
		m := oneOf(w, seats...)
		m.turn(0, func() {
			half := w.rules.ClaimsPerDay / 2
			m.node.SetQuotas([]admission.Quota{{Sponsor: sponsors[0], PerDay: half}, {Sponsor: sponsors[1], PerDay: half}})
			w.referee.noteSponsored(m, c)
			m.node.Submit(caller{c, m}, []seal.Envelope{c.envelope}, nil)
		})
		w.after(250*ms+w.upTo(time.Second), try)
	}
	try()
	return c
}

// The key that signs the bills is no secret.
func TestAttackByUpdatingTheBills(t *testing.T) {
	playOpening(t, roster.Opening{ClaimsPerDay: 1000, ClaimsBurst: 100}, func(w *world) {
		w.claimed("a.ark")
		name, m := record.HashName(bills.Name(0, 1)), w.at(0)
		w.until(func() bool { return m.ledger.Newest(name).Slot.Version > 0 })
		sheet := must(m.ledger.Record(name))
		forged := sheet.Next()
		forged.Data = append(forged.Data, "; 0 0000000000000000 1000 1000\n"...)
		update := must(forged.Sign(m.verifier.ID(), sheet, record.KeyFromSeed(sha256.Sum256([]byte("ark/bills")))))
		w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Updates: []*record.Record{update}})
		if w.pass(5 * time.Second); m.holds(update.Slot()) {
			w.violate("a stranger has written a sheet of bills")
		}
	})
}

func TestSponsorsThatShareABundleAreBilledApart(t *testing.T) {
	playOpening(t, roster.Opening{ClaimsPerDay: 1000, ClaimsBurst: 100}, func(w *world) {
		w.await(w.absent)
		var claims []*client
		for i := range 9 {
			claims = append(claims, w.pester(sponsors[min(i%3, 1)], w.sign(w.coin(0), nil), w.at(0)))
		}
		for _, c := range claims {
			w.mustWin(c)
		}
		w.pass(2 * time.Second)
		for i, want := range []uint64{3, 6} {
			if line := w.at(1).billed()[patronage{0, 0, tagOf(0, sponsors[i])}]; line.Won != want {
				w.violate("sponsor %d has won %d names, and its bill is %+v", i, want, line)
			}
		}
	})
}
