package keyindex

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStoreWhoseDiskFillsAsItOpensFailsAndCanBeOpenedAgain(t *testing.T) {
	for room, filled := int64(0), true; filled; room++ {
		disk := vfs.NewMem()
		must(openStoreOn(t.Context(), disk, "index")).close()
		var writes atomic.Int64
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		}))
		failed := make(chan bool, 1)
		go func() {
			s, err := openStoreOn(t.Context(), full, "index")
			if err == nil {
				err = s.sound.Err()
				s.close()
			}
			failed <- err != nil
		}()
		select {
		case filled = <-failed:
		case <-time.After(30 * time.Second):
			t.Fatalf("with room for %d writes it hangs", room)
		}
		if room == 0 && !filled {
			t.Fatal("a full disk gives no failure")
		}
		must(0, disk.RemoveAll("index"))
		must(openStoreOn(t.Context(), disk, "index")).close()
	}
}
