package write

import (
	"sync"

	"github.com/ark-registry/ark/record"
)

// unsettled holds the records of new claims that have ended with no outcome. A caller that tries again reuses those
// records instead of signing a new one. If one of them was saved and the owner has released the name since, a new
// record would take the name back.
type unsettled struct {
	mu     sync.Mutex
	byName map[string][]*record.Record
}

// mostUnsettled bounds the names in unsettled, to about 50 MB. A caller that leaves more claims without an outcome must
// use Options.Repeated.
const mostUnsettled = 1 << 16

// of returns the records that an earlier call signed for the same claim, beginning with version 1.
func (u *unsettled) of(wanted *record.Content) []*record.Record {
	u.mu.Lock()
	defer u.mu.Unlock()
	if signed := u.byName[wanted.Name]; len(signed) > 0 && signed[0].SameAsked(wanted) {
		return signed[:len(signed):len(signed)]
	}
	return nil
}

func (u *unsettled) add(signed []*record.Record) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byName == nil {
		u.byName = map[string][]*record.Record{}
	}
	if len(u.byName) < mostUnsettled {
		u.byName[signed[0].Name] = signed
	}
}

// replace swaps the remembered records that begin with first for signed, or forgets them if signed is nil. It reports
// false if they are already gone.
func (u *unsettled) replace(first *record.Record, signed []*record.Record) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if kept := u.byName[first.Name]; len(kept) == 0 || kept[0] != first {
		return false
	}
	if u.byName[first.Name] = signed; signed == nil {
		delete(u.byName, first.Name)
	}
	return true
}
