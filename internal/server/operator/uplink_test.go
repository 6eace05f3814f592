package operator_test

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// smallRules returns a cluster with the rules of the siege on one machine. Seat 0 has a link of so many bytes a second.
func smallRules(t *testing.T, link, replyBytes float64) (c *inproc.Cluster, queue func() time.Duration) {
	limits, rules, network := admit.Default(), roster.DefaultRules(), new(wan.Memory)
	limits.ReplyBytes, rules.ClaimBytes, rules.UpdateBytes = replyBytes, 120_000, 15_000
	dial := func(c *inproc.Cluster, s inproc.Server) transport.DialFunc { return c.DialFrom(byte(200 + s.Seat)) }
	c = inproc.StartSimulated(t, inproc.Options{Limits: &limits, Rules: &rules, Network: network, Dial: dial})
	addr := c.Genesis.Roster.Operators[0].Addrs[0]
	network.Narrow(link, addr, netip.MustParseAddr("127.0.1.200"))
	return c, func() time.Duration { return network.Queue(addr) }
}

const (
	wideLink = 1e9
	// smallReplyBytes is what strangers may draw at first under those rules.
	smallReplyBytes = 1<<20 + 3*135_000
)

// mobOf has eight strangers pester seat 0 for some seconds. It returns the bytes that they draw in a second, and the median queue that
// the seat's votes meet. Both leave out the first seconds. One ask is 28 ms of the narrowest link, so single votes may wait much longer
// than the median, but nine in ten must stay within what a leader may be late by.
func mobOf(t *testing.T, c *inproc.Cluster, queue func() time.Duration, request wire.Message) (drawn float64, delay time.Duration) {
	drawn, delays := queuesBehindMob(t, c, queue, request)
	if delays[90] > 250*time.Millisecond {
		t.Errorf("a tenth of the votes waited for %v", delays[90])
	}
	return drawn, delays[50]
}

// queuesBehindMob is mobOf, but returns a hundred readings of the queue, in order of length.
func queuesBehindMob(t *testing.T, c *inproc.Cluster, queue func() time.Duration, request wire.Message) (drawn float64, _ []time.Duration) {
	const settling, seconds = 2 * time.Second, 2
	var mob sync.WaitGroup
	var bytes atomic.Int64
	for host := range byte(8) {
		mob.Go(func() {
			pester(lasting(t, settling), c, 10+host, request)
			for _, reply := range pester(lasting(t, seconds*time.Second), c, 10+host, request) {
				bytes.Add(int64(len(must(wire.Append(nil, reply)))))
			}
		})
	}
	time.Sleep(settling)
	delays := make([]time.Duration, 100)
	for i := range delays {
		time.Sleep(seconds * time.Second / 100)
		delays[i] = queue()
	}
	mob.Wait()
	slices.Sort(delays)
	return float64(bytes.Load()) / seconds, delays
}

// The queue depends on how the strangers' asks happen to fall together, so one run shows little.
func TestNineVotesInTenPassStrangersOnANarrowLinkWithin50Milliseconds(t *testing.T) {
	knownbug.Expect(t, "narrow-link-queue", "a tenth of the votes waited")
	for run := 0; run < 200 && !t.Failed(); run++ {
		synctest.Test(t, func(t *testing.T) {
			c, queue := smallRules(t, 500_000, 0)
			writeHistory(t, c, "popular", 1, 1000)
			if _, delays := queuesBehindMob(t, c, queue, askFor("popular.ark", 10)); delays[90] > 50*time.Millisecond {
				t.Errorf("in run %d, a tenth of the votes waited for %v", run, delays[90])
			}
		})
	}
}

// Beside four silent liars every write waits for this operator's votes, and those wait behind whatever it sends to strangers. The first link is
// that of the siege on one machine, in cmd/arklab/README.md. The second is narrower than the rules lead the operator to expect.
func TestStrangersCannotFillALinkThatSuitsTheRules(t *testing.T) {
	for _, link := range []float64{7_300_000, 500_000} {
		synctest.Test(t, func(t *testing.T) {
			c, queue := smallRules(t, link, 0)
			writeHistory(t, c, "popular", 1, 1000)
			if drawn, delay := mobOf(t, c, queue, askFor("popular.ark", 10)); delay > 40*time.Millisecond || drawn < link/4 {
				t.Errorf("of %.0f bytes a second, eight strangers drew %.0f, and votes waited for %v", link, drawn, delay)
			}
		})
	}
}

func TestStrangersCannotFillALinkWithLargeAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const link = 7_300_000
		c, queue := smallRules(t, link, 0)
		writeHistory(t, c, "popular", 1, 1000)
		if drawn, _ := mobOf(t, c, queue, askFor("popular.ark", 50)); drawn < link/4 {
			t.Errorf("eight strangers drew only %.0f bytes a second", drawn)
		}
	})
}

// The allowance is left to the steering here, and the mob holds it down by filling the link.
func TestAMobOnANarrowLinkLeavesRoomForAModestReader(t *testing.T) {
	for _, link := range []float64{7_300_000, 500_000} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := smallRules(t, link, 0)
			writeHistory(t, c, "popular", 1, 1000)
			var mob sync.WaitGroup
			defer mob.Wait()
			for host := range byte(8) {
				mob.Go(func() { pester(lasting(t, 4*time.Second), c, 10+host, askFor("popular.ark", 10)) })
			}
			time.Sleep(2 * time.Second)
			if served := len(pester(lasting(t, 2*time.Second), c, 9, askFor("popular.ark", 1))); served < 5 {
				t.Errorf("on a link of %.0f, a reader of one name at a time was answered %d times in 2 s", link, served)
			}
		})
	}
}

// Pages are never refused, so they are held back.
func TestStrangersCannotFillANarrowLinkWithPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const link = 800_000
		c, queue := smallRules(t, link, 0)
		writeHistory(t, c, "long", 20, record.MaxData)
		pages := c.Client().Status(t.Context())[0].Checkpoint.Pages
		if drawn, delay := mobOf(t, c, queue, &wire.GetPages{Count: pages, Size: pages}); delay > 40*time.Millisecond || drawn == 0 {
			t.Errorf("eight strangers drew %.0f bytes a second, and votes waited for %v", drawn, delay)
		}
	})
}

func TestStrangersGetMoreOfALinkThatHasItToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, queue := smallRules(t, wideLink, 0)
		writeHistory(t, c, "popular", 1, 1000)
		if drawn, _ := mobOf(t, c, queue, askFor("popular.ark", 10)); drawn < 2*smallReplyBytes {
			t.Errorf("eight strangers drew only %.0f bytes a second", drawn)
		}
	})
}

// A watch of a slot that is in the ledger draws its proof, and is no lookup. Nor are most of the other ways to draw much for little.
func TestStrangersCannotFillTheLinkWithOutcomesEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowed, seconds = 1<<20 + 12*135_000, 2
		c, _ := smallRules(t, wideLink, allowed)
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
func TestAMobsLookupsFollowTheConfiguredLimitAndLeaveRoomForAModestReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, savedUp, seconds, names = 710, 180, 3, 100
		c, _ := smallRules(t, wideLink, smallReplyBytes)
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
