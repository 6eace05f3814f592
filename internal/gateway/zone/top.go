package zone

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/record"
)

// A Top describes the zone's apex: its name servers and who runs them. The zero Top is for a server that only its own
// machine asks, and names no real host, as in RFC 6303.
type Top struct {
	servers []string
	mailbox string
}

// NewTop takes the host names of the zone's servers, the primary first, and the e-mail address of whoever runs them.
// Either may be empty.
func NewTop(servers []string, hostmaster string) (t Top, _ error) {
	for _, server := range servers {
		switch host := dns.CanonicalName(server); {
		case !rrtext.IsPlain(host) || !rrtext.IsHost(host):
			return t, fmt.Errorf("the name server %q is not a host name", server)
		case Within(host, Apex) && !record.WellSpelt(Registered(host)):
			return t, fmt.Errorf("the name server %s is under .ark, and not in a name that can be registered", server)
		case !slices.Contains(t.servers, host):
			t.servers = append(t.servers, host)
		}
	}
	if hostmaster != "" {
		user, domain, _ := strings.Cut(strings.ToLower(hostmaster), "@")
		domain = dns.Fqdn(domain)
		if !rrtext.IsPlain(strings.ReplaceAll(user, ".", "-")+"."+domain) || !rrtext.IsHost(domain) {
			return t, fmt.Errorf("the hostmaster %q is not an address like hostmaster@example.org", hostmaster)
		}
		t.mailbox = strings.ReplaceAll(user, ".", `\.`) + "." + domain
	}
	return t, nil
}

// CheckServers returns an error if a name server under .ark has no address among the records that find returns. Resolvers could not
// reach it and BIND would not load the zone's file. If its name has no owner, whoever claimed that could answer for all of .ark.
func (t Top) CheckServers(find func(name string) (_ Records, owned bool, _ error)) error {
	for _, host := range t.servers {
		if !Within(host, Apex) {
			continue
		}
		name := Registered(host)
		records, owned, err := find(name)
		if err != nil {
			return err
		}
		if !owned {
			return fmt.Errorf("the name server %s is in %s, which has no owner: claim that name, and give the host an address", host, name)
		}
		if len(records.Addresses(host)) == 0 {
			return fmt.Errorf("the name server %s has no A or AAAA record in %s", host, name)
		}
	}
	return nil
}

// OrServedBy returns t with host as its one server if it names none, and reports whether that was so. The host may be
// under the apex, in which case the caller must serve its address.
func (t Top) OrServedBy(host string) (Top, bool) {
	if len(t.servers) > 0 {
		return t, false
	}
	t.servers = []string{host}
	return t, true
}

// Records returns the apex's SOA record, and then its NS records.
func (t Top) Records(serial, ttl uint32) Records {
	header := func(rrtype uint16) dns.RR_Header {
		return dns.RR_Header{Name: Apex, Rrtype: rrtype, Class: dns.ClassINET, Ttl: ttl}
	}
	t, _ = t.OrServedBy("localhost.")
	records := Records{&dns.SOA{
		Hdr: header(dns.TypeSOA), Ns: t.servers[0], Mbox: cmp.Or(t.mailbox, "nobody.invalid."),
		Serial: serial, Refresh: 600, Retry: 300, Expire: 604800, Minttl: ttl,
	}}
	for _, server := range t.servers {
		records = append(records, &dns.NS{Hdr: header(dns.TypeNS), Ns: server})
	}
	return records
}
