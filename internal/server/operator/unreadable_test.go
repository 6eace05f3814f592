package operator_test

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A badSector is a directory in which one byte of one file cannot be read, until the file is renamed or cut off before it, or its
// whole block is written anew.
type badSector struct {
	disk.FS
	name   string
	offset int64
}

func (b *badSector) Open(name string) (disk.File, error) {
	f, err := b.FS.Open(name)
	if err != nil || name != b.name {
		return f, err
	}
	return &badFile{f, b}, nil
}

func (b *badSector) Rename(from, to string) error {
	if from == b.name || to == b.name {
		b.name = ""
	}
	return b.FS.Rename(from, to)
}

type badFile struct {
	disk.File
	dir *badSector
}

func (f *badFile) ReadAt(p []byte, off int64) (int, error) {
	if f.dir.name != "" && off <= f.dir.offset && f.dir.offset < off+int64(len(p)) {
		return 0, &fs.PathError{Op: "read", Path: f.dir.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, off)
}

func (f *badFile) Overwrite(data []byte, at int64) error {
	const block = 4096
	switch bad, end := f.dir.offset/block*block, at+int64(len(data)); {
	case end <= bad || at >= bad+block:
	case at > bad || end < min(bad+block, f.Size()):
		return &fs.PathError{Op: "write", Path: f.dir.name, Err: syscall.EIO}
	default:
		f.dir.name = ""
	}
	return f.File.Overwrite(data, at)
}

func (f *badFile) Truncate(size int64) error {
	if size <= f.dir.offset {
		f.dir.name = ""
	}
	return f.File.Truncate(size)
}

// A disk that finds a sector damaged does not hand over wrong bytes, and nor do btrfs and ZFS: the read fails. An operator must
// set such a file aside as it would any damaged one, or it fails in the same way at every start.
func TestAFileThatCannotBeReadIsSetAsideLikeADamagedOne(t *testing.T) {
	for _, file := range []string{"ledger-pages", "ledger-checkpoint", "wal-0"} {
		t.Run(file, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
				if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), make([]byte, 2000), key); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * time.Second)
				c.Stop(3)
				names, _ := c.Disks[3][0].List()
				dir := &badSector{c.Disks[3][0], names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, file) })], 600}

				o, err := operator.New(operator.Config{Genesis: c.Genesis, Key: c.Keys[3], FS: dir, Listener: c.Listen(), Dial: c.Dial})
				if err == nil {
					ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
					defer stop()
					err = o.Run(ctx)
				}
				if err != nil {
					t.Fatalf("the operator does not start: %v", err)
				}
				if dir.name == "ledger-pages" {
					t.Error("the bad sector is still in use")
				}
			})
		})
	}
}
