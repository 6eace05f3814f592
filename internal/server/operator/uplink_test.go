package operator_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The rules and the link are those of the siege on one machine, in docs/benchmark.md. Beside four silent liars every write waits for this
// operator's votes, and those wait behind whatever it sends to strangers.
func TestStrangersCannotFillALinkThatSuitsTheRules(t *testing.T) {
	knownbug.Expect(t, "siege", "which is more than the link carries")
	synctest.Test(t, func(t *testing.T) {
		const scale, link, seconds = 0.03, 7_300_000, 2
		limits, rules := admit.Default(), roster.DefaultRules()
		rules.ClaimBytes, rules.UpdateBytes = int(scale*float64(rules.ClaimBytes)), int(scale*float64(rules.UpdateBytes))
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits, Rules: &rules})
		writeHistory(t, c, "popular", 1, 1000)
		var mob sync.WaitGroup
		var drawn atomic.Int64
		for host := range byte(8) {
			mob.Go(func() {
				for _, reply := range pester(lasting(t, seconds*time.Second), c, 10+host, askFor("popular.ark", 50)) {
					drawn.Add(int64(len(must(wire.Append(nil, reply)))))
				}
			})
		}
		if mob.Wait(); drawn.Load() > seconds*link {
			t.Errorf("eight strangers drew %.0f MB a second, which is more than the link carries", float64(drawn.Load())/seconds/1e6)
		}
	})
}
