package dane

import (
	"slices"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// Knot says which hosts have no pin. Its own proof must show that for each of them. For any other host, no choice
// among the zone's true links may, since somebody on the path could then hide a pin, an alias or a delegation.
func TestADenialIsProvenExactlyIfItIsTrue(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		records := "a" + pin("a") + "*.w" + pin("b") + "x.w A 192.0.2.1\na.e" + pin("c") + "*.x A 192.0.2.1\na.x" + pin("d") +
			"c CNAME a\n*.c CNAME a\nd DNAME w\nsub NS ns.example.net.\n"
		zones := map[string][2]string{"nsec.ark.": {"nsec", records}, "nsec3.ark.": {"nsec3", records}, "out.ark.": {"opt-out", records}}
		startKnot(t, knot, zones)
		labels := []string{"a.", "c.", "d.", "e.", "q.", "sub.", "w.", "x.", "*."}
		for top := range zones {
			hosts := []string{top}
			for _, upper := range labels {
				hosts = append(hosts, upper+top, "q.x."+upper+top)
				for _, lower := range labels {
					hosts = append(hosts, lower+upper+top)
				}
			}
			var links []dns.RR
			var undeniable []string
			for _, host := range hosts {
				reply := fromKnot(knot, host, dns.TypeTLSA)
				links = append(links, slices.Concat(reply.Ns, fromKnot(knot, host, dns.TypeMX).Ns)...)
				if len(reply.Answer) > 0 || !reply.Authoritative {
					undeniable = append(undeniable, host)
				} else if top != "out.ark." && !denialOf(top, reply.Ns...).lacks(host, dns.TypeTLSA) { // Opt-out proves no host missing.
					t.Errorf("%s has no pin, but this does not show it: %v", host, reply.Ns)
				}
			}
			links = slices.DeleteFunc(dns.Dedup(links, nil), func(rr dns.RR) bool {
				return rr.Header().Rrtype != dns.TypeNSEC && rr.Header().Rrtype != dns.TypeNSEC3
			})
			if len(links) < 10 || len(undeniable) < 30 {
				t.Fatalf("%s has only %d links, and %d hosts with an answer", top, len(links), len(undeniable))
			}
			choices := [][]dns.RR{links}
			for i := range links { // A proof has at most three links.
				for j := range links[:i+1] {
					for k := range links[:j+1] {
						choices = append(choices, []dns.RR{links[i], links[j], links[k]})
					}
				}
			}
			for _, host := range undeniable {
				denies := func(choice []dns.RR) bool { return denialOf(top, choice...).lacks(host, dns.TypeTLSA) }
				if at := slices.IndexFunc(choices, denies); at >= 0 {
					t.Errorf("%s is denied by %v", host, choices[at])
				}
			}
		}
	})
}

func denialOf(top string, records ...dns.RR) denial {
	return denial{top, only[*dns.NSEC](records), only[*dns.NSEC3](records)}
}
