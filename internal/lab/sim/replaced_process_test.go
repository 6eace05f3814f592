package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// old-process-signs-stale-answers. Seat 1 is cut off and replaced. Four honest operators are cut off too, and the other
// nine save an update. The old process, those four and the liars would all vouch for the version before.
//
// The four may also have been restarted since they let the replacement in.
func TestAttackWithTheStatementsOfAReplacedProcess(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", restarted), func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				claim, old, four := w.claimed("a.ark"), w.at(1), setOf(7, 8, 10, 11)
				spare, isCutOff := w.newMachine(old.seat, old.shard, old.key), false
				spare.lost, spare.doubtful, spare.boots = true, true, old.boots+1<<32
				old.doubled, spare.doubled = true, true
				w.drop(func(from, to *machine, m wire.Message) bool {
					return from == old || to == old || isCutOff && four.Has(to.seat) && !is[*wire.Heartbeat](m)
				})
				spare.start()
				w.until(func() bool { return spare.node != nil && spare.node.Statement(new(cert.Question)) != nil })
				isCutOff = true
				for seat := range four.Seats() {
					if restarted {
						w.at(seat).kill(0)
					}
				}
				w.mustWin(w.submit(w.sign(claim.Name, claim), setOf(0)))
				w.pass(time.Second)
				for range 10 {
					w.referee.read(record.HashName(claim.Name), 0)
					w.pass(ms)
				}
				answering := 0
				for _, s := range w.referee.reads[0].statements {
					if s.Seat == old.seat || four.Has(s.Seat) {
						answering++
					}
				}
				w.assume(answering == four.Len()+2)
			})
		})
	}
}

// Liars rejoin as fast as they can, so honest operators seldom know of the same holders. They all count together.
func TestReadsGoOnBesideLiarsWhoKeepRejoining(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.claimed("a.ark")
		w.churn()
		w.keepBusy()
		for range 200 {
			w.pass(17 * ms)
			if missing := w.unreadable("a.ark"); missing != "" {
				w.violate("%s", missing)
			}
		}
		w.assume(w.at(0).node.Stats().Lives[3] > 2)
	})
}
