package zone

import (
	"bytes"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// Records are compared, signed and served with their names in lower case. But a tool such as Terraform reads back what it has
// written, and takes another case for another value. So the text of a name's data keeps the case of each target.

// A Spelling is the names in a record's data, as somebody has typed them.
type Spelling []string

// SpellingOf must be given a record that has not been normalized.
func SpellingOf(rr dns.RR) (typed Spelling) {
	for _, name := range namesIn(rr) {
		typed = append(typed, *name)
	}
	return typed
}

// Respell returns a name's data with the targets of a record in some case. The data serves the same records as before.
func Respell(name string, data []byte, rr dns.RR, typed Spelling) []byte {
	if len(typed) == 0 {
		return data
	}
	lines, found := findEntries(name, data, maxEntries)
	for _, e := range found {
		if e.rr == nil || !SameRecord(e.rr, rr) || e.End != e.First+1 {
			continue
		}
		line := bytes.Clone(lines[e.First])
		for _, target := range typed {
			if at := e.findWord(target); at >= 0 {
				copy(line[at:], target)
			}
		}
		if again, err := parseOne(name, string(line)); err == nil && bytes.Equal(Rdata(again), Rdata(rr)) {
			lines[e.First] = line
		}
	}
	return bytes.Join(lines, nil)
}

// AsTyped gives the targets of some records the case that they have in a name's data, in place. The records are then not normalized.
func (rs Records) AsTyped(name string, data []byte) {
	_, found := findEntries(name, data, maxEntries)
	for _, rr := range rs {
		targets := namesIn(rr)
		if len(targets) == 0 {
			continue
		}
		i := slices.IndexFunc(found, func(e dataEntry) bool { return e.rr != nil && SameRecord(e.rr, rr) })
		if i < 0 {
			continue
		}
		for _, target := range targets {
			if at := found[i].findWord(*target); at >= 0 {
				*target = string(found[i].Source[at : at+len(*target)])
			}
		}
	}
}

// findWord returns where the entry's source last has a word before any comment, in any case of ASCII, or -1.
func (e dataEntry) findWord(word string) int {
	text := e.Source
	if len(e.Comments) > 0 {
		text = text[:bytes.Index(text, e.Comments[0])]
	}
	isGap := func(at int) bool { return at < 0 || at == len(text) || text[at] <= ' ' }
	for at := len(text) - len(word); at >= 0; at-- {
		if isGap(at-1) && isGap(at+len(word)) && strings.EqualFold(string(text[at:at+len(word)]), word) {
			return at
		}
	}
	return -1
}
