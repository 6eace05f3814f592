package rrtext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// This file decides which records are portable, which means safe to give to other DNS servers. The gateway serves any
// type, and a bad record there hurts only its owner. But another server refuses a whole zone for one record that it
// dislikes, and each of its releases checks more types. So other servers are given only the records that are known to
// be safe.

var (
	alpn         = regexp.MustCompile(`^([a-z0-9/.-]{2,},)*[a-z0-9/.-]+$`) // Knot cannot read a comma after one character
	naptrFlags   = regexp.MustCompile(`^[a-zA-Z0-9]*$`)
	mailboxLabel = regexp.MustCompile(`^([\w+=-]|\\\.)+\.$`)
	dialled      = regexp.MustCompile(`^[0-9]{4,}$`)
	plainDoHPath = regexp.MustCompile(`^/[\w/.-]*\{\?dns\}$`)

	// substitution is a plain part of what RFC 3402 allows in a NAPTR record: it has no group within a group, and nothing empty.
	substitution = func() *regexp.Regexp {
		const (
			atom  = `(?:[\w:@/=,;.-]|\\[+.*?/]|\[\^?(?:0-9|a-z|A-Z|[\w@/?#+]|\\\.)+\])`
			times = `(?:[*+?]|\{[1-9]\d?(?:,(?:[1-9]\d?)?)?\})?`
			run   = `(?:` + atom + times + `)+`
			group = `\(` + run + `(?:\|` + run + `)*\)`
		)
		return regexp.MustCompile(`^!(\^?(?:(?:` + atom + `|` + group + `)` + times + `)+\$?)!((?:[ "-\[\]-~]|\\[1-9])*)!i?$`)
	}()

	usualDigests = []uint8{dns.SHA1, dns.SHA256, dns.SHA384}

	// plainTypes are those whose text every server reads alike.
	plainTypes = []uint16{
		dns.TypeA, dns.TypeAAAA, dns.TypeCNAME, dns.TypeDNAME, dns.TypeMX, dns.TypeSRV, dns.TypePTR, dns.TypeNS, dns.TypeTXT,
		dns.TypeTLSA, dns.TypeCAA, dns.TypeDS, dns.TypeSSHFP,
	}
)

// groupsKey is the SVCB parameter tls-supported-groups, a list of two-byte numbers.
const groupsKey = 9

// maxItems bounds the prefixes of an APL record, and the parameters of an SVCB record. NSD refuses a zone with a record of over 64 fields.
const maxItems = 62

// hasNoRules reports whether the number of a type, or of an SVCB parameter, is for private use (RFC 6895 and 9460), or is far beyond those
// that are being assigned.
func hasNoRules(number uint16) bool {
	return 65280 <= number && number <= 65534 || 512 <= number && number < 32768
}

// IsPortable reports whether a record that Parse has kept is safe to give to another server.
func IsPortable(rr dns.RR) bool {
	switch rr := rr.(type) {
	case *dns.DS:
		return slices.Contains(usualDigests, rr.DigestType)
	case *dns.SSHFP:
		return sshfpDigits[rr.Type] > 0
	case *dns.HTTPS:
		return hasUsualParameters(&rr.SVCB)
	case *dns.SVCB:
		return hasUsualParameters(rr) && (!strings.Contains(rr.Hdr.Name, "_dns.") || describesAResolver(rr))
	case *dns.NAPTR:
		return naptrFlags.MatchString(rr.Flags) && (rr.Regexp == "" || hasPlainSubstitution(rr))
	case *dns.URI:
		return rr.Target != ""
	case *dns.SMIMEA:
		return rr.Certificate != ""
	case *dns.HINFO, *dns.SPF, *dns.OPENPGPKEY:
		return true
	}
	rrtype, host := rr.Header().Rrtype, rr.Header().Name
	if layout := layouts[rrtype]; layout != nil {
		misplaced := (rrtype == typeWKS || rrtype == typeA6) && !IsHost(strings.TrimPrefix(host, "*.")) ||
			(rrtype == dns.TypeMB || rrtype == dns.TypeMG) && !isMailboxName(host)
		return !misplaced && fits(layout, Rdata(rr))
	}
	if _, isOpaque := rr.(*dns.RFC3597); isOpaque && rrtype == dns.TypeCAA {
		return Rdata(rr)[1] <= maxUsualTag
	}
	return slices.Contains(plainTypes, rrtype) || rrtype == dns.TypeURI || hasNoRules(rrtype) && len(Rdata(rr)) > 0
}

func hasUsualParameters(rr *dns.SVCB) bool {
	return len(rr.Value) <= maxItems && !slices.ContainsFunc(rr.Value, func(p dns.SVCBKeyValue) bool {
		if mandatory, ok := p.(*dns.SVCBMandatory); ok {
			keys := slices.Sorted(slices.Values(mandatory.Code))
			return len(keys) == 0 || keys[0] == dns.SVCB_MANDATORY || len(slices.Compact(keys)) < len(keys)
		}
		switch p.Key() {
		case dns.SVCB_ALPN:
			return !alpn.MatchString(p.String())
		case dns.SVCB_NO_DEFAULT_ALPN:
			return parameter(rr, dns.SVCB_ALPN) == ""
		case dns.SVCB_DOHPATH:
			return !plainDoHPath.MatchString(p.String())
		case dns.SVCB_OHTTP:
			return false
		case dns.SVCB_PORT, dns.SVCB_IPV4HINT, dns.SVCB_IPV6HINT, dns.SVCB_ECHCONFIG:
			return p.String() == ""
		case groupsKey:
			groups, ok := p.(*dns.SVCBLocal)
			return !ok || len(groups.Data) == 0 || len(groups.Data)%2 != 0
		}
		return !hasNoRules(uint16(p.Key()))
	})
}

// parameter returns the text of a parameter, or "" if the record has none.
func parameter(rr *dns.SVCB, key dns.SVCBKey) string {
	if at := slices.IndexFunc(rr.Value, func(p dns.SVCBKeyValue) bool { return p.Key() == key }); at >= 0 {
		return rr.Value[at].String()
	}
	return ""
}

// describesAResolver checks what BIND demands under _dns: a protocol, and a path if that is HTTP (RFC 9461).
func describesAResolver(rr *dns.SVCB) bool {
	protocols := parameter(rr, dns.SVCB_ALPN)
	return rr.Priority == 0 || protocols != "" && (!strings.Contains(","+protocols, ",h") || parameter(rr, dns.SVCB_DOHPATH) != "")
}

// hasPlainSubstitution reports whether BIND is sure to compile a record's expression, and to find each group that the replacement names.
func hasPlainSubstitution(rr *dns.NAPTR) bool {
	f := &fields{data: Rdata(rr)[4:]}
	f.string() // the flags
	f.string() // the service
	parts := substitution.FindStringSubmatch(string(f.string()))
	if parts == nil || rr.Replacement != "." {
		return false
	}
	expression, err := regexp.CompilePOSIX(parts[1])
	references := strings.Split(parts[2], `\`)[1:]
	return err == nil && !slices.ContainsFunc(references, func(from string) bool { return int(from[0]-'0') > expression.NumSubexp() })
}

// isMailboxName reports whether a canonical name is the root, or a printable label before a host name.
func isMailboxName(name string) bool {
	domain, isLast := dns.NextLabel(name, 0)
	return name == "." || !isLast && mailboxLabel.MatchString(name[:domain]) && IsHost(name[domain:])
}

// Line returns a record as a line of a zone file. Servers' parsers disagree about the text of the less common types, so
// those are written as bytes, as are records with unusual names, in the form of RFC 3597.
func Line(rr dns.RR) string {
	h := rr.Header()
	unusual := func(name *string) bool { return *name != "." && !IsPlain(*name) }
	if _, isOpaque := rr.(*dns.RFC3597); !isOpaque && slices.Contains(plainTypes, h.Rrtype) && !slices.ContainsFunc(append(NamesIn(rr), &h.Name), unusual) {
		return rr.String()
	}
	rdata := Rdata(rr)
	return fmt.Sprintf("%s\t%d\tIN\tTYPE%d\t\\# %d %x", Spell(h.Name), h.Ttl, h.Rrtype, len(rdata), rdata)
}

// IsRare reports whether a portable type has no rules, or is one of those that are checked by their layout alone.
func IsRare(rrtype uint16) bool { return hasNoRules(rrtype) || layouts[rrtype] != nil }
