package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Whatever a newcomer adds when the registry is slow, thousands add in each second. See journal/the-collapse.md.

func (d *fakeSeats) wantDials(most int) {
	d.t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.dials > most || slices.Max(d.proofs[:]) > 0 {
		d.t.Errorf("it made %d dials, and asked for %v proofs", d.dials, d.proofs)
	}
}

func (d *fakeSeats) clientThat(dial func(context.Context, string) (net.Conn, error)) *client.Client {
	d.greeting = d.checkpointAged(time.Second)
	return d.clientOf(dial)
}

func (d *fakeSeats) dialFromAfar(ctx context.Context, addr string) (net.Conn, error) {
	time.Sleep(150 * ms)
	return d.dial(ctx, addr)
}

func TestAStallCostsANewcomerOneDialForEachFurtherSeatAndNoLookup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*time.Second)
		must(d.clientThat(d.dialFromAfar).Submit(t.Context(), d.claim("a.ark")))
		wantSpread(t, d.seen(), 5)
		d.wantDials(13 + 3)
	})
}

// A lateConn sends nothing until a time.
type lateConn struct {
	net.Conn
	until time.Time
}

func (c lateConn) Write(p []byte) (int, error) {
	time.Sleep(time.Until(c.until))
	return c.Conn.Write(p)
}

func TestSlowHandshakesStartNoSecondRace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		c := d.clientThat(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := d.dial(ctx, addr)
			return lateConn{conn, time.Now().Add(500 * ms)}, err
		})
		must(c.Submit(t.Context(), d.claim("a.ark")))
		d.wantDials(13 + 2)
	})
}

func TestANewcomerIsToldOfOverloadWithinASecond(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.direct(func(o *offer) {
			time.Sleep(time.Duration(1+o.seat) * hop)
			o.refuse(wire.Overloaded)
		}, everySeat...)
		began := time.Now()
		_, err := d.clientThat(d.dialFromAfar).Submit(t.Context(), d.claim("a.ark"))
		if took := time.Since(began); !errors.Is(err, client.ErrOverloaded) || took > time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		wantSpread(t, d.seen(), 5)
		d.wantDials(13 + 3)
	})
}

func TestFourSeatsThatSayThatTheyAreFullHardlyDelayACallerWhoWillNotWait(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.direct(forTheFirst(4, refusing(wire.Overloaded)), everySeat...)
		must(d.connected().Submit(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSpread(t, offers[:5], 5)
		if waited := offers[4].at.Sub(offers[0].at); waited > 40*ms || offers[4].digest != offers[0].digest {
			t.Errorf("the fifth seat was asked after %v, or got another envelope", waited)
		}
	})
}
