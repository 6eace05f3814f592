package ledger

import "github.com/ark-registry/ark/record"

// Length returns how many bytes the log's pages have. Unlike Size, it never waits for pages to be stored.
func (l *Ledger) Length() int64 { return l.log.start(l.log.len()) }

// GrowthSince returns how many bytes of the log come from a slot's record on. It returns 0 unless that is its name's
// newest record in the ledger.
func (l *Ledger) GrowthSince(slot record.Slot) int64 {
	e, err := l.find(slot.Name)
	if err != nil || e.Slot != slot {
		return 0
	}
	return max(l.Length()-offsetOf(e.Place), 0)
}
