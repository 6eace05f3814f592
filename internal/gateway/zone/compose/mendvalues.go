package compose

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// mendValue mends what follows a record's type.
func (m *mender) mendValue(e *typedEntry) {
	first := e.typeAt + 1
	if len(e.value()) > 0 && e.words[first] == `\#` {
		m.checkBytes(e)
		return
	}
	for _, field := range rrtext.NameFields(e.rrtype, e.value()) {
		if first+field < len(e.words) && (e.hostAt <= 0 || !isQuoted(e.words[first])) {
			m.mendTarget(e, first+field, rrtext.IsMailbox(e.rrtype, field))
		}
	}
	withoutMnemonics(e.rrtype, e.value())
	switch {
	case e.rrtype == dns.TypeLOC:
		withSeconds(e)
	case rrtext.TakesText(e.rrtype):
		m.mendText(e, first)
	case e.rrtype == dns.TypeCAA, e.rrtype == dns.TypeURI:
		if m.mendText(e, min(first+2, len(e.words))); e.rrtype == dns.TypeCAA {
			m.mendIssuer(e)
		}
	case e.rrtype == dns.TypeGPOS, e.rrtype == dns.TypeX25: // BIND writes these in quotes, and the library takes none.
		for at := first; at < len(e.words); at++ {
			if quotedNumber.MatchString(e.words[at]) {
				e.words[at] = strings.Trim(e.words[at], `"`)
			}
		}
	case (e.rrtype == dns.TypeNID || e.rrtype == dns.TypeL64) && len(e.value()) == 2: // BIND drops leading zeros, and the library needs them.
		groups := strings.Split(e.words[first+1], ":")
		for i, group := range groups {
			if group != "" {
				groups[i] = fmt.Sprintf("%04s", group)
			}
		}
		e.words[first+1] = strings.Join(groups, ":")
	case e.rrtype == dns.TypeNAPTR:
		// RFC 1035 lets a string with no space go without quotes, and the library does not.
		for at := first + 2; at < min(first+5, len(e.words)); at++ {
			if !isQuoted(e.words[at]) {
				e.words[at] = `"` + e.words[at] + `"`
			}
		}
	case e.rrtype == dns.TypeHINFO && len(e.value()) != 2: // The library would split or join the strings to make two.
		m.refuse(e, `HINFO takes two strings, as in "ARM" "Linux"`)
	case e.rrtype == dns.TypeHINFO, e.rrtype == dns.TypeHTTPS, e.rrtype == dns.TypeSVCB:
		if beginsComment(e.tail) && !strings.HasSuffix(e.words[len(e.words)-1], `"`) {
			m.refuseCut(e)
		} else if e.rrtype != dns.TypeHINFO {
			m.mendParameters(e)
		}
	}
	if rrtext.TakesText(e.rrtype) && len(e.value()) > 0 && quotedTwice.MatchString(e.words[first]) {
		m.refuse(e, "the text has two pairs of quotes, or one that is not closed, and would be served with a quote in it. Keep one pair of double quotes")
	}
	for _, word := range e.value() {
		for _, escape := range anyEscape.FindAllString(word, -1) {
			// Refuse a backslash before a letter. No letter needs an escape, so the one in C:\dir or \n was meant as
			// text, and would not be served.
			if number, err := strconv.Atoi(escape[1:]); err == nil && (len(escape) != len(`\DDD`) || number > 255) || unicode.IsLetter(rune(escape[1])) {
				m.refuse(e, `%s is not a byte: an escape has three decimal digits, up to \255, and a backslash itself is written \\`, escape)
				return
			}
		}
	}
}

var (
	anyEscape    = regexp.MustCompile(`\\(\d{1,3}|.)`)
	quotedNumber = regexp.MustCompile(`^"[-+.\d]+"$`)
	dohPath      = regexp.MustCompile(`^/.*\{[^}]*\bdns\b`)
)

// checkBytes refuses a record in the form of RFC 3597 that would not be served as it is given. For a type that it knows, the library drops
// bytes that are left over, fills in those that are missing, and follows compression pointers.
func (m *mender) checkBytes(e *typedEntry) {
	rr, err := rrtext.ScanRecord(strings.Join(e.words[e.typeAt:], " "), ".", 0)
	if err != nil || len(e.value()) < 2 || !rrtext.ThroughWire(rr) {
		return // Parse says what is wrong.
	}
	if given, _ := hex.DecodeString(strings.Join(e.value()[2:], "")); !bytes.Equal(given, rrtext.Rdata(rr)) {
		m.refuse(e, "these bytes are not exactly one %s record", rrtext.TypeName(e.rrtype))
	}
}

// supportedGroups is the key of tls-supported-groups, a list of 16-bit numbers, which the library does not know by name.
const supportedGroups = "key9"

var numberedKey = regexp.MustCompile(`^key[0-8]$`)

// mendParameters writes the parameters of an SVCB or HTTPS record as the library can read them, and checks the rules of RFC 9460 that make
// a client ignore the record.
func (m *mender) mendParameters(e *typedEntry) {
	for at := e.typeAt + 3; at < len(e.words); at++ {
		key, value, _ := strings.Cut(e.words[at], "=")
		switch list := strings.Split(strings.Trim(value, `"`), ","); {
		case key == "tls-supported-groups":
			var escaped []byte
			for _, item := range list {
				group, err := strconv.ParseUint(item, 10, 16)
				if err != nil {
					m.refuse(e, "%s takes numbers, as in 29,23", key)
					return
				}
				escaped = fmt.Appendf(escaped, `\%03d\%03d`, group>>8, group&0xff)
			}
			e.words[at] = fmt.Sprintf(`%s="%s"`, supportedGroups, escaped)
		case key == "mandatory":
			for i, listed := range list {
				if listed == "tls-supported-groups" {
					list[i] = supportedGroups
				} else if numberedKey.MatchString(listed) {
					list[i] = dns.SVCBKey(listed[3] - '0').String()
				}
			}
			if mended := strings.Join(list, ","); mended != strings.Trim(value, `"`) {
				e.words[at] = key + "=" + mended
			}
		case numberedKey.MatchString(key): // Section 2.1 lets any key be given by its number, with its value as bytes.
			if named, ok := byName(dns.SVCBKey(key[3]-'0'), value); ok {
				e.words[at] = named
			}
		}
	}
	rr, err := rrtext.ScanRecord(strings.Join(e.words[e.typeAt:], " "), ".", 0)
	if err != nil {
		return // Parse says what is wrong.
	}
	parameters := rrtext.ServiceOf(rr).Value
	if rrtext.ServiceOf(rr).Priority == 0 && len(parameters) > 0 {
		m.refuse(e, "priority 0 makes an alias, whose parameters clients ignore. Give priority 1, or no parameters (RFC 9460, section 2.4.2)")
	}
	for _, p := range parameters {
		switch p := p.(type) {
		case *dns.SVCBDoHPath:
			if !dohPath.MatchString(p.Template) {
				m.refuse(e, "dohpath is a path with the variable dns, as in /dns-query{?dns} (RFC 9461, section 5)")
			}
		case *dns.SVCBMandatory:
			if keys := slices.Compact(slices.Sorted(slices.Values(p.Code))); len(keys) == 0 || len(keys) < len(p.Code) || keys[0] == dns.SVCB_MANDATORY {
				m.refuse(e, "mandatory lists other parameters, each once (RFC 9460, section 8)")
			}
		case *dns.SVCBAlpn:
			if len(p.Alpn) == 0 {
				m.refuse(e, "alpn needs a protocol, as in alpn=h2 (RFC 9460, section 7.1.1)")
			}
		case *dns.SVCBNoDefaultAlpn:
			if !slices.ContainsFunc(parameters, func(p dns.SVCBKeyValue) bool { return p.Key() == dns.SVCB_ALPN }) {
				m.refuse(e, "no-default-alpn needs alpn beside it (RFC 9460, section 7.1.1)")
			}
		}
	}
}

// byName rewrites a parameter of an SVCB record from the generic form of RFC 9460, a numbered key with a value in
// bytes, to the usual one, such as "port=443". The library cannot read the generic form of a key that it knows. So
// byName parses the value under a private key, encodes the record with the real key, and decodes that.
func byName(key dns.SVCBKey, value string) (string, bool) {
	rr, err := rrtext.ScanRecord("SVCB 1 . key65280="+value, ".", 0)
	if err != nil || len(rrtext.ServiceOf(rr).Value) != 1 {
		return "", false
	}
	rrtext.ServiceOf(rr).Value[0].(*dns.SVCBLocal).KeyCode = key
	rdata := rrtext.Rdata(rr)
	if rr, err = rrtext.ScanRecord(fmt.Sprintf(`SVCB \# %d %x`, len(rdata), rdata), ".", 0); err != nil {
		return "", false
	}
	return strings.TrimPrefix(rrtext.ValueOf(rr), "1 . "), true
}

// mendIssuer drops the final dot of the issuer in a CAA entry.
func (m *mender) mendIssuer(e *typedEntry) {
	if value := e.value(); len(value) == 3 && namesAnIssuer(value[1]) && dottedIssuer.MatchString(value[2]) {
		m.replace(e, e.typeAt+3, dottedIssuer.ReplaceAllString(value[2], "$1$2"), "an issuer with a final dot would match no authority")
	}
}
