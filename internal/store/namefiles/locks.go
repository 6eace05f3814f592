package namefiles

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/store/files"
)

// A name's lock is the system's lock on one byte of an empty file, which the name's hash picks. So it ends with its process, and ten
// thousand locks need neither ten thousand files nor as many descriptors.

// lockFiles is how many files the locks are spread over, since the system searches each file's locks one by one.
const lockFiles = 64

// locks are the locks of one directory.
type locks struct {
	dir string

	mu       sync.Mutex
	resolved string // dir, once it exists, as every Store of this process spells it
}

// A lockFile is shared by the whole process. POSIX gives a lock to a process, and ends it when any descriptor of its file is closed.
type lockFile struct {
	mu   sync.Mutex
	file *os.File // open while a lock is held
	held map[int64]bool
}

var lockFilesByPath sync.Map

func (l *locks) resolve() (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.resolved != "" {
		return l.resolved, nil
	}
	dir, err := filepath.Abs(l.dir)
	if err == nil {
		err = files.MakeDir(dir)
	}
	if err == nil {
		l.resolved, err = filepath.EvalSymlinks(dir)
	}
	return l.resolved, err
}

// try takes a lock without waiting. It returns nil if somebody else has it.
func (l *locks) try(name string) (unlock func(), _ error) {
	dir, err := l.resolve()
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256([]byte(name))
	path, offset := filepath.Join(dir, strconv.Itoa(int(hash[8]%lockFiles))), int64(binary.BigEndian.Uint64(hash[:])>>2)
	shared, _ := lockFilesByPath.LoadOrStore(path, &lockFile{held: map[int64]bool{}})
	f := shared.(*lockFile)
	if taken, err := f.take(path, offset); !taken {
		return nil, err
	}
	return func() { f.release(offset) }, nil
}

// await is try for a lock that its caller can do without. It waits for so long at most, and unlock may be called in any case.
func (l *locks) await(name string, wait time.Duration) (unlock func(), isHeld bool) {
	for deadline := time.Now().Add(wait); ; time.Sleep(pollInterval) {
		if unlock, err := l.try(name); unlock != nil {
			return unlock, true
		} else if err != nil || !time.Now().Before(deadline) {
			return func() {}, false
		}
	}
}

func (f *lockFile) take(path string, offset int64) (taken bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held[offset] {
		return false, nil
	}
	if len(f.held) == 0 {
		if err := files.CreateFrom(path, giveToDirsOwner, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
			return false, err
		}
		if f.file, err = openExisting(path, os.O_RDWR, 0); err != nil {
			return false, err
		}
	}
	if taken, err = lockByte(f.file, offset); taken {
		f.held[offset] = true
	} else if err != nil {
		err = &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	f.closeIfUnused()
	return taken, err
}

func (f *lockFile) release(offset int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	unlockByte(f.file, offset)
	delete(f.held, offset)
	f.closeIfUnused()
}

func (f *lockFile) closeIfUnused() {
	if len(f.held) == 0 {
		_ = f.file.Close() // Nothing was written to it.
	}
}
