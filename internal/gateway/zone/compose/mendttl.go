package compose

import (
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// keepTTLs gives an RRset its TTL back if an edit has removed the line that gave it. An RRset is served with the TTL of
// its first line, so the lines that the owner has not touched would otherwise change too.
func (m *mender) keepTTLs(name string, before []byte) {
	_, old := zone.FindEntries(name, before, zone.MaxEntries)
	_, typed := zone.FindEntries(name, m.bytes(), zone.MaxEntries)
	for i, heir := range typed {
		inSet := func(e zone.Entry) bool { return e.RR != nil && zone.SameSet(e.RR, heir.RR) }
		isUntouched := func(e zone.Entry) bool {
			return inSet(e) && zone.SameRecord(e.RR, heir.RR) && e.RR.Header().Ttl == heir.RR.Header().Ttl
		}
		if heir.RR == nil || entryWithTTL.MatchString(heir.Text) || slices.IndexFunc(typed, inSet) != i || !slices.ContainsFunc(old, isUntouched) {
			continue
		}
		served := old[slices.IndexFunc(old, inSet)].RR.Header().Ttl
		at := slices.IndexFunc(m.entries, func(e *typedEntry) bool { return e.line == heir.First+1 && e.typeAt >= 0 })
		if served == heir.RR.Header().Ttl || at < 0 {
			continue
		}
		e := m.entries[at]
		m.change(e, func() {
			e.words, e.gaps = slices.Insert(e.words, e.hostAt+1, fmt.Sprint(served)), slices.Insert(e.gaps, e.hostAt+2, " ")
			e.typeAt++
		}, "this record had its TTL from a line that is no longer above it")
	}
}
