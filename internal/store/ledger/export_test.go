package ledger

import (
	"cmp"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// NewSmallImport is NewImport for such a ledger.
func NewSmallImport(fs disk.FS, unsaved uint64) *Import {
	return newImport(tree.Config{FS: fs, Unsaved: unsaved}, 0)
}

// PagesSkipped returns how many pages the start did not have to read.
func (l *Ledger) PagesSkipped() uint64 { return l.unchecked }

// Unproven reports whether the start has left any entries for Tend to hash.
func (l *Ledger) Unproven() bool { return l.tree.Unproven() }

// ImportPagesFirst is an import of claims that writes all the pages, calls then, and makes the tree from them as a start without images does.
// It writes no image until it has loaded a share of the pages.
func ImportPagesFirst(fs disk.FS, claims <-chan []*record.Record, share float64, then func()) (k cert.Checkpoint, err error) {
	im := NewImport(fs, 0)
	for some := range claims {
		for _, r := range some {
			im.binder.add(r, 0)
		}
		im.binder.close()
		err, im.binder.pages = cmp.Or(err, im.log.append(im.binder.pages)), nil
	}
	if err := cmp.Or(err, im.log.sync()); err != nil {
		return k, err
	}
	then()
	held, err := im.log.scan(0, uint64(share*float64(im.log.len())), func(entries []tree.Entry, _ uint64) error {
		im.tree.Load(entries...)
		return nil
	})
	if err := cmp.Or(err, (&builder{tree: im.tree, at: im.log.mark(held)}).load(im.log, im.log.len())); err != nil {
		return k, err
	}
	return im.Finish()
}
