package ledger

import (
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
	tree   tree.Tree
	err    error
}

// NewImport starts an import into fs, which must not hold a ledger. Pages without a checkpoint are taken for what an unfinished import
// left, and are discarded. So the caller must know that they are not those of a ledger that has lost its checkpoint.
func NewImport(fs disk.FS, shard int) *Import {
	im := &Import{fs: fs, shard: shard}
	switch head, err := disk.ReadFile(fs, headFile); {
	case err != nil:
		im.err = err
	case head != nil:
		im.err = errors.New("the directory already holds a ledger")
	default:
		im.log, im.err = openLog(fs)
		if im.err == nil {
			im.err = im.log.truncate(0)
		}
	}
	return im
}

// Add takes names in any order, and each name's versions from 1 up. It checks their hash links. Their signatures, and
// that they belong to the shard, are for the caller to check, and for an audit.
func (im *Import) Add(records ...*record.Record) error {
	for i := range im.tree.Warming(len(records), nameOf(records)) {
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
	prev := im.tree.Get(r.Slot().Name)
	if err := follows(r, prev.Leaf); err != nil {
		return err
	}
	im.tree.Load(im.binder.add(r, prev.Place))
	return im.flush()
}

// Has reports whether a name has been added.
func (im *Import) Has(name record.NameHash) bool { return im.tree.Get(name).Leaf.Slot.Version > 0 }

func (im *Import) flush() error {
	pages := im.binder.pages
	im.binder.pages = nil
	return im.log.append(pages)
}

// Finish makes the import durable, and ends it. The checkpoint's digest goes into the genesis file.
func (im *Import) Finish() (cert.Checkpoint, error) {
	if im.log == nil {
		return cert.Checkpoint{}, im.err
	}
	k, err := im.finish()
	err = errors.Join(err, im.log.file.Close())
	*im = Import{err: errImportEnded}
	return k, err
}

// Abandon ends an import and removes its pages. It does nothing after Finish.
func (im *Import) Abandon() error {
	if im.log == nil {
		return nil
	}
	err := errors.Join(im.log.truncate(0), im.log.file.Close())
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
	im.tree.Rehash()
	k.Root, k.Names = im.tree.Root()
	return k, headFormat.Write(im.fs, &head{checkpoint: &cert.CertifiedCheckpoint{Checkpoint: k}})
}
