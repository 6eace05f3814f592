package compose

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// This file finds values that are well formed as DNS records, and of no use for their purpose.

// Addresses in these stand for "this network" or for broadcasts, or are reserved (RFC 1122, section 3.2.1.3, and RFC 1112, section 4).
var nobodysNetworks = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("240.0.0.0/4")}

// CheckGlue returns an error for an address that no name server can have, and a warning for one that the public cannot reach.
func CheckGlue(address netip.Addr) (warning string, _ error) {
	address = address.Unmap()
	isNobodys := slices.ContainsFunc(nobodysNetworks, func(p netip.Prefix) bool { return p.Contains(address) })
	switch {
	case isNobodys, address.IsUnspecified(), address.IsMulticast():
		return "", fmt.Errorf("%v is an address that no host can have", address)
	case address.IsLoopback(), address.IsPrivate(), address.IsLinkLocalUnicast():
		return fmt.Sprintf("%v is a private or local address, which public resolvers will not ask", address), nil
	}
	return "", nil
}

func glueFlaws(rs zone.Records, server string) (flaws []flaw) {
	for _, rr := range rs.Addresses(server) {
		address, _ := netip.AddrFromSlice(rrtext.Rdata(rr))
		if warning, err := CheckGlue(address); err != nil {
			flaws = append(flaws, flaw{fmt.Sprintf("the name server %s: %v", server, err), true})
		} else if warning != "" {
			flaws = append(flaws, flaw{why: fmt.Sprintf("the name server %s: %s", server, warning)})
		}
	}
	return flaws
}

// The grammar of RFC 8659, section 4.2.
const (
	caaLabel     = `[a-zA-Z0-9]+(?:-+[a-zA-Z0-9]+)*`
	caaIssuer    = caaLabel + `(?:\.` + caaLabel + `)*`
	caaParameter = caaLabel + `[ \t]*=[ \t]*[!-:<-~]*[ \t]*`
)

var (
	caaIssue = regexp.MustCompile(`^[ \t]*(?:` + caaIssuer + `[ \t]*)?(?:;[ \t]*(?:` + caaParameter + `(?:;[ \t]*` + caaParameter + `)*)?)?$`)
	// dottedIssuer matches a value whose issuer ends in a dot, as other names in a zone do.
	dottedIssuer = regexp.MustCompile(`^("?[ \t]*` + caaIssuer + `)\.([ \t]*[;"]|$)`)
)

func namesAnIssuer(tag string) bool {
	return slices.Contains([]string{"issue", "issuewild", "issuemail", "issuevmc"}, strings.ToLower(tag))
}

// caaFlaws finds a value that breaks the grammar, which an authority must read as forbidding every certificate.
func caaFlaws(rr *dns.CAA) []flaw {
	if !namesAnIssuer(rr.Tag) || caaIssue.MatchString(strings.ReplaceAll(rr.Value, `\;`, ";")) {
		return nil
	}
	return []flaw{{fmt.Sprintf(`the CAA value "%s" of %s would let no authority issue a certificate. Give each authority a record of its own, `+
		`as in 'CAA 0 issue "ca.example.org"', or write ";" to forbid all`, rr.Value, rr.Hdr.Name), true}}
}
