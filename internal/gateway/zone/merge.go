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

// Served is what gateways serve for one version of a name. Every gateway answers from it, and every writer judges a
// change by it: see Compare.
type Served struct {
	Name      string
	Records   Records
	Inclusion *Inclusion // nil if the name includes nothing; only a Reader sets it
	Lapsed    []string   // the name servers that are left out: see WhyLapsed
	// LeftOut lists what was left out of the included text, and any DS record that has found no delegation.
	LeftOut error

	own, offered    parsedText // the two texts, as they are written
	managed, guards Records    // those of Records that come from the included text, and from neither
	trimmed         bool       // a record has lapsed, or cannot be exported
}

// Serve works out what a name serves, given its own data, that of the name which it includes, and the name servers that
// have lapsed. Each text is parsed apart, with this name as its origin, so no directive or open parenthesis in one can
// reach the other. An $INCLUDE line in the included text does nothing.
//
// The owner's records win: every question that they answer has the same answer afterwards. A delegation of the owner's
// that has lapsed still keeps the manager's records out.
func Serve(name string, data, included []byte, lapsed ...string) *Served {
	return serve(name, data, included, lapsed, func(rs Records) Records { return rs })
}

// Merge returns only the Records and LeftOut of Serve. The records are usable even if there is an error.
func Merge(name string, data, included []byte, lapsed ...string) (Records, error) {
	s := Serve(name, data, included, lapsed...)
	return s.Records, s.LeftOut
}

// serve is Serve for a gateway that can give out only the records that trim leaves.
//
// Records are removed before anything is decided by what exists. A manager could otherwise displace a guard, or satisfy
// the owner's DS record, with a record that is then not served.
func serve(name string, data, included []byte, lapsed []string, trim func(Records) Records) *Served {
	s := &Served{Name: name, Lapsed: lapsed, own: read(name, data)}
	var admitted Records
	var problems []error
	if len(included) > 0 {
		s.offered = read(name, included)
		admitted, problems = s.admit()
	}
	live := trim(slices.Concat(s.own.records.WithoutServers(lapsed), s.own.loneDS, admitted.WithoutServers(lapsed)))
	s.trimmed = len(live) < len(s.own.records)+len(s.own.loneDS)+len(admitted)
	if !s.trimmed && len(admitted)+len(s.own.loneDS) == 0 {
		s.Records, s.LeftOut = live, errors.Join(problems...)
		return s
	}
	// The owner's DS record says that only the holder of its key may answer for a host. If the included text has no
	// delegation there, its records at that host are left out. The gateway would sign them itself, which would bypass
	// that key.
	undelegated := s.own.loneDS.where(func(ds dns.RR) bool { return len(live.Set(ds.Header().Name, dns.TypeNS)) == 0 })
	live = live.where(func(rr dns.RR) bool {
		isUnder := func(ds dns.RR) bool { return Within(rr.Header().Name, ds.Header().Name) }
		bypasses := slices.ContainsFunc(undelegated, isUnder) && slices.Contains(admitted, rr)
		if bypasses {
			problems = append(problems, leftOut(rr, "would get around the owner's DS record"))
		}
		return !bypasses
	})
	merged, loneDS, hidden := live.Visible()
	s.Records, s.LeftOut = merged, errors.Join(slices.Concat(problems, hidden, loneDS.lackDelegations())...)
	s.managed = merged.where(func(rr dns.RR) bool { return slices.Contains(admitted, rr) })
	s.guardDelegations()
	s.guardPorts()
	return s
}

// admit returns the included records that may stand beside the owner's, and what is wrong with the others.
func (s *Served) admit() (admitted Records, problems []error) {
	for _, problem := range s.offered.problems {
		problems = append(problems, fmt.Errorf("in the included text, %w", problem))
	}
	if s.offered.include != (Include{}) {
		problems = append(problems, fmt.Errorf("%q does nothing in a name that is itself included", s.offered.include))
	}
	owners := s.own.all()
	for _, rr := range s.offered.all() {
		if why := s.objection(owners, rr); why != "" {
			problems = append(problems, leftOut(rr, why))
		} else {
			rr.Header().Ttl = min(rr.Header().Ttl, MaxIncludedTTL)
			admitted = append(admitted, rr)
		}
	}
	return admitted, problems
}

func (s *Served) objection(owners Records, rr dns.RR) string {
	return cmp.Or(owners.objection(rr.Header()), s.own.records.objectionOfWildcard(rr.Header(), s.Name+"."))
}

func leftOut(rr dns.RR, why string) error {
	return fmt.Errorf("the included %s record of %s %s", rrtext.TypeName(rr.Header().Rrtype), rr.Header().Name, why)
}

// Written returns the records that are served and that somebody has written, which leaves out the guards.
func (s *Served) Written() Records {
	return s.Records.where(func(rr dns.RR) bool { return !slices.Contains(s.guards, rr) })
}

// Managers returns the records that are served from the included text.
func (s *Served) Managers() Records { return slices.Clone(s.managed) }

// where returns a copy with the records that pass a test.
func (rs Records) where(test func(dns.RR) bool) Records {
	return slices.DeleteFunc(slices.Clone(rs), func(rr dns.RR) bool { return !test(rr) })
}

func (t parsedText) all() Records { return slices.Concat(t.records, t.loneDS) }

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
