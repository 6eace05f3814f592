package zone

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// Data may have been signed for servers that read only the basic records, and leave the extended ones out. If an extended record could
// displace a basic one, a name that works would stop working when its servers were upgraded. So where the two clash the basic one wins,
// wherever it stands. Whatever else the parser is taught to read must have a later rank still.
type rank int

const (
	basic    rank = iota
	extended      // see isExtended
	opaque        // see ScanOpaque
)

// isExtended reports whether a record that the library has read, and that Normalize has yet to see, is beyond the basic ones. So is any
// record that the library cannot read by itself.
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

// hiddenBy reports whether a further record would be a DNAME or a new delegation over any of these.
func (rs Records) hiddenBy(h *dns.RR_Header) bool {
	switch h.Rrtype {
	case dns.TypeDNAME:
		return slices.ContainsFunc(rs, func(rr dns.RR) bool { return rr.Header().Name != h.Name && Within(rr.Header().Name, h.Name) })
	case dns.TypeNS:
		return rs.Exists(h.Name) && len(rs.Set(h.Name, dns.TypeNS)) == 0
	}
	return false
}
