package admit

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

type caller struct {
	net.Conn
	ip string
}

func (c *caller) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.ip), 1))
}

// call returns a new connection, and its source if it is admitted.
func call(g *Gate, ip string) (net.Conn, *Source) {
	conn := &caller{ip: ip}
	source, _ := g.enter(conn)
	return conn, source
}

// flood opens connections until one is refused.
func flood(g *Gate, ip string) (admitted int) {
	for ; admitted < 1000; admitted++ {
		if _, source := call(g, ip); source == nil {
			break
		}
	}
	return admitted
}

func TestWhatCountsAsOneSource(t *testing.T) {
	limits := Default()
	limits.Trusted = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	g := NewGate(limits)
	for _, step := range []struct {
		ip   string
		want int
	}{
		{"192.0.2.1", 64}, {"::ffff:192.0.2.1", 0}, {"192.0.2.2", 64},
		{"2001:db8::1", 64}, {"2001:db8::2", 0}, {"2001:db8:0:1::1", 64},
		{"10.0.0.1", 1000},
	} {
		if got := flood(g, step.ip); got != step.want {
			t.Errorf("%s opened %d connections, want %d", step.ip, got, step.want)
		}
	}
}

func TestFloodLeavesRoom(t *testing.T) {
	limits := Default()
	g := NewGate(limits)
	early, _ := call(g, "198.51.100.1")
	for i := range 600 {
		flood(g, fmt.Sprintf("2001:db8:%x::1", i))
	}
	if g.tickets[early] == nil {
		t.Error("a source with one connection lost it to those with many")
	}
	for i := range 2 * limits.Connections {
		if _, source := call(g, fmt.Sprintf("2001:db9:%x::1", i)); source == nil {
			t.Fatal("a newcomer is shut out")
		}
	}
	if len(g.tickets) != limits.Connections {
		t.Errorf("%d connections, for a limit of %d", len(g.tickets), limits.Connections)
	}
}

func TestBudgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Default()
		g := NewGate(limits)
		conn, s := call(g, "192.0.2.1")
		if !s.Claims.Take(int(limits.Claims)) || s.Claims.Take(1) || !s.Updates.Take(1) {
			t.Error("claims should run out, and leave updates alone")
		}
		s.Forged()
		g.Release(conn)
		if conn, s = call(g, "192.0.2.1"); s.Claims.Take(1) || !s.Suspect() {
			t.Error("reconnecting wipes the slate")
		}
		time.Sleep(11 * time.Second)
		if !s.Claims.Take(int(limits.Claims)) || s.Suspect() {
			t.Error("time does not")
		}
		g.Release(conn)
		time.Sleep(3 * time.Second)
		if call(g, "192.0.2.2"); len(g.sources) != 1 {
			t.Error("an idle source is remembered")
		}
	})
}
