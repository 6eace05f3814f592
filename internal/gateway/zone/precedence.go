package zone

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// Data may have been signed for servers that read only the basic records, and leave the extended ones out. If an extended record could
// displace a basic one, a name that works would stop working when its servers were upgraded. So where the two clash the basic one wins,
// wherever it stands. Whatever else the parser is taught to read must count as extended too.

// isExtended reports whether a record that the library has read, and that Normalize has yet to see, is beyond the basic ones. So is any
// record that the library cannot read by itself.
func isExtended(rr dns.RR) bool {
	unusual := func(name *string) bool { return *name != "." && !plain(strings.ToLower(*name)) }
	if slices.ContainsFunc(append(namesIn(rr), &rr.Header().Name), unusual) {
		return true
	}
	switch rr := rr.(type) {
	case *dns.DS, *dns.SSHFP:
		return !portable(rr)
	case *dns.CSYNC:
		return !throughWire(dns.Copy(rr))
	case *dns.RFC3597:
		return rr.Rdata == ""
	}
	return false
}

// reconcile returns the records that can stand together, in the order of their lines, and what is wrong with the other lines.
func reconcile(readings []reading) (records Records, problems []error) {
	var kept Records
	rdata := map[dns.RR][]byte{}
	for _, extended := range []bool{false, true} {
		basic := kept
		for i, r := range readings {
			switch {
			case r.rr == nil || r.extended != extended:
			case r.rr.Header().Rrtype == dns.TypeDNAME && basic.existBelow(r.rr.Header().Name):
				readings[i].err = fmt.Errorf("the DNAME record of %s would hide the records under it", r.rr.Header().Name)
			default:
				readings[i].err = kept.add(r.rr, rdata)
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

func (rs Records) existBelow(name string) bool {
	return slices.ContainsFunc(rs, func(rr dns.RR) bool { return rr.Header().Name != name && Within(rr.Header().Name, name) })
}
