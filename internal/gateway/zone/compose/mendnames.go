package compose

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/miekg/dns"
	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// mendHosts mends each $ORIGIN and each record's host, and notes which hosts exist.
func (m *mender) mendHosts() {
	origin, host, shared, cited := m.domain, m.domain, m.sharedDomain(), m.citedDomains()
	for _, e := range m.entries {
		e.origin = origin
		switch {
		case len(e.words) == 2 && e.gaps[0] == "" && strings.EqualFold(e.words[0], "$ORIGIN"):
			if !e.stored {
				m.mendOrigin(e)
			}
			origin = fmt.Sprintf("%.*s", rrtext.MaxSpelled+1, rrtext.Absolute(e.words[1], origin))
		case e.hostAt >= 0:
			if !e.stored {
				m.mendHost(e, shared, cited)
			}
			host = rrtext.Absolute(e.words[e.hostAt], origin)
		}
		e.host = host
		m.learnHost(host, e.rrtype)
	}
}

func (m *mender) learnHost(host string, rrtype uint16) {
	if len(host) > rrtext.MaxSpelled {
		return
	}
	if parent, isWildcard := strings.CutPrefix(host, "*."); isWildcard || rrtype == dns.TypeNS || rrtype == dns.TypeDNAME {
		m.open[parent] = true
	}
	for ; host != "" && !m.hosts[host]; host = zone.Parent(host) {
		m.hosts[host] = true
	}
}

// learnHosts notes the hosts of other data of the same name, and returns its records.
func (m *mender) learnHosts(data []byte) zone.Records {
	records, _ := zone.Parse(strings.TrimSuffix(m.top, "."), data)
	for _, rr := range records {
		m.learnHost(rr.Header().Name, rr.Header().Rrtype)
	}
	return records
}

// mayExist reports whether the text has, or could have, records for a name. A wildcard or delegation at the top is
// ignored, since it would cover every name.
func (m *mender) mayExist(name string) bool {
	if m.hosts[name] {
		return true
	}
	for ; name != "" && name != m.domain && len(name) <= rrtext.MaxSpelled; name = zone.Parent(name) {
		if m.open[name] {
			return true
		}
	}
	return false
}

// dotless returns one word of an entry in lower case, and whether it is a relative name under an origin other than the
// root.
func dotless(e *typedEntry, at int) (string, bool) {
	word := strings.ToLower(e.words[at])
	if word != "@" && !dns.IsFqdn(word) && e.origin == "." {
		e.words[at] += "." // That means the same, and Parse wants it.
		return word, false
	}
	return word, word != "@" && !dns.IsFqdn(word)
}

func (m *mender) addDot(e *typedEntry, at int) {
	word := e.words[at]
	m.replace(e, at, word+".", "%.255s has no final dot, so by the letter it means %.255s", word, strings.TrimSuffix(rrtext.Absolute(word, e.origin), "."))
}

func (m *mender) refuseForeign(e *typedEntry, word string) {
	m.foreign = true
	m.refuse(e, "%.255s has no final dot, so it means %.255s, but it looks like another domain. Move another domain's records with --import. "+
		"If you do mean that name, write it whole, with a final dot", word, strings.TrimSuffix(rrtext.Absolute(word, e.origin), "."))
}

func (m *mender) mendOrigin(e *typedEntry) {
	m.mendSpelling(e, 1, false)
	switch word, isRelative := dotless(e, 1); {
	case !isRelative:
	case zone.Within(word+".", m.domain):
		m.addDot(e, 1)
	case !looksWhole(word):
	case m.domain == m.top:
		m.refuseForeign(e, word)
	case looksForeign(word, m.top):
		m.addDot(e, 1)
	default:
		m.warn(e, "%.255s has no final dot, so it means %.255s", word, rrtext.Absolute(word, e.origin))
	}
}

// usualTTL matches the numbers that people give as a TTL, and hardly ever as a host.
var usualTTL = regexp.MustCompile(`^(60|[369]00|1800|3600|7200|10800|14400|21600|28800|43200|86400|172800|604800)$`)

func (m *mender) mendHost(e *typedEntry, sharedDomain bool, cited map[string]bool) {
	m.mendSpelling(e, e.hostAt, false)
	switch word, isRelative := dotless(e, e.hostAt); {
	case e.words[e.hostAt] == "IN" && e.typeAt == 1:
		m.refuse(e, `IN stands where the host belongs. Begin the line with a host, such as @, or write a host of that name as "in"`)
	case e.hostAt == 0 && e.typeAt > 0 && usualTTL.MatchString(word) && !slices.ContainsFunc(e.words[1:e.typeAt], rrtext.BeginsWithDigit):
		m.refuse(e, "%s stands where the host belongs, and looks like a TTL. Begin the line with a host, such as @, or give a host of that name a TTL too", word)
	case !isRelative:
	case zone.Within(word+".", m.domain):
		m.addDot(e, e.hostAt)
	case m.domain != m.top:
	case sharedDomain, cited[domainOf(word)], looksForeign(word, m.top):
		m.refuseForeign(e, word)
	case mayBeForeign(word) && !m.had.Exists(rrtext.Absolute(word, e.origin)):
		m.refuseForeign(e, word)
	}
}

// usualLabel matches the labels that hosts are commonly given, and that nobody would take for the name of their own domain.
var usualLabel = regexp.MustCompile(`^(\*|www|web|api|app|cdn|static|assets|img|media|files|docs|blog|shop|admin|auth|login|status|git|ci|vpn|` +
	`mail|smtp|imap|pop|mx|ftp|ns|dns|db|lb|gw|host|node|server|dev|test|qa|stage|staging|prod|v|eu|us|east|west|north|south)-?\d*$`)

// mayBeForeign reports whether a relative host could just as well be another domain whose final dot was forgotten, such
// as bbc.de. Many top-level domains are also common labels, so hosts such as www.eu and db01.dev count as subdomains.
// So does one that ends in a private domain such as lan.
func mayBeForeign(host string) bool {
	label, suffix, _ := strings.Cut(domainOf(host), ".")
	return label != "" && !usualLabel.MatchString(label) && !slices.Contains(privateDomains, suffix)
}

// domainOf returns the domain of the Internet that a name would be in if it had a final dot, or "" if it would be in none.
func domainOf(name string) string {
	domain, err := publicsuffix.EffectiveTLDPlusOne(name)
	if err != nil || !looksWhole(name) || strings.HasPrefix(domain, "_") {
		return ""
	}
	return domain
}

// citedDomains returns the domains of the Internet that the text's targets lie in. A host that ends in one of them most
// likely belongs to that domain.
func (m *mender) citedDomains() map[string]bool {
	hosts, cited := map[string]bool{}, map[string]bool{}
	for _, e := range m.entries {
		if e.hostAt >= 0 {
			hosts[strings.ToLower(e.words[e.hostAt])] = true
		}
	}
	for _, e := range m.entries {
		for _, field := range rrtext.NameFields(e.rrtype, e.value()) {
			if field >= len(e.value()) {
				break
			}
			if target := strings.ToLower(e.value()[field]); !hosts[target] && !m.mayExist(rrtext.Absolute(target, m.domain)) {
				cited[domainOf(strings.TrimSuffix(target, "."))] = true
			}
		}
	}
	delete(cited, "")
	return cited
}

// sharedDomain reports whether the text has several hosts, which all end in one domain of the Internet and lack a final dot.
func (m *mender) sharedDomain() bool {
	hosts, domains := map[string]bool{}, map[string]bool{}
	for _, e := range m.entries {
		if e.hostAt >= 0 {
			host := strings.ToLower(e.words[e.hostAt])
			if domainOf(host) == "" {
				return false
			}
			hosts[host], domains[domainOf(host)] = true, true
		}
	}
	return len(hosts) > 1 && len(domains) == 1
}

// looksForeign reports whether a relative host is far more likely to be another domain than a subdomain. Many top-level domains are also
// usual labels, as in www.eu and api.dev, so this asks for more than looksWhole does.
func looksForeign(host, top string) bool {
	domain, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil || !looksWhole(host) {
		return false
	}
	label, suffix, _ := strings.Cut(domain, ".")
	_, ofICANN := publicsuffix.PublicSuffix(host)
	return slices.Contains([]string{"com", "net", "org", "ark"}, suffix) || ofICANN && strings.Contains(suffix, ".") || label+"."+zone.Apex == top ||
		hostOfADomain.MatchString(strings.TrimSuffix(host, domain))
}

// hostOfADomain matches what stands before a domain in the hosts that nearly every domain has.
var hostOfADomain = regexp.MustCompile(`^(www|_dmarc|[^.]+\._domainkey)\.$`)

// privateDomains are top-level domains that are in use, and are not in the public root.
var privateDomains = []string{"ark", "example", "invalid", "localhost", "local", "internal", "lan", "test"}

// looksWhole reports whether a relative name has several labels, and ends in a top-level domain.
func looksWhole(name string) bool {
	suffix, ofICANN := publicsuffix.PublicSuffix(name)
	return strings.Contains(name, ".") && (ofICANN || strings.Contains(suffix, ".") || slices.Contains(privateDomains, suffix))
}

// mendTarget mends a word of a record's value that is a name.
func (m *mender) mendTarget(e *typedEntry, at int, isMailbox bool) {
	if inner, ok := strings.CutPrefix(e.words[at], `"`); ok && len(inner) > 1 && strings.HasSuffix(inner, `"`) && !strings.ContainsAny(inner, " ;()") {
		m.replace(e, at, strings.TrimSuffix(inner, `"`), "a name takes no quotes")
	}
	if _, err := netip.ParseAddr(strings.TrimSuffix(e.words[at], ".")); err == nil {
		m.refuse(e, "%s takes the name of a host, not an address. Give a host an A or AAAA record, and name that host here", rrtext.TypeName(e.rrtype))
		return
	}
	if strings.Contains(e.words[at], "://") {
		m.refuse(e, "%s takes the name of a host, such as pages.example.net., not a URL", rrtext.TypeName(e.rrtype))
		return
	}
	m.mendSpelling(e, at, isMailbox)
	switch word, isRelative := dotless(e, at); {
	case e.hostAt <= 0 && word != "@" && !rrtext.IsSpelled(word): // A name in $GENERATE has a "$".
		m.refuse(e, "%v", rrtext.Misspelled(word))
	case !isRelative, m.mayExist(rrtext.Absolute(word, e.origin)):
	case zone.Within(word+".", m.domain), looksWhole(word), word == "localhost":
		m.addDot(e, at)
	}
}

var (
	numericEscape = regexp.MustCompile(`\\(\d{3}|.)`)
	// serviceInstance matches a name of DNS-SD, whose first label is free text in UTF-8 (RFC 6763, section 4.1.1).
	serviceInstance = regexp.MustCompile(`^(\\.|[^.\\_])(\\.|[^.\\])*\._[a-z0-9-]+\._(tcp|udp)(\.|$)`)
	// withInnerSigns matches a name such as first+last.example, or 0/25 of RFC 2317, which is unusual but no slip.
	withInnerSigns = regexp.MustCompile(`^([\w-]+\.)*[\w-]+([+=][\w-]+)+(\.[\w-]+)*\.?$|^(\d+\.)?\d+/\d+(\.[\w-]+)*\.?$`)
)

// mendSpelling mends the ways in which providers and people write a name, and which are not zone-file syntax.
func (m *mender) mendSpelling(e *typedEntry, at int, isMailbox bool) {
	if word, ok := strings.CutSuffix(e.words[at], ".@"); ok && word != "" {
		e.words[at] = word // "@" is the origin, which is added to a relative name anyway.
	}
	m.mendEscapes(e, at)
	word := strings.ToLower(e.words[at])
	if unescaped, _ := rrtext.Canonical(word + "x."); strings.Contains(word, `\`) && rrtext.IsSpelled(word) && rrtext.IsPlain(unescaped) {
		e.words[at] = strings.TrimSuffix(unescaped, "x.")
	} else if word == `\042` {
		e.words[at] = "*"
	}
	switch isASCII := !strings.ContainsFunc(word, func(r rune) bool { return r > unicode.MaxASCII }); {
	case word == "@" || rrtext.IsSpelled(word) || len(word) > rrtext.MaxSpelled || e.hostAt > 0:
	case serviceInstance.MatchString(rrtext.Absolute(word, e.origin)), isMailbox && !strings.Contains(word, "@"), withInnerSigns.MatchString(word):
		e.words[at] = rrtext.Spell(lowerASCII(e.words[at]))
	case !isASCII && asciiName(word) != word:
		m.replace(e, at, asciiName(word), "browsers and resolvers ask for %.255s in its ASCII form", e.words[at])
	}
}

// lowerASCII lowers the letters that the DNS compares without case. It takes any others for different bytes (RFC 4343).
func lowerASCII(name string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, name)
}

// asciiName returns an international name in the form that the DNS uses. A label that has no such form stays as it is.
func asciiName(name string) string {
	labels := strings.Split(name, ".")
	for i, label := range labels {
		if ascii, err := idna.Lookup.ToASCII(label); err == nil {
			labels[i] = ascii
		}
	}
	return strings.Join(labels, ".")
}

// movedHost returns how to write a host that an import moves from under origin to under top. It is relative, unless
// Mend would take that for a mistake.
func movedHost(name, origin, top string) string {
	written := zone.Relative(name, origin)
	if !dns.IsFqdn(written) && (looksForeign(written, top) || mayBeForeign(written)) {
		return written + "." + top
	}
	return written
}

// movedTarget is movedHost for a name in a record's value.
func movedTarget(name, origin, top string) string {
	written := zone.Relative(name, origin)
	if _, err := netip.ParseAddr(written); !dns.IsFqdn(written) && (looksWhole(written) || written == "localhost" || err == nil) {
		return written + "." + top
	}
	return written
}
