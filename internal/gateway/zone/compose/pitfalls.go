package compose

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// pitfalls describes the records of the name top that are served as they are written, and that somebody new to DNS is unlikely to mean.
// Records that are included may give a mail server its address.
func pitfalls(rs zone.Records, top string, includes bool) (found []string) {
	label, _, _ := strings.Cut(top, ".")
	policies := map[string]int{} // of SPF, by host
	for _, rr := range rs {
		host := rr.Header().Name
		if zone.Within(host, label+"."+top) || zone.Within(host, top+top) {
			found = append(found, fmt.Sprintf("the host %s repeats the name, which is added to every host. Write @ for the name itself", host))
		}
		switch rr := rr.(type) {
		case *dns.MX:
			if !includes && lacksHost(rs, rr.Mx, top) {
				found = append(found, fmt.Sprintf("no mail can reach %s, which has no address. Give it an A record, or name your provider's server", rr.Mx))
			}
		case *dns.TXT:
			if version, _, _ := strings.Cut(strings.Join(rr.Txt, ""), " "); strings.EqualFold(version, "v=spf1") {
				if policies[host]++; policies[host] == 2 {
					found = append(found, fmt.Sprintf("%s has more than one SPF record, so receivers follow none (RFC 7208, section 4.5). Merge them", host))
				}
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// lacksHost reports whether a host is under the name top, and no record there leads to an address for it.
func lacksHost(rs zone.Records, host, top string) bool {
	if !zone.Within(host, top) || rs.Cut(host) != "" || rs.Redirect(host) != nil {
		return false
	}
	if encloser, missing := rs.Encloser(host, top); missing != "" {
		host = "*." + encloser
	}
	return len(rs.Addresses(host)) == 0 && len(rs.Set(host, dns.TypeCNAME)) == 0
}
