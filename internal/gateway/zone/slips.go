package zone

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/net/publicsuffix"
)

// Slips describes the records in a name's data that are valid, but are probably not what their owner meant.
func Slips(name string, data []byte) (slips []string) {
	records, _ := Parse(name, data)
	lines, found := findEntries(name, data, maxEntries)
	for _, e := range found {
		if e.rr == nil {
			continue
		}
		source := bytes.Join(lines[e.first:e.end], nil)
		for _, slip := range []string{hostSlip(name, e), targetSlip(e, records), textSlip(e, source)} {
			if slip != "" {
				slips = append(slips, fmt.Sprintf("%s: %s", strings.Join(strings.Fields(e.text), " "), slip))
			}
		}
	}
	return slips
}

func missingDot(written, absolute string) string {
	return fmt.Sprintf("%s has no final dot, so it means %s You may want \"%[1]s.\"", written, absolute)
}

func hostSlip(name string, e dataEntry) string {
	if written := relative(e.host, e.origin); Within(written+".", name+".") {
		return missingDot(written, e.host)
	}
	return ""
}

func targetSlip(e dataEntry, records Records) string {
	target := targetOf(e.rr)
	if target == nil {
		return ""
	}
	written := relative(*target, e.origin)
	if _, err := netip.ParseAddr(strings.TrimSuffix(written, ".")); err == nil {
		return fmt.Sprintf("%v takes the name of a host, not an address. Give a host an A record, and name that host here.", dns.Type(e.rr.Header().Rrtype))
	}
	if !strings.HasSuffix(written, ".") && looksWhole(written) && !records.Exists(*target) {
		return missingDot(written, *target)
	}
	return ""
}

// looksWhole reports whether a relative name has several labels, and ends in a top-level domain.
func looksWhole(name string) bool {
	at := strings.LastIndexByte(name, '.')
	if at < 0 {
		return false
	}
	last := name[at+1:]
	_, known := publicsuffix.PublicSuffix("example." + last)
	return known || last+"." == Apex
}

var (
	semicolonInAWord = regexp.MustCompile(`^[^;]*[^;\s];`)
	quotedString     = regexp.MustCompile(`"(\\.|[^"\\])*"`)
)

// isAllQuoted reports whether a TXT entry has nothing after its type but quoted strings.
func isAllQuoted(text string) bool {
	bare := strings.ToUpper(strings.TrimSpace(quotedString.ReplaceAllString(text, "")))
	return strings.Contains(text, `"`) && (strings.HasSuffix(bare, "TXT") || strings.HasSuffix(bare, "TYPE16"))
}

// hasBareText reports whether an entry has text without quotes, of a kind in which a semicolon may be meant as part of the text.
func hasBareText(e dataEntry) bool {
	switch e.rr.(type) {
	case *dns.TXT:
		return !isAllQuoted(e.text)
	case *dns.CAA, *dns.URI, *dns.HINFO, *dns.HTTPS, *dns.SVCB, *dns.SPF, *dns.AVC, *dns.NINFO, *dns.RESINFO:
		return !strings.HasSuffix(e.text, `"`)
	}
	return false
}

func textSlip(e dataEntry, source []byte) string {
	txt, isTXT := e.rr.(*dns.TXT)
	switch {
	case !hasBareText(e):
		return ""
	case semicolonInAWord.Match(quotedString.ReplaceAll(source, []byte(`""`))):
		return `without quotes, the ";" starts a comment and the rest is lost. Put the whole text in double quotes.`
	case isTXT && len(txt.Txt) > 1:
		return fmt.Sprintf("without quotes this is %d strings, which most programs read as %q. Put the whole text in double quotes.", len(txt.Txt), strings.Join(txt.Txt, ""))
	}
	return ""
}
