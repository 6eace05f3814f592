package ledger

import (
	"errors"
	"io/fs"
	"sort"

	"github.com/ark-registry/ark/internal/store/disk"
)

// CheckFiles looks for files of pages that are missing or cut short, and notes their pages as damaged. It opens each
// file afresh and reads nothing, so it may be called often. The ledger offers no base until that has been done once,
// since an offer says that it has the whole history.
func (l *Ledger) CheckFiles() {
	l.paging.RLock()
	defer l.paging.RUnlock()
	g, complete := l.log, true
	names, err := l.fs.List()
	for pieces := g.file.all(); len(pieces) > 1 && err == nil; pieces = pieces[1:] {
		p, end := pieces[0], pieces[1].start
		if floor := g.floor.Load(); floor > 0 && p.start < g.fileSize(floor) {
			continue
		}
		if size, err := sizeOf(l.fs, names, p.name); err != nil {
			complete = false
		} else if p.start+size < end {
			g.file.forget(p.name) // A file that is open can still be read after it has been deleted.
			g.spoilRun(g.pageAtPosition(p.start+size), g.pageAtPosition(end))
		}
	}
	l.filesChecked.Store(complete && err == nil)
}

// sizeOf returns the size of a file, which is 0 if it is missing.
func sizeOf(dir disk.FS, names []string, name string) (int64, error) {
	if i := sort.SearchStrings(names, name); i == len(names) || names[i] != name {
		return 0, nil
	}
	file, err := disk.OpenToRead(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size(), nil
}

// pageAtPosition returns the page, from the floor on, that has a byte of the file, or len() if none has.
func (g *log) pageAtPosition(position int64) uint64 {
	floor := g.floor.Load()
	return floor + uint64(sort.Search(int(g.len()-floor), func(i int) bool { return g.fileSize(floor+uint64(i)+1) > position }))
}
