package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// The liars fill their lanes of claims at five operators, within the lanes' rate, and give their own receipts only every four seconds.
// All of that then falls due at once, and the other four must fetch it before any later claim can be certified. Unless they fetch faster
// than four lanes carry, each round leaves them further behind. The rates are an eighth of the usual ones, to spare the test's memory.
func TestAttackBySavingUpLanesAgainAndAgain(t *testing.T) {
	const scale, rounds, turns, turn = 8, 5, 50, 82 * ms
	s := usual(13, followers)
	s.rules.ClaimBytes, s.limits.HelpBytes, s.limits.Behind = s.rules.ClaimBytes/scale, s.limits.HelpBytes/scale, s.limits.Behind/scale
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		five, large := setOf(0, 1, 2, 4, 5), w.content("junk.ark", nil)
		large.Data = make([]byte, 4096)
		junk := w.seal(w.referee.meet(must(large.Sign(w.cast.id, nil, w.cast.owners...)), true))
		envelopes := slices.Repeat([]seal.Envelope{junk}, int(turn.Seconds()*float64(s.rules.ClaimBytes))/junk.Cost())
		for round := range uint64(rounds) {
			var saved []*wire.Bundle
			for number := round * turns; number < (round+1)*turns; number++ {
				for liar := range followers.Seats() {
					saved = append(saved, &wire.Bundle{Seat: liar, Number: number, Envelopes: envelopes})
					w.tell(five, liar, saved[len(saved)-1])
				}
				w.pass(turn)
			}
			w.liarsReport(w.honest(), vouch(round, saved...))
		}
		w.pass(200 * ms)
		w.assume(w.at(7).node.Stats().Due > uint64(rounds*turns*len(envelopes)))
		w.inTime(6*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}
