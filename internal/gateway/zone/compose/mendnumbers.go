package compose

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// The RFCs let some numbers be named or left out, and the library reads only a part of those forms. The meaning is certain, so they are
// written out with no warning.

var (
	certificateTypes = mnemonics(dns.StringToCertType, map[string]uint16{"IPKIX": 4})
	algorithms       = mnemonics(dns.StringToAlgorithm, map[string]uint16{"NSEC3DSA": 6, "NSEC3RSASHA1": 7}) // BIND writes these two.
	digestTypes      = mnemonics(dns.StringToHash, map[string]uint16{"GOST": 3, "SHA512": 0})                // The library's number for SHA-512 is not IANA's.

	// namedNumbers has the names that each word of a value may be, by the record's type.
	namedNumbers = map[uint16][]map[string]uint16{
		dns.TypeCERT: {certificateTypes, nil, algorithms}, dns.TypeKEY: {nil, nil, algorithms}, dns.TypeRKEY: {nil, nil, algorithms},
		dns.TypeDS: {nil, algorithms, digestTypes}, dns.TypeDLV: {nil, algorithms, digestTypes}, dns.TypeTA: {nil, algorithms, digestTypes},
	}
)

func mnemonic(word string) string { return strings.ToUpper(strings.ReplaceAll(word, "-", "")) }

func mnemonics[N uint8 | uint16](library map[string]N, others map[string]uint16) map[string]uint16 {
	all := map[string]uint16{}
	for name, number := range library {
		all[mnemonic(name)] = uint16(number)
	}
	maps.Copy(all, others)
	return all
}

func withoutMnemonics(rrtype uint16, value []string) {
	for at, names := range namedNumbers[rrtype] {
		if at < len(value) && names[mnemonic(value[at])] != 0 {
			value[at] = fmt.Sprint(names[mnemonic(value[at])])
		}
	}
}

// withSeconds completes each angle of a LOC record that has only degrees and minutes (RFC 1876, section 3).
func withSeconds(e *typedEntry) {
	degrees := e.typeAt + 1
	for at := degrees; at < len(e.words) && at <= e.typeAt+8; at++ {
		if len(e.words[at]) != 1 || !strings.ContainsAny(e.words[at], "NSEWnsew") {
			continue
		}
		if at == degrees+2 {
			e.words, e.gaps, at = slices.Insert(e.words, at, "0"), slices.Insert(e.gaps, at, " "), at+1
		}
		degrees = at + 1
	}
}
