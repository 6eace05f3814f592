package zone

import (
	"net/netip"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// This file is a fast path for parsing. Nearly every record of a large zone is an address, a name server, an alias or a
// mail server, written in the plainest way. The library's parser and the checks of Normalize would take most of a
// transfer's time for those. Anything that is in any way unusual is left to the general path, and a test checks that
// the two agree. See journal/zone-speed.md.

// usual parses the text of a record after its owner. It returns what the general path would, or nil if the record is
// not of a plain kind.
func (p *parser) usual(text string) dns.RR {
	h := dns.RR_Header{Name: p.owner, Class: dns.ClassINET, Ttl: p.ttl}
	next := func() (word string) {
		word, text, _ = strings.Cut(strings.TrimLeft(text, " "), " ")
		return word
	}
	word := next()
	if rrtext.BeginsWithDigit(word) {
		ttl, err := strconv.ParseUint(word, 10, 32)
		if err != nil {
			return nil
		}
		h.Ttl, word = uint32(ttl), next()
	}
	if word == "IN" {
		word = next()
	}
	h.Rrtype = dns.StringToType[word]
	var preference uint64
	if h.Rrtype == dns.TypeMX {
		var err error
		if preference, err = strconv.ParseUint(next(), 10, 16); err != nil {
			return nil
		}
	}
	value := next()
	if value == "" || text != "" || h.Ttl >= 1<<31 || p.origin != p.top || !rrtext.IsHost(h.Name) || !Within(h.Name, p.top) {
		return nil
	}
	if isAddress(&h) {
		switch addr, err := netip.ParseAddr(value); {
		case err == nil && h.Rrtype == dns.TypeA && addr.Is4():
			ip := addr.As16()
			return &dns.A{Hdr: h, A: ip[:]}
		case err == nil && h.Rrtype == dns.TypeAAAA && addr.Is6() && addr.Zone() == "":
			return &dns.AAAA{Hdr: h, AAAA: addr.AsSlice()}
		}
		return nil
	}
	if value == "@" {
		value = p.origin
	} else if !strings.HasSuffix(value, ".") {
		value += "." + p.origin
	}
	switch {
	case value == "." || !rrtext.IsHost(value):
	case h.Rrtype == dns.TypeNS:
		return &dns.NS{Hdr: h, Ns: value}
	case h.Rrtype == dns.TypeCNAME:
		return &dns.CNAME{Hdr: h, Target: value}
	case h.Rrtype == dns.TypeMX:
		return &dns.MX{Hdr: h, Preference: uint16(preference), Mx: value}
	}
	return nil
}
