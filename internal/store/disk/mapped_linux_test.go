package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A server keeps only so many descriptors from its clients, and the images of a few shards would take them all.
func TestAMappedFileNeedsNoDescriptorAndFailsWithAnError(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("0123456789"), 20_000)
	err := os.WriteFile(path, data, 0o600)
	f, openErr := ReadOnly(filepath.Dir(path)).Open("file")
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	m := Mapped(f)
	defer m.Close()
	if _, err := f.ReadAt(make([]byte, 1), 0); !errors.Is(err, os.ErrClosed) {
		t.Error("the descriptor is still open")
	}
	bufs := [][]byte{make([]byte, 100), make([]byte, 2*longRead)}
	for _, buf := range bufs {
		if _, err := m.ReadAt(buf, 100_003); err != nil || !bytes.HasPrefix(data[100_003:], buf) {
			t.Errorf("%d bytes are read wrongly (%v)", len(buf), err)
		}
	}
	if err := os.Truncate(path, 0); err != nil {
		t.Fatal(err)
	}
	for _, buf := range bufs {
		if n, err := m.ReadAt(buf, 100_003); n > 0 || !Unreadable(err) {
			t.Errorf("%d bytes are read from a file that has been cut short (%v)", n, err)
		}
	}
}
