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
)

// A door is a listener at which a test's callers arrive.
type door struct {
	net.Listener
	callers chan net.Conn
}

func (d door) Accept() (net.Conn, error) {
	if c, open := <-d.callers; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (d door) Close() error { close(d.callers); return nil }

func TestAMobsHandshakesAreBoundedAndANewcomerHasItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, addresses, each = 1000, 32, 200
		limits := Default()
		limits.Handshakes = perSecond / float64(runtime.GOMAXPROCS(0))
		g, d := NewGate(limits), door{callers: make(chan net.Conn)}
		g.sockets = 1 << 20
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // for the gate to notice
		defer cancel()
		var shaken atomic.Int64
		served := make(chan struct{})
		go g.Serve(ctx, d, func(c *Conn) {
			if c.Conn.(*caller).ip == "192.0.2.1" {
				close(served)
			}
			shaken.Add(1)
		})
		for i := range addresses * each {
			d.callers <- &caller{ip: fmt.Sprintf("2001:db8:%x::1", i%addresses)}
			synctest.Wait() // so that each source's connections queue in the order in which they came
		}
		time.Sleep(time.Second)
		if n := shaken.Load(); n < perSecond || n > perSecond*(1+handshakeBurst)+1 {
			t.Errorf("%d handshakes in a second", n)
		}
		began := time.Now()
		d.callers <- &caller{ip: "192.0.2.1"}
		<-served
		if waited := time.Since(began); waited > (addresses+2)*time.Second/perSecond {
			t.Errorf("the newcomer waited %v", waited)
		}
	})
}
