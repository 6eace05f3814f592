package zone

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// MaxIncludedTTL bounds how long resolvers keep a manager's records after the owner has dismissed the manager.
const MaxIncludedTTL = 3600

// Merge returns the records that a name serves, given its own data and that of the name which it includes. Each text is parsed apart, with
// this name as its origin, so no directive or open parenthesis in one can reach the other. An $INCLUDE line in the included text does
// nothing. With no included text, the records are those of Parse.
//
// The owner's records win: every question that they answer has the same answer afterwards. The error lists what was left out of the
// included text, and any DS record that has found no delegation. The records are usable all the same.
func Merge(name string, data, included []byte) (Records, error) {
	return read(name, data).merge(name, included)
}

func (own parsedText) merge(name string, included []byte) (Records, error) {
	if len(included) == 0 {
		return own.records, errors.Join(own.loneDS.lackDelegations()...)
	}
	offered := read(name, included)
	owners, problems := slices.Concat(own.records, own.loneDS), offered.problems
	for i, problem := range problems {
		problems[i] = fmt.Errorf("in the included text, %w", problem)
	}
	if offered.include != (Include{}) {
		problems = append(problems, fmt.Errorf("%q does nothing in a name that is itself included", offered.include))
	}
	leaveOut := func(records Records, why func(*dns.RR_Header) string) Records {
		return slices.DeleteFunc(records, func(rr dns.RR) bool {
			h := rr.Header()
			reason := why(h)
			if reason != "" {
				problems = append(problems, fmt.Errorf("the included %s record of %s %s", rrtext.TypeName(h.Rrtype), h.Name, reason))
			}
			return reason != ""
		})
	}
	admitted := leaveOut(append(offered.records, offered.loneDS...), func(h *dns.RR_Header) string {
		return cmp.Or(owners.objection(h), own.records.objectionOfWildcard(h, name+"."))
	})
	// The owner's DS record says that only the holder of its key may answer for a host. If the included text has no
	// delegation there, its records at that host are left out. The gateway would sign them itself, which would bypass
	// that key.
	undelegated := slices.DeleteFunc(slices.Clone(own.loneDS), func(ds dns.RR) bool { return len(admitted.Set(ds.Header().Name, dns.TypeNS)) > 0 })
	admitted = leaveOut(admitted, func(h *dns.RR_Header) string {
		if slices.ContainsFunc(undelegated, func(ds dns.RR) bool { return Within(h.Name, ds.Header().Name) }) {
			return "would get around the owner's DS record"
		}
		return ""
	})
	for _, rr := range admitted {
		rr.Header().Ttl = min(rr.Header().Ttl, MaxIncludedTTL)
	}
	merged, loneDS, hidden := append(owners, admitted...).Visible()
	return append(merged, own.records.guards(merged)...), errors.Join(slices.Concat(problems, hidden, loneDS.lackDelegations())...)
}

// objection says why an included record may not stand beside rs, which are the owner's records. It returns "" if it
// may.
func (rs Records) objection(h *dns.RR_Header) string {
	for _, rr := range rs {
		own := rr.Header()
		sameHost, isAbove, isBelow := own.Name == h.Name, Within(own.Name, h.Name), Within(h.Name, own.Name)
		switch {
		case sameHost && own.Rrtype == h.Rrtype:
			return "would join the owner's"
		case sameHost && (own.Rrtype == dns.TypeCNAME || h.Rrtype == dns.TypeCNAME):
			return "would put a CNAME beside another record, of which one is the owner's"
		case h.Rrtype == dns.TypeNS && isAbove && !(sameHost && own.Rrtype == dns.TypeDS), h.Rrtype == dns.TypeDNAME && isAbove && !sameHost:
			return "would hide the owner's records of " + own.Name
		case own.Rrtype == dns.TypeNS && isBelow:
			return "would join the owner's delegation of " + own.Name
		case locatesHost(own) && diverts(h, own.Name):
			return "would take visitors from the owner's address of " + own.Name
		case locatesHost(own) && vouchesFor(h, own.Name):
			return "would vouch for a key of the owner's host " + own.Name
		case locatesHost(own) && answersForPorts(h, own.Name) && rs.Exists(h.Name): // A guard record cannot be used here, as it would hide the owner's wildcard too.
			return "would answer for the ports of the owner's host " + own.Name
		case own.Rrtype == dns.TypeCAA && isBelow && (h.Rrtype == dns.TypeCAA || h.Rrtype == dns.TypeCNAME) && rs.Exists(h.Name):
			return "would take the place of the owner's CAA record of " + own.Name // A certificate authority obeys the nearest CAA record, and follows aliases.
		}
	}
	return ""
}

// objectionOfWildcard is objection for the owner's wildcards. A wildcard answers only for hosts that do not exist, so
// an included record at or under such a host would take that host from the owner.
func (rs Records) objectionOfWildcard(h *dns.RR_Header, top string) string {
	if encloser, missing := rs.Encloser(h.Name, top); missing != "" && rs.Exists("*."+encloser) {
		return "would hide the owner's wildcard *." + encloser
	}
	return ""
}
