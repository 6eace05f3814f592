package resolve

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Each of two names has its first server in the other, and its second outside .ark. One server plays them all, and the upstream.
func TestNamesThatServeEachOtherAreResolvedByTheirOtherServer(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		server := netip.MustParseAddrPort("192.0.2.77:53")
		conn, err := net.ListenPacket("udp", server.String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			reply := new(dns.Msg).SetReply(query)
			reply.Authoritative, reply.Answer = true, []dns.RR{&dns.A{Hdr: header(query.Question[0].Name, dns.TypeA), A: server.Addr().AsSlice()}}
			w.WriteMsg(reply)
		}))
		r := Resolver{Upstream: Upstream{fixed: []netip.AddrPort{server}}}
		r.Gateway = func(_ context.Context, query *dns.Msg) (*dns.Msg, error) {
			cut := zone.Parent(query.Question[0].Name)
			crossed := map[string]string{"a.ark.": "ns.b.ark.", "b.ark.": "ns.a.ark."}[cut]
			return &dns.Msg{Ns: []dns.RR{&dns.NS{Hdr: header(cut, dns.TypeNS), Ns: crossed}, &dns.NS{Hdr: header(cut, dns.TypeNS), Ns: "ns.example.net."}}}, nil
		}
		if whole, err := r.Resolve(t.Context(), Question{Name: "www.a.ark.", Type: dns.TypeA}, nil); err != nil || len(whole.Answer) != 1 {
			t.Errorf("got %v, %v", whole, err)
		}
	})
}
