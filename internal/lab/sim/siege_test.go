package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// siege scripts liars who help with nothing, and a mob, under the default rules. journal/determined-liars.md tells of each.
func siege(t *testing.T, script func(w *world)) {
	t.Parallel()
	w := newWorld(1, 13, roster.DefaultRules(), nil)
	result := w.run(func() {
		w.network.latency, w.adversary.mood = 60*ms, helpful
		w.boot(liars)
		w.adversary.mood = scripted
		w.pass(time.Second) // until every seat has heard that the others are live, it refuses notices
		script(w)
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	}
}

// holdBack has a liar give some operators notice of a rival to each of some claims, and pledge it once that has the lead.
func (w *world) holdBack(at []*operator, claims ...*record.Record) {
	notices, pledges := new(wire.Notices), new(wire.Pledges)
	for _, claim := range claims {
		rival := w.forge(claim.Name, nil)
		notices.Notices, pledges.Claims = append(notices.Notices, wire.Shorten(rival.Notice())), append(pledges.Claims, rival)
	}
	for _, o := range at {
		w.adversary.tell(o, 1, 0, notices)
		w.adversary.tell(o, 1, 500*ms, pledges)
	}
	w.pass(500 * ms)
}

// Only two operators vote for the mob's claims, so each sees the other's lane as it would a liar's. With four silent, a seat whose
// bundles one operator drops has no answers from a quorum.
func TestAttackByStrandingAnHonestSeat(t *testing.T) {
	siege(t, func(w *world) {
		seat := w.operators[0]
		var claims []*record.Record
		for i := range 300 {
			claims = append(claims, w.sign(fmt.Sprintf("mob-%d.ark", i), nil))
		}
		w.holdBack(w.operators[2:], claims...)
		for _, claim := range claims {
			w.send(claim, seat.alone(), seat.seat)
		}
		for i := range 8 {
			w.pass(400 * ms)
			w.send(w.sign(fmt.Sprintf("lone-%d.ark", i), nil), seat.alone(), seat.seat)
		}
		for _, o := range w.operators {
			if dropped := o.node.Stats().Slots.Bundles[lanes.Full]; dropped > 0 {
				w.violate("%v has dropped %d honest bundles", o, dropped)
			}
		}
	})
}

// One operator votes for a claim whose notice only it was given. The others must not forget the claim, time after time, just
// before it is ripe: a slot that stays open keeps the log from being trimmed, and the roster from being closed.
func TestAttackByPledgingForEver(t *testing.T) {
	siege(t, func(w *world) {
		seat, claim := w.operators[0], w.sign("a.ark", nil)
		w.holdBack(w.operators[1:], claim)
		w.adversary.tell(seat, 1, 0, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(claim.Notice())}})
		w.pass(time.Second)
		claimant := w.submit(claim, seat.alone(), 0)
		for i := range 60 {
			w.holdBack(w.operators[1:], claim)
			other := w.operators[1]
			w.send(w.sign(fmt.Sprintf("lone-%d.ark", i), nil), other.alone(), other.seat) // so that there are checkpoints
		}
		if claimant.winner.IsZero() {
			w.violate("the slot is still open")
		}
	})
}

// The liars fill their places in the roster's next slot with forgeries, and name them in votes, again and again. So does a mob at every desk.
func TestAttackOnAChangeOfRoster(t *testing.T) {
	amongFourLiars(t, func(w *world, liar *adversary) {
		liar.mood = scripted
		change, _ := w.nextChange(1)
		for i := range 15 {
			content := change.Content
			content.Data = fmt.Append(nil, i)
			forgery := must(content.With([]record.Share{{}}))
			w.referee.meet(forgery, false)
			w.submit(forgery, w.size.All(), 0)
			for _, o := range w.operators {
				liar.slip(o, 0, forgery)
				liar.whisper(o, 0, &wire.Dossier{Slot: change.Slot(), Records: []*record.Record{forgery}})
				liar.chorus(o, 0, cert.Entry{Kind: cert.Vote, Round: uint32(i), Slot: change.Slot(), Digest: forgery.Digest()})
			}
			if i == 5 {
				w.send(change, liars|w.operators[0].alone(), 1)
			}
			w.pass(100 * ms)
		}
		if w.referee.roster().Version() != change.Version {
			w.violate("the change is not certified within a second")
		}
	})
}

// The honest are starved: again and again, one of them hears nothing for long enough to take all the others for absent.
func TestCheckpointsKeepComingAmongStarvedOperators(t *testing.T) {
	siege(t, func(w *world) {
		for range 50 {
			starved := w.anyone()
			for _, o := range w.operators {
				w.network.hold(o, starved.alone(), 2*time.Second)
			}
			w.submit(w.coin(), w.anyone().alone(), 0)
			w.pass(600 * ms)
		}
		if reached := w.operators[0].node.Status().Checkpoint.Number; reached < 2 {
			w.violate("there were %d checkpoints in half a minute", reached)
		}
	})
}
