package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/tree"
)

// scanPages is how many full pages scan reads side by side. Small pages are taken in runs of the size of a full one.
const scanPages = 64

// scan checks pages first to end, and hands their entries to visit, if there is one, in order and many at a time. The
// entries are overwritten after each visit. It returns how far it came.
func (g *log) scan(first, end uint64, visit func(entries []tree.Entry, end uint64) error) (uint64, error) {
	return g.scanFor(&noTree, first, end, visit)
}

// scanFor is scan for entries that go into t. Those that its images cover have no digest.
func (g *log) scanFor(t *tree.Tree, first, end uint64, visit func(entries []tree.Entry, end uint64) error) (uint64, error) {
	type run struct {
		next, end uint64
		rows      []byte
		entries   []tree.Entry
		err       error // of page next
	}
	read := func(r *run) {
		for r.entries = r.entries[:0]; r.next < r.end; r.next++ {
			entries := r.entries
			if r.rows, r.err = g.readPage(r.rows, r.next); r.err == nil && visit != nil {
				entries, r.err = g.appendEntries(entries, r.rows, g.start(r.next), t)
			}
			if r.err != nil {
				return
			}
			r.entries = entries
		}
	}
	runs := make([]run, min(scanPages, end-first))
	var entries []tree.Entry
	for first < end {
		bounds := g.runs(first, end)
		count := len(bounds) - 1
		for i := range count {
			runs[i].next, runs[i].end = bounds[i], bounds[i+1]
		}
		parallel.For(count, true, func(i int) { read(&runs[i]) })
		var err error
		entries = entries[:0]
		for i := 0; i < count && err == nil; i++ {
			entries, first, err = append(entries, runs[i].entries...), runs[i].next, runs[i].err
		}
		if visit != nil {
			err = cmp.Or(visit(entries, first), err)
		}
		if err != nil {
			return first, err
		}
	}
	return first, nil
}

// runs cuts the next pages, from first on and up to end, into runs to be read side by side. It returns their bounds.
func (g *log) runs(first, end uint64) []uint64 {
	bounds := []uint64{first}
	for first < end && len(bounds) <= scanPages {
		first = max(first+1, g.fit(first, end, MaxPage))
		bounds = append(bounds, first)
	}
	return bounds
}

// sweep checks the next pages, from first on and up to end, and returns the damaged ones and how far it came. Unlike
// scan it goes on after a damaged page, so that none is read twice.
func (g *log) sweep(first, end uint64) (bad []uint64, next uint64, _ error) {
	bounds := g.runs(first, end)
	found, failures := make([][]uint64, len(bounds)-1), make([]error, len(bounds)-1)
	parallel.For(len(found), true, func(i int) {
		var rows []byte
		for page := bounds[i]; page < bounds[i+1] && failures[i] == nil; page++ {
			if rows, failures[i] = g.readPage(rows, page); errors.Is(failures[i], ErrCorrupt) {
				found[i], failures[i] = append(found[i], page), nil
			}
		}
	})
	return slices.Concat(found...), bounds[len(found)], cmp.Or(failures...)
}
