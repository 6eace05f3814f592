package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
)

// This file is when and how files of pages move to the archive. The archive may be slow, hung or read-only, so nothing
// here touches it while holding Ledger.writing, for which checkpoints wait, and no failure of it stops the ledger.

// ErrArchive is wrapped by the error of a write to the archive. The ledger goes on, and the write may be tried again.
var ErrArchive = errors.New("the archive cannot be written")

// Archive moves the oldest file of pages to the archive, if there is one and that file is due, and reports whether it
// did anything. It calls pause now and then, and stops with its error. An error loses nothing.
func (l *Ledger) Archive(pause func() error) (moved bool, _ error) {
	return l.archiveNext(baseReserve, pause)
}

// makeRoom moves files to the archive until a download may go on, given how many bytes that has in all. It must come
// before the download takes writing. An operator that is only a little behind must not wait for the archive, so the room
// that is wanted is never more than the download's own size.
func (l *Ledger) makeRoom(bytes int64) {
	for wanted := min(bytes, baseReserve); l.archive != nil && disk.Room(l.fs) < wanted; {
		if moved, _ := l.archiveNext(wanted, noPause); !moved { // Archive meets any error again, and reports it.
			return
		}
	}
}

func noPause() error { return nil }

func (l *Ledger) archiveNext(room int64, pause func() error) (bool, error) {
	if l.archive == nil {
		return false, nil
	}
	l.archive.moving.Lock()
	defer l.archive.moving.Unlock()
	if did, err := l.settleEarlier(pause); did || err != nil {
		return did, err
	}
	name, err := l.nextToArchive(room)
	if name == "" || err != nil {
		return false, err
	}
	if !l.archive.isInUse() {
		err := l.useArchive()
		return err == nil, err
	}
	err = l.moveToArchive(name, pause)
	return err == nil, err
}

// nextToArchive returns the file that should move, or none. That is the oldest one on the data disk, if votes do not
// need it since a base covers it, or else if the disk has less than so much room, or lacks the room for the next base.
func (l *Ledger) nextToArchive(room int64) (name string, _ error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed != nil {
		return "", nil
	}
	files, free := l.log.file, disk.Room(l.fs)
	// One segment may be larger than the disk, so the last file is ended early once it has taken more room than it leaves.
	if free < room && files.last.Size() >= max(free, leastEarlyFile()) && l.log.beyond() == 0 {
		if l.failed = files.cut(); l.failed != nil {
			return "", l.failed
		}
	}
	near, err := l.archive.FS.List()
	if err != nil {
		return "", err
	}
	var end, movable int64
	for pieces := files.all(); len(pieces) > 1; pieces = pieces[1:] {
		p := pieces[0]
		if _, isNear := slices.BinarySearch(near, p.name); isNear && p.start >= files.bottom && !l.archive.holds(p.name) {
			name, end, movable = cmp.Or(name, p.name), cmp.Or(end, pieces[1].start), movable+pieces[1].start-p.start
		}
	}
	b, forBase := l.log.live.Load(), l.bases.roomWanted.Load()
	if b != nil && end <= position(b.End, b.Cut-1) || free < room || free < forBase && forBase <= free+movable {
		files.watch(name)
		return name, nil
	}
	return "", nil
}

// leastEarlyFile keeps a disk that something else has filled from getting a file for each checkpoint. It is 1 MiB.
func leastEarlyFile() int64 { return 64 << segmentBits }

// useArchive begins to use the archive, unless that has been done. The caller holds archive.moving.
func (l *Ledger) useArchive() error {
	if l.archive.isInUse() {
		return nil
	}
	l.writing.Lock()
	bottom := l.log.file.bottom
	l.paging.RLock()
	defer l.paging.RUnlock()
	l.writing.Unlock()
	return cmp.Or(l.archive.admit(bottom), l.log.file.findSeeds(bottom))
}

// moveToArchive copies a file that the log is watching, and then removes the original.
func (l *Ledger) moveToArchive(name string, pause func() error) error {
	a, files := l.archive, l.log.file
	source, err := disk.OpenToRead(a.FS, name)
	if err != nil {
		return err
	}
	defer source.Close() // The system frees the file's room only now, when no lock is held.
	if disk.Room(a.far) < source.Size() {
		return errors.New("the archive is full")
	}
	err = disk.Replace(a.far, name, func(file io.Writer) error {
		return inSteps(source, pause, func(data []byte, _ int64) error {
			_, err := file.Write(data)
			return err
		})
	})
	if err != nil {
		return err
	}
	l.paging.RLock()
	defer l.paging.RUnlock()
	if !files.ifUnchanged(name, func() { a.noteFar(name) }) {
		return cmp.Or(a.far.Remove(name), ErrStale)
	}
	return a.FS.Remove(name)
}

// settleEarlier deals with one of the files that the archive had before it came into use, once the log has its bytes for
// good. It removes a file that is the same as those, and sets any other aside. It reports whether there was such a file.
func (l *Ledger) settleEarlier(pause func() error) (bool, error) {
	a := l.archive
	if len(a.earlier) == 0 {
		return false, nil
	}
	l.writing.Lock()
	bottom, durable := l.log.file.bottom, max(l.log.file.tail.start, l.log.fileSize(l.indexed))
	l.writing.Unlock()
	i := slices.IndexFunc(a.earlier, func(p piece) bool { return p.start >= bottom })
	if i < 0 {
		return false, nil
	}
	p := a.earlier[i]
	file, err := disk.OpenToRead(a.far, p.name)
	if err != nil {
		a.earlier = slices.Delete(a.earlier, i, i+1)
		return false, err
	}
	size := file.Size()
	if file.Close(); p.start+size > durable {
		return false, nil
	}
	a.earlier = slices.Delete(a.earlier, i, i+1) // One that cannot be removed must not keep other files from moving.
	return true, discardUnlessIn(a.far, p.name, l.log.file, p.start, pause)
}

var errDiffers = errors.New("the bytes differ")

// discardUnlessIn removes a file if another has the same bytes from an offset on, and otherwise sets it aside.
func discardUnlessIn(dir disk.FS, name string, other io.ReaderAt, offset int64, pause func() error) error {
	file, err := disk.OpenToRead(dir, name)
	if err != nil {
		return err
	}
	err = inSteps(file, pause, func(data []byte, at int64) error {
		same := make([]byte, len(data))
		if n, _ := other.ReadAt(same, offset+at); !bytes.Equal(data, same[:n]) {
			return errDiffers
		}
		return nil
	})
	switch file.Close(); err {
	case nil:
		return dir.Remove(name)
	case errDiffers:
		return disk.SetAside(dir, name)
	}
	return err
}

// inSteps gives use the bytes of a file, with zeros for any that cannot be read, and calls pause after each part.
func inSteps(file disk.Reader, pause func() error, use func(data []byte, at int64) error) (err error) {
	buf := make([]byte, min(pauseEvery, file.Size()))
	for at := int64(0); at < file.Size() && err == nil; at += pauseEvery {
		data := buf[:min(pauseEvery, file.Size()-at)]
		if _, err = io.ReadFull(disk.Salvage(file, at, file.Size()), data); err == nil {
			err = cmp.Or(use(data, at), pause())
		}
	}
	return err
}

// mendArchived mends those pages of r that are damaged and lie in the archive. It must come before writing is taken.
func (l *Ledger) mendArchived(r Range) error {
	g := l.log
	l.paging.RLock()
	defer l.paging.RUnlock()
	isFar := func(page uint64) bool { return page < min(r.End(), g.len()) && g.file.isSealedFar(g.fileSize(page)) }
	for i := g.lacks(r.first); i < min(r.End(), g.len()); i = g.lacks(i + 1) {
		end := i
		for isFar(end) {
			end++
		}
		if pages := r.pages[i-r.first : end-r.first]; len(pages) > 0 && g.fits(i, pages[0]) {
			if err := g.mend(i, pages...); err != nil {
				return fmt.Errorf("%w: %w", ErrArchive, err)
			}
		}
	}
	return nil
}
