package namefiles

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
)

// A generation is one copy of the database.
//
// A process that is suspended, as by Ctrl-Z, keeps its lock on the database, and nobody can take that away. So the
// others abandon the file: they mark it, and go on in a copy. The first generation with no mark is the database. Marks
// are empty files, and are never removed, so a process that wakes after any time can tell that it has been left behind.
//
// A transaction begins only if its file has no mark, and a write counts only if there is none afterwards either. A copy
// begins after the mark, so it has every write that counts. The sleeper may wake and finish one transaction during the
// copy. That leaves the copy whole, since bbolt overwrites no page of the transaction before, and writes the header
// last, which the copy reads first.
type generation struct {
	dir    string
	number int
}

var errAbandoned = errors.New("other programs keep moving it to a new file")

func (g generation) path() string {
	if g.number == 0 {
		return filepath.Join(g.dir, "files.db")
	}
	return filepath.Join(g.dir, fmt.Sprintf("files-%d.db", g.number))
}

func (g generation) mark() string { return g.path() + ".abandoned" }

// check returns errAbandoned if the generation has a mark.
func (g generation) check() error {
	_, err := os.Lstat(g.mark())
	if err == nil {
		return errAbandoned
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// current returns the first generation from this one on that has no mark.
func (g generation) current() generation {
	for g.check() == errAbandoned {
		g.number++
	}
	return g
}

// reload drops what a failed sync has left only in the system's cache. The transaction would otherwise seem to have been stored,
// and later ones could be lost with it.
func (g generation) reload() error {
	file, err := openExisting(g.path(), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(disk.Reload(file, 0), file.Close())
}

// roomIn is replaced in a test.
var roomIn = disk.RoomIn

// fitsTwice reports whether the disk has room for a copy of the file. A file is abandoned for good, so to abandon one
// that could not be copied would shut everybody out, even after the suspended process that locks it had woken.
func (g generation) fitsTwice() bool {
	dir, err := os.Open(g.dir)
	if err != nil {
		return false
	}
	defer dir.Close()
	file, err := os.Lstat(g.path())
	return err == nil && file.Size() < roomIn(dir)
}

func (g generation) abandon() error {
	return allowExisting(files.CreateFrom(g.mark(), giveToDirsOwner, 0o600))
}

// inherit copies the file of the generation before into this one, unless that has been done, and removes the older
// file.
func (g generation) inherit() error {
	before := generation{g.dir, g.number - 1}.path()
	err := files.CreateFrom(g.path(), func(temp io.Writer) error {
		old, err := openExisting(before, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer old.Close()
		_, err = io.Copy(temp, old)
		return errors.Join(err, giveToDirsOwner(temp))
	}, 0o600)
	if err == nil {
		unfinished, _ := fs.Glob(os.DirFS(g.dir), "."+filepath.Base(g.path())+".[0-9]*") // copies whose makers were killed
		for _, file := range append(unfinished, filepath.Base(before)) {
			_ = os.Remove(filepath.Join(g.dir, file)) // Windows refuses while the sleeper has it open. That costs only space.
		}
	} else if _, missing := os.Lstat(g.path()); missing != nil { // Otherwise another process has made the copy.
		return err
	}
	return nil
}

func allowExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
