package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/ark-registry/ark/internal/store/disk"
)

const (
	// laterFiles begins the name of every file of pages but the first. The rest is the position of its first byte.
	laterFiles = logFile + "-"
	// mostOpenSegments bounds the files of pages that are open at once on each disk. It is well within the file descriptors that a
	// server keeps back from its connections.
	mostOpenSegments = 32
)

// segments presents the log's bytes as one file of any length. No file system allows that, so it is cut into a real
// file for each segment. Only the last of those grows. The others change only to be mended.
//
// Servers need not cut at the same places, and a position means the same at all. So the first file may have any number
// of segments, as those of earlier releases do. If a file is short or missing, the rest of its part reads as zeros,
// which the log finds and mends like any other damage.
//
// Any goroutine may read while one writes.
type segments struct {
	fs      disk.FS
	archive *archive // fs, if that has a second directory
	// These keep open the files but the last. The archive's have a shelf of their own, so that no vote has to close one.
	shelf, farShelf *disk.Shelf

	mu     sync.RWMutex // is held over a read of the last, and otherwise only to read or replace these three
	pieces []piece      // is never changed in place
	tail   piece        // the last of them, which the writer may read without the lock
	last   disk.File

	// bottom is the position of the log's floor. A file begins there, even if it is empty. The files before it are not
	// the log's yet, and may hold anything.
	bottom int64

	changing   sync.Mutex // is held while a sealed file on the data disk is mended, and guards watched
	watched    string     // the file that is being moved to the archive, until it changes
	mendingFar sync.Mutex
}

// A piece is one of the real files. Its part of the log ends where the next begins.
type piece struct {
	name  string
	start int64
}

func pieceAt(start int64) piece {
	if start == 0 {
		return piece{name: logFile}
	}
	return piece{fmt.Sprintf("%s%019d", laterFiles, start), start}
}

// piecesIn returns the pieces among some files, in order. The first is there even if its file is not.
func piecesIn(names []string) []piece {
	pieces := []piece{pieceAt(0)}
	for _, name := range names {
		if start := startOfFile(name); start > 0 {
			pieces = append(pieces, piece{name, start})
		}
	}
	return pieces
}

// openSegments creates the first file if there is none at all.
func openSegments(dir disk.FS, names []string) (_ *segments, err error) {
	s := &segments{fs: dir, pieces: piecesIn(names)}
	s.archive, _ = dir.(*archive)
	open := func(name string) (disk.Reader, error) { return disk.OpenToRead(dir, name) }
	s.shelf, s.farShelf = disk.NewShelf(mostOpenSegments, open), disk.NewShelf(mostOpenSegments, open)
	s.tail = s.pieces[len(s.pieces)-1]
	s.last, err = dir.Open(s.tail.name)
	return s, err
}

// segmentsIn is openSegments for a caller that has not listed the directory.
func segmentsIn(dir disk.FS) (*segments, error) {
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	return openSegments(dir, names)
}

func (s *segments) all() []piece {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pieces
}

func (s *segments) shelfOf(name string) *disk.Shelf {
	if s.archive.holds(name) {
		return s.farShelf
	}
	return s.shelf
}

// forget is for a file that has been removed, replaced or made longer. Its next reader opens it again.
func (s *segments) forget(name string) {
	s.shelf.Drop(name)
	if s.archive.holds(name) {
		s.farShelf.Drop(name)
	}
}

// find returns the index of the piece that holds a position, and how many of some bytes from there on it holds. The
// caller holds mu.
func (s *segments) find(position int64, bytes int) (index, held int) {
	next := sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].start > position })
	if next < len(s.pieces) {
		bytes = int(min(int64(bytes), s.pieces[next].start-position))
	}
	return next - 1, bytes
}

func (s *segments) Size() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.tail.start + s.last.Size()
}

func (s *segments) ReadAt(buf []byte, position int64) (read int, err error) {
	if position < 0 {
		return 0, io.EOF
	}
	for read < len(buf) && err == nil {
		var n int
		n, err = s.readPiece(buf[read:], position+int64(read))
		read += n
	}
	return read, err
}

// readPiece reads as much as one piece holds. It holds no lock over a sealed one, which may lie on a slow disk.
func (s *segments) readPiece(buf []byte, position int64) (int, error) {
	s.mu.RLock()
	i, held := s.find(position, len(buf))
	if p := s.pieces[i]; i < len(s.pieces)-1 {
		s.mu.RUnlock()
		return s.readSealed(p, buf[:held], position)
	}
	defer s.mu.RUnlock()
	return s.last.ReadAt(buf, position-s.tail.start)
}

func (s *segments) readSealed(p piece, buf []byte, position int64) (n int, err error) {
	opening := s.shelfOf(p.name).With(p.name, func(file disk.Reader) { n, err = file.ReadAt(buf, position-p.start) })
	if errors.Is(err, io.EOF) || errors.Is(opening, fs.ErrNotExist) {
		clear(buf[n:])
		return len(buf), nil
	} else if opening != nil {
		return 0, opening
	}
	return n, err
}

func (s *segments) append(data []byte) error { return s.last.Append(data) }
func (s *segments) sync() error              { return s.last.Sync() }

// reload is disk.File's Reload. Every file but the last was synced before the next began.
func (s *segments) reload(from int64) error { return s.last.Reload(max(0, from-s.tail.start)) }

// cut seals the last file, unless it is empty, and begins another on the data disk. A crash leaves the same bytes at the
// same positions.
func (s *segments) cut() error {
	if s.last.Size() > 0 {
		if err := s.sync(); err != nil {
			return err
		}
	} else if !s.archive.holds(s.tail.name) {
		return nil
	} else if err := s.fs.Remove(s.tail.name); err != nil {
		return err
	}
	return s.endWith(pieceAt(s.Size()))
}

// endWith makes a piece the last, in place of any that begin at or after it.
func (s *segments) endWith(tail piece) error {
	file, err := s.fs.Open(tail.name)
	if err != nil {
		return err
	}
	s.mu.Lock()
	old := s.last
	s.replace(tail.start, math.MaxInt64, tail)
	s.tail, s.last = tail, file
	s.mu.Unlock()
	s.forget(tail.name)
	return old.Close()
}

// replace puts some pieces in place of those that begin between two positions. The caller holds mu.
func (s *segments) replace(from, to int64, others ...piece) {
	index := func(position int64) int {
		return sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].start >= position })
	}
	s.pieces = slices.Concat(s.pieces[:index(from)], others, s.pieces[index(to):])
}

// standAt moves the log's bottom to a position. If no file begins there, it sets aside the files after it, and begins
// one.
func (s *segments) standAt(bottom int64) (err error) {
	s.watch("")
	if !s.hasFileAt(bottom) {
		if err := s.dropFilesFrom(bottom, disk.SetAside); err != nil {
			return err
		}
		err = s.endWith(pieceAt(bottom))
	}
	s.bottom = bottom
	return err
}

// findSeeds takes in the files before the bottom that the directory has gained, since its archive has come into use.
func (s *segments) findSeeds(bottom int64) error {
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	seeds := slices.DeleteFunc(piecesIn(names), func(p piece) bool { return p.start >= bottom })
	for _, p := range seeds {
		s.forget(p.name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replace(0, bottom, seeds...)
	return nil
}

// watch notes the file that is about to be copied to the archive, or none.
func (s *segments) watch(name string) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.watched = name
}

// ifUnchanged calls move, unless the watched file has been mended or given up since, and reports whether it did.
func (s *segments) ifUnchanged(name string, move func()) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.watched != name {
		return false
	}
	move()
	s.shelf.Drop(name)
	return true
}

// pieceWith returns the piece that holds a position, how many of some bytes from there on it holds, and whether it is the last.
func (s *segments) pieceWith(position int64, bytes int) (p piece, held int, isLast bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i, held := s.find(position, bytes)
	return s.pieces[i], held, i == len(s.pieces)-1
}

func (s *segments) isSealedFar(position int64) bool {
	p, _, isLast := s.pieceWith(position, 0)
	return !isLast && s.archive.holds(p.name)
}

func (s *segments) hasFileAt(position int64) bool {
	p, _, _ := s.pieceWith(position, 0)
	return p.start == position
}

// insert renames a file to be the piece from a position up to the bottom. It sets aside whatever else was there. The
// writer may go on meanwhile.
func (s *segments) insert(name string, start, bottom int64) error {
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	file, err := disk.OpenToRead(s.fs, name)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, p := range s.all() {
		if start <= p.start && p.start < bottom && slices.Contains(names, p.name) {
			s.forget(p.name)
			if err := discardUnlessIn(s.fs, p.name, file, p.start-start, noPause); err != nil {
				return err
			}
		}
	}
	added := pieceAt(start)
	if err := s.fs.Rename(name, added.name); err != nil {
		return err
	}
	defer s.forget(added.name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replace(start, bottom, added)
	return nil
}

// mend durably puts data in place of as many bytes, and sets those aside. Any goroutine may mend a sealed file.
func (s *segments) mend(data []byte, position int64) (err error) {
	for len(data) > 0 && err == nil {
		p, held, isLast := s.pieceWith(position, len(data))
		if isLast {
			err = disk.Mend(s.fs, p.name, s.last, data[:held], position-p.start)
		} else {
			err = s.mendSealed(p, data[:held], position-p.start)
		}
		data, position = data[held:], position+int64(held)
	}
	return err
}

func (s *segments) mendSealed(p piece, data []byte, at int64) error {
	lock := &s.changing
	if lock.Lock(); s.archive.holds(p.name) {
		lock.Unlock()
		lock = &s.mendingFar
		lock.Lock()
	} else if s.watched == p.name {
		s.watched = ""
	}
	defer lock.Unlock()
	defer s.forget(p.name)
	file, err := s.fs.Open(p.name)
	if err != nil {
		return err
	}
	defer file.Close()
	if end := at + int64(len(data)); file.Size() < end {
		if err := file.Truncate(end); err != nil {
			return err
		}
	}
	return disk.Mend(s.fs, p.name, file, data, at)
}

// truncate keeps so many bytes.
func (s *segments) truncate(size int64) error {
	if err := s.dropFilesFrom(size, disk.FS.Remove); err != nil || size == s.Size() {
		return err
	}
	return s.last.Truncate(size - s.tail.start)
}

// setAside is truncate for bytes that must not be destroyed. Whole files are renamed, so it copies one at most.
func (s *segments) setAside(size int64) error {
	if err := s.dropFilesFrom(size, disk.SetAside); err != nil {
		return err
	}
	if size < s.Size() {
		if err := disk.CopyAside(s.fs, s.tail.name, size-s.tail.start); err != nil {
			return err
		}
	}
	return s.truncate(size)
}

// dropFilesFrom does away with the later files that begin at or after a position. The last goes first, so that a crash
// leaves a shorter log, and not one with a hole.
func (s *segments) dropFilesFrom(position int64, drop func(disk.FS, string) error) error {
	s.watch("")
	for s.tail.start >= max(position, s.bottom+1) {
		name, drop := s.tail.name, drop
		if s.last.Size() == 0 { // A crash has come just after a cut, and nothing is damaged.
			drop = disk.FS.Remove
		}
		pieces := s.all()
		if err := s.endWith(pieces[len(pieces)-2]); err != nil {
			return err
		}
		if err := drop(s.fs, name); err != nil {
			return err
		}
	}
	return nil
}

func (s *segments) Close() error {
	s.shelf.Close()
	s.farShelf.Close()
	return s.last.Close()
}
