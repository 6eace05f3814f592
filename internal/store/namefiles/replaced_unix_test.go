//go:build unix

package namefiles

import (
	"path/filepath"
	"syscall"
	"testing"
)

// On NFS and outside Linux, root puts a new directory in place by a plain rename, which replaces one that is empty.
func TestNoRenameReplacesADirectoryThatHoldsALock(t *testing.T) {
	l := &locks{dir: filepath.Join(t.TempDir(), "locks")}
	unlock, err := l.try("shop.ark")
	if unlock == nil {
		t.Fatal(err)
	}
	defer unlock()
	for _, dir := range []string{l.dir, filepath.Dir(l.dir)} {
		if err := syscall.Rename(t.TempDir(), dir); err == nil {
			t.Errorf("%s has been replaced", dir)
		}
	}
}
