package disk

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func open(t *testing.T, path string) *Dir {
	dir, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return dir
}

func TestOneProcessAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	first := open(t, path)
	if _, err := OpenDir(path); err == nil {
		t.Fatal("opened twice")
	}
	first.Close()
	open(t, path)
}

func TestAppendAfterTruncate(t *testing.T) {
	dir := open(t, t.TempDir())
	f, err := dir.Open("file")
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(f.Append([]byte("kept, torn")), f.Truncate(4), f.Append([]byte("!")), f.Sync(), f.Close())
	if data, _ := ReadFile(dir, "file"); err != nil || string(data) != "kept!" || f.Size() != 5 {
		t.Fatalf("%q of size %d, %v", data, f.Size(), err)
	}
}

func TestWriteFile(t *testing.T) {
	dir := open(t, t.TempDir())
	if data, err := ReadFile(dir, "absent"); data != nil || err != nil {
		t.Fatal(data, err)
	}
	err := errors.Join(WriteFile(dir, "file.new", []byte("left by a crash")), WriteFile(dir, "file", []byte("whole")))
	data, _ := ReadFile(dir, "file")
	if names, _ := dir.List(); err != nil || string(data) != "whole" || !slices.Equal(names, []string{"file"}) {
		t.Fatalf("%q among %v, %v", data, names, err)
	}
}

func TestAFileThatIsReplacedIsSyncedOnce(t *testing.T) {
	dir, syncs := open(t, t.TempDir()), 0
	dir.Synced = func(string, time.Duration) { syncs++ }
	if err := WriteFile(dir, "file", []byte("whole")); err != nil || syncs != 1 {
		t.Errorf("%d syncs, %v", syncs, err)
	}
}
