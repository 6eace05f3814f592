package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/ark-registry/ark/internal/store/disk"
)

// ErrInjected is the failure that FailStep arranges.
var ErrInjected = errors.New("injected disk failure")

// A Failure is one of the two ways in which a step can fail.
type Failure bool

const (
	Lost Failure = false // the step had no effect. As in Linux, no later Sync stores the bytes of a lost one
	Kept Failure = true  // it had its full effect, and was reported as failed all the same
)

// A Memory is a directory in memory, with faults to order. It is safe for concurrent use.
//
// A step is anything that changes it: creating, renaming or removing a file, Append, Sync, Truncate or Overwrite.
type Memory struct {
	mu       sync.RWMutex
	files    map[string]*inode
	life     int // counts crashes, which end the handles of the life before
	capacity int64
	steps    int
	failAt   int
	failure  Failure
	hung     chan struct{} // is closed when syncs may go on
}

type inode struct {
	data   []byte // never overwritten in place, so clones share it
	synced int
	// unstored are the parts of data whose Sync was lost. They can be read until a crash or a Reload, and are blank from then on.
	unstored []span
}

type span struct{ from, to int }

// dropUnstored blanks the unstored bytes between two offsets, and forgets those beyond.
func (n *inode) dropUnstored(from, to int) {
	var before []span
	for _, s := range n.unstored {
		if max(s.from, from) < min(s.to, to) {
			n.data = slices.Clone(n.data)
			clear(n.data[max(s.from, from):min(s.to, to)])
		}
		if s.from < from {
			before = append(before, span{s.from, min(s.to, from)})
		}
	}
	n.unstored = before
}

// Hang has every Sync wait, until the function that it returns is called.
func (m *Memory) Hang() (resume func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	hung := make(chan struct{})
	m.hung = hung
	return func() { close(hung) }
}

// NewMemory returns an empty directory.
func NewMemory() *Memory { return &Memory{files: map[string]*inode{}} }

// Clone returns an independent copy of the files, with no failure arranged.
func (m *Memory) Clone() *Memory {
	m.mu.RLock()
	defer m.mu.RUnlock()
	clone := NewMemory()
	for name, node := range m.files {
		clone.files[name] = &inode{slices.Clip(node.data), node.synced, slices.Clone(node.unstored)}
	}
	return clone
}

// Crash cuts the power: open files stop working, and unsynced bytes are lost. If random is not nil, each file may keep
// the first part of them.
func (m *Memory) Crash(random *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.life++
	m.failAt = 0
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		node := m.files[name]
		node.dropUnstored(0, node.synced)
		if unsynced := len(node.data) - node.synced; random != nil && unsynced > 0 {
			node.synced += []int{0, unsynced, random.IntN(unsynced)}[random.IntN(3)]
		}
		node.data = slices.Clip(node.data[:node.synced])
	}
}

// FailStep makes the k-th step from now fail, counting from 1. Only that one does.
func (m *Memory) FailStep(k int, how Failure) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failAt, m.failure = m.steps+k, how
}

// Steps counts the steps so far.
func (m *Memory) Steps() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.steps
}

// SetCapacity makes the disk full at a total of this many bytes. Zero is no limit.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Used is the total size of the files.
func (m *Memory) Used() int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.used()
}

func (m *Memory) used() (total int64) {
	for _, node := range m.files {
		total += int64(len(node.data))
	}
	return total
}

// Flip inverts one byte of a file, and reports whether there is such a byte.
func (m *Memory) Flip(name string, offset int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.files[name]
	if node == nil || offset < 0 || offset >= int64(len(node.data)) {
		return false
	}
	node.data = slices.Clone(node.data)
	node.data[offset] ^= 0xff
	return true
}

// step makes one change, unless it is the one to be lost. The caller holds the lock.
func (m *Memory) step(change func() error) error {
	m.steps++
	if m.steps != m.failAt {
		return change()
	}
	if m.failure == Kept {
		return errors.Join(ErrInjected, change())
	}
	return ErrInjected
}

func (m *Memory) Open(name string) (disk.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[name] == nil {
		if err := m.step(func() error { m.files[name] = &inode{}; return nil }); err != nil {
			return nil, err
		}
	}
	node := m.files[name]
	node.synced = len(node.data) // as disk.Dir does
	return &memoryFile{dir: m, node: node, life: m.life}, nil
}

func (m *Memory) List() ([]string, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

func (m *Memory) Rename(from, to string) error {
	return m.unlink(from, func(node *inode) { m.files[to] = node })
}

func (m *Memory) Remove(name string) error { return m.unlink(name, func(*inode) {}) }

func (m *Memory) unlink(name string, then func(*inode)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.step(func() error {
		node := m.files[name]
		if node == nil {
			return &fs.PathError{Op: "unlink", Path: name, Err: fs.ErrNotExist}
		}
		delete(m.files, name)
		then(node)
		return nil
	})
}

type memoryFile struct {
	dir  *Memory
	node *inode
	life int // -1 once closed
}

func (f *memoryFile) step(change func() error) error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	if f.life != f.dir.life {
		return fs.ErrClosed
	}
	return f.dir.step(change)
}

func (f *memoryFile) Append(data []byte) error {
	return f.step(func() (err error) {
		if f.dir.capacity > 0 {
			if room := max(0, f.dir.capacity-f.dir.used()); room < int64(len(data)) {
				data, err = data[:room], syscall.ENOSPC
			}
		}
		f.node.data = append(f.node.data, data...)
		return err
	})
}

func (f *memoryFile) Sync() error {
	f.dir.mu.RLock()
	hung := f.dir.hung
	if f.dir.mu.RUnlock(); hung != nil {
		<-hung
	}
	err := f.step(func() error { f.node.synced = len(f.node.data); return nil })
	if err == ErrInjected {
		f.dir.mu.Lock()
		defer f.dir.mu.Unlock()
		f.node.unstored = append(f.node.unstored, span{f.node.synced, len(f.node.data)})
	}
	return err
}

func (f *memoryFile) Reload(from int64) error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	f.node.dropUnstored(int(from), len(f.node.data))
	return nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.step(func() error {
		f.node.dropUnstored(int(size), int(size))
		kept := slices.Clip(f.node.data[:min(size, int64(len(f.node.data)))])
		f.node.data, f.node.synced = append(kept, make([]byte, int(size)-len(kept))...), int(size)
		return nil
	})
}

func (f *memoryFile) Overwrite(data []byte, at int64) error {
	return f.step(func() error {
		f.node.data, f.node.synced = slices.Clone(f.node.data), len(f.node.data)
		copy(f.node.data[at:], data)
		return nil
	})
}

func (f *memoryFile) ReadAt(p []byte, off int64) (n int, err error) {
	f.dir.mu.RLock()
	defer f.dir.mu.RUnlock()
	if f.life != f.dir.life {
		return 0, fs.ErrClosed
	}
	if off < int64(len(f.node.data)) {
		n = copy(p, f.node.data[off:])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) Size() int64 {
	f.dir.mu.RLock()
	defer f.dir.mu.RUnlock()
	return int64(len(f.node.data))
}

func (f *memoryFile) Close() error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	f.life = -1
	return nil
}
