package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/roster"
)

// The registry is slow, so the client has 1,500 writes under way. Its four nearest seats drop them, and may pose as a slow link.
func TestABusyClientHedgesPromptlyWhileItsOwnLinkIsFree(t *testing.T) {
	const takes, liars = 3 * time.Second, roster.Set(0b1111)
	for name, mute := range map[string]roster.Set{"liars answer pings": 0, "liars do not": liars} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, takes)
				d.ponging = roster.Size(13).All() &^ mute
				d.direct(silent, slices.Collect(liars.Seats())...)
				took := d.stream(d.connected(), 2*ms, 12*time.Second)
				if slowest := slices.Max(took[len(took)*3/4:]); slowest > takes+600*ms {
					t.Errorf("a write took %v", slowest)
				}
			})
		})
	}
}

// A narrowConn writes a packet at a time, and waits until each has crossed a link.
type narrowConn struct {
	net.Conn
	link *rate.Limiter
}

func (c narrowConn) Write(p []byte) (written int, _ error) {
	for packet := range slices.Chunk(p, c.link.Burst()) {
		time.Sleep(c.link.ReserveN(time.Now(), len(packet)).Delay())
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestALargeJobDoesNotFillANarrowLinkWithHedges(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const writers, each = 1000, 4
		d, link := newFakeSeats(t, 600*ms), rate.NewLimiter(300_000, 1500)
		d.ponging = roster.Size(13).All()
		c := must(client.Dial(t.Context(), client.Config{Genesis: d.genesis, Memory: client.NoMemory, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := d.dial(ctx, addr)
			return narrowConn{conn, link}, err
		}}))
		defer c.Close()
		check(t, c.Connect(t.Context()))
		var job sync.WaitGroup
		began := time.Now()
		for writer := range writers {
			job.Go(func() {
				for i := range each {
					if _, err := c.Save(t.Context(), d.claim(fmt.Sprintf("n%d-%d.ark", writer, i))); err != nil {
						t.Error(err)
					}
				}
			})
		}
		job.Wait()
		copies := float64(len(d.seen())) / (writers * each)
		if t.Logf("%.2f copies, in %v", copies, time.Since(began)); copies > 3 {
			t.Errorf("each write was sent %.2f times", copies)
		}
	})
}
