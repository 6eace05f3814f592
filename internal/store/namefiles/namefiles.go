// Package namefiles keeps an owner's small files about each name, such as a signed record that has no outcome yet, for any number of
// processes that share a directory.
//
// A file is either loose or packed, as an object of git is. A loose file is DIR/NAME/FILE, which a person can read and hand on, and which
// costs two syncs and a block of the disk. Packed files are in one database in DIR/packed, where all the writes that wait
// at one moment share a commit. A Store writes in one form and reads both. A loose file hides a packed one, and so is removed after a
// packed one has replaced it.
package namefiles

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A Form is the way in which a Store writes.
type Form int

const (
	Loose  Form = iota // for a command that writes to one name
	Packed             // for a program that writes to thousands
)

// A Store is safe for concurrent use.
type Store struct {
	dir  string
	form Form
	pack pack

	mu     sync.Mutex
	staged map[string]edits // by name

	preloaded atomic.Pointer[preload]
}

// edits are new contents for some of a name's files. Nil removes a file.
type edits map[string][]byte

// New returns the Store of a directory. It creates nothing until something is written or locked.
func New(dir string, form Form) *Store {
	s := &Store{dir: dir, form: form, staged: map[string]edits{}}
	s.pack.dir, s.pack.locks = filepath.Join(dir, "packed"), &locks{dir: filepath.Join(dir, "locks")}
	s.pack.readers = make(chan struct{}, maxReaders)
	return s
}

// Close lets go of the database at once, which otherwise happens a moment after its last use. It commits nothing.
func (s *Store) Close() { s.pack.release() }

// Form returns the form in which the Store writes.
func (s *Store) Form() Form { return s.form }

// deviceName matches the names that Windows takes for devices, whatever follows the dot.
var deviceName = regexp.MustCompile(`^(con|prn|aux|nul|com[0-9]|lpt[0-9])\.`)

// FileName returns how a name is spelt at the start of a file's name. That is _con.ark for con.ark on every system, so that a
// directory can move between them.
func FileName(name string) string {
	if strings.IndexByte(name, '.') <= len("com1") && deviceName.MatchString(name) {
		return "_" + name
	}
	return name
}

// Path returns where a file is if it is loose.
func (s *Store) Path(name, file string) string { return filepath.Join(s.dir, FileName(name), file) }

// Read returns a file, or an error that matches fs.ErrNotExist.
func (s *Store) Read(name, file string) (data []byte, err error) {
	s.mu.Lock()
	data, isKnown := s.staged[name][file]
	s.mu.Unlock()
	if !isKnown {
		data, isKnown = s.preloaded.Load().find(name, file)
	}
	if !isKnown {
		if data, err = files.Read(s.Path(name, file), files.MaxCertificates); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
		data, err = s.pack.read(name, file)
	}
	if data == nil && err == nil {
		err = fs.ErrNotExist
	}
	return data, err
}

// Write replaces a file, so that it outlasts a power cut. It also commits what has been staged for the name.
func (s *Store) Write(name, file string, data []byte) error {
	if err := s.Stage(name, file, data); err != nil {
		return err
	}
	return s.Commit(name)
}

// Remove is Write for a file that is to be gone.
func (s *Store) Remove(name, file string) error { return s.Write(name, file, nil) }

// Stage replaces a file, or removes it if data is nil. A Loose store does that at once. A Packed store shows the change only to its own
// Read until the name's next Commit, which then makes all of the name's changes in one transaction.
func (s *Store) Stage(name, file string, data []byte) error {
	switch {
	case s.form == Packed:
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.staged[name] == nil {
			s.staged[name] = edits{}
		}
		s.staged[name][file] = data
		return nil
	case data != nil:
		return files.Replace(s.Path(name, file), data, 0o644)
	}
	hidden, err := s.pack.read(name, file)
	if hidden != nil {
		err = s.pack.commit(packedFile{key: name + "/" + file})
	}
	if err != nil {
		return err
	}
	return files.Remove(s.Path(name, file))
}

// Loosen makes a file loose, so that a person can be told its path, and can remove it.
func (s *Store) Loosen(name, file string) error {
	data, err := s.pack.read(name, file)
	if data == nil {
		return err
	}
	if err := files.Create(s.Path(name, file), data, 0o644); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.pack.commit(packedFile{key: name + "/" + file})
}

// removing bounds the threads that wait for the disk to remove loose files.
var removing = make(chan struct{}, 64)

// Commit makes what has been staged for some names outlast a power cut. After an error nothing is staged for them any more.
func (s *Store) Commit(names ...string) error {
	var err error
	for some := range slices.Chunk(names, maxCommitted) {
		err = errors.Join(err, s.commit(some))
	}
	return err
}

// maxCommitted bounds the names of one transaction, which other processes would otherwise take for a stall.
const maxCommitted = 100_000

func (s *Store) commit(names []string) error {
	changes := make([]packedFile, 0, len(names))
	for _, name := range names {
		for file, data := range s.unstage(name) {
			changes = append(changes, packedFile{key: name + "/" + file, data: data})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if err := s.pack.commit(changes...); err != nil {
		return err
	}
	errs, mayBeLoose := make([]error, len(changes)), s.mayBeLoose(len(names))
	parallel.For(len(changes), len(names) > 1, func(i int) {
		if name, file, _ := strings.Cut(changes[i].key, "/"); mayBeLoose(name) {
			removing <- struct{}{}
			defer func() { <-removing }()
			errs[i] = files.Remove(s.Path(name, file))
		}
	})
	return errors.Join(errs...)
}

func (s *Store) unstage(name string) edits {
	s.mu.Lock()
	defer s.mu.Unlock()
	staged := s.staged[name]
	delete(s.staged, name)
	return staged
}

// Files returns, in order, those of a name's committed files that match any of some patterns of path.Match.
func (s *Store) Files(name string, patterns ...string) ([]string, error) {
	found, err := s.looseFiles(name, patterns)
	err = errors.Join(err, s.pack.list(name+"/", func(_, file string) {
		if matches(patterns, file) {
			found = append(found, file)
		}
	}))
	slices.Sort(found)
	return slices.Compact(found), err
}

// Scan is Files for every name that has such a file.
func (s *Store) Scan(patterns ...string) (map[string][]string, error) {
	entries, err := os.ReadDir(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".ark") && !entry.Type().IsRegular() {
			names = append(names, strings.TrimPrefix(entry.Name(), "_"))
		} else if entry.Name() == record.RosterName {
			names = append(names, record.RosterName)
		}
	}
	loose, errs := make([][]string, len(names)), make([]error, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) { loose[i], errs[i] = s.looseFiles(names[i], patterns) })
	found := map[string][]string{}
	for i, name := range names {
		if len(loose[i]) > 0 {
			found[name] = loose[i]
		}
	}
	return found, errors.Join(errors.Join(errs...), s.pack.list("", func(name, file string) {
		if !matches(patterns, file) {
			return
		}
		if i, isLoose := slices.BinarySearch(found[name], file); !isLoose {
			found[name] = slices.Insert(found[name], i, file)
		}
	}))
}

func (s *Store) looseFiles(name string, patterns []string) (found []string, _ error) {
	entries, err := os.ReadDir(s.Path(name, ""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if matches(patterns, entry.Name()) {
			found = append(found, entry.Name())
		}
	}
	return found, err
}

func matches(patterns []string, file string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := path.Match(pattern, file)
		return matched
	})
}

// TryLock takes the sole right to a name among all processes, until unlock is called or the process ends. It returns nil if somebody
// else has it. Unlock drops whatever is still staged for the name, so that the next holder does not commit half of a step.
func (s *Store) TryLock(name string) (unlock func(), err error) {
	release, err := s.pack.locks.try(name)
	if release == nil {
		return nil, err
	}
	return func() { s.unstage(name); release() }, nil
}
