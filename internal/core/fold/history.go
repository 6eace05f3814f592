package fold

import (
	"iter"

	"github.com/ark-registry/ark/record"
)

// Unfiled yields the winners of a name that are not in the ledger yet, newest first.
func (f *Fold) Unfiled(name record.NameHash) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for w := f.newest.Get(name); f.isUnfiled(w) && yield(w.Record); {
			w = w.before
		}
	}
}
