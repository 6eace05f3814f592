package ledger

import (
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A Mark says how far a reader of the whole log has got: the number of pages that it has read, and their root. The zero Mark is the start.
type Mark struct {
	Pages uint64
	Root  record.Digest
}

// ErrDiverged means that the ledger does not begin with the pages of a Mark. It has given them up, or is an older copy.
var ErrDiverged = errors.New("the ledger does not have the pages that were read from it")

// Begins reports whether the ledger's pages begin with those of a mark.
func (l *Ledger) Begins(m Mark) bool {
	return m.Pages == 0 || l.log.holds(&cert.Checkpoint{Pages: m.Pages, LogRoot: m.Root})
}

// ReadAfter visits the records of the page after a mark, in order, and returns the next mark. That is the same mark if the checkpoint has
// no further page. Each record comes with the name's version before, which is nil if the ledger has none. After an error, what has been
// visited must be discarded.
func (l *Ledger) ReadAfter(m Mark, visit func(r, prev *record.Record)) (Mark, error) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	k := l.Checkpoint()
	switch {
	case k == nil || !l.log.holds(&k.Checkpoint):
		return m, ErrNotReady
	case l.log.floor.Load() > 0:
		return m, errHistoryNotReady
	case m.Pages > k.Pages || !l.Begins(m):
		return m, ErrDiverged
	case m.Pages == k.Pages:
		return m, nil
	}
	rows, err := l.log.readPage(nil, m.Pages)
	if err != nil {
		return m, err
	}
	err = eachRow(rows, l.log.start(m.Pages), func(row row, _ place) error {
		r, err := record.Parse(row.raw)
		var prev *record.Record
		if err == nil && row.back != 0 {
			prev, _, err = l.log.readRecord(row.back, r.Prev)
		}
		if err == nil {
			visit(r, prev)
		}
		return err
	})
	if err != nil {
		return m, err
	}
	return Mark{m.Pages + 1, l.log.rootWith(m.Pages+1, nil)}, nil
}
