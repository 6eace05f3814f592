// Package rrtext turns one DNS record from text into bytes and back, for every type, and says whether it is lawful. It
// makes up for the types and values that the DNS library misreads.
//
// Package zone reads signed data with it, so a text that has a meaning here must keep that meaning.
package rrtext

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/zonetext"
)

// This file reads and writes the text of one record. The library does nearly all of that, and the rest is what it lacks or gets wrong.

const typeWALLET, typeCLA = 262, 263 // Both have the form of TXT.

// otherTypes are the registered types that the library cannot parse. Each can be given as bytes (RFC 3597).
var otherTypes = map[string]uint16{
	"WKS": typeWKS, "NSAP": typeNSAP, "ATMA": typeATMA, "A6": typeA6, "SINK": typeSINK, "DSYNC": typeDSYNC, "HHIT": typeHHIT, "BRID": typeBRID,
	"DOA": typeDOA, "WALLET": typeWALLET, "CLA": typeCLA, "IPN": typeIPN,
}

// NameFields returns which words of a record's value are domain names. If the value is cut short, some may be past its end.
func NameFields(rrtype uint16, value []string) (fields []int) {
	is := func(at, want int) bool {
		if at >= len(value) {
			return false
		}
		number, err := strconv.Atoi(value[at])
		return err == nil && number == want
	}
	switch {
	case len(value) > 0 && value[0] == `\#`:
	case rrtype == dns.TypeAMTRELAY && is(2, int(dns.AMTRELAYHost)):
		return []int{3}
	case rrtype == dns.TypeIPSECKEY && is(1, int(dns.IPSECGatewayHost)):
		return []int{3}
	case rrtype == typeA6 && is(0, 128):
		return []int{1}
	case rrtype == typeA6 && !is(0, 0):
		return []int{2}
	case rrtype == dns.TypeHIP:
		for at := 3; at < len(value); at++ {
			fields = append(fields, at)
		}
	default:
		return fixedNameFields[rrtype]
	}
	return fields
}

var fixedNameFields = map[uint16][]int{
	dns.TypeNS: {0}, dns.TypeCNAME: {0}, dns.TypeDNAME: {0}, dns.TypePTR: {0}, dns.TypeMB: {0}, dns.TypeMG: {0}, dns.TypeMR: {0},
	dns.TypeMD: {0}, dns.TypeMF: {0}, dns.TypeNSAPPTR: {0}, dns.TypeTALINK: {0, 1},
	dns.TypeMX: {1}, dns.TypeAFSDB: {1}, dns.TypeKX: {1}, dns.TypeRT: {1}, dns.TypeLP: {1}, dns.TypeSVCB: {1}, dns.TypeHTTPS: {1},
	dns.TypeRP: {0, 1}, dns.TypeMINFO: {0, 1}, dns.TypePX: {1, 2}, dns.TypeSRV: {3}, dns.TypeNAPTR: {5}, typeDSYNC: {3},
}

// IsMailbox reports whether one of NameFields stands for an e-mail address, and not for a host.
func IsMailbox(rrtype uint16, field int) bool {
	return rrtype == dns.TypeRP && field == 0 || rrtype == dns.TypeMINFO || rrtype == dns.TypeMG || rrtype == dns.TypeMR
}

// TakesText reports whether the value of a type is a list of strings.
func TakesText(rrtype uint16) bool {
	return slices.Contains([]uint16{dns.TypeTXT, dns.TypeSPF, dns.TypeAVC, dns.TypeNINFO, dns.TypeRESINFO, typeWALLET, typeCLA}, rrtype)
}

// TypeNumber returns the type that a word names, or 0.
func TypeNumber(word string) uint16 {
	word = strings.ToUpper(word)
	if digits, ok := strings.CutPrefix(word, "TYPE"); ok {
		if number, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return uint16(number)
		}
	}
	return cmp.Or(dns.StringToType[word], otherTypes[word])
}

// TypeName returns the word for a type.
func TypeName(rrtype uint16) string {
	for name, number := range otherTypes {
		if number == rrtype {
			return name
		}
	}
	return dns.Type(rrtype).String()
}

// BeginsWithDigit reports whether a word may be a TTL.
func BeginsWithDigit(word string) bool { return word != "" && '0' <= word[0] && word[0] <= '9' }

// TypeIndex takes all the words of a record but its owner, and returns how many of them are a TTL or a class.
func TypeIndex(words []string) int {
	for at, word := range words {
		if word = strings.ToUpper(word); !BeginsWithDigit(word) && dns.StringToClass[word] == 0 && !strings.HasPrefix(word, "CLASS") {
			return at
		}
	}
	return len(words)
}

// TypeWord returns the word that stands where a record's type belongs, given all of the record but its owner.
func TypeWord(text string) string {
	words := strings.Fields(text)
	if at := TypeIndex(words); at < len(words) {
		return strings.ToUpper(words[at])
	}
	return ""
}

// ScanBasic is ScanRecord for what the library can read by itself.
func ScanBasic(text, origin string, ttl uint32) (dns.RR, error) {
	scanner := dns.NewZoneParser(strings.NewReader("@ "+text+"\n"), origin, "")
	scanner.SetDefaultTTL(ttl)
	if rr, ok := scanner.Next(); ok {
		return rr, nil
	}
	if err := scanner.Err(); err != nil {
		return nil, WithoutPosition(err)
	}
	return nil, errors.New("not a record")
}

// ScanRecord reads all of a record but its owner.
func ScanRecord(text, origin string, ttl uint32) (dns.RR, error) {
	if rr := ScanOpaque(text, origin, ttl); rr != nil {
		return rr, nil
	}
	return ScanExtended(text, origin, ttl)
}

// ScanExtended is ScanRecord for what the library can read with some help.
func ScanExtended(text, origin string, ttl uint32) (dns.RR, error) {
	scan := func(text string) (dns.RR, error) { return ScanBasic(text, origin, ttl) }
	rr, err := scan(WithExactSeconds(text))
	if err == nil {
		return rr, nil
	}
	words := zonetext.Words(text)
	at := TypeIndex(words)
	if at == len(words) {
		return nil, err
	}
	scanAs := func(word string) (dns.RR, error) {
		words[at] = word
		return scan(strings.Join(words, " "))
	}
	rrtype := TypeNumber(words[at])
	switch _, isParsed := dns.TypeToRR[rrtype]; {
	case rrtype == 0:
		return nil, fmt.Errorf(`%.80q is not a known type; one that is new can be written by its number, as TYPE4000 \# 2 beef`, words[at])
	case rrtype == dns.TypeHTTPS || rrtype == dns.TypeSVCB:
		if hint, ok := takeMappedHint(words); ok {
			if rr, err = scanAs(words[at]); err == nil && ServiceOf(rr) != nil {
				parameters := ServiceOf(rr).Value
				if i := slices.IndexFunc(parameters, func(p dns.SVCBKeyValue) bool { return p.Key() == dns.SVCB_IPV6HINT }); i >= 0 {
					parameters[i] = hint
					return rr, nil
				}
				return nil, errors.New("ipv6hint stands where the target belongs")
			}
		}
		if err = cmp.Or(err, errors.New("not a record")); strings.HasPrefix(err.Error(), "bad SVCB key") {
			return nil, fmt.Errorf(`%w; a parameter that is new can be written by its number, as key667="\001\002"`, err)
		}
		return nil, err
	case isParsed:
		return nil, err
	case slices.Contains(words[at:], `\#`):
		return scanAs(fmt.Sprint("TYPE", rrtype))
	case rrtype == typeWKS && unknownPort(words[at+1:]) != nil:
		return nil, unknownPort(words[at+1:])
	case TakesText(rrtype):
		if rr, err = scanAs("TXT"); err != nil || !ThroughWire(rr) {
			return nil, fmt.Errorf("not a valid %s record", TypeName(rrtype))
		}
		generic := &dns.RFC3597{Hdr: *rr.Header(), Rdata: hex.EncodeToString(Rdata(rr))}
		generic.Hdr.Rrtype = rrtype
		return generic, nil
	}
	return nil, fmt.Errorf("not a valid %s record", TypeName(rrtype))
}

// ValueOf returns the text that follows a record's type.
func ValueOf(rr dns.RR) string {
	if generic, ok := rr.(*dns.RFC3597); ok && TakesText(generic.Hdr.Rrtype) {
		if txt, err := ScanRecord(fmt.Sprintf(`TXT \# %d %s`, len(generic.Rdata)/2, generic.Rdata), ".", 0); err == nil {
			rr = txt
		}
	}
	if generic, ok := rr.(*dns.RFC3597); ok && opaqueValue(generic) != "" {
		return opaqueValue(generic)
	}
	if null, ok := rr.(*dns.NULL); ok { // It has no text of its own.
		return fmt.Sprintf(`\# %d %x`, len(null.Data), null.Data)
	}
	// A record's text is its host, TTL, class and type, each followed by a tab, and then its value.
	fields := strings.SplitN(rr.String(), "\t", 5)
	return fields[len(fields)-1]
}

var fractionOfASecond = regexp.MustCompile(`(?i)\.\d{1,3} +[NSEW] `)

// WithExactSeconds takes all of a record but its owner, and adds half a thousandth to the seconds of a LOC record. The library rounds them
// down from floating point, and would read 8.001 as 8.000.
func WithExactSeconds(text string) string {
	if rrtype := TypeWord(text); rrtype != "LOC" && rrtype != "TYPE29" {
		return text
	}
	return fractionOfASecond.ReplaceAllStringFunc(text, func(found string) string {
		fraction, direction, _ := strings.Cut(found, " ")
		return (fraction + "00")[:len(".000")] + "5 " + direction
	})
}

// WithoutPosition takes the line and column out of the library's error. They are wrong, since it was given a single entry.
func WithoutPosition(err error) error {
	why, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "dns: "), " at line: ")
	return errors.New(why)
}

// ServiceOf returns the fields of an SVCB or HTTPS record, or nil for any other.
func ServiceOf(rr dns.RR) *dns.SVCB {
	if https, ok := rr.(*dns.HTTPS); ok {
		return &https.SVCB
	}
	service, _ := rr.(*dns.SVCB)
	return service
}

// A mappedHint is an ipv6hint with an IPv4-mapped address. RFC 9460 allows one, but the library's own type refuses it.
type mappedHint struct {
	*dns.SVCBLocal
	text string
}

func (h mappedHint) String() string { return h.text }

func isMappedHint(p dns.SVCBKeyValue) bool {
	_, isLibrarys := p.(*dns.SVCBIPv6Hint)
	return p.Key() == dns.SVCB_IPV6HINT && !isLibrarys
}

// takeMappedHint finds an ipv6hint that has an IPv4-mapped address, and puts one that the library can read in its place.
func takeMappedHint(words []string) (_ mappedHint, found bool) {
	at := slices.IndexFunc(words, func(word string) bool { return strings.HasPrefix(word, "ipv6hint=") })
	if at < 0 {
		return mappedHint{}, false
	}
	hint := mappedHint{&dns.SVCBLocal{KeyCode: dns.SVCB_IPV6HINT}, strings.Trim(words[at][len("ipv6hint="):], `"`)}
	for text := range strings.SplitSeq(hint.text, ",") {
		addr, err := netip.ParseAddr(text)
		if err != nil || !addr.Is6() || addr.Zone() != "" {
			return hint, false
		}
		hint.Data, found = append(hint.Data, addr.AsSlice()...), found || addr.Is4In6()
	}
	words[at] = "ipv6hint=::1"
	return hint, found
}
