package admit

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type caller struct {
	net.Conn
	ip     string
	closed atomic.Bool
}

func (c *caller) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.ip), 1))
}

func (c *caller) Close() error { c.closed.Store(true); return nil }

func (c *caller) Read(p []byte) (int, error) { return len(p), nil }

// call returns a new connection, or nil if it is turned away without a word.
func call(g *Gate, ip string) *Conn { return g.enter(&caller{ip: ip}) }

func closed(c *Conn) bool { return c.Conn.(*caller).closed.Load() }

func hasPlace(c *Conn) bool { return c != nil && c.RetryAfter == 0 }

// flood opens connections until one is refused.
func flood(g *Gate, ip string) (admitted int) {
	for ; admitted < 1000; admitted++ {
		if !hasPlace(call(g, ip)) {
			break
		}
	}
	return admitted
}

func TestWhatCountsAsOneSource(t *testing.T) {
	limits := Default()
	limits.ConnectionsPerSource = 64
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

// small returns a gate of 256 places, with a lobby.
func small() *Gate {
	limits := Default()
	limits.Connections, limits.ConnectionsPerSource = 256, 32
	g := NewGate(limits)
	g.Lobby = true
	return g
}

// A mob takes every place that it can, at every moment, and keeps a request in flight on each.
type mob struct {
	*testing.T
	gate      *Gate
	addresses int
	busyUntil map[*Conn]time.Time
}

const mobsRequests = 15 * time.Second

func (m *mob) press(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for i := range 4 * m.addresses {
			if c := call(m.gate, fmt.Sprintf("2001:db8:%x::1", i/4)); hasPlace(c) {
				m.busyUntil[c] = time.Now()
			} else if c != nil {
				c.Close()
			}
		}
		for c, until := range m.busyUntil {
			switch {
			case closed(c) && time.Now().Before(until):
				m.Fatal("a request in flight was cut off")
			case closed(c):
				delete(m.busyUntil, c)
			case c.Begin(mobsRequests):
				m.busyUntil[c] = time.Now().Add(mobsRequests)
			}
		}
		if most := 256 + m.gate.spare(); len(m.busyUntil) > most {
			m.Fatalf("%d connections, with room for %d", len(m.busyUntil), most)
		}
	}
}

func TestAMobCannotKeepANewcomerOutForLong(t *testing.T) {
	for _, addresses := range []int{10, 60, 256, 400} {
		synctest.Test(t, func(t *testing.T) {
			m := &mob{t, small(), addresses, map[*Conn]time.Time{}}
			m.press(2 * time.Second)
			// There are more of them than there is spare room.
			began, waiting, turnedAway := time.Now(), map[string]time.Time{}, 0
			for i := range 2 * m.gate.spare() {
				waiting[fmt.Sprint("192.0.2.", i)] = began
			}
			for ; len(waiting) > 0; m.press(time.Millisecond) {
				if time.Since(began) > tenure+mobsRequests+3*time.Second {
					t.Fatalf("a mob of %d addresses keeps %d newcomers out", addresses, len(waiting))
				}
				for ip, due := range waiting {
					if time.Now().Before(due) {
						continue
					}
					if c := call(m.gate, ip); hasPlace(c) {
						delete(waiting, ip)
					} else {
						waiting[ip] = time.Now().Add(c.RetryAfter)
						turnedAway++
					}
				}
			}
			if turnedAway == 0 {
				t.Errorf("a mob of %d addresses never filled the gate", addresses)
			}
		})
	}
}

func TestAClosedConnectionBeginsNothing(t *testing.T) {
	c := call(small(), "192.0.2.1")
	c.Close()
	if c.Begin(time.Second) {
		t.Error("the gate promised not to close it")
	}
}

func TestThoseWithManyMakeRoomFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := small()
		early := call(g, "198.51.100.1")
		(&mob{t, g, 60, map[*Conn]time.Time{}}).press(time.Minute)
		if closed(early) {
			t.Error("a source with one connection lost it to those with many")
		}
	})
}

func TestADismissedConnectionOnlyFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Limits{Connections: 2, ConnectionsPerSource: 2, Requests: 100})
		first, second := call(g, "192.0.2.1"), call(g, "192.0.2.1")
		first.Begin(20 * time.Second)
		if !hasPlace(call(g, "192.0.2.2")) {
			t.Fatal("no room was made")
		}
		time.Sleep(5 * time.Second)
		if !first.Begin(15*time.Second) || first.Begin(16*time.Second) || closed(first) {
			t.Error("it may begin just what ends in time")
		}
		time.Sleep(16 * time.Second)
		if !closed(first) || closed(second) {
			t.Error("it alone must be closed then")
		}
	})
}

func TestAnOperatorsHandshakeOutlastsAFloodOfTheLobby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := small()
		for i := range 256 + g.spare() {
			call(g, fmt.Sprintf("2001:db8:%x::1", i))
		}
		before := call(g, "198.51.100.1")
		before.Exempt("seat 1", Unlimited())
		again := call(g, "198.51.100.1")
		for i := range 5000 {
			call(g, fmt.Sprintf("2001:db9:%x::1", i))
		}
		g.mu.Lock()
		guests := len(g.lobby)
		g.mu.Unlock()
		if hasPlace(again) || closed(again) || guests != g.spare() {
			t.Errorf("closed: %v, with %d in the lobby", closed(again), guests)
		}
		time.Sleep(2 * lobbyStay)
		if closed(before) || !closed(again) {
			t.Error("only an exempt connection may outstay the lobby")
		}
	})
}

func TestEveryByteCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began, buf := NewGate(Default()), time.Now(), make([]byte, 1<<20)
		conns := []*Conn{call(g, "192.0.2.1"), call(g, "192.0.2.1")}
		for i := range 40 {
			conns[i%2].Read(buf)
		}
		if took := time.Since(began); took < 3900*time.Millisecond {
			t.Errorf("40 MiB were read in %v", took)
		}
		began = time.Now()
		if call(g, "192.0.2.2").Read(buf); time.Since(began) > 0 {
			t.Error("another source has paid")
		}
	})
}

func TestBudgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Default()
		g := NewGate(limits)
		conn := call(g, "192.0.2.1")
		s := conn.Source
		if !s.Claims.Take(int(limits.Claims)) || s.Claims.Take(1) || !s.Updates.Take(1) {
			t.Error("claims should run out, and leave updates alone")
		}
		s.Forged()
		if s.Updates.Take(int(limits.Updates) - 1) {
			t.Error("a forgery costs nothing")
		}
		conn.Close()
		conn = call(g, "192.0.2.1")
		if s = conn.Source; s.Claims.Take(1) {
			t.Error("reconnecting wipes the slate")
		}
		time.Sleep(11 * time.Second)
		if !s.Claims.Take(int(limits.Claims)) {
			t.Error("time does not")
		}
		conn.Close()
		time.Sleep(3 * time.Second)
		if call(g, "192.0.2.2"); len(g.sources) != 1 {
			t.Error("an idle source is remembered")
		}
	})
}

func TestAGateOfTheDefaultSizeKeepsToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Default()
		g, placed := NewGate(limits), []*Conn{}
		for i := range 2 * limits.Connections {
			if c := call(g, fmt.Sprintf("2001:%x:%x::1", 0xdb8+i>>16, i&0xffff)); hasPlace(c) {
				placed = append(placed, c)
			}
		}
		if open := len(slices.DeleteFunc(placed, closed)); open < limits.Connections || open > limits.Connections+g.spare() {
			t.Errorf("%d connections, for a limit of %d", open, limits.Connections)
		}
	})
}

func TestStayingAwayForAMomentCancelsNoFine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate(Default())
		conn := call(g, "192.0.2.1")
		for range 100 { // ten seconds' worth
			conn.Source.Forged()
		}
		conn.Close()
		time.Sleep(5 * time.Second)
		if call(g, "192.0.2.1").Source.Claims.Take(1) {
			t.Error("the debt is forgotten")
		}
	})
}
