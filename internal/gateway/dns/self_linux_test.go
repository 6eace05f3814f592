package dns

import (
	"net"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// An ACME client checks that its record has arrived by asking each of the zone's name servers, on port 53.
func TestTheDefaultNameServerIsTheGateway(t *testing.T) {
	if record.CheckName(ownName) == nil {
		t.Fatalf("%s can be claimed", ownName)
	}
	dnstest.Isolated(t, func(t *testing.T) {
		for _, c := range []struct{ listen, ask, want string }{
			{"127.0.0.53:53", "127.0.0.53", "127.0.0.53"},
			{"[::1]:53", "::1", "::1"},
			{":53", "192.0.2.1", "192.0.2.1"},
			{":53", "127.0.0.1", "127.0.0.1"},
		} {
			t.Run(c.listen+" at "+c.ask, func(t *testing.T) {
				key, gateway := newKey(t), net.JoinHostPort(c.ask, "53")
				start(t, Config{Client: new(fake), Key: key, Addr: c.listen})
				ask := func(name string, rrtype uint16) []dns.RR {
					return exchange(t, "udp", gateway, request(name, rrtype)).Answer
				}
				host := ask(zone.Apex, dns.TypeNS)[0].(*dns.NS).Ns
				if primary := ask(zone.Apex, dns.TypeSOA)[0].(*dns.SOA).Ns; primary != host {
					t.Errorf("the SOA record names %s, and the NS record %s", primary, host)
				}
				addrs := append(zone.Records(ask(host, dns.TypeA)), ask(host, dns.TypeAAAA)...).Addresses(host)
				if len(addrs) != 1 || dns.Field(addrs[0], 1) != c.want {
					t.Fatalf("%s has the addresses %v, want %s", host, addrs, c.want)
				}
				resolves(t, net.JoinHostPort(c.want, "53"), "other.ark A", "NOERROR ad", "192.0.2.9")
			})
		}
	})
}

func TestTheGatewayKeepsItsAddressToItselfIfAnotherServerIsNamed(t *testing.T) {
	addr := start(t, Config{Client: new(fake), Top: must(zone.NewTop([]string{"ns.example.org"}, ""))})
	if reply := exchange(t, "udp", addr, request(ownName+".", dns.TypeA)); reply.Rcode != dns.RcodeNameError {
		t.Error(reply)
	}
}
