package ledger

import (
	"cmp"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/tree"
)

// scanPages is how many pages scan reads side by side.
const scanPages = 64

// scan checks pages first to end, and hands their entries to visit, if there is one, in order and many at a time. The
// entries are overwritten after each visit. It returns how far it came.
func (g *log) scan(first, end uint64, visit func(entries []tree.Entry, end uint64) error) (uint64, error) {
	type reader struct {
		rows    []byte
		entries []tree.Entry
		err     error
	}
	readers := make([]reader, min(scanPages, end-first))
	var entries []tree.Entry
	for first < end {
		readers = readers[:min(scanPages, end-first)]
		large := g.start(first+uint64(len(readers)))-g.start(first) > MaxPage
		parallel.For(len(readers), large, func(i int) {
			r, page := &readers[i], first+uint64(i)
			r.rows, r.err = g.readPage(r.rows, page)
			if r.err == nil && visit != nil {
				r.entries, r.err = appendEntries(r.entries[:0], r.rows, g.start(page))
			}
		})
		var err error
		entries = entries[:0]
		for _, r := range readers {
			err = r.err
			if err != nil {
				break
			}
			entries, first = append(entries, r.entries...), first+1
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
