package operator_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// smallRules returns a cluster with the rules of the siege on one machine.
func smallRules(t *testing.T) *inproc.Cluster {
	const scale = 0.03
	limits, rules := admit.Default(), roster.DefaultRules()
	rules.ClaimBytes, rules.UpdateBytes = int(scale*float64(rules.ClaimBytes)), int(scale*float64(rules.UpdateBytes))
	return inproc.StartSimulated(t, inproc.Options{Limits: &limits, Rules: &rules})
}

// The rules and the link are those of the siege on one machine, in docs/benchmark.md. Beside four silent liars every write waits for this
// operator's votes, and those wait behind whatever it sends to strangers.
func TestStrangersCannotFillALinkThatSuitsTheRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const link, seconds = 7_300_000, 2
		c := smallRules(t)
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

// A watch of a slot that is in the ledger draws its proof, and is no lookup. Nor are most of the other ways to draw much for little.
func TestStrangersCannotFillTheLinkWithOutcomesEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowed, seconds = 1<<20 + 12*135_000, 2
		c := smallRules(t)
		writeHistory(t, c, "popular", 1, record.MaxData)
		var mob sync.WaitGroup
		var drawn atomic.Int64
		for host := range byte(32) {
			mob.Go(func() {
				watch := &wire.Watch{Slots: []record.Slot{{Name: record.HashName("popular.ark"), Version: 1}}}
				for _, reply := range pester(lasting(t, seconds*time.Second), c, 10+host, watch) {
					drawn.Add(int64(len(must(wire.Append(nil, reply)))))
				}
			})
		}
		if mob.Wait(); drawn.Load() > (seconds+0.5)*allowed || drawn.Load() < allowed {
			t.Errorf("they drew %d bytes in %d s", drawn.Load(), seconds)
		}
	})
}

// Each name that is taken on goes to every peer, however small its answer is.
func TestAMobsLookupsFollowTheRulesAndLeaveRoomForAModestReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, savedUp, seconds, names = 1303, 4100, 3, 100
		c := smallRules(t)
		writeHistory(t, c, "popular", 1, 8)
		var mob sync.WaitGroup
		var asks atomic.Int64
		for host := range byte(8) {
			mob.Go(func() {
				asks.Add(int64(len(pester(lasting(t, seconds*time.Second), c, 10+host, askFor("absent.ark", names)))))
			})
		}
		time.Sleep(time.Second)
		if served := len(pester(lasting(t, time.Second), c, 9, askFor("popular.ark", 1))); served < 10 {
			t.Errorf("a reader of one name at a time was answered %d times in a second", served)
		}
		if mob.Wait(); asks.Load()*names > savedUp+seconds*perSecond {
			t.Errorf("the mob had %d names looked up in %d s", asks.Load()*names, seconds)
		}
	})
}
