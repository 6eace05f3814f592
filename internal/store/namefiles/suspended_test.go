package namefiles_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"go.etcd.io/bbolt"

	"github.com/ark-registry/ark/internal/store/namefiles"
)

func TestAHomeCanBeReadWhileAWriterIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		writer := open(t, dir, namefiles.Packed)
		must(0, writer.Write("a.ark", "note", []byte("x")))
		writer.Close()
		suspended := must(bbolt.Open(filepath.Join(dir, "packed", "files.db"), 0, nil)) // It stands for a lease that never ends.
		defer suspended.Close()
		if _, err := open(t, dir, namefiles.Loose).Read("a.ark", "note"); err != nil {
			t.Error(err)
		}
	})
}
