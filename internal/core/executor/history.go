package executor

import (
	"iter"

	"github.com/ark-registry/ark/record"
)

// Unfiled yields the winners of a name that are not in the ledger yet, newest first.
func (ex *Executor) Unfiled(name record.NameHash) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for w := ex.newest.Get(name); ex.isUnfiled(w) && yield(w.Record); {
			w = w.before
		}
	}
}
