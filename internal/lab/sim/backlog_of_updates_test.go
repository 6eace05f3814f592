package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

var backlogs = []mutation{
	{"a laggard that paces what eight have stored", "lanes/fare.go", "^TestUpdatesRecoverFromAPauseBesideSilentLiars$", []string{"b.heard.Len() >= sess.Size.Quorum()-1", "false"}},
	{"charging copies to the shared rate at once", "lanes/copies.go", theAttack("ByChargingCopiesToTheSharedRate"), []string{
		"lane.toll = min(lane.toll+l.sharedRateTime(b), l.session.LaneQueue/8)", "lane.toll = 0\n\t\tl.sharedRates[b.Class()].pace.Spend(l.session.Now, l.sharedRateTime(b))",
	}},
}

// hedge hands an update to one more seat after each pause, as a client does, until it has an outcome.
func (w *world) hedge(e *entrant, seats []int, pause time.Duration) {
	if e.outcome == nil && len(seats) > 0 {
		m := w.at(seats[0])
		m.turn(0, func() { m.node.Submit(e, nil, []*record.Record{e.claim}) })
		w.after(pause, func() { w.hedge(e, seats[1:], 2*pause) })
	}
}

// Owners use three quarters of the shared rate, and every update needs the operators that pause.
func TestUpdatesRecoverFromAPauseBesideSilentLiars(t *testing.T) {
	t.Parallel()
	const perSecond, pause, recovery = 30, 6 * time.Second, 10 * time.Second
	for name, c := range map[string]struct {
		paused []int
		data   int
	}{
		"of one operator, with updates whose length is nearly their cost": {[]int{4}, 700},
		"of two operators, with small updates":                            {[]int{3, 4}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(7, setOf(5, 6))
			s.rules.UpdateBytes, s.segment = perSecond*seal.SignatureCost/3, 0
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				var claims []*record.Record
				for range 20 * perSecond {
					claims = append(claims, w.enter(0, w.coin(0)).claim)
				}
				w.pass(2 * time.Second)
				for _, seat := range c.paused {
					w.at(seat).pausedUntil = w.now + pause
				}
				wellFrom := w.now + pause + recovery
				for _, claim := range claims {
					update := w.successor(claim.Name, claim)
					update.Data = make([]byte, c.data)
					e := &entrant{claim: w.referee.meet(must(update.Sign(w.cast.id, claim, w.cast.owners...)), true)}
					if w.hedge(e, w.Perm(5)[:w.size.OneHonest()], 250*ms); w.now >= wellFrom {
						w.after(time.Second, func() {
							if e.outcome == nil || e.refusal != nil {
								w.violate("%v after the pause, an update is refused or takes a second", w.now-wellFrom+recovery)
							}
						})
					}
					w.pass(time.Second / perSecond)
				}
			})
		})
	}
}
