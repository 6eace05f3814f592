package owner

import (
	"fmt"

	"github.com/ark-registry/ark/record"
)

// A claim that is run again after an unknown outcome must not undo a release. It cannot read the history to find the
// first run's id, since that would give the name away. So a claim that is settled by another request leaves a second
// entry, under an id that follows from what it asked.

func untoldID(claim *record.Content) record.RequestID {
	return RequestID(fmt.Sprintf("untold claim %v %x %x", claim.Owner, claim.Data, claim.Memo))
}

// noteUntold stores that entry for a saved record whose caller has not heard of it, if that is a claim with no word.
func (t *Turn) noteUntold(o *outcome) error {
	r := o.result.Certified.Record
	isClaim := r.Version == 1 || r.Format == record.Format2 && r.Tenure.IsZero()
	if !isClaim || o.entry.Worded {
		return nil
	}
	return t.store.Put(Entry{Name: t.name, ID: untoldID(&r.Content)}.ended(Decided, o.result))
}

// findUntold returns the entry of an earlier claim that asked the same as a change, or nil.
func (t *Turn) findUntold(ch *Change) (*Entry, error) {
	if ch.Verb != Claim {
		return nil, nil
	}
	return t.store.Get(t.name, untoldID(&record.Content{Owner: ch.Owner, Data: ch.Data, Memo: ch.Memo}))
}
