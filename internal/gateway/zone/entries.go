package zone

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
)

// An Entry is one entry of the data, with the lines that it takes up.
type Entry struct {
	zonetext.Span
	Text   string // as zonetext.Entries gives it
	Origin string // in force after it
	RR     dns.RR // nil for a directive, and for an entry that does not parse
	Host   string // "" for a directive
}

// Inherits reports whether the entry names no host, and so takes that of the entry before.
func (e Entry) Inherits() bool { return strings.HasPrefix(e.Text, " ") }

// FindEntries splits data into lines, and finds up to limit entries among them.
func FindEntries(name string, data []byte, limit int) (lines [][]byte, found []Entry) {
	lines = slices.Collect(bytes.Lines(data))
	p := newParser(name)
	for at, text := range zonetext.Entries(data) {
		if len(found) == limit {
			break
		}
		e := Entry{Span: at, Text: text, RR: p.entry(text).rr}
		e.Origin = p.origin
		if !strings.HasPrefix(text, "$") {
			e.Host = p.owner
		}
		found = append(found, e)
	}
	return lines, found
}

// ParseOne reads a line that holds one record, relative to the name.
func ParseOne(name, line string) (dns.RR, error) {
	var last reading
	texts, p := 0, newParser(name)
	for _, text := range zonetext.Entries([]byte(line)) {
		texts++
		if last = p.entry(text); last.err != nil {
			return nil, fmt.Errorf("%q: %w", line, last.err)
		}
	}
	if texts != 1 || last.rr == nil {
		return nil, fmt.Errorf("%q is not one record", line)
	}
	return last.rr, nil
}

// SameRecord reports whether two records have the same host, type and data, whatever their TTLs.
func SameRecord(a, b dns.RR) bool {
	return SameSet(a, b) && bytes.Equal(rrtext.Rdata(a), rrtext.Rdata(b))
}

// SameSet reports whether two records have the same host and type.
func SameSet(a, b dns.RR) bool {
	return a.Header().Name == b.Header().Name && a.Header().Rrtype == b.Header().Rrtype
}

// Has reports whether rr is among the records, whatever its TTL.
func (rs Records) Has(rr dns.RR) bool {
	return slices.ContainsFunc(rs, func(other dns.RR) bool { return SameRecord(rr, other) })
}

// FindWord returns the offset of a word's last occurrence in the entry's source, before any comment, or -1. It ignores
// the case of ASCII letters.
func (e Entry) FindWord(word string) int {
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

// AsTyped changes, in place, the targets of some records to the letter case that they have in a name's data. The
// records are then no longer normalized. A tool such as Terraform reads back what it has written, and would take
// another case for another value.
func (rs Records) AsTyped(name string, data []byte) {
	_, found := FindEntries(name, data, MaxEntries)
	for _, rr := range rs {
		targets := rrtext.NamesIn(rr)
		if len(targets) == 0 {
			continue
		}
		i := slices.IndexFunc(found, func(e Entry) bool { return e.RR != nil && SameRecord(e.RR, rr) })
		if i < 0 {
			continue
		}
		for _, target := range targets {
			if at := found[i].FindWord(*target); at >= 0 {
				*target = string(found[i].Source[at : at+len(*target)])
			}
		}
	}
}

// Relative returns the shortest way to write an absolute name, under an origin.
func Relative(name, origin string) string {
	switch {
	case name == origin:
		return "@"
	case Within(name, origin):
		return strings.TrimSuffix(name, "."+origin)
	}
	return name
}
