package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

var errImportEnded = errors.New("the import has ended")

// An Import builds a shard's checkpoint 0 from records that exist before the registry does. The same records in the same
// order give the same files. It is for one goroutine, and its first error sticks.
type Import struct {
	fs     disk.FS
	shard  int
	log    *log
	binder binder
	tree   *tree.Tree
	err    error
}

// NewImport starts an import into fs, which must not hold a ledger. Pages without a checkpoint are taken for what an unfinished import
// left, and are discarded. So the caller must know that they are not those of a ledger that has lost its checkpoint.
func NewImport(fs disk.FS, shard int) *Import { return newImport(tree.Config{FS: fs}, shard) }

func newImport(images tree.Config, shard int) *Import {
	fs := images.FS
	im := &Import{fs: fs, shard: shard, tree: tree.New(images)}
	switch head, err := disk.ReadFile(fs, headFile); {
	case err != nil:
		im.err = err
	case head != nil:
		im.err = errors.New("the directory already holds a ledger")
	default:
		im.log, im.err = openLog(fs, nil)
		if im.err == nil {
			im.err = errors.Join(im.log.truncate(0), tree.RemoveImages(fs))
		}
	}
	return im
}

// Add takes names in any order, and each name's versions from 1 up. It checks their hash links. Their signatures, and
// that they belong to the shard, are for the caller to check, and for an audit.
func (im *Import) Add(records ...*record.Record) error {
	for i := range im.tree.Warming(len(records), func(i int) record.NameHash { return records[i].Slot().Name }) {
		if im.err == nil {
			im.err = im.add(records[i])
		}
	}
	return im.err
}

func (im *Import) add(r *record.Record) error {
	if r.Name == record.RosterName {
		return fmt.Errorf("%w: %s cannot be imported", record.ErrBadName, r.Name)
	}
	prev, err := im.tree.Get(r.Slot().Name)
	if err := cmp.Or(err, follows(r, prev.Leaf)); err != nil {
		return err
	}
	added := im.binder.add(r, prev.Place)
	err = im.flush() // This comes first, since an image must not hold an entry of the open page.
	im.tree.Load(added)
	return err
}

// EndPage has the next record begin a page. It is for tests, which so get many segments from few records.
func (im *Import) EndPage() { im.binder.close() }

func (im *Import) flush() error {
	pages := im.binder.pages
	im.binder.pages = nil
	if len(pages) == 0 {
		return nil
	}
	if err := im.log.append(pages); err != nil {
		return err
	}
	return im.tree.Save(im.log.mark(im.log.len()), unshared)
}

// Finish makes the import durable, and ends it. The checkpoint's digest goes into the genesis file.
func (im *Import) Finish() (cert.Checkpoint, error) {
	if im.log == nil {
		return cert.Checkpoint{}, im.err
	}
	k, err := im.finish()
	im.tree.Close()
	err = errors.Join(err, im.log.close())
	*im = Import{err: errImportEnded}
	return k, err
}

// Abandon ends an import and removes its pages. It does nothing after Finish.
func (im *Import) Abandon() error {
	if im.log == nil {
		return nil
	}
	im.tree.Close()
	err := errors.Join(im.log.truncate(0), tree.RemoveImages(im.fs), im.log.close())
	*im = Import{err: errImportEnded}
	return err
}

func (im *Import) finish() (cert.Checkpoint, error) {
	if im.err != nil {
		return cert.Checkpoint{}, im.err
	}
	im.binder.close()
	if err := errors.Join(im.flush(), im.log.sync()); err != nil {
		return cert.Checkpoint{}, err
	}
	k := cert.Checkpoint{Shard: im.shard, Pages: im.log.len(), LogRoot: im.log.rootWith(im.log.len(), nil)}
	if err := im.tree.Rehash(); err != nil {
		return cert.Checkpoint{}, err
	}
	k.Root, k.Names = im.tree.Root()
	return k, headFormat.Write(im.fs, &head{checkpoint: &cert.CertifiedCheckpoint{Checkpoint: k}})
}
