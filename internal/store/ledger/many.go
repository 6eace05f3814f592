package ledger

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// foundTogether is how many names are looked up under one lock, or on one core. A writer waits for no more than those.
const foundTogether = 128

// NewestOf returns Newest of each name. The lookups wait for memory together, and so take half as long.
func (l *Ledger) NewestOf(names []record.NameHash) []cert.Leaf {
	var entries [foundTogether]tree.Entry
	leaves := make([]cert.Leaf, 0, len(names))
	for some := range slices.Chunk(names, foundTogether) {
		err := l.healing(func() error {
			l.finding.RLock()
			defer l.finding.RUnlock()
			return l.tree.GetAll(entries[:], some)
		})
		if err != nil {
			l.halt(err)
		}
		for i := range some {
			leaves = append(leaves, entries[i].Leaf)
		}
	}
	return leaves
}

// priors returns the tree's entry for the name of each slot, and fails if one of those has a wrong place. Checking that
// takes a read of the log for each update, so the work is spread over the cores. The caller holds writing.
func (l *Ledger) priors(slots []record.Slot) ([]tree.Entry, error) {
	entries := make([]tree.Entry, len(slots))
	errs := make([]error, (len(slots)+foundTogether-1)/foundTogether)
	parallel.Modestly(len(errs), len(errs) > 16, func(chunk int) {
		var names [foundTogether]record.NameHash
		first := chunk * foundTogether
		some := entries[first:min(first+foundTogether, len(slots))]
		for i := range some {
			names[i] = slots[first+i].Name
		}
		errs[chunk] = l.tree.GetAll(some, names[:len(some)])
		for i := 0; i < len(some) && errs[chunk] == nil && l.inherited; i++ {
			if isRepeat := i > 0 && names[i] == names[i-1]; !isRepeat && some[i].Place != 0 && l.log.misplaces(&some[i]) {
				errs[chunk] = errMisplaced
			}
		}
	})
	if l.misled = l.misled || slices.Contains(errs, errMisplaced); l.misled { // see doubt
		return nil, errMisplaced
	}
	return entries, cmp.Or(errs...)
}
