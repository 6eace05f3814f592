package keyindex

import (
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot go on after a failed write of its manifest. Unless that ends the process, it repeats the flush for ever, even within Open.
// So a manifestGuard tells only the store of such a failure, which then gives the index up. The file is left as a crash would leave it.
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
