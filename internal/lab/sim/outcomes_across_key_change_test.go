package sim

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/seal"
)

// Seat 0 is handed every claim after another seat has bundled it, so it spreads their outcomes over seconds. A key is replaced meanwhile.
func TestOutcomesThatWaitThroughAChangeOfKeyStillVerify(t *testing.T) {
	const count = 530
	s := usual(4, 0)
	s.rules.Opening, s.rules.ClaimBytes = draws, 20_000
	s.rules.ClaimsBurst, s.rules.DrawUntil = count, after(10_000*ms)
	play(t, s, func(w *world) {
		w.await(w.absent)
		var waiting []*entrant
		for i := range count {
			e, envelopes, first, second := new(entrant), []seal.Envelope{w.seal(w.sign("a.ark", nil))}, w.at(1+i%3), w.at(0)
			first.turn(0, func() { first.node.Submit(new(entrant), envelopes, nil) })
			second.turn(250*ms, func() { second.node.Submit(e, envelopes, nil) })
			waiting = append(waiting, e)
			w.pass(25 * ms)
		}
		answered := func(e *entrant) bool { return e.outcome != nil }
		w.until(func() bool { return slices.ContainsFunc(waiting, answered) })
		w.changeRoster(1, true)
		w.until(func() bool { return w.at(0).verifier.Roster().Version() == 2 })
		waiting = slices.DeleteFunc(waiting, answered)
		w.assume(len(waiting) > 0)
		for _, e := range waiting {
			if w.until(func() bool { return answered(e) }); e.outcome.Certificate != nil && w.at(0).verifier.Retired(e.outcome.Certificate) {
				w.violate("a claimant has been shown a certificate of the roster that has lost a key")
			}
		}
	})
}
