package zone

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// A visitor asks DNS for more than a host's address: where to connect (HTTPS and SVCB), and which key to expect (TLSA
// and SSHFP). Most of those questions are for names such as _443._tcp.HOST. This file keeps an included text from
// answering them for a host of the owner's, which would let the manager divert that host's visitors.

// portLabels are the labels directly under a host, under which the questions about its ports are asked.
var portLabels = []string{"_https.", "_tcp.", "_udp.", "_sctp."}

var (
	// servicePrefix matches the labels that name a port and a scheme of a host (RFC 9460, section 2.3).
	servicePrefix = regexp.MustCompile(`^((\*\.)?(_[\w-]*\.)+)?`)
	// portPrefix matches those of a TLSA record (RFC 6698, section 3), and of what could answer in its place.
	portPrefix = regexp.MustCompile(`^((_\d+|\*)\.)?_(tcp|udp|sctp)\.`)
)

func locatesHost(h *dns.RR_Header) bool { return isAddress(h) || h.Rrtype == dns.TypeCNAME }

func isService(h *dns.RR_Header) bool { return h.Rrtype == dns.TypeHTTPS || h.Rrtype == dns.TypeSVCB }

// leadsOn reports whether a record hands the question on to another name or server.
func leadsOn(h *dns.RR_Header) bool {
	return h.Rrtype == dns.TypeCNAME || h.Rrtype == dns.TypeDNAME || h.Rrtype == dns.TypeNS
}

// diverts reports whether a record tells the visitors of a host where to connect.
func diverts(h *dns.RR_Header, host string) bool {
	if isService(h) || leadsOn(h) && Within(h.Name, "_https."+host) {
		return servicePrefix.ReplaceAllString(h.Name, "") == host
	}
	return h.Name == host && (isAddress(h) || h.Rrtype == dns.TypeDNAME)
}

// vouchesFor reports whether a record tells the visitors of a host which key to expect.
func vouchesFor(h *dns.RR_Header, host string) bool {
	if h.Rrtype == dns.TypeTLSA || leadsOn(h) {
		return portPrefix.ReplaceAllString(h.Name, "") == host
	}
	return h.Name == host && h.Rrtype == dns.TypeSSHFP
}

// answersForPorts reports whether a record is a wildcard that would answer a question about a port of a host.
func answersForPorts(h *dns.RR_Header, host string) bool {
	return h.Name == "*."+host && (isService(h) || leadsOn(h) || h.Rrtype == dns.TypeTLSA)
}

// guardPorts keeps a manager's wildcards from answering for the ports of the owner's hosts. Leaving such a wildcard out
// would take all its other hosts offline. But a wildcard never answers under a name that exists, so an empty TXT record
// at each of the portLabels is enough. A record further down makes that name exist too, but may be gone later, when a
// transfer has made all these records the owner's. So it does not stand in for a guard.
func (s *Served) guardPorts() {
	for _, rr := range s.managed {
		host := strings.TrimPrefix(rr.Header().Name, "*.")
		isOwnersHost := func(own dns.RR) bool { return locatesHost(own.Header()) && own.Header().Name == host }
		if answersForPorts(rr.Header(), host) && slices.ContainsFunc(s.own.records, isOwnersHost) {
			for _, label := range portLabels {
				s.guard(label+host, rr.Header().Ttl)
			}
		}
	}
}

// guardDelegations keeps a manager's wildcards from answering for a host whose NS or DS records the owner has written,
// while those are not served. A DS record alone takes no host from a wildcard of the owner's, so nor may its guard.
func (s *Served) guardDelegations() {
	for _, rr := range s.own.all() {
		h := rr.Header()
		if h.Rrtype != dns.TypeNS && h.Rrtype != dns.TypeDS {
			continue
		}
		source, _ := s.Records.Source(h.Name, s.Name+".")
		if source != h.Name && len(s.managed.Types(source)) > 0 && (h.Rrtype == dns.TypeNS || len(s.own.records.Types(source)) == 0) {
			s.guard(h.Name, min(h.Ttl, MaxIncludedTTL))
		}
	}
}

// guard makes a host exist, unless it has a record.
func (s *Served) guard(host string, ttl uint32) {
	if _, fits := dns.IsDomainName(host); fits && len(s.Records.Types(host)) == 0 {
		header := dns.RR_Header{Name: host, Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: ttl}
		guard := &dns.TXT{Hdr: header, Txt: []string{""}}
		s.Records, s.guards = append(s.Records, guard), append(s.guards, guard)
	}
}

// Absorbed returns the records that the name must have as its own, to serve visitors as it does now with no manager.
//
// Those are all that it serves, guards included. But the manager's pins then pass for the owner's, so a host could take
// some that it has refused so far. Such a host gets further guards. It is an error if the keys of a host of the owner's would still change.
func (s *Served) Absorbed() (Records, error) {
	const unpinnedPort = 0
	if len(s.managed) == 0 {
		return s.Records, nil
	}
	own, ports := &Served{Name: s.Name, Records: slices.Clone(s.Records)}, append(s.Records.ports(), unpinnedPort)
	var changed []string
	for _, mend := range []func(host string){own.guardFromWildcard, own.closeOtherPorts, nil} {
		changed = slices.DeleteFunc(s.own.records.hosts(), func(host string) bool {
			return !slices.ContainsFunc(ports, func(port uint16) bool { return !slices.Equal(s.Keys(host, port).Pins, own.Keys(host, port).Pins) })
		})
		if len(changed) == 0 {
			return own.Records, nil
		}
		for _, host := range changed {
			if mend != nil && !strings.HasPrefix(host, "*.") {
				mend(host)
			}
		}
	}
	return nil, fmt.Errorf("visitors of %s would accept other keys than now", changed[0])
}

// guardFromWildcard keeps a wildcard alias from answering for the ports of a host.
func (s *Served) guardFromWildcard(host string) {
	if !s.Records.Exists("_tcp."+host) && s.Records.Redirect("_tcp."+host) == nil {
		s.guard("_tcp."+host, DefaultTTL)
	}
}

// closeOtherPorts gives an alias that has pins one which matches no key, at each name that could answer for its other ports.
func (s *Served) closeOtherPorts(host string) {
	const privateUsage = 255
	if !s.Ask(host, dns.TypeA).hasPins {
		return
	}
	names := []string{"*._tcp." + host}
	for _, rr := range s.Records {
		for name := rr.Header().Name; Within(name, "_tcp."+host); name = Parent(name) {
			if Parent(name) == "_tcp."+host && portPrefix.ReplaceAllString(name, "") == host {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		_, fits := dns.IsDomainName(name)
		if rs := s.Records; fits && rs.Cut(name) == "" && len(rs.Set(name, dns.TypeTLSA))+len(rs.Set(name, dns.TypeCNAME)) == 0 {
			header := dns.RR_Header{Name: name, Rrtype: dns.TypeTLSA, Class: dns.ClassINET, Ttl: DefaultTTL}
			s.Records = append(rs, &dns.TLSA{Hdr: header, Usage: privateUsage, Certificate: "00"})
		}
	}
}
