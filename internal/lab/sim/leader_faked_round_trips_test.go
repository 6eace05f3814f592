package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// feign has one honest operator's messages take a second each way, so that a leader needs four times the plain patience. The liars
// enter each view at once, so that only some views have a longer one. They also complain of that operator, who could lead without it,
// and of any leaders that are named.
func feign(t *testing.T, liars roster.Set, within time.Duration, deposed ...int) {
	attack(t, liars, func(w *world) {
		const slow = 4
		w.network.drops = func(from, to *machine, m wire.Message) bool {
			late := from.seat == slow || to.seat == slow
			if late {
				to.turn(time.Second, func() { to.receive(from.seat, m, false) })
			}
			return late
		}
		said := map[cert.Entry]bool{}
		w.adversary.eavesdrop = func(m wire.Message) {
			b, ok := m.(*wire.Batch)
			if !ok {
				return
			}
			for _, e := range b.Entries {
				if !said[e] && (e.Kind == cert.KindLeave || e.Kind == cert.KindComplaint && setOf(deposed...).With(slow).Has(int(e.Round)%int(w.size))) {
					said[e] = true
					w.after(50*ms, func() { w.liarsSay(w.honest(), e) })
				}
			}
		}
		(&podium{world: w}).heartbeat(1)
		w.pass(time.Second)
		w.inTime(within, "a claim", func() { w.mustWin(w.insistAt(w.sign("a.ark", nil), w.honest(slow))) })
		t.Logf("the claim was won at %v, in view %d", w.now, w.at(0).status().View)
	})
}

// The liars lead views 5, 10, 15 and 20.
func TestAttackByFeigningAQuickNetwork(t *testing.T) { feign(t, setOf(5, 10, 2, 7), patience) }

// They lead every other view from the sixth on, so the honest leader before them must be given enough time. They
// help to depose the leader of view 2, which could get the claim through.
func TestAttackByFeigningAQuickNetworkFromTheWorstSeats(t *testing.T) {
	feign(t, setOf(6, 8, 10, 12), 22*time.Second, 2)
}

// They help to depose the one leader that has twice the plain patience, and then lead the first four views that have enough.
func TestAttackByFeigningAQuickNetworkUntilTheLiarsLead(t *testing.T) {
	feign(t, setOf(6, 7, 8, 9), patience, 5)
}
