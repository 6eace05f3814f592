package dane

import (
	"bytes"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

const (
	maxIterations = 150 // of an NSEC3 hash. The zone chooses them, and RFC 9276 asks for none.
	maxLinks      = 8   // in one reply. An honest one needs three for each alias, and only the first alias counts.
	optOut        = 1   // the flag of an NSEC3 record whose span may hide unsigned delegations
)

// A denial is the NSEC or NSEC3 records of one zone in a reply, whose signatures are good (RFC 4035, section 5.4, and RFC 5155, section 8).
type denial struct {
	zone   string
	plain  []*dns.NSEC
	hashed []*dns.NSEC3
}

// denials returns one for each zone that the reply's name lies in.
func (s *search) denials(r *reply) (denials []denial) {
	links := slices.DeleteFunc(slices.Clone(r.all), func(rr dns.RR) bool {
		return rr.Header().Rrtype != dns.TypeNSEC && rr.Header().Rrtype != dns.TypeNSEC3
	})
	for _, link := range links[:min(len(links), maxLinks)] {
		sig, err := s.signature(r, []dns.RR{link})
		if err != nil || isExpanded(sig) || !zone.Within(r.name, signerOf(sig)) {
			continue
		}
		i := slices.IndexFunc(denials, func(d denial) bool { return d.zone == signerOf(sig) })
		if i < 0 {
			i, denials = len(denials), append(denials, denial{zone: signerOf(sig)})
		}
		switch d := &denials[i]; link := link.(type) {
		case *dns.NSEC:
			d.plain = append(d.plain, link)
		case *dns.NSEC3:
			if link.Hash == dns.SHA1 && link.Iterations <= maxIterations && zone.Parent(link.Hdr.Name) == d.zone {
				d.hashed = append(d.hashed, link)
			}
		}
	}
	return denials
}

// lacks reports whether the zone has no answer to a question: no such record, no alias, and no wildcard with either.
func (d denial) lacks(name string, qtype uint16) bool {
	isBare := func(host string) bool {
		types, known := d.types(host)
		return known && !slices.Contains(types, qtype) && !slices.Contains(types, dns.TypeCNAME) && !isDelegation(types)
	}
	if isBare(name) {
		return true
	}
	for closer := name; closer != d.zone; closer = zone.Parent(closer) {
		if encloser := zone.Parent(closer); d.missing(closer) && d.encloses(encloser) {
			return d.missing("*."+encloser) || isBare("*."+encloser)
		}
	}
	return false
}

// types returns the types of record that a host has, if the host is shown to exist and they are known.
func (d denial) types(host string) (types []uint16, known bool) {
	for _, link := range d.plain {
		if link.Hdr.Name == host {
			return link.TypeBitMap, true
		} else if spans(link, host) && zone.Within(nextOf(link), host) { // It exists only for the sake of a host under it.
			return nil, true
		}
	}
	for _, link := range d.hashed {
		if link.Match(host) {
			return link.TypeBitMap, true
		}
	}
	return nil, false
}

// encloses reports whether a host is shown to exist, with the names under it still in this zone.
func (d denial) encloses(host string) bool {
	if types, known := d.types(host); known {
		return !leadsAway(types)
	}
	return slices.ContainsFunc(d.plain, func(link *dns.NSEC) bool { return zone.Within(link.Hdr.Name, host) || zone.Within(nextOf(link), host) })
}

// missing reports whether a host is shown not to exist, nor any under it.
func (d denial) missing(host string) bool {
	return slices.ContainsFunc(d.plain, func(link *dns.NSEC) bool { return spans(link, host) && !zone.Within(nextOf(link), host) }) ||
		slices.ContainsFunc(d.hashed, func(link *dns.NSEC3) bool { return link.Flags&optOut == 0 && link.Cover(host) && !link.Match(host) })
}

// spans reports whether a host lies strictly between the two ends of a link. The last link of a zone leads back to its top.
func spans(link *dns.NSEC, host string) bool {
	from, to := link.Hdr.Name, nextOf(link)
	if zone.Within(host, from) && leadsAway(link.TypeBitMap) { // The zone knows nothing of what lies under that.
		return false
	}
	return precedes(from, host) && (precedes(host, to) || !precedes(from, to))
}

func nextOf(link *dns.NSEC) string { return strings.ToLower(link.NextDomain) }

func isDelegation(types []uint16) bool {
	return slices.Contains(types, dns.TypeNS) && !slices.Contains(types, dns.TypeSOA)
}

func leadsAway(types []uint16) bool {
	return isDelegation(types) || slices.Contains(types, dns.TypeDNAME)
}

// precedes is the order of RFC 4034, section 6.1, for names in lower case.
func precedes(a, b string) bool { return slices.CompareFunc(labels(a), labels(b), bytes.Compare) < 0 }

// labels returns those of a name as bytes, the highest first.
func labels(name string) (found [][]byte) {
	wire := make([]byte, 256)
	if _, err := dns.PackDomainName(name, wire, 0, nil, false); err != nil {
		return nil
	}
	for ; wire[0] > 0; wire = wire[1+wire[0]:] {
		found = append(found, wire[1:1+wire[0]])
	}
	slices.Reverse(found)
	return found
}
