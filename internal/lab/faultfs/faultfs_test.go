package faultfs

import (
	"io"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
)

func holds(t *testing.T, fs disk.FS, want string) {
	t.Helper()
	if data, err := disk.ReadFile(fs, "f"); err != nil || string(data) != want {
		t.Fatalf("holds %q (%v), wanted %q", data, err, want)
	}
}

func halfSynced(t *testing.T, fs disk.FS) disk.File {
	f, _ := fs.Open("f")
	f.Append([]byte("safe"))
	f.Sync()
	f.Append([]byte("lost"))
	for from := range 8 {
		buf := make([]byte, 9)
		if n, err := f.ReadAt(buf, int64(from)); err != io.EOF || string(buf[:n]) != "safelost"[from:] || f.Size() != 8 {
			t.Fatalf("read %q from %d: %v", buf[:n], from, err)
		}
	}
	return f
}

func TestVolatileWritesNothingBeforeSync(t *testing.T) {
	under := NewMemory()
	f := halfSynced(t, Volatile(under))
	holds(t, under, "safe")
	f.Truncate(6)
	holds(t, under, "safelo")
}

func TestCrashDropsUnsyncedBytesAndSparesClones(t *testing.T) {
	fs := NewMemory()
	before := halfSynced(t, fs)
	clone := fs.Clone()
	fs.Crash(nil)
	if before.Append([]byte("x")) == nil {
		t.Fatal("a file outlived the crash")
	}
	after, _ := fs.Open("f")
	after.Append([]byte("new"))
	holds(t, fs, "safenew")
	holds(t, clone, "safelost")
}
