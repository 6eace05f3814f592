// Package heard remembers, on a reader's disk, the changes of roster that it has heard of. A reader that forgot them would trust
// retired keys again. Any number of processes may share one directory.
package heard

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// ErrDamaged is wrapped by the error for a file that does not parse or verify. Such a file is not passed over, since it may be all that
// tells of a retired key.
var ErrDamaged = errors.New("is damaged")

// DefaultRoot returns the directory that a user's programs share, or "" if the process has no home.
func DefaultRoot() string {
	if root := os.Getenv("ARK_HOME"); root != "" {
		return root
	}
	user, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(user, ".ark")
}

// Dir returns the directory under root that belongs to one registry.
func Dir(root string, registry record.Digest) string {
	return filepath.Join(root, registry.String()[:16])
}

// CheckWritable returns why changes could not be stored under root, or nil if they could. It leaves nothing behind, not
// even a directory.
func CheckWritable(root string, registry record.Digest) error {
	dir := Dir(root, registry)
	for _, err := os.Lstat(dir); errors.Is(err, os.ErrNotExist) && dir != filepath.Dir(dir); _, err = os.Lstat(dir) {
		dir = filepath.Dir(dir)
	}
	probe, err := os.CreateTemp(dir, ".ark-probe.*")
	if err != nil {
		return &os.PathError{Op: "write to", Path: dir, Err: errors.Unwrap(err)}
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// A Memory is what a directory held at one moment.
type Memory struct {
	verifier *cert.Verifier
	dir      string
	read     []string
}

// Recall moves v on through all the changes that are remembered under root. If they show a fork, the error is cert.ErrForked.
func Recall(root string, v *cert.Verifier) (*Memory, error) {
	m := &Memory{verifier: v, dir: Dir(root, v.ID())}
	// Another process may store a new file and remove these before they are read, so the list is taken until it stays the same.
	for {
		listed, err := m.list()
		if err != nil || slices.Equal(listed, m.read) {
			return m, err
		}
		for _, path := range listed {
			if err := m.recall(path); err != nil && !errors.Is(err, os.ErrNotExist) {
				return m, err
			}
		}
		m.read = listed
	}
}

// ownFile matches the names that Add gives, and the one fixed name of the first format.
var ownFile = regexp.MustCompile(`^(heard-[A-Z2-7]{26,}\.)?rosters$`)

// list returns the files of changes. There is one, unless processes have raced.
func (m *Memory) list() (paths []string, _ error) {
	entries, err := os.ReadDir(m.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if ownFile.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(m.dir, entry.Name()))
		}
	}
	return paths, nil
}

func (m *Memory) recall(path string) error {
	text, err := files.Read(path, files.MaxCertificates)
	if err != nil {
		return err
	}
	var file cert.File
	if err = file.UnmarshalText(text); err == nil {
		err = m.verifier.Recall(file.Changes...)
	}
	switch {
	case err == nil || errors.Is(err, cert.ErrForked):
		return err
	case errors.Is(err, record.ErrUnsupported):
		return fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Errorf("%s %w: %w", path, ErrDamaged, err)
}

// Add stores what a reader has heard, if that is news, and calls announce just before. Another process may have stored a newer roster
// meanwhile, or another branch, so the two are weighed as two servers' lists would be. A fork is stored, and gives cert.ErrForked.
//
// A process can be paused at any point. If it then replaced a file, it could erase a newer roster that another had stored meanwhile,
// and if it held a lock, no other could follow a change. So it writes a file of a new name, and removes only what that includes.
func (m *Memory) Add(heard []*cert.Certified, announce func()) error {
	v, newest := m.verifier, m.verifier.Roster()
	if err := v.Recall(heard...); v.Forked() == nil && (err != nil || v.Roster() == newest) {
		return err
	}
	announce()
	text, err := (&cert.File{Changes: v.Heard()}).MarshalText()
	if err == nil {
		err = files.Create(filepath.Join(m.dir, "heard-"+rand.Text()+".rosters"), text, 0o644)
	}
	if err == nil {
		for _, path := range m.read {
			_ = os.Remove(path) // A file that stays is only read in vain.
		}
	}
	return cmp.Or(err, v.Forked())
}
