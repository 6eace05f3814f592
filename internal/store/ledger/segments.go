package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/ark-registry/ark/internal/store/disk"
)

const (
	// laterFiles begins the name of every file of pages but the first. The rest is the position of its first byte.
	laterFiles = logFile + "-"
	// mostOpenSegments bounds the files of pages that are open at once. It is well within the file descriptors that a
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
	fs    disk.FS
	shelf *disk.Shelf // keeps open the files but the last

	mu     sync.RWMutex // is held over a read of the last, and by the writer only to replace these two
	pieces []piece
	last   disk.File

	// bottom is the position of the log's floor. A file begins there, even if it is empty. The files before it are not
	// the log's yet, and may hold anything.
	bottom int64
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
	s.shelf = disk.NewShelf(mostOpenSegments, func(name string) (disk.Reader, error) {
		return disk.OpenToRead(dir, name)
	})
	s.last, err = dir.Open(s.tail().name)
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

func (s *segments) tail() piece { return s.pieces[len(s.pieces)-1] }

// find returns the index of the piece that holds a position, and how many of some bytes from there on it holds.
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
	return s.tail().start + s.last.Size()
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
	return s.last.ReadAt(buf, position-s.tail().start)
}

func (s *segments) readSealed(p piece, buf []byte, position int64) (n int, err error) {
	opening := s.shelf.With(p.name, func(file disk.Reader) { n, err = file.ReadAt(buf, position-p.start) })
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
func (s *segments) reload(from int64) error { return s.last.Reload(max(0, from-s.tail().start)) }

// cut seals the last file, unless it is empty, and begins another. A crash leaves the same bytes at the same positions.
func (s *segments) cut() error {
	if s.last.Size() == 0 {
		return nil
	}
	if err := s.sync(); err != nil {
		return err
	}
	return s.endWith(append(s.pieces, pieceAt(s.Size())))
}

// endWith replaces the pieces by a list that has another last one.
func (s *segments) endWith(pieces []piece) error {
	name := pieces[len(pieces)-1].name
	file, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.last
	s.pieces, s.last = pieces, file
	s.shelf.Drop(name)
	return old.Close()
}

// standAt moves the log's bottom to a position. If no file begins there, it sets aside the files after it, and begins
// one.
func (s *segments) standAt(bottom int64) error {
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	pieces := piecesIn(names)
	for _, p := range pieces {
		s.shelf.Drop(p.name) // It may be the archive's by now.
	}
	if err := s.endWith(pieces); err != nil {
		return err
	}
	if !slices.Contains(pieces, pieceAt(bottom)) {
		if err := s.dropFilesFrom(bottom, disk.SetAside); err != nil {
			return err
		}
		err = s.endWith(append(s.pieces, pieceAt(bottom)))
	}
	s.bottom = bottom
	return err
}

func (s *segments) hasFileAt(position int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i, _ := s.find(position, 0)
	return s.pieces[i].start == position
}

// insert renames a file to be the piece from a position up to the bottom, and sets aside whatever was there.
func (s *segments) insert(name string, start int64) error {
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	isReplaced := func(p piece) bool { return start <= p.start && p.start < s.bottom }
	for _, p := range s.pieces {
		if isReplaced(p) && slices.Contains(names, p.name) {
			if err := discard(s.fs, p.name); err != nil {
				return err
			}
		}
	}
	added := pieceAt(start)
	if err := s.fs.Rename(name, added.name); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pieces = slices.DeleteFunc(slices.Clone(s.pieces), isReplaced)
	at := sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].start > start })
	s.pieces = slices.Insert(s.pieces, at, added)
	s.shelf.Drop(added.name)
	return nil
}

// mend durably puts data in place of as many bytes, and sets those aside.
func (s *segments) mend(data []byte, position int64) error {
	for len(data) > 0 {
		i, held := s.find(position, len(data))
		if err := s.mendPiece(s.pieces[i], data[:held], position-s.pieces[i].start); err != nil {
			return err
		}
		data, position = data[held:], position+int64(held)
	}
	return nil
}

func (s *segments) mendPiece(p piece, data []byte, at int64) error {
	if p == s.tail() {
		return disk.Mend(s.fs, p.name, s.last, data, at)
	}
	defer s.shelf.Drop(p.name)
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
	return s.last.Truncate(size - s.tail().start)
}

// setAside is truncate for bytes that must not be destroyed. Whole files are renamed, so it copies one at most.
func (s *segments) setAside(size int64) error {
	if err := s.dropFilesFrom(size, disk.SetAside); err != nil {
		return err
	}
	if size < s.Size() {
		if err := disk.CopyAside(s.fs, s.tail().name, size-s.tail().start); err != nil {
			return err
		}
	}
	return s.truncate(size)
}

// dropFilesFrom does away with the later files that begin at or after a position. The last goes first, so that a crash
// leaves a shorter log, and not one with a hole.
func (s *segments) dropFilesFrom(position int64, drop func(disk.FS, string) error) error {
	for s.tail().start >= max(position, s.bottom+1) {
		name, drop := s.tail().name, drop
		if s.last.Size() == 0 { // A crash has come just after a cut, and nothing is damaged.
			drop = disk.FS.Remove
		}
		if err := s.endWith(slices.Clip(s.pieces[:len(s.pieces)-1])); err != nil {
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
	return s.last.Close()
}
