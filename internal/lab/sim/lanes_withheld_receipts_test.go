package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// In these attacks the links have the delays of wan.json, no limit and no loss. Four liars keep within their lanes. They show their
// bundles only to the five operators that are farthest from Sydney, and vouch for them. Sydney must fetch each, and is needed for
// every certificate. However slowly it does that, the time that a claim takes must not grow without bound.
func shun(t *testing.T, claimBytes int, every, saving time.Duration, contents func(w *world) func() []*wire.Bundle) {
	liars, five := setOf(8, 9, 10, 11), setOf(0, 1, 2, 3, 4)
	s := usual(13, liars)
	s.rules.ClaimBytes = claimBytes
	s.limits.HelpBytes = s.limits.HelpBytes * s.limits.HelpBytes / s.limits.Under(claimBytes).HelpBytes // so that help does not grow with the lanes
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		cities := must(wan.Read("../../../wan.json", 13))
		w.network.drops = func(from, to *machine, m wire.Message) bool {
			to.turn(cities.RoundTrip(from.seat, to.seat, false)/2, func() { to.receive(from.seat, m, false) })
			return true
		}
		fresh, start := contents(w), w.now
		var bundles []*wire.Bundle
		var reports uint64
		var send func(number uint64)
		send = func(number uint64) {
			for liar := range liars.Seats() {
				for _, b := range fresh() {
					b.Seat, b.Number, bundles = liar, number, append(bundles, b)
					w.tell(five, liar, b)
				}
			}
			if w.now >= start+saving {
				w.liarsReport(w.honest(), vouch(reports, bundles...))
				bundles, reports = nil, reports+1
			}
			w.after(every, func() { send(number + 1) })
		}
		send(0)
		for began := w.now; w.now < began+time.Minute; w.pass(3 * time.Second) {
			sent := w.now
			w.inTime(8*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign(w.coin(0), nil))) })
			t.Logf("after %v a claim takes %v", sent-began, w.now-sent)
		}
	})
}

// The bundles are the smallest that there are, and come as often as they may. That is 400 a second, and Owed lets Sydney fetch 330.
func TestAttackByShunningWithSmallBundles(t *testing.T) {
	shun(t, roster.DefaultRules().ClaimBytes, 20*ms, 0, func(w *world) func() []*wire.Bundle {
		owned := w.claimed("owned.ark")
		junk, forgery := w.seal(w.forge("junk.ark", nil)), w.forge(owned.Name, owned)
		return func() []*wire.Bundle {
			return []*wire.Bundle{{Envelopes: []seal.Envelope{junk}}, {Updates: []*record.Record{forgery}}}
		}
	})
}

// The bundles are full, and the liars keep their first receipts back for two seconds. Once requests for copies wait for longer than FetchAfter, each bundle is fetched several times.
func TestAttackByShunningWithFullBundles(t *testing.T) {
	shun(t, roster.DefaultRules().ClaimBytes, 80*ms, 2*time.Second, fullBundles)
}

// The roster has lanes of which four carry more than five operators may give in help.
func TestAttackByShunningWithWideLanes(t *testing.T) { shun(t, 7_000_000, 80*ms, 0, fullBundles) }

func fullBundles(w *world) func() []*wire.Bundle {
	junk := w.seal(w.forge("junk.ark", nil))
	padding := append(slices.Clone(junk), make([]byte, seal.MaxEnvelope-len(junk))...)
	envelopes := append(slices.Repeat([]seal.Envelope{padding}, w.rules.ClaimBytes*80/1000/seal.MaxEnvelope-1), junk)
	return func() []*wire.Bundle { return []*wire.Bundle{{Envelopes: envelopes}} }
}
