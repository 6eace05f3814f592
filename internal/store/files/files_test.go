package files

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Drafts and seat files travel to offline machines on USB sticks, whose file system usually has no hard links.
func TestAFileIsCreatedWhereThereAreNoHardLinks(t *testing.T) {
	onFAT := placeNew(func(from, to string) error { return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM} })
	path := filepath.Join(t.TempDir(), "draft.json")
	if err := write(path, []byte("first"), 0o644, onFAT); err != nil {
		t.Fatal(err)
	}
	if err := write(path, []byte("second"), 0o644, onFAT); !errors.Is(err, os.ErrExist) {
		t.Errorf("writing it again: %v", err)
	}
	if text, err := os.ReadFile(path); err != nil || string(text) != "first" {
		t.Errorf("it holds %q: %v", text, err)
	}
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Errorf("more is left than the file: %v", entries)
	}
}
