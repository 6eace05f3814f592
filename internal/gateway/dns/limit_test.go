package dns

import (
	"encoding/hex"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestLimiterKeepsItsRateForEachNetwork(t *testing.T) {
	l := newLimiter(10)
	for _, neighbours := range [][2]string{{"192.0.2.1", "192.0.2.200"}, {"2001:db8:0:1::1", "2001:db8:0:ff::2"}} {
		l.began = l.began.Add(-time.Hour) // idle time earns no more than the burst
		var counts [3]int
		start := time.Now()
		for i := range 5000 {
			counts[l.judge(netip.MustParseAddr(neighbours[i%2]), start.Add(time.Duration(i)*time.Millisecond))]++
		}
		if want := [3]int{answered: 59, slipped: 2471, dropped: 2470}; counts != want {
			t.Errorf("%v in 5 s: got %v, want %v", neighbours, counts, want)
		}
	}
}

func TestCookieIsForOneClientAndOneHour(t *testing.T) {
	secret, other := newKey(t).cookieSecret(), newKey(t).cookieSecret()
	addr, now := netip.MustParseAddr("192.0.2.1"), time.Now()
	cookie := secret.issue([]byte("8 bytes."), addr, now)
	if !secret.valid(cookie, addr, now.Add(59*time.Minute)) {
		t.Error("a good cookie is refused")
	}
	if other.valid(cookie, addr, now) || secret.valid(cookie, addr.Next(), now) || secret.valid(cookie, addr, now.Add(61*time.Minute)) {
		t.Error("a cookie is good at another gateway, from another address, or too late")
	}
	for i := range cookie {
		cookie[i]++
		if secret.valid(cookie, addr, now) {
			t.Errorf("byte %d is not checked", i)
		}
		cookie[i]--
	}
}

func withCookie(m *dns.Msg, cookie []byte) *dns.Msg {
	m.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: hex.EncodeToString(cookie)}}
	return m
}

func TestAForgedFloodIsNotAmplified(t *testing.T) {
	victim := origin{overUDP, netip.MustParseAddr("192.0.2.1")}
	largest := func() *dns.Msg { return request("x.ark.", dns.TypeA).SetEdns0(maxUDP, true) }
	for name, m := range map[string]*dns.Msg{
		"a signed denial": largest(),
		"with a cookie":   withCookie(largest(), []byte("8 bytes.")),
		"a forged cookie": withCookie(largest(), []byte("8 bytes.and sixteen more")),
		"a refusal":       request(".", dns.TypeA).SetEdns0(maxUDP, true),
	} {
		registry, metrics := new(fake), prometheus.NewRegistry()
		s := must(newServer(Config{Client: registry, Key: newKey(t), RateLimit: 1, Metrics: metrics}))
		go s.runWorker(t.Context())
		const flood = 2000
		packet, received := must(m.Pack()), 0
		for range flood {
			received += len(must(s.exchange(t.Context(), packet, victim)))
		}
		if sent := flood * len(packet); received > sent || registry.lookups.Load() > flood/20 {
			t.Errorf("%s: %d bytes drew %d, and %d lookups", name, sent, received, registry.lookups.Load())
		}
		counted := map[string]float64{}
		for _, family := range must(metrics.Gather()) {
			for _, series := range family.Metric {
				if family.GetName() == "ark_dns_queries_total" {
					counted[series.Label[0].GetValue()] += series.Counter.GetValue()
					counted["all"] += series.Counter.GetValue()
				}
			}
		}
		if counted["all"] != flood || counted["dropped"] < flood/3 || counted["slipped"] < flood/3 {
			t.Errorf("%s: the metrics count %v", name, counted)
		}
	}
}

// A flood in its name must not cut a real client off.
func TestRealClientsGetThroughTheLimit(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const addr = "192.0.2.1:53"
		start(t, Config{Client: new(fake), Addr: addr, RateLimit: 1})
		for _, option := range []string{"+cookie", "+nocookie"} {
			expect(t, "dig", addr, "-b 192.0.2.7 +timeout=1 +tries=9 "+option+strings.Repeat(" example.ark", 3)+" other.ark", "192.0.2.9")
		}
		ask := func() *dns.Msg { return request("other.ark.", dns.TypeA).SetEdns0(maxUDP, false) }
		reply := exchange(t, "tcp", addr, withCookie(ask(), []byte("8 bytes.")))
		cookie := must(hex.DecodeString(reply.IsEdns0().Option[0].(*dns.EDNS0_COOKIE).Cookie))
		for range 100 {
			for _, reply := range []*dns.Msg{exchange(t, "udp", addr, withCookie(ask(), cookie)), exchange(t, "tcp", addr, ask())} {
				if len(reply.Answer) != 1 {
					t.Fatal(reply)
				}
			}
		}
	})
}

func TestAQueryWithNoQuestionGetsACookie(t *testing.T) {
	addr := start(t, Config{Client: new(fake)})
	expect := func(rcode int, cookies ...string) (issued string) {
		t.Helper()
		m := new(dns.Msg).SetEdns0(maxUDP, false)
		for _, cookie := range cookies {
			m.IsEdns0().Option = append(m.IsEdns0().Option, &dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: cookie})
		}
		reply := exchange(t, "udp", addr, m)
		for _, option := range reply.IsEdns0().Option {
			issued = option.(*dns.EDNS0_COOKIE).Cookie
		}
		if reply.Rcode != rcode || len(cookies) > 0 && (len(issued) != 48 || issued[:16] != cookies[0][:16]) {
			t.Errorf("the cookies %q get\n%v", cookies, reply)
		}
		return issued
	}
	const own = "0123456789abcdef"
	expect(dns.RcodeFormatError)
	expect(dns.RcodeSuccess, expect(dns.RcodeSuccess, own))
	expect(dns.RcodeSuccess, expect(dns.RcodeBadCookie, own+own+own))
	expect(dns.RcodeSuccess, own, "00") // Only the first counts.
}
