package epp

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/store/files"
)

// Contacts and messages must not be public, so the ledger cannot give them back. The store is therefore two equal
// databases, on two disks. Each transaction goes to both, and both are synced before a reply. At a start, one that is
// behind the other, since it is empty or from a backup, is replaced by a copy of the other.

// A run is one start of the gateway. Each database counts its transactions for every run that it has taken part in. One
// database has all that another has exactly if it has as many transactions of the other's last run.
type run struct {
	id      string
	commits uint64
}

// A replica is one of the two databases, while they are being opened.
type replica struct {
	*pebble.DB
	disk vfs.FS
	path string
}

// openStore opens the databases in two directories, and makes them equal.
func openStore(disk vfs.FS, dir, copyDir string) (*store, error) {
	if filepath.Clean(dir) == filepath.Clean(copyDir) || copyDir == "" {
		return nil, fmt.Errorf("the copy of %s needs a directory of its own", dir)
	}
	first := &replica{disk: disk, path: filepath.Join(dir, "objects")}
	second := &replica{disk: disk, path: filepath.Join(copyDir, "objects")}
	compare := func() error { return equalize(first, second) }
	for _, step := range []func() error{first.open, second.open, first.number, compare} {
		if err := step(); err != nil {
			return nil, errors.Join(err, first.close(), second.close())
		}
	}
	return &store{db: first.DB, copy: second.DB, run: run{id: rand.Text()}}, nil
}

// quietLogger drops Pebble's notes. It keeps the Fatalf that ends the process, since a gateway whose log has failed
// must not answer.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (r *replica) open() (err error) {
	if err := files.MakeDir(r.path); err != nil { // Pebble would let other users read the contacts.
		return err
	}
	options := &pebble.Options{
		FS: r.disk, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20, CacheSize: 128 << 20,
		Logger: quietLogger{pebble.DefaultLogger},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Most reads are of keys that are not there.
	// Catch the errors of background work, since Pebble retries a failed flush for ever and with no pause, even within
	// Open.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Fatalf("%s cannot be written: %v", r.path, err)
		}
		options.Logger.Errorf("%s: %v", r.path, err)
	}}
	if r.DB, err = pebble.Open(r.path, options); err != nil {
		return fmt.Errorf("%s cannot be opened. If it is damaged, move it away, and its copy is used: %w", r.path, err)
	}
	return nil
}

func (r *replica) close() error {
	db := r.DB
	if r.DB = nil; db == nil {
		return nil
	}
	return db.Close()
}

// number records a first run in a database of an older format, so that it can be compared with its copy.
func (r *replica) number() error {
	t := &tx{batch: r.NewIndexedBatch()}
	defer t.batch.Close()
	if t.has(lastRunKey) || !t.has(labelKey) || t.err != nil {
		return t.err
	}
	id := rand.Text()
	t.put(lastRunKey, id)
	t.put(runs.of(id), 0)
	return cmp.Or(t.err, t.batch.Commit(pebble.Sync))
}

func equalize(first, second *replica) error {
	a, b := &tx{batch: first.NewIndexedBatch()}, &tx{batch: second.NewIndexedBatch()}
	isFirstWhole, isSecondWhole := a.hasAllOf(b), b.hasAllOf(a)
	switch err := cmp.Or(a.err, b.err, a.batch.Close(), b.batch.Close()); {
	case err != nil || isFirstWhole && isSecondWhole:
		return err
	case isFirstWhole:
		return second.replaceBy(first)
	case isSecondWhole:
		return first.replaceBy(second)
	}
	return fmt.Errorf("%s and %s are not copies of one store, or each has changes that the other lacks: "+
		"correct --dir or --copy, or move away the one that you do not want", first.path, second.path)
}

// hasAllOf reports whether a database has every transaction that another has.
func (t *tx) hasAllOf(other *tx) bool {
	last := get[string](other, lastRunKey)
	if last == nil {
		return !other.has(labelKey)
	}
	own, others := get[uint64](t, runs.of(*last)), get[uint64](other, runs.of(*last))
	return own != nil && others != nil && *own >= *others
}

// replaceBy makes a database a copy of another. A crash leaves it as it was, or absent, or the copy.
func (r *replica) replaceBy(other *replica) error {
	staging := r.path + ".new"
	fresh := filepath.Join(staging, "fresh")
	for _, step := range []func() error{
		r.close,
		func() error { return os.RemoveAll(staging) },
		func() error { return files.MakeDir(staging) },
		// Pebble gives a checkpoint an empty manifest, unless the database has added to its own since it was opened.
		// It has not if it had no log to replay, as after a kill during its start. A flush adds to it.
		other.Flush,
		func() error { return other.Checkpoint(fresh, pebble.WithFlushedWAL()) },
		func() error { return os.Chmod(fresh, 0o700) },
		func() error { return os.Rename(r.path, filepath.Join(staging, "replaced")) },
		func() error { return os.Rename(fresh, r.path) },
		func() error { return syncDir(r.disk, filepath.Dir(r.path)) },
		func() error { return os.RemoveAll(staging) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("%s cannot be copied to %s: %w", other.path, r.path, err)
		}
	}
	return r.open()
}

func syncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// commit gives a transaction to both databases. The caller holds the store's lock.
func (s *store) commit(t *tx) error {
	if s.run.commits++; s.run.commits == 1 {
		t.put(lastRunKey, s.run.id)
	}
	t.put(runs.of(s.run.id), s.run.commits)
	copied := s.copy.NewBatch()
	defer copied.Close()
	if err := cmp.Or(t.err, copied.Apply(t.batch, nil)); err != nil {
		return err
	} else if err := t.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return copied.Commit(pebble.NoSync)
}

func (s *store) syncBoth() error {
	var other errgroup.Group
	other.Go(func() error { return s.copy.LogData(nil, pebble.Sync) })
	return errors.Join(s.db.LogData(nil, pebble.Sync), other.Wait())
}

func (s *store) close() error { return errors.Join(s.db.Close(), s.copy.Close()) }
