package admit

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
)

// A client gives a relay a second to shake hands, and then calls again. Here five seconds' worth of them call at once.
func TestNoHandshakeBeginsAfterItsCallerHasGivenUp(t *testing.T) {
	knownbug.Expect(t, "relays-drown-in-handshakes", "for callers who have gone")
	synctest.Test(t, func(t *testing.T) {
		const perSecond, patience = 100, time.Second
		limits := Default()
		limits.Handshakes = perSecond / float64(runtime.GOMAXPROCS(0))
		g, d := NewGate(limits), door{callers: make(chan net.Conn)}
		g.sockets = 1 << 20
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // for the gate to notice
		defer cancel()
		var late atomic.Int64
		began := time.Now()
		go g.Serve(ctx, d, func(*Conn) {
			if time.Since(began) > patience {
				late.Add(1)
			}
		})
		for i := range 5 * perSecond {
			d.callers <- &caller{ip: fmt.Sprintf("2001:db8:%x::1", i)}
		}
		if time.Sleep(10 * time.Second); late.Load() > 0 {
			t.Errorf("%d handshakes are made for callers who have gone", late.Load())
		}
	})
}
