// Package lookalike warns of names that a reader could take for other names. It forbids nothing: which names may be
// registered is the protocol's business, and must not change with the tables of Unicode.
package lookalike

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/mtibben/confusables"
	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/record"
)

// Unicode returns a canonical name as people write it.
func Unicode(name string) string {
	if shown, err := idna.Display.ToUnicode(name); err == nil {
		return shown
	}
	return name
}

// Warning says why a canonical name may deceive, or returns "" if there is no reason to think so.
func Warning(name string) string {
	if !strings.HasPrefix(name, "xn--") { // The search of every script's table costs as much as a lookup.
		return ""
	}
	label := strings.TrimSuffix(Unicode(name), record.Suffix)
	var reasons []string
	if used := scripts(label); mixed(used) {
		reasons = append(reasons, "mixes "+strings.Join(used, " and ")+" letters")
	}
	if twin, ok := asciiTwin(label); ok {
		reasons = append(reasons, "looks like "+twin+record.Suffix+", which is a different name")
	}
	if reasons == nil {
		return ""
	}
	return fmt.Sprintf("%s%s (%s) %s", label, record.Suffix, name, strings.Join(reasons, ", and "))
}

// scripts lists those that label uses, leaving out digits, hyphens and marks, which belong to all.
func scripts(label string) (used []string) {
	for script, table := range unicode.Scripts {
		if script != "Common" && script != "Inherited" && strings.ContainsFunc(label, func(r rune) bool { return unicode.Is(table, r) }) {
			used = append(used, script)
		}
	}
	slices.Sort(used)
	return used
}

// customary are the mixtures in which Japanese, Chinese and Korean are written: UTS #39's "highly restrictive" level.
var customary = [][]string{{"Latin", "Han", "Hiragana", "Katakana"}, {"Latin", "Han", "Bopomofo"}, {"Latin", "Han", "Hangul"}}

func mixed(used []string) bool {
	return len(used) > 1 && !slices.ContainsFunc(customary, func(allowed []string) bool {
		return !slices.ContainsFunc(used, func(script string) bool { return !slices.Contains(allowed, script) })
	})
}

// asciiTwin returns the ASCII label that label imitates, if each of its other letters passes for an ASCII one. That
// catches a word spelled wholly in Cyrillic, which mixes nothing.
func asciiTwin(label string) (string, bool) {
	var twin strings.Builder
	for _, r := range label {
		switch {
		case r <= unicode.MaxASCII:
			twin.WriteRune(r)
		case r == 'ӏ': // the tables say i, but most fonts draw an l
			twin.WriteRune('l')
		default:
			twin.WriteString(strings.ToLower(confusables.Skeleton(string(r))))
		}
	}
	return twin.String(), twin.String() != label && record.CheckName(twin.String()+record.Suffix) == nil
}
