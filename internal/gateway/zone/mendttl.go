package zone

import (
	"fmt"
	"slices"
)

// keepTTLs gives a set its TTL back if an edit has removed the line that gave it. A set is served with the TTL of its first line, so the
// lines that the owner has not touched would otherwise change too.
func (m *mender) keepTTLs(name string, before []byte) {
	_, old := findEntries(name, before, maxEntries)
	_, typed := findEntries(name, m.bytes(), maxEntries)
	for i, heir := range typed {
		inSet := func(e dataEntry) bool { return e.rr != nil && sameSet(e.rr, heir.rr) }
		isUntouched := func(e dataEntry) bool {
			return inSet(e) && SameRecord(e.rr, heir.rr) && e.rr.Header().Ttl == heir.rr.Header().Ttl
		}
		if heir.rr == nil || entryWithTTL.MatchString(heir.text) || slices.IndexFunc(typed, inSet) != i || !slices.ContainsFunc(old, isUntouched) {
			continue
		}
		served := old[slices.IndexFunc(old, inSet)].rr.Header().Ttl
		at := slices.IndexFunc(m.entries, func(e *typedEntry) bool { return e.line == heir.First+1 && e.typeAt >= 0 })
		if served == heir.rr.Header().Ttl || at < 0 {
			continue
		}
		e := m.entries[at]
		m.change(e, func() {
			e.words, e.gaps = slices.Insert(e.words, e.hostAt+1, fmt.Sprint(served)), slices.Insert(e.gaps, e.hostAt+2, " ")
			e.typeAt++
		}, "this record had its TTL from a line that is no longer above it")
	}
}
