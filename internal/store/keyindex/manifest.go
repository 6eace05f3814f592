package keyindex

import (
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifestGuard hides failed writes of the manifest from Pebble, and tells the store instead, which then gives the
// index up. Pebble cannot go on after such a failure: unless it ends the process, it repeats the flush for ever, even
// within Open. The file is left as a crash would leave it.
type manifestGuard struct {
	vfs.FS
	fail func(error)
}

func (g manifestGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(filepath.Base(name), "MANIFEST") {
		return file, err
	}
	return &manifest{File: file, fail: g.fail}, nil
}

type manifest struct {
	vfs.File
	fail   func(error)
	failed bool
}

func (m *manifest) try(step func() error) {
	if m.failed {
		return
	}
	if err := step(); err != nil {
		m.failed = true
		m.fail(err)
	}
}

func (m *manifest) Write(data []byte) (int, error) {
	m.try(func() error { _, err := m.File.Write(data); return err })
	return len(data), nil
}

func (m *manifest) Sync() error {
	m.try(m.File.Sync)
	return nil
}
