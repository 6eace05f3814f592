package epp

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/store/files"
)

// Contacts and messages must not be public, so the ledger cannot give them back. The store is therefore two equal
// databases, on two disks. Each transaction goes to both, and both are synced before a reply. At a start, one that is
// behind the other, since it is empty or from a backup, or that is damaged, is replaced by a copy of
// the other, provided that all of the other has been verified.

// A run is one start of the gateway. Each database counts its transactions for every run that it has taken part in. One
// database has all that another has exactly if it has as many transactions of the other's last run.
type run struct {
	id      string
	commits uint64
}

// A replica is one of the two databases, while they are being opened.
type replica struct {
	*pebble.DB
	disk  vfs.FS
	path  string
	found survey
}

// openStore opens the databases in two directories, and makes them equal.
func openStore(disk vfs.FS, dir, copyDir string) (*store, error) {
	if filepath.Clean(dir) == filepath.Clean(copyDir) || copyDir == "" {
		return nil, fmt.Errorf("the copy of %s needs a directory of its own", dir)
	}
	first := &replica{disk: disk, path: filepath.Join(dir, "objects")}
	second := &replica{disk: disk, path: filepath.Join(copyDir, "objects")}
	notice, err := equalize(first, second)
	if err != nil {
		return nil, errors.Join(err, first.close(), second.close())
	}
	return &store{db: first.DB, copy: second.DB, run: run{id: rand.Text()}, notice: notice}, nil
}

// quietLogger drops Pebble's notes. It keeps the Fatalf that ends the process, since a gateway whose log has failed
// must not answer.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// An unlinked is a file system with no hard links. Pebble would otherwise link the tables of a copy that is on the same
// disk, so that one bad block would be in both databases.
type unlinked struct{ vfs.FS }

func (unlinked) Link(string, string) error { return errors.ErrUnsupported }

func (r *replica) options() *pebble.Options {
	options := &pebble.Options{
		FS: unlinked{r.disk}, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20, CacheSize: 128 << 20,
		Logger: quietLogger{pebble.DefaultLogger},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Most reads are of keys that are not there.
	return options
}

func (r *replica) unreadable(err error) error {
	return fmt.Errorf("%s cannot be opened. If it is damaged, move it away, and its copy is used: %w", r.path, err)
}

func (r *replica) open() (err error) {
	options := r.options()
	// Catch the errors of background work, since Pebble retries a failed flush for ever and with no pause, even within
	// Open.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Fatalf("%s cannot be written: %v", r.path, err)
		}
		options.Logger.Errorf("%s: %v", r.path, err)
	}}
	if r.DB, err = pebble.Open(r.path, options); err != nil {
		return r.unreadable(err)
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

// equalize opens both databases, after replacing one by a copy of the other if need be. It then returns a notice for
// the administrator, unless the replaced one was empty.
func equalize(first, second *replica) (notice string, err error) {
	for _, r := range []*replica{first, second} {
		if err := files.MakeDir(r.path); err != nil { // Pebble would let other users read the contacts.
			return "", err
		} else if r.found, err = r.survey(); err != nil {
			return "", err
		}
	}
	source, other := first, second
	if !first.canReplace(second) {
		source, other = second, first
	}
	if !source.canReplace(other) {
		return "", whyUnequal(first, second)
	} else if err := source.open(); err != nil {
		return "", err
	} else if other.canReplace(source) {
		return "", other.open()
	} else if err := source.number(); err != nil {
		return "", err
	}
	kept, err := other.replaceBy(source)
	if err != nil {
		return "", fmt.Errorf("%s cannot be copied to %s: %w", source.path, other.path, err)
	}
	if other.found.damage != nil {
		notice = fmt.Sprintf("%s was damaged (%v), and has been replaced by a copy of %s. It is kept as %s", other.path, other.found.damage, source.path, kept)
	} else if !other.found.isEmpty() {
		notice = fmt.Sprintf("%s was behind, and has been replaced by a copy of %s. It is kept as %s", other.path, source.path, kept)
	}
	return notice, other.open()
}

func (r *replica) canReplace(other *replica) bool {
	return r.found.damage == nil && r.found.hasAllOf(other.found)
}

// whyUnequal explains why neither of two databases can replace the other.
func whyUnequal(first, second *replica) error {
	if first.found.damage == nil {
		first, second = second, first
	}
	switch {
	case second.found.damage != nil:
		return fmt.Errorf("both %s and %s are damaged, and neither has been changed: restore one from a backup, and move the other away: %w",
			first.path, second.path, errors.Join(first.found.damage, second.found.damage))
	case first.found.damage != nil && second.found.isEmpty():
		return fmt.Errorf("%s is damaged, and %s is empty: correct --dir or --copy, or restore a backup: %w", first.path, second.path, first.found.damage)
	case first.found.damage != nil:
		return fmt.Errorf("%s is damaged, and has changes that %s lacks. No client has been told of those, unless the second is from a backup. "+
			"To go on from the second, move the first away: %w", first.path, second.path, first.found.damage)
	}
	return fmt.Errorf("%s and %s are not copies of one store, or each has changes that the other lacks: "+
		"correct --dir or --copy, or move away the one that you do not want", second.path, first.path)
}

// replaceBy makes a closed database a copy of an open one, and returns where the old one is kept. A crash leaves it as
// it was, or absent, or the copy.
func (r *replica) replaceBy(other *replica) (kept string, _ error) {
	staging := r.path + ".new"
	fresh := &replica{disk: r.disk, path: filepath.Join(staging, "fresh")}
	for _, step := range []func() error{
		func() error { return os.RemoveAll(staging) },
		func() error { return files.MakeDir(staging) },
		// Pebble gives a checkpoint an empty manifest, unless the database has added to its own since it was opened.
		// It has not if it had no log to replay, as after a kill during its start. A flush adds to it.
		other.Flush,
		func() error { return other.Checkpoint(fresh.path, pebble.WithFlushedWAL()) },
		func() error { return os.Chmod(fresh.path, 0o700) },
		func() error { found, err := fresh.survey(); return cmp.Or(err, found.damage) },
		func() (err error) { kept, err = r.setAside(); return err },
		func() error { return os.Rename(fresh.path, r.path) },
		func() error { return syncDir(r.disk, filepath.Dir(r.path)) },
		func() error { return os.Remove(staging) },
	} {
		if err := step(); err != nil {
			return "", err
		}
	}
	return kept, nil
}

// setAside moves a database out of its place, and returns its new path.
//
// Most crashes leave one database a little behind, and to keep all of those would fill the disk. So one that is sound,
// and provably has nothing that its replacement lacks, is kept only until the next such one. Any other stays for good.
func (r *replica) setAside() (kept string, _ error) {
	if r.found.isEmpty() && r.found.damage == nil {
		if removeDatabase(r.path) {
			return "", nil
		}
	} else if kept = r.path + ".behind"; r.found.damage == nil && !r.found.predatesCopies() && removeDatabase(kept) {
		return kept, os.Rename(r.path, kept)
	}
	kept = r.path + ".replaced-" + time.Now().UTC().Format("20060102-150405.000")
	return kept, os.Rename(r.path, kept)
}

// databaseFile matches the names of the files that Pebble makes.
var databaseFile = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\.[a-z-]+\.\d+\.(MANIFEST-)?\d+|LOCK)$`)

// removeDatabase removes a directory unless it has a file of somebody else's, and reports whether it is gone.
func removeDatabase(path string) bool {
	entries, err := os.ReadDir(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	isStray := func(entry fs.DirEntry) bool { return !databaseFile.MatchString(entry.Name()) }
	return !slices.ContainsFunc(entries, isStray) && os.RemoveAll(path) == nil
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
