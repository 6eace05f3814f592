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
				return nil, unreadable(tie, err)
			}
			known[tie.Target] = now
		}
		if now != tie.Tenure {
			hosts = append(hosts, tie.Host)
		}
	}
	return hosts, nil
}

func unreadable(tie zonetext.Tie, err error) error {
	return fmt.Errorf("%s, which has the name server %s, cannot be read: %w", tie.Target, tie.Host, err)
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

// ServersBearingOn returns the name servers in other .ark names whose lapse could change the answer for a host. rs are
// the records of the name top with none left out. A gateway need look up no others, so a name that cannot be read
// leaves the other hosts working.
func (rs Records) ServersBearingOn(host, top string) (servers []string) {
	var foreign Records
	for _, rr := range rs {
		if ns, ok := rr.(*dns.NS); ok && Within(ns.Ns, Apex) && !Within(ns.Ns, top) {
			foreign = append(foreign, rr)
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	// A lapse changes records only at and under its delegation. Those decide which of the host's ancestors exist, and
	// which wildcard, and may be the addresses of the host's own name servers.
	encloser, missing := rs.where(func(rr dns.RR) bool { return foreign.Cut(rr.Header().Name) == "" }).Encloser(host, top)
	asked := []string{host}
	for _, ns := range rs.Set(rs.Cut(host), dns.TypeNS) {
		asked = append(asked, ns.(*dns.NS).Ns)
	}
	for _, rr := range foreign {
		cut := rr.Header().Name
		isOver := slices.ContainsFunc(asked, func(name string) bool { return Within(name, cut) })
		if isOver || missing != "" && (Within(cut, missing) || Within(cut, "*."+encloser)) {
			servers = append(servers, rr.(*dns.NS).Ns)
		}
	}
	return servers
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
