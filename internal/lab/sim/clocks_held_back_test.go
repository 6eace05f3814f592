package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// dateOf returns the date that a ledger gives a record, or the zero time.
func (w *world) dateOf(r *record.Record) time.Time {
	l := w.at(0).ledger
	if ms := must(l.PageTime(must(l.PagesOf(r.Slot(), 1))[0])); ms != 0 {
		return time.UnixMilli(int64(ms))
	}
	return time.Time{}
}

// liars-backdate-the-ledger. The liars' clocks are far behind, and some honest operators are down. The referee refuses
// any date that is too early, and the script any that is missing for long.
func TestAttackByHoldingTheTimeBack(t *testing.T) {
	t.Parallel()
	for _, absent := range []int{3, 4} {
		for _, stalled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d absent, and a stall: %v", absent, stalled), func(t *testing.T) {
				play(t, usual(13, followers), func(w *world) {
					for _, m := range w.machines {
						if m.lies {
							m.skew = -time.Hour
						}
					}
					w.claimed("a.ark")
					w.keepBusy()
					w.pass(time.Second)
					mend := func() {}
					if stalled { // The log has heard the absent since its last checkpoint, and cannot tell how long ago.
						mend = w.drop(func(_, _ *machine, m wire.Message) bool { return says(m, cert.KindCommit) })
					}
					for _, seat := range []int{7, 8, 10, 11}[:absent] {
						w.at(seat).switchOff()
					}
					w.pass(15 * time.Second)
					mend()
					w.claimed("first.ark")
					w.pass(2 * time.Second)
					signed := founded.Add(w.now)
					if date := w.dateOf(w.claimed("later.ark")); date.Before(signed) || date.After(founded.Add(w.now)) {
						w.violate("a claim of %v has the date %v", signed, date)
					}
				})
			})
		}
	}
}

// Four honest operators stop just after the log has heard their clocks, and the log stands still. One block then ends that
// checkpoint, and brings a claim that was made 14 s later. The referee refuses any date that is too early.
func TestAttackByDatingALateClaimByTheClocksOfTheAbsent(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		for _, m := range w.machines {
			if m.lies {
				m.skew = -time.Hour
			}
		}
		w.claimed("a.ark")
		w.submit(w.sign("b.ark", nil), setOf(1))
		w.pass(200 * ms)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Reports](m) || says(m, cert.KindComplaint) })
		for _, seat := range []int{7, 8, 10, 11} {
			w.at(seat).switchOff()
		}
		w.pass(14 * time.Second)
		late := w.submit(w.sign("late.ark", nil), setOf(1))
		w.pass(200 * ms)
		mend()
		w.at(0).missTurns(300 * ms)
		w.mustWin(late)
		w.await(w.referee.unsaved)
	})
}

// Two honest clocks are a day ahead, and the liars' too. That moves neither the time nor any date.
func TestAttackOnTheAgreedTimeBesideWrongClocks(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.claimed("a.ark")
		for _, m := range w.machines {
			if m.lies || m.seat == 7 || m.seat == 8 {
				m.skew = 24 * time.Hour
			}
		}
		w.keepBusy()
		w.pass(3 * time.Second)
		date, agreed := w.dateOf(w.claimed("b.ark")), time.UnixMilli(int64(w.at(0).ledger.Checkpoint().Time))
		if now := founded.Add(w.now); date.After(now) || agreed.After(now) || now.Sub(agreed) > 2*time.Second {
			w.violate("at %v the agreed time is %v, and a claim has the date %v", now, agreed, date)
		}
	})
}

// The liars give receipts, and state no clock at all. Too few are then heard for a median, so the time stands still.
func TestAttackByHoldingTheTimeBackWithoutClocks(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.claimed("a.ark")
		for _, seat := range []int{7, 8, 10} {
			w.at(seat).switchOff()
		}
		w.drop(func(from, to *machine, message wire.Message) bool {
			m, ok := message.(*wire.Reports)
			for i := 0; ok && from.lies && i < len(m.Reports); i++ {
				if r := *m.Reports[i]; r.Seat() == from.seat {
					r.Clock = 0
					w.adversary.tell(to, from.seat, w.report(*r.Member.Header, from.seat, r))
				}
			}
			return ok && from.lies
		})
		w.pass(15 * time.Second)
		w.assume(w.dateOf(w.claimed("b.ark")).IsZero())
	})
}
