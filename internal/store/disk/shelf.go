package disk

import (
	"sync"
	"sync/atomic"
)

// OpenToRead opens a file that exists and has been synced. In a real directory that takes none of the syncs of Open.
func OpenToRead(dir FS, name string) (File, error) {
	if d, ok := dir.(interface{ OpenToRead(string) (File, error) }); ok {
		return d.OpenToRead(name)
	}
	return dir.Open(name)
}

// OpenToRead is what the function of that name does in a real directory.
func (d *Dir) OpenToRead(name string) (File, error) { return ReadOnly(d.String()).Open(name) }

// A Shelf lets any number of files be read, although a process may have only so many open or mapped. It opens each
// when that is wanted, and keeps some for next time. It is safe for concurrent use.
type Shelf struct {
	open func(name string) (Reader, error)

	mu    sync.RWMutex
	most  int
	files map[string]*shelved
}

type shelved struct {
	Reader
	users atomic.Int32 // the shelf is one while it keeps the file, and the last closes it
}

func (f *shelved) release() {
	if f.users.Add(-1) == 0 {
		f.Close() // It has only been read.
	}
}

// NewShelf returns a shelf that keeps so many files open.
func NewShelf(most int, open func(name string) (Reader, error)) *Shelf {
	return &Shelf{open: open, most: most, files: map[string]*shelved{}}
}

// With calls use with the named file, unless that cannot be opened.
func (s *Shelf) With(name string, use func(Reader)) error {
	s.mu.RLock()
	f := s.files[name]
	if f != nil {
		f.users.Add(1)
	}
	s.mu.RUnlock()
	if f == nil {
		opened, err := s.open(name)
		if err != nil {
			return err
		}
		f = &shelved{Reader: opened}
		f.users.Add(1)
		s.keep(name, f)
	}
	defer f.release()
	use(f.Reader)
	return nil
}

func (s *Shelf) keep(name string, f *shelved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.most == 0 || s.files[name] != nil {
		return
	}
	for other := range s.files { // Evict any file. The map's order is random, and so are the reads.
		if len(s.files) < s.most {
			break
		}
		s.drop(other)
	}
	f.users.Add(1)
	s.files[name] = f
}

// Drop is for a file that has been removed or replaced. Its next reader opens it again.
func (s *Shelf) Drop(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(name)
}

func (s *Shelf) drop(name string) {
	if f := s.files[name]; f != nil {
		delete(s.files, name)
		f.release()
	}
}

// Close closes the files as their readers finish. A later reader opens and closes its own.
func (s *Shelf) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.most = 0
	for name := range s.files {
		s.drop(name)
	}
}
