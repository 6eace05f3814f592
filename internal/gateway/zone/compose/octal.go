package compose

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

func needsEscape(b uint64) bool {
	return b > unicode.MaxASCII || rrtext.IsUnusual(unicode.ToLower(rune(b)))
}

// fromOctal rewrites a name's escapes from octal to decimal, and reports whether they seem to have been meant as octal.
// RFC 1035 has them decimal, so \052 would be "4", although Route 53 means "*". No program escapes a letter or a digit,
// so an escape that would be one in decimal must be octal. So must one above 255.
func (m *mender) fromOctal(name string) (_ string, isOctal bool) {
	possible := true
	name = numericEscape.ReplaceAllStringFunc(name, func(escape string) string {
		decimal, err := strconv.ParseUint(escape[1:], 10, 16)
		if err != nil {
			return escape
		}
		octal, err := strconv.ParseUint(escape[1:], 8, 8)
		possible = possible && err == nil && octal >= ' '
		isOctal = isOctal || decimal > 255 || needsEscape(octal) && (m.octal || !needsEscape(decimal))
		return fmt.Sprintf(`\%03d`, octal)
	})
	if rest, ok := strings.CutPrefix(name, `\042`); ok && (rest == "" || rest[0] == '.') {
		name = "*" + rest
	}
	return name, isOctal && possible
}

// readingsOf looks at a name's numeric escapes. hasUnclear means that one is plausible both in decimal and in octal, as
// \040 is "(" or a space. hasDecimal means that one would be written only by a program that uses decimal.
func readingsOf(name string) (hasUnclear, hasDecimal bool) {
	for _, escape := range numericEscape.FindAllString(name, -1) {
		decimal, err := strconv.ParseUint(escape[1:], 10, 8)
		if err != nil || !needsEscape(decimal) {
			continue
		}
		if octal, err := strconv.ParseUint(escape[1:], 8, 8); err != nil || octal < ' ' || !needsEscape(octal) {
			hasDecimal = true
		} else if decimal <= unicode.MaxASCII {
			hasUnclear = true
		}
	}
	return hasUnclear, hasDecimal
}

// learnBase decides from a file's hosts whether its escapes are decimal or octal. One program has written the whole
// file, so they are all alike.
func (m *mender) learnBase() {
	showsOctal, showsDecimal := false, false
	for _, e := range m.entries {
		if e.hostAt == 0 {
			_, isOctal := m.fromOctal(e.words[0])
			_, hasDecimal := readingsOf(e.words[0])
			showsOctal, showsDecimal = showsOctal || isOctal, showsDecimal || hasDecimal
		}
	}
	m.octal = m.octal || showsOctal && !showsDecimal
	m.baseUnknown = !m.octal && showsOctal == showsDecimal
}

// mendEscapes makes a name's octal escapes decimal, and refuses those that may be either.
func (m *mender) mendEscapes(e *typedEntry, at int) {
	if word, ok := m.fromOctal(e.words[at]); ok {
		m.replace(e, at, word, "the escapes in %.255s are octal, as Route 53 writes them", e.words[at])
	} else if hasUnclear, hasDecimal := readingsOf(e.words[at]); m.baseUnknown && hasUnclear && !hasDecimal {
		m.refuse(e, `the escapes in %.255s may be decimal, or octal as Route 53 writes them. Write a space as \032, and any other sign after a backslash, as in \(`, e.words[at])
	}
}
