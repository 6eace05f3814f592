//go:build unix

package disk_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
)

// A pipe stands for a device too, which only root can make. To open it for reading would wait for ever.
func TestOnlyRegularFilesAreOpened(t *testing.T) {
	path := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(path, "rosters"), 0o600); err != nil {
		t.Skip(err)
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	for _, fs := range []disk.FS{dir, disk.ReadOnly(path)} {
		if _, err := fs.Open("rosters"); err == nil || !strings.Contains(err.Error(), "not a regular file") {
			t.Fatalf("%T: %v", fs, err)
		}
	}
}
