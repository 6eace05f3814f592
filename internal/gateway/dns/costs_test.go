package dns

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
)

// bulky is 4 KiB of data that stand for some 250 KiB of records.
var bulky = func() string {
	data := "$ORIGIN " + strings.Repeat("a.", 119) + "a\n"
	for i := range 65 {
		data += fmt.Sprintf("%d HIP 2 20 AwEA %s\n", i, strings.Repeat("a ", 16))
	}
	return data
}()

// A bulkyRig is a gateway whose registry also has b0.ark and so on, with that data.
type bulkyRig struct {
	*server
	t        *testing.T
	registry *fake
}

const bulkyNames = 140 // more than two for each part of the memo

func newBulkyRig(t *testing.T) bulkyRig {
	registry := &fake{more: map[string]string{"chain0.ark": "@ A 192.0.2.1"}}
	for i := range bulkyNames {
		registry.more[fmt.Sprintf("b%d.ark", i)] = bulky
	}
	for i := range maxCNAMEs - 1 {
		registry.more[fmt.Sprintf("chain%d.ark", i+1)] = fmt.Sprintf("@ CNAME chain%d.ark.", i)
	}
	s := must(newServer(Config{Client: registry, Key: newKey(t), RateLimit: 2}))
	go s.runWorker(t.Context())
	return bulkyRig{s, t, registry}
}

func (r bulkyRig) ask(from origin, name string, qtype uint16) *dns.Msg {
	reply := new(dns.Msg)
	if err := reply.Unpack(must(r.exchange(r.t.Context(), must(request(name, qtype).Pack()), from))); err != nil {
		r.t.Fatal(err)
	}
	return reply
}

func TestANetworkThatProvesItsAddressStillHasABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, network := newBulkyRig(t), byte(0)
		budget := provenFactor * r.RateLimit
		// Time stands still, so each network has just its burst.
		answered := func(qtype uint16, name func(i int) string) (count int) {
			network++
			from := origin{overTCP, netip.AddrFrom4([4]byte{198, 18, network, 1})}
			r.provenLimiter.bucketOf(from.addr).paidUntil.Store(0) // It may share that with an earlier one.
			for count < 2*budget && r.ask(from, name(count), qtype).Rcode != dns.RcodeRefused {
				count++
			}
			return count
		}
		always := func(name string) func(int) string { return func(int) string { return name } }
		if count := answered(dns.TypeA, always("other.ark.")); count != budget {
			t.Errorf("%d plain queries were answered, of a budget of %d", count, budget)
		}
		before := int(r.registry.lookups.Load())
		if answered(dns.TypeA, always("chain7.ark.")); int(r.registry.lookups.Load())-before > budget+maxCNAMEs {
			t.Errorf("chains of CNAMEs drew %d lookups", int(r.registry.lookups.Load())-before)
		}
		if count := answered(dns.TypeTXT, always("big.example.ark.")); count > budget/2 {
			t.Errorf("%d replies of 2 KB were sent", count)
		}
		if count := answered(dns.TypeA, func(i int) string { return fmt.Sprintf("b%d.ark.", i%bulkyNames) }); count > budget/50 {
			t.Errorf("bulky data was parsed %d times", count)
		}
		for range 2 * budget {
			if r.ask(local, "other.ark.", dns.TypeA).Rcode != dns.RcodeSuccess {
				t.Fatal("the gateway's own client is limited")
			}
		}
	})
}

// Whoever forges its address has as many budgets as it likes, so it must not be able to buy much with one query.
func TestBulkyDataIsParsedOnlyForASourceThatCanBeCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, addr := newBulkyRig(t), netip.MustParseAddr("192.0.2.1")
		if reply := r.ask(origin{overUDP, addr}, "b0.ark.", dns.TypeA); !reply.Truncated {
			t.Errorf("over UDP: %v", reply)
		}
		for _, over := range []transport{overTCP, overUDP} {
			if reply := r.ask(origin{over, addr}, "b0.ark.", dns.TypeA); reply.Truncated || reply.Rcode != dns.RcodeSuccess {
				t.Errorf("then over %s: %v", over, reply)
			}
		}
	})
}

func TestBulkyRecordsCountForTheirSizeInTheMemo(t *testing.T) {
	r := newBulkyRig(t)
	for i := range bulkyNames {
		r.ask(local, fmt.Sprintf("b%d.ark.", i), dns.TypeA)
	}
	held := 0
	for i := range r.parsed.parts {
		held += len(r.parsed.parts[i].newer) + len(r.parsed.parts[i].older)
	}
	if most := 2 * len(r.parsed.parts); held == 0 || held > most {
		t.Errorf("the records of %d bulky names are held, where %d may be", held, most)
	}
}

func TestForgedAddressesShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBulkyRig(t)
		budget, packet := provenFactor*r.RateLimit, must(request("chain7.ark.", dns.TypeA).Pack())
		for i := range 4 * budget {
			must(r.exchange(t.Context(), packet, origin{overUDP, netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1})}))
		}
		if lookups := int(r.registry.lookups.Load()); lookups > budget+maxCNAMEs {
			t.Errorf("forged queries drew %d lookups, where one network may draw %d", lookups, budget)
		}
		resolver := netip.MustParseAddr("192.0.2.1")
		r.limiter.bucketOf(resolver).paidUntil.Store(0) // It may share that with a forged network.
		if reply := r.ask(origin{overUDP, resolver}, "other.ark.", dns.TypeA); !reply.Truncated {
			t.Errorf("a real resolver is not told to come back: %v", reply)
		}
		if reply := r.ask(origin{overTCP, resolver}, "other.ark.", dns.TypeA); len(reply.Answer) != 1 {
			t.Errorf("over TCP: %v", reply)
		}
	})
}
