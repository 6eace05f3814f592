package write

import (
	"sync"

	"github.com/ark-registry/ark/record"
)

// unsettled holds the records of the new claims that have ended with no outcome. A caller that tries again is given
// those. A new record would take the name back, if one of them has been saved and the owner has released it since.
type unsettled struct {
	mu     sync.Mutex
	byName map[string][]*record.Record
}

// mostUnsettled bounds the names, at some 50 MB. A caller that leaves more without an outcome must use Repeated.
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
