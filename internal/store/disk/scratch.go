package disk

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"slices"
)

// Scratch returns a view of a directory in which all changes stay in memory. A stranger's copy of a ledger is opened
// this way, since it may hold links to any file of the machine, and mending the ledger must not write through them. One
// goroutine at a time may change it.
func Scratch(dir FS) (FS, error) {
	names, err := dir.List()
	s := &scratch{dir, map[string]*scratchFile{}}
	for _, name := range names {
		s.files[name] = &scratchFile{original: name}
	}
	return s, err
}

type scratch struct {
	dir   FS
	files map[string]*scratchFile
}

// A scratchFile is the first bytes of a file in the real directory, and the writes that have been laid over them.
type scratchFile struct {
	original   string // empty if there is no such file
	measured   bool
	kept, size int64
	writes     []write // oldest first
}

type write struct {
	at   int64
	data []byte
}

func (s *scratch) Open(name string) (_ File, err error) {
	if s.files[name] == nil {
		s.files[name] = new(scratchFile)
	}
	h := &scratchHandle{scratchFile: s.files[name]}
	if h.original == "" {
		return h, nil
	}
	if h.real, err = s.dir.Open(h.original); err != nil {
		return nil, err
	}
	if !h.measured {
		h.measured, h.kept, h.size = true, h.real.Size(), h.real.Size()
	}
	return h, nil
}

func (s *scratch) List() ([]string, error) { return slices.Sorted(maps.Keys(s.files)), nil }

// Room says that there is none, so that the ledger makes no optional files, which here would take memory.
func (s *scratch) Room() int64 { return 0 }

func (s *scratch) Rename(from, to string) error {
	file := s.files[from]
	if err := s.Remove(from); err != nil {
		return err
	}
	s.files[to] = file
	return nil
}

func (s *scratch) Remove(name string) error {
	if s.files[name] == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	delete(s.files, name)
	return nil
}

type scratchHandle struct {
	*scratchFile
	real File // nil if there is no original
}

func (h *scratchHandle) ReadAt(p []byte, off int64) (int, error) {
	if off >= h.size {
		return 0, io.EOF
	}
	part := p[:min(int64(len(p)), h.size-off)]
	clear(part)
	if off < h.kept {
		if _, err := io.ReadFull(Salvage(h.real, off, h.kept), part[:min(int64(len(part)), h.kept-off)]); err != nil {
			return 0, err
		}
	}
	for _, w := range h.writes {
		if from := max(off, w.at); from < min(off+int64(len(part)), w.at+int64(len(w.data))) {
			copy(part[from-off:], w.data[from-w.at:])
		}
	}
	if len(part) < len(p) {
		return len(part), io.EOF
	}
	return len(p), nil
}

func (h *scratchHandle) Close() error {
	if h.real == nil {
		return nil
	}
	return h.real.Close()
}

func (f *scratchFile) Size() int64              { return f.size }
func (f *scratchFile) Reload(int64) error       { return nil }
func (f *scratchFile) Sync() error              { return nil }
func (f *scratchFile) Append(data []byte) error { return f.Overwrite(data, f.size) }

func (f *scratchFile) Overwrite(data []byte, at int64) error {
	f.writes, f.size = append(f.writes, write{at, bytes.Clone(data)}), max(f.size, at+int64(len(data)))
	return nil
}

func (f *scratchFile) Truncate(size int64) error {
	f.kept, f.size = min(f.kept, size), size
	for i, w := range f.writes {
		f.writes[i].data = w.data[:min(int64(len(w.data)), max(0, size-w.at))]
	}
	return nil
}
