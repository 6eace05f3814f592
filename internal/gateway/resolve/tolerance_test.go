package resolve

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// oddities are the ways of servers that other resolvers bear with. Each turns a good reply into what its server sends, or into nil.
var oddities = map[string]func(query, reply *dns.Msg) *dns.Msg{
	"slow": func(_, reply *dns.Msg) *dns.Msg {
		time.Sleep(4500 * time.Millisecond)
		return reply
	},
	"formerr": ifEDNS(func(reply *dns.Msg) *dns.Msg { reply.Rcode, reply.Question = dns.RcodeFormatError, nil; return reply }),
	"notimp":  ifEDNS(func(reply *dns.Msg) *dns.Msg { reply.Rcode = dns.RcodeNotImplemented; return reply }),
	"fails":   ifEDNS(func(reply *dns.Msg) *dns.Msg { reply.Rcode = dns.RcodeServerFailure; return reply }),
	"badvers": ifEDNS(func(reply *dns.Msg) *dns.Msg { reply.Rcode = dns.RcodeBadVers; return reply.SetEdns0(512, false) }),
	"drops":   ifEDNS(func(*dns.Msg) *dns.Msg { return nil }),
	"option": func(_, reply *dns.Msg) *dns.Msg {
		reply.SetEdns0(512, false).IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: dns.EDNS0ZONEVERSION}}
		return reply
	},
	"oversized": func(_, reply *dns.Msg) *dns.Msg {
		reply.Extra = []dns.RR{&dns.NULL{Hdr: header(".", dns.TypeNULL), Data: strings.Repeat("x", 2000)}}
		return reply
	},
	"litter": func(_, reply *dns.Msg) *dns.Msg {
		reply.Extra = []dns.RR{&dns.RFC3597{Hdr: header(".", dns.TypeAAAA), Rdata: "00"}}
		return reply
	},
}

func ifEDNS(spoil func(reply *dns.Msg) *dns.Msg) func(query, reply *dns.Msg) *dns.Msg {
	return func(query, reply *dns.Msg) *dns.Msg {
		if query.IsEdns0() == nil {
			return reply
		}
		reply.Answer = nil
		return spoil(reply)
	}
}

// One server is the upstream, and the owner's server. The owner's first server, at another address, never replies.
func TestOddServersAreBorneWith(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const odd, silent = "192.0.2.77", "192.0.2.99"
		listen := func(host string) net.PacketConn {
			conn, err := net.ListenPacket("udp", host+":53")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		listen(silent)
		go dns.ActivateAndServe(nil, listen(odd), dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			name, reply := query.Question[0].Name, new(dns.Msg).SetReply(query)
			reply.Authoritative, reply.Answer = true, []dns.RR{&dns.A{Hdr: header(name, dns.TypeA), A: net.ParseIP(odd)}}
			if label, _, _ := strings.Cut(name, "."); oddities[label] != nil {
				reply = oddities[label](query, reply)
			}
			if reply != nil {
				w.WriteMsg(reply)
			}
		}))
		r := Resolver{Upstream: Upstream{fixed: []netip.AddrPort{netip.MustParseAddrPort(odd + ":53")}}}
		r.Gateway = func(context.Context, *dns.Msg) (*dns.Msg, error) {
			return &dns.Msg{
				Ns:    []dns.RR{&dns.NS{Hdr: header("a.ark.", dns.TypeNS), Ns: "ns.a.ark."}, &dns.NS{Hdr: header("a.ark.", dns.TypeNS), Ns: "ns.org."}},
				Extra: []dns.RR{&dns.A{Hdr: header("ns.a.ark.", dns.TypeA), A: net.ParseIP(silent)}},
			}, nil
		}
		var queries sync.WaitGroup
		for label := range oddities {
			for _, domain := range []string{".org.", ".a.ark."} {
				queries.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if whole, err := r.Resolve(ctx, Question{Name: label + domain, Type: dns.TypeA}, nil); err != nil || !strings.Contains(fmt.Sprint(whole.Answer), odd) {
						t.Errorf("%s: %v, %v", label+domain, whole, err)
					}
				})
			}
		}
		queries.Wait()
	})
}
