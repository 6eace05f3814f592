package owner

import (
	"fmt"

	"github.com/ark-registry/ark/record"
)

// A claim that is run again after an unknown outcome must not undo a release made in between. It cannot search the
// history for the first run's id, since a lookup would reveal the name. So when another request finds such a claim
// saved, it stores a second entry, called untold because the claim's caller never heard the outcome. Its id is derived
// from what the claim asked, so a rerun can find it.

func untoldID(claim *record.Content) record.RequestID {
	return RequestID(fmt.Sprintf("untold claim %v %x %x", claim.Owner, claim.Data, claim.Memo))
}

// noteUntold stores the untold entry for a saved record whose caller has not heard of it, if that record is a claim
// with no word.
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
