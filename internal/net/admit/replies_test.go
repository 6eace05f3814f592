package admit

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func (c *caller) Write(p []byte) (int, error) { return len(p), nil }

const replyRate = 100 * turnBytes

func gateWithReplies() *Gate {
	limits := Default()
	limits.Trusted = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	g := NewGate(limits)
	g.Replies = NewBudgetWithBurst(replyRate, turnBytes)
	return g
}

func timeToWrite(c *Conn, bytes int) time.Duration {
	began := time.Now()
	c.Write(make([]byte, bytes))
	return time.Since(began)
}

func TestStrangersShareTheRepliesBySource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sources, seconds = 4, 10
		g := gateWithReplies()
		var mob sync.WaitGroup
		var drawn [sources]atomic.Int64
		for source := range sources {
			for range 1 + 10*source {
				c := call(g, fmt.Sprint("192.0.2.", source))
				time.AfterFunc(seconds*time.Second, func() { c.Close() })
				mob.Go(func() {
					n, _ := c.Write(make([]byte, seconds*replyRate))
					drawn[source].Add(int64(n))
				})
			}
		}
		time.Sleep(time.Second)
		if took := timeToWrite(call(g, "198.51.100.1"), 100); took > (sources+1)*time.Second*turnBytes/replyRate {
			t.Errorf("a small reply waited %v, which is more than one turn of each source", took)
		}
		peer := call(g, "198.51.100.2")
		peer.Exempt("a peer", Unlimited())
		for who, c := range map[string]*Conn{"a peer": peer, "its next handshake": call(g, "198.51.100.2"), "a trusted address": call(g, "10.0.0.1")} {
			if took := timeToWrite(c, replyRate); took > 0 {
				t.Errorf("%s waited %v", who, took)
			}
		}
		mob.Wait()
		for source := range sources {
			if share := float64(drawn[source].Load()) / (seconds * replyRate / sources); share < 0.95 || share > 1.05 {
				t.Errorf("the source with %d connections had %.2f of its share", 1+10*source, share)
			}
		}
	})
}

func TestHangingUpWinsASourceNoMoreTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gateWithReplies()
		for range 100 {
			c := call(g, "192.0.2.1")
			go c.Write(make([]byte, 3*turnBytes))
			synctest.Wait()
			c.Close()
		}
		if took := timeToWrite(call(g, "198.51.100.1"), 100); took > 2*time.Second*turnBytes/replyRate {
			t.Errorf("a small reply waited %v", took)
		}
	})
}
