package resolve

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"testing"

	"github.com/miekg/dns"
)

func header(name string, rrtype uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: rrtype, Class: dns.ClassINET}
}

// The referral fits in 32 kB, and has a million pairs of a server and an address.
func TestAReferralDoesNotMultiplyItsServersByTheirAddresses(t *testing.T) {
	referring := new(dns.Msg)
	for i := range 1000 {
		referring.Ns = append(referring.Ns, &dns.NS{Hdr: header("b.a.ark.", dns.TypeNS), Ns: "ns.b.a.ark."})
		referring.Extra = append(referring.Extra, &dns.A{Hdr: header("ns.b.a.ark.", dns.TypeA), A: net.IP{192, 0, 2, byte(i)}})
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // Nothing is sent.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	(&task{ctx: ended}).askOwner(Question{Name: "b.a.ark.", Type: dns.TypeA}, referring, "a.ark.", "b.a.ark.")
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 1<<20 {
		t.Errorf("it takes %d bytes", took)
	}
}

// resolveBy resolves h0.a.ark from a source that gives each name the CNAME records that aliases returns, and counts the questions.
func resolveBy(t *testing.T, aliases func(host int) []dns.RR) (asked int, err error) {
	r := Resolver{Gateway: func(_ context.Context, m *dns.Msg) (*dns.Msg, error) {
		var host int
		fmt.Sscanf(m.Question[0].Name, "h%d.", &host)
		asked++
		return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}, Answer: aliases(host)}, nil
	}}
	_, err = r.Resolve(t.Context(), Question{Name: "h0.a.ark.", Type: dns.TypeA}, nil)
	return asked, err
}

func alias(host int) dns.RR {
	return &dns.CNAME{Hdr: header(fmt.Sprintf("h%d.a.ark.", host), dns.TypeCNAME), Target: fmt.Sprintf("h%d.a.ark.", host+1)}
}

func TestAChainOfThousandsOfRecordsIsGivenUpAtOnce(t *testing.T) {
	for shape, stride := range map[string]int{"long": 1, "wide": 0} {
		asked, err := resolveBy(t, func(host int) (records []dns.RR) {
			for i := range 3000 {
				records = append(records, alias(host+i*stride))
			}
			return records
		})
		if asked != 1 || !errors.Is(err, errTooLong) {
			t.Errorf("a %s chain is given up after %d replies: %v", shape, asked, err)
		}
	}
}
