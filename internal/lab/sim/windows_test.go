package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Four honest seats must fetch the liars' bundles, and the liars leave out other seats every second. Three liars endorse with
// the five holders, and the fourth later. So each certificate seems to have waited for a slow operator, and lacks four honest seats.

// The liars are asked first, and answer when it is of no more use.
func TestRushBesideLiarsWhoFrameHonestSeatsWithUselessCopies(t *testing.T) {
	frameSeats(t, 1500*ms, 0, time.Second)
}

// Every copy takes this long, so nobody can be asked who is quicker.
func TestRushBesideLiarsWhoFrameHonestSeatsThatAreLate(t *testing.T) {
	frameSeats(t, never, 600*ms, 2*time.Second)
}

func frameSeats(t *testing.T, liarsAnswerIn, honestAnswerIn, limit time.Duration) {
	playRush(t, followers, func(r *rush) {
		bundles, honest := map[wire.BundleKey]*wire.Bundle{}, r.serving()
		var send func(number uint64)
		send = func(number uint64) {
			holders := r.honest()
			for i := range 4 {
				holders = holders.Without(honest[(4*int(r.now/time.Second)+i)%len(honest)].seat)
			}
			b := &wire.Bundle{Seat: 3, Number: number, Envelopes: []seal.Envelope{r.seal(r.sign(r.coin(0), nil))}}
			bundles[b.Key()] = b
			r.tell(holders, 3, b)
			r.liarsReport(setOf(0), vouch(number, b))
			for liar := range followers.Seats() {
				r.tell(r.honest(), liar, &wire.Heartbeat{Run: 1, Serial: number + 1, Live: true, Remembers: true, Roster: 1})
			}
			r.after(200*ms, func() { send(number + 1) })
		}
		send(0)

		carry := r.network.drops
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			if want, ok := m.(*wire.WantBundle); ok && to.lies {
				r.after(liarsAnswerIn, func() { r.tell(setOf(from.seat), to.seat, &wire.Copy{Key: want.Key, Bundle: bundles[want.Key]}) })
			}
			if is[*wire.Copy](m) {
				r.after(honestAnswerIn, func() { carry(from, to, m) })
				return true
			}
			return carry(from, to, m)
		}
		r.endorseToFrame()
		r.pass(8 * time.Second)
		from := r.now
		r.pass(6 * time.Second)
		if p99, unanswered := r.outcome(from, from+4*time.Second); p99 > limit || unanswered > 0.01 {
			r.violate("%.0f%% of the claims had no answer, and the rest took %v", 100*unanswered, p99)
		}
	})
}

// endorseToFrame has three liars endorse each list of winners with the fifth honest operator, and the fourth over FetchAfter later.
func (r *rush) endorseToFrame() {
	endorsed := map[cert.Entry]roster.Set{}
	r.adversary.eavesdrop = func(message wire.Message) {
		b, ok := message.(*wire.Batch)
		if !ok {
			return
		}
		for _, e := range b.Entries {
			if e.Kind != cert.KindWinners || endorsed[e].Has(b.Header.Seat) {
				continue
			}
			if endorsed[e] = endorsed[e].With(b.Header.Seat); endorsed[e].Len() != 5 {
				continue
			}
			for _, liar := range []int{3, 6, 9} {
				r.tell(r.honest(), liar, r.adversary.say(r.present(), liar, e))
			}
			r.after(r.limits.FetchAfter*3/2, func() { r.tell(r.honest(), 12, r.adversary.say(r.present(), 12, e)) })
		}
	}
}

// Every certificate needs an operator that is far too slow. The liars give their receipts at once, fill their lanes, and endorse nothing.
func TestRushBesideAStarvedOperatorTakesLittleOfTheLiarsJunk(t *testing.T) {
	playRush(t, followers, func(r *rush) {
		r.rate = landrush / 10
		r.flatter()
		var fill func()
		fill = func() {
			for liar := range followers.Seats() {
				b := &wire.Bundle{Seat: liar, Number: uint64(r.now), Envelopes: []seal.Envelope{r.seal(r.sign(r.coin(0), nil))}}
				r.tell(r.honest(), liar, b)
				r.adversary.eavesdrop(b)
			}
			r.after(2*r.limits.BundleEvery, fill)
		}
		fill()
		r.at(8).toil = 20 * ms
		r.pass(6 * time.Second)
		before := r.at(1).node.Stats().LaneBytes[3]
		r.pass(4 * time.Second)
		rate := r.referee.roster().Rules.ClaimBytes
		if taken := int(r.at(1).node.Stats().LaneBytes[3]-before) / 4; taken > rate/8 {
			r.violate("a liar has had %d%% of its lane", 100*taken/rate)
		}
	})
}

// The log goes on, but no claim can be opened, so none is finished.
func TestRushStopsAtTheWindowsWhileNoClaimIsFinished(t *testing.T) {
	playRush(t, followers, func(r *rush) {
		carry := r.network.drops
		r.network.drops = func(from, to *machine, m wire.Message) bool { return is[*wire.Shares](m) || carry(from, to, m) }
		r.patient = true
		r.pass(6 * time.Second)
		window := int(r.limits.Window.Seconds()*float64(r.referee.roster().Rules.ClaimBytes)) / seal.SignatureCost
		if behind := r.at(1).node.Stats().Behind; behind > r.honest().Len()*window*3/2 {
			r.violate("%d claims are due and not finished, and a window holds %d", behind, window)
		}
	})
}
