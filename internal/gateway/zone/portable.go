package zone

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// The gateway serves any type, and a bad record there hurts only its owner. But another server refuses a whole zone for one
// record that it dislikes, and each of its releases knows the rules of more types. So other servers are given only the records
// that are known to be safe.

var (
	alpn       = regexp.MustCompile(`^[a-z0-9/.-]+(,[a-z0-9/.-]+)*$`)
	naptrFlags = regexp.MustCompile(`^[a-zA-Z0-9]*$`)

	// plainTypes are those whose text every server reads alike.
	plainTypes = []uint16{
		dns.TypeA, dns.TypeAAAA, dns.TypeCNAME, dns.TypeDNAME, dns.TypeMX, dns.TypeSRV, dns.TypePTR, dns.TypeNS, dns.TypeTXT,
		dns.TypeTLSA, dns.TypeCAA, dns.TypeDS, dns.TypeSSHFP,
	}
)

// The types for private use will never have rules (RFC 6895).
const firstPrivateType, lastPrivateType = 65280, 65534

// maxPrivateTypes is how many of those a host is exported with. BIND refuses a whole zone in which a host has over 100 types. When it loads
// a signed zone, each type's signatures count as another. So there is room for 50: NSEC, the 21 other portable types, and this many.
const maxPrivateTypes = 28

func isPrivateType(rrtype uint16) bool {
	return rrtype >= firstPrivateType && rrtype <= lastPrivateType
}

// withFewTypes keeps each host's first maxPrivateTypes types for private use. An owner's records come before a manager's.
func withFewTypes(records Records) Records {
	kept := map[string][]uint16{}
	return slices.DeleteFunc(records, func(rr dns.RR) bool {
		h := rr.Header()
		if !isPrivateType(h.Rrtype) || slices.Contains(kept[h.Name], h.Rrtype) {
			return false
		} else if len(kept[h.Name]) == maxPrivateTypes {
			return true
		}
		kept[h.Name] = append(kept[h.Name], h.Rrtype)
		return false
	})
}

// portable reports whether a record that Parse has kept is safe to give to another server.
func portable(rr dns.RR) bool {
	switch rr := rr.(type) {
	case *dns.DS:
		return slices.Contains([]uint8{dns.SHA1, dns.SHA256, dns.SHA384}, rr.DigestType)
	case *dns.SSHFP:
		return sshfpDigits[rr.Type] > 0
	case *dns.HTTPS:
		return !slices.ContainsFunc(rr.Value, unusualParameter)
	case *dns.SVCB:
		// BIND has further rules for the records that describe resolvers (RFC 9461).
		return !slices.ContainsFunc(rr.Value, unusualParameter) && !strings.Contains(rr.Hdr.Name, "_dns.")
	case *dns.NAPTR:
		return rr.Regexp == "" && naptrFlags.MatchString(rr.Flags) // BIND compiles the expression
	case *dns.URI:
		return rr.Target != ""
	case *dns.SMIMEA:
		return rr.Certificate != ""
	case *dns.HINFO, *dns.SPF, *dns.OPENPGPKEY:
		return true
	}
	rrtype := rr.Header().Rrtype
	if _, isOpaque := rr.(*dns.RFC3597); isOpaque && rrtype == dns.TypeCAA {
		return Rdata(rr)[1] <= maxUsualTag
	}
	return slices.Contains(plainTypes, rrtype) || rrtype == dns.TypeURI || isPrivateType(rrtype) && len(Rdata(rr)) > 0
}

func unusualParameter(p dns.SVCBKeyValue) bool {
	switch p.Key() {
	case dns.SVCB_ALPN:
		return !alpn.MatchString(p.String())
	case dns.SVCB_PORT, dns.SVCB_IPV4HINT, dns.SVCB_IPV6HINT, dns.SVCB_ECHCONFIG:
		return p.String() == "" || isMappedHint(p)
	}
	return true
}

// Line returns a record as a line of a zone file. Servers' parsers disagree about the text of the less common types, so
// those are written as bytes, as are records with unusual names, in the form of RFC 3597.
func Line(rr dns.RR) string {
	h := rr.Header()
	unusual := func(name *string) bool { return *name != "." && !plain(*name) }
	if _, isOpaque := rr.(*dns.RFC3597); !isOpaque && slices.Contains(plainTypes, h.Rrtype) && !slices.ContainsFunc(append(namesIn(rr), &h.Name), unusual) {
		return rr.String()
	}
	rdata := Rdata(rr)
	return fmt.Sprintf("%s\t%d\tIN\tTYPE%d\t\\# %d %x", spell(h.Name), h.Ttl, h.Rrtype, len(rdata), rdata)
}
