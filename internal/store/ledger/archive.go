package ledger

import (
	"cmp"
	"errors"
	"slices"
	"strings"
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

// MayBeArchiveOf reports whether one directory has no checkpoint, and has files of pages that end just where those of
// another begin, which has used an archive. So the archives of other shards are told apart.
func MayBeArchiveOf(far, near disk.FS) bool {
	names, _ := near.List()
	farNames, _ := far.List()
	own := piecesIn(names)
	if !UsesArchive(names) || slices.Contains(names, logFile) || len(own) < 2 || slices.Contains(farNames, headFile) {
		return false
	}
	return slices.ContainsFunc(piecesIn(farNames), func(p piece) bool {
		size, _ := sizeOf(far, farNames, p.name)
		return p.start+size == own[1].start
	})
}

// earlierFiles is put before the name of a file of pages that the archive had when it came into use, and that is no
// seed. Nothing would check such a file, so it is kept only until the log has those pages again.
const earlierFiles = "earlier-"

// An archive is a directory together with a second one, which holds files of pages that no vote needs.
type archive struct {
	disk.FS
	far disk.FS

	// moving is held by whoever moves a file or begins to use the archive, and guards earlier. It is taken before any
	// lock of the ledger.
	moving  sync.Mutex
	earlier []piece // in order

	mu    sync.RWMutex // is never held while the second directory is touched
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
	a.earlier = earlierIn(farNames)
	return a, err
}

// isArchivable reports whether a file holds pages, or did until it was set aside as damaged.
func isArchivable(name string) bool { return startOfFile(disk.OriginalName(name)) >= 0 }

func earlierIn(names []string) (earlier []piece) {
	for _, name := range names {
		if rest, found := strings.CutPrefix(name, earlierFiles); found && startOfFile(rest) >= 0 {
			earlier = append(earlier, piece{name, startOfFile(rest)})
		}
	}
	return earlier
}

// admit begins to use the archive. Its files from before a position become seeds, in place of any with the same names.
func (a *archive) admit(position int64) error {
	farNames, err := a.far.List()
	names, listing := a.FS.List()
	seeds := map[string]bool{}
	for _, name := range farNames {
		start := startOfFile(name)
		switch seeds[name] = 0 <= start && start < position; {
		case err != nil || start < 0:
		case !seeds[name] && slices.Contains(farNames, earlierFiles+name):
			err = discard(a.far, name)
		case !seeds[name]:
			err = a.far.Rename(name, earlierFiles+name)
		case slices.Contains(names, name):
			err = discard(a.FS, name)
		}
	}
	if err := cmp.Or(listing, err); err != nil {
		return err
	}
	farNames, err = a.far.List()
	if err := cmp.Or(err, disk.RemoveAll(a.FS, isHistoryFile)); err != nil {
		return err
	}
	if err := touch(a.FS, archivedFile); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inUse, a.isFar, a.earlier = true, seeds, earlierIn(farNames)
	return nil
}

func isHistoryFile(name string) bool { return disk.Finished(name) == historyFile }

func (a *archive) isInUse() bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.inUse
}

// holds reports whether a file is in the second directory, or is to be made there. The archive may be nil.
func (a *archive) holds(name string) bool {
	if a == nil {
		return false
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.isFarLocked(name)
}

func (a *archive) isFarLocked(name string) bool { return a.isFar[name] || isHistoryFile(name) }

// dirOf alone decides on which disk a file lies.
func (a *archive) dirOf(name string) disk.FS {
	if a.holds(name) {
		return a.far
	}
	return a.FS
}

// roomFor returns the room on the disk on which a file lies, or is to be made.
func roomFor(dir disk.FS, name string) int64 {
	if a, ok := dir.(*archive); ok {
		dir = a.dirOf(name)
	}
	return disk.Room(dir)
}

func (a *archive) noteFar(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.isFar[name] = true
}

func (a *archive) Open(name string) (disk.File, error) { return a.open(name, disk.FS.Open) }

func (a *archive) OpenToRead(name string) (disk.File, error) { return a.open(name, disk.OpenToRead) }

func (a *archive) open(name string, how func(disk.FS, string) (disk.File, error)) (disk.File, error) {
	if a.mu.RLock(); a.isFarLocked(name) {
		a.mu.RUnlock()
		return how(a.far, name)
	}
	defer a.mu.RUnlock() // The file must not move meanwhile.
	return how(a.FS, name)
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
	dir := a.dirOf(from)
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
	dir := a.dirOf(name)
	if dir == a.far {
		a.mu.Lock()
		delete(a.isFar, name)
		a.mu.Unlock()
	}
	return dir.Remove(name)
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
