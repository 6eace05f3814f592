package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// Lapsed returns the name servers whose own names no longer have the tenure that they are tied to. It calls heldUnder
// once for each such name.
func Lapsed(ties []zonetext.Tie, heldUnder func(target string) (record.Tenure, error)) (hosts []string, _ error) {
	known := map[string]record.Tenure{}
	for _, tie := range ties {
		now, asked := known[tie.Target]
		if !asked {
			var err error
			if now, err = heldUnder(tie.Target); err != nil {
				return nil, fmt.Errorf("%s, which has the name server %s, cannot be read: %w", tie.Target, tie.Host, err)
			}
			known[tie.Target] = now
		}
		if now != tie.Tenure {
			hosts = append(hosts, tie.Host)
		}
	}
	return hosts, nil
}

// WhyLapsed explains to a user why a lapsed name server is left out.
func WhyLapsed(host string) string {
	return fmt.Sprintf("the name server %s has lapsed, since %s is no longer held by the claim that it was written for. "+
		"To trust its present owner, remove the record, and then add it again", host, Registered(host))
}

// WithoutServers returns the records less the NS records of some hosts, and less the DS records of a delegation that then has no server.
// It leaves rs as it is.
func (rs Records) WithoutServers(hosts []string) Records {
	if len(hosts) == 0 {
		return rs
	}
	left := slices.DeleteFunc(slices.Clone(rs), func(rr dns.RR) bool {
		ns, ok := rr.(*dns.NS)
		return ok && slices.Contains(hosts, ns.Ns)
	})
	return slices.DeleteFunc(slices.Clone(left), func(rr dns.RR) bool {
		return rr.Header().Rrtype == dns.TypeDS && len(left.Set(rr.Header().Name, dns.TypeNS)) == 0
	})
}

// ServersInOtherNames returns the name servers in a name's data that lie in other .ark names. Whoever owns such a name, or claims it,
// decides what the delegation answers.
func ServersInOtherNames(name string, data []byte) (hosts []string) {
	records, _ := Parse(name, data)
	for _, rr := range records {
		if ns, ok := rr.(*dns.NS); ok && ns.Ns != Apex && Within(ns.Ns, Apex) && !Within(ns.Ns, name+".") && !slices.Contains(hosts, ns.Ns) {
			hosts = append(hosts, ns.Ns)
		}
	}
	return hosts
}
