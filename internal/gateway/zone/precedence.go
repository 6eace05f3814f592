package zone

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// A rank decides which of two clashing records is served: the lower rank wins, whatever the order of their lines. Data
// may have been signed for older servers that read only the basic records, and leave the extended ones out. If an
// extended record could displace a basic one, a name that works would stop working when its servers were upgraded.
// Whatever else the parser is taught to read must get a new, higher rank.
type rank int

const (
	basic    rank = iota
	extended      // see isExtended
	opaque        // see ScanOpaque
)

// isExtended reports whether a record has the rank extended, and not basic. It takes a record as the library has read
// it, before Normalize. Any record that the library cannot read unaided is extended too.
func isExtended(rr dns.RR) bool {
	unusual := func(name *string) bool { return *name != "." && !rrtext.IsPlain(strings.ToLower(*name)) }
	if slices.ContainsFunc(append(rrtext.NamesIn(rr), &rr.Header().Name), unusual) {
		return true
	}
	switch rr := rr.(type) {
	case *dns.DS, *dns.SSHFP:
		return !rrtext.IsPortable(rr)
	case *dns.CSYNC:
		return !rrtext.ThroughWire(dns.Copy(rr))
	case *dns.RFC3597:
		return rr.Rdata == ""
	}
	return false
}

// reconcile returns the records that can stand together, in the order of their lines, and what is wrong with the other lines.
func reconcile(readings []reading) (records Records, problems []error) {
	var kept Records
	rdata := map[dns.RR][]byte{}
	for rank := range opaque + 1 {
		senior := kept
		for i, r := range readings {
			switch {
			case r.rr == nil || r.rank != rank:
			case senior.hiddenBy(r.rr.Header()):
				readings[i].err = fmt.Errorf("this %s record of %s would hide other records", rrtext.TypeName(r.rr.Header().Rrtype), r.rr.Header().Name)
			default:
				readings[i].err = kept.Admit(r.rr, rdata)
			}
		}
	}
	for _, r := range readings {
		if r.err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", r.line, r.err))
		} else if slices.Contains(kept, r.rr) {
			records = append(records, r.rr)
		}
	}
	return records, problems
}

// hiddenBy reports whether a new record would be a DNAME or a delegation that hides any of rs.
func (rs Records) hiddenBy(h *dns.RR_Header) bool {
	switch h.Rrtype {
	case dns.TypeDNAME:
		return slices.ContainsFunc(rs, func(rr dns.RR) bool { return rr.Header().Name != h.Name && Within(rr.Header().Name, h.Name) })
	case dns.TypeNS:
		return rs.Exists(h.Name) && len(rs.Set(h.Name, dns.TypeNS)) == 0
	}
	return false
}
