package files

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"syscall"
	"testing"
)

// A command locks a directory by its inode, so one that another command has made must never be replaced, even while it is empty.
func TestCommandsThatMakeOneDirectoryAtOnceAllGetTheSame(t *testing.T) {
	parent, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer parent.Close()
	owner := &syscall.Stat_t{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}
	for round := range 500 {
		name := strconv.Itoa(round)
		var got [4]os.FileInfo
		var commands sync.WaitGroup
		for i := range got {
			commands.Go(func() {
				made := makeDirFor(owner, parent, name)
				info, err := parent.Stat(name)
				if got[i] = info; made != nil || err != nil {
					t.Error(errors.Join(made, err))
				}
			})
		}
		commands.Wait()
		for _, info := range got {
			if !os.SameFile(info, got[0]) {
				t.Fatalf("in round %d the directory was replaced", round)
			}
		}
	}
}
