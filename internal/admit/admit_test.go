package admit

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func from(ip string) net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(ip), 1))
}

// flood opens connections until one is refused.
func flood(g *Gate, ip string) (admitted int) {
	for admitted < 1000 && g.enter(from(ip)) != nil {
		admitted++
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
	limits, total := Default(), 0
	g := NewGate(limits)
	for i := range limits.Connections / limits.ConnectionsPerSource {
		total += flood(g, fmt.Sprint("192.0.2.", i))
	}
	if g.enter(from("198.51.100.1")) == nil {
		t.Error("a newcomer is shut out")
	}
	for i := range 200 {
		total += flood(g, fmt.Sprint("203.0.113.", i))
	}
	if total+1 != limits.Connections {
		t.Errorf("%d connections, for a limit of %d", total+1, limits.Connections)
	}
}

func TestBudgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Default()
		g := NewGate(limits)
		s := g.enter(from("192.0.2.1"))
		if !s.Claims.Take(int(limits.Claims)) || s.Claims.Take(1) || !s.Updates.Take(1) {
			t.Error("claims should run out, and leave updates alone")
		}
		s.Forged()
		g.leave(s)
		if s = g.enter(from("192.0.2.1")); s.Claims.Take(1) || !s.Suspect() {
			t.Error("reconnecting wipes the slate")
		}
		time.Sleep(11 * time.Second)
		if !s.Claims.Take(int(limits.Claims)) || s.Suspect() {
			t.Error("time does not")
		}
		g.leave(s)
		time.Sleep(3 * time.Second)
		if g.enter(from("192.0.2.2")); len(g.sources) != 1 {
			t.Error("an idle source is remembered")
		}
	})
}
