package ledger

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/store/disk"
)

// archivedFile is an empty file that marks a directory whose archive is in use. Until it exists, the archive's files
// are only seeds: pages that may save a download, and that are checked before they are used.
const archivedFile = "ledger-archived"

// ErrArchived means that a ledger was opened without the directory that has its old segments.
var ErrArchived = errors.New("the ledger's old segments are in an archive, which has not been named")

// UsesArchive reports whether the ledger in a directory with these files has an archive in use.
func UsesArchive(names []string) bool { return slices.Contains(names, archivedFile) }

// An archive is a directory together with a second one, which holds files of pages that no vote needs.
type archive struct {
	disk.FS
	far disk.FS

	mu    sync.RWMutex // is held while a file is opened, so that it does not move meanwhile
	inUse bool
	isFar map[string]bool
}

// WithArchive returns a directory for a ledger whose old segments may lie in a second one, such as a cheap disk.
// If that is nil, it returns the first.
func WithArchive(near, far disk.FS) (disk.FS, error) {
	if far == nil {
		return near, nil
	}
	a := &archive{FS: near, far: far, isFar: map[string]bool{}}
	names, err := near.List()
	if a.inUse = UsesArchive(names); err != nil || !a.inUse {
		return a, err
	}
	farNames, err := far.List()
	for _, name := range farNames {
		_, isNear := slices.BinarySearch(names, name) // If both disks have it, a crash has interrupted its move.
		a.isFar[name] = !isNear && isArchivable(name)
	}
	return a, err
}

// isArchivable reports whether a file holds pages, or did until it was set aside as damaged.
func isArchivable(name string) bool { return startOfFile(disk.OriginalName(name)) >= 0 }

// admit begins to use the archive, unless there is none or that has been done. Its files from before a position become
// seeds, in place of any with the same names. Its later files are set aside, since nothing would check them.
func (a *archive) admit(position int64) error {
	if a == nil || a.inUse {
		return nil
	}
	farNames, err := a.far.List()
	names, listing := a.FS.List()
	seeds := map[string]bool{}
	for _, name := range farNames {
		start := startOfFile(name)
		switch seeds[name] = 0 <= start && start < position; {
		case err != nil || start < 0:
		case !seeds[name]:
			err = discard(a.far, name)
		case slices.Contains(names, name):
			err = discard(a.FS, name)
		}
	}
	if err := cmp.Or(listing, err); err != nil {
		return err
	}
	if err := touch(a.FS, archivedFile); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inUse, a.isFar = true, seeds
	return nil
}

// dirOf returns where a file is, or is to be made. The caller holds mu.
func (a *archive) dirOf(name string) disk.FS {
	if a.isFar[name] || a.inUse && disk.Finished(name) == historyFile {
		return a.far
	}
	return a.FS
}

func (a *archive) Open(name string) (disk.File, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.dirOf(name).Open(name)
}

func (a *archive) OpenToRead(name string) (disk.File, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return disk.OpenToRead(a.dirOf(name), name)
}

func (a *archive) Room() int64 { return disk.Room(a.FS) }

// List returns the files of both disks, without touching the second. It leaves out archivedFile, so only a program that
// opens the directory without its archive sees that file, and is warned by it.
func (a *archive) List() ([]string, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	names, err := a.FS.List()
	for name, isFar := range a.isFar {
		if isFar {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == archivedFile }), err
}

// Rename renames a file on whichever disk it is. If that is the archive, the first disk may then have another file of
// the new name, which the caller must remove.
func (a *archive) Rename(from, to string) error {
	a.mu.RLock()
	dir := a.dirOf(from)
	a.mu.RUnlock()
	if err := dir.Rename(from, to); err != nil || dir != a.far {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.isFar, from)
	a.isFar[to] = isArchivable(to)
	return nil
}

func (a *archive) Remove(name string) error {
	a.mu.RLock()
	dir := a.dirOf(name)
	a.mu.RUnlock()
	if dir == a.far { // For other files it must not wait for whoever is opening one there.
		a.mu.Lock()
		delete(a.isFar, name)
		a.mu.Unlock()
	}
	return dir.Remove(name)
}

// Archive moves the oldest file of pages to the archive, if there is one and the base covers that file, and reports
// whether it did. It calls pause now and then, and stops with its error. One goroutine at a time may call it, and not
// during CopyHistory. An error loses nothing.
func (l *Ledger) Archive(pause func() error) (moved bool, _ error) {
	name, under, err := l.nextToArchive()
	if name == "" || err != nil {
		return false, err
	}
	source, err := disk.OpenToRead(l.fs, name)
	if err != nil {
		return false, err
	}
	defer source.Close() // The system frees the file's room only now, when no lock is held.
	if disk.Room(l.archive.far) < source.Size() {
		return false, errors.New("the archive is full")
	}
	err = disk.Replace(l.fs, historyFile, func(file io.Writer) (err error) {
		buf := make([]byte, min(pauseEvery, source.Size()))
		for at := int64(0); at < source.Size() && err == nil; at += pauseEvery {
			_, err = io.CopyBuffer(file, disk.Salvage(source, at, min(at+pauseEvery, source.Size())), buf)
			err = cmp.Or(err, pause())
		}
		return err
	})
	if err != nil {
		return false, err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed != nil || l.log.live.Load() != under { // The ledger may have given up those pages.
		return false, cmp.Or(l.failed, ErrStale)
	}
	if err := l.fs.Rename(historyFile, name); err != nil {
		return false, err
	}
	l.log.file.shelf.Drop(name)
	return true, l.archive.FS.Remove(name)
}

// nextToArchive returns the file that Archive should move, or none, and the base that covers it.
func (l *Ledger) nextToArchive() (name string, _ *base, _ error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	a, b, pieces := l.archive, l.log.live.Load(), l.log.file.pieces
	if a == nil || b == nil || l.failed != nil || l.log.floor.Load() > 0 {
		return "", nil, nil
	}
	a.mu.RLock()
	i := slices.IndexFunc(pieces, func(p piece) bool { return !a.isFar[p.name] })
	a.mu.RUnlock()
	if i < 0 || i+1 == len(pieces) || pieces[i+1].start >= position(b.End, b.Cut-1) {
		return "", nil, nil
	}
	return pieces[i].name, b, a.admit(0)
}

// touch durably creates an empty file.
func touch(dir disk.FS, name string) error {
	file, err := dir.Open(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// discard sets a file aside, or removes it if it is empty.
func discard(dir disk.FS, name string) error {
	file, err := disk.OpenToRead(dir, name)
	if err != nil {
		return err
	}
	size := file.Size()
	if file.Close(); size == 0 {
		return dir.Remove(name)
	}
	return disk.SetAside(dir, name)
}
