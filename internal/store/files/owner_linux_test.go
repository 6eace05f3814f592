package files

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	const user, group = 12345, 23456
	path := filepath.Join(t.TempDir(), "key")
	if err := Create(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(path, user, group); err != nil {
		t.Skipf("only root can give a file away: %v", err)
	}
	var file syscall.Stat_t
	if err := errors.Join(Replace(path, []byte("new"), 0o600), syscall.Stat(path, &file)); err != nil || file.Uid != user || file.Gid != group {
		t.Errorf("the file belongs to %d:%d (%v)", file.Uid, file.Gid, err)
	}
}
