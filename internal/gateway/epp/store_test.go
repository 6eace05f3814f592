package epp

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestAStartOnAFullDiskEndsTheProcess(t *testing.T) {
	const variable = "ARK_TEST_FULL_STORE"
	if dir := os.Getenv(variable); dir != "" {
		_, err := openStore(fullDisk{vfs.Default}, dir, dir+"/copy")
		t.Fatal(err)
	}
	dir := t.TempDir()
	s, err := openStore(vfs.Default, dir, dir+"/copy")
	if err != nil || s.do(func(t *tx) error { t.post("The next start has to flush this.", nil); return nil }) != nil || s.close() != nil {
		t.Fatal("the store cannot be made: ", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"="+dir)
	if said, _ := child.CombinedOutput(); strings.Count(string(said), syscall.ENOSPC.Error()) != 1 {
		t.Errorf("the process says %.1000s", said)
	}
}
