package ledger

import (
	"cmp"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// NewSmallImport is NewImport for such a ledger.
func NewSmallImport(fs disk.FS, unsaved uint64) *Import {
	return newImport(tree.Config{FS: fs, Unsaved: unsaved}, 0)
}

// UseSmallSegments gives each segment 2^bits pages, until the test ends.
func UseSmallSegments(t testing.TB, bits int) {
	usual := segmentBits
	t.Cleanup(func() { segmentBits = usual })
	segmentBits = bits
}

// UseFarPlacesFrom has places take their far form from an offset on, until the test ends.
func UseFarPlacesFrom(t testing.TB, offset int64) {
	usual := farOffset
	t.Cleanup(func() { farOffset = usual })
	farOffset = offset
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

// PageHash returns the hash of a page.
func PageHash(rows []byte) record.Digest { return newPage(rows).hash }

// MakeWithout makes the base that is due, but leaves out the row of a name's newest record, as a liar might.
func (m *BaseMaker) MakeWithout(name record.NameHash) error {
	end, _ := m.begin()
	e, err := m.l.find(name)
	if err := cmp.Or(err, m.tally(end)); err != nil {
		return err
	}
	m.replaced, m.replacedDue = append(m.replaced[:m.replacedDue], e.Place), m.replacedDue+1
	b, err := m.write()
	return cmp.Or(err, m.l.installBase(b, m.from))
}

// PagesChecked returns how far CheckPages has come in reading whole pages.
func (l *Ledger) PagesChecked() uint64 { return l.checked }
