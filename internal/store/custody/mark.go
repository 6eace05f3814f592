package custody

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
)

// A backup that is copied over the files of both directories, as by "cp -a" or "rsync --inplace", leaves every birth as
// it was, and takes the rollback guard's note back too. But a copy finds the file to write into by its name. So the data
// directory has an empty file, the mark, which gets a new name with each frame of the log. After any such restore the
// directory has a mark that is ahead of the log, or one that the copy has created, or none.
//
// The mark is renamed just before the log is synced, and costs no sync of its own: a file system with a journal stores
// the two together. Its name has only what was durable before, so no power cut makes it accuse a sound directory.

const markName = "mark-%d-%d-%d-%d"

// A mark is what the name of that file says.
type mark struct {
	run, serial   uint64
	segment, size uint64 // how far the log is known to have got
}

func (m mark) String() string { return fmt.Sprintf(markName, m.run, m.serial, m.segment, m.size) }

func parseMark(name string) (m mark, ok bool) {
	_, err := fmt.Sscanf(name, markName, &m.run, &m.serial, &m.segment, &m.size)
	return m, err == nil && m.String() == name
}

// IsMark reports whether a file of the data directory is a mark.
func IsMark(name string) bool {
	_, ok := parseMark(name)
	return ok
}

var markedFormat = disk.Format{Kind: "marked", Version: 1, Dispensable: true} // in the data directory

// A marking says that a run has a mark. It holds only while the directory has that run's very stamp, so a move, or a
// start of a release without marks, ends it.
type marking struct{ run, stampBorn, markBorn uint64 }

func (m *marking) Code(c *codec.Codec) { codeFixed(c, &m.run, &m.stampBorn, &m.markBorn) }

// readMarks returns the birth of each mark in a directory. readSegments reports one that cannot be listed.
func readMarks(dir string) map[mark]uint64 {
	names, _ := disk.ReadOnly(dir).List()
	marks := map[mark]uint64{}
	for _, name := range names {
		if m, ok := parseMark(name); ok {
			marks[m] = birth(filepath.Join(dir, name))
		}
	}
	return marks
}

// isCopiedOver reports whether the marks show that a backup has been written into the directory's files.
func (r *records) isCopiedOver() bool {
	expected, found := r.marking.run != 0 && r.marking.run == r.stamp.run && r.marking.stampBorn == r.stamp.born, false
	for m, born := range r.marks {
		if m.run != r.stamp.run {
			continue
		}
		if found = true; !r.reaches(position{segment: m.segment, size: m.size}) || expected && differ(born, r.marking.markBorn) {
			return true
		}
	}
	return expected && !found
}

// beginMark gives the run a mark, in place of any other. A crash at any step leaves nothing that accuses.
func (d *Dir) beginMark() error {
	if err := errors.Join(forget(d.Dir, markedFormat), disk.RemoveAll(d.Dir, IsMark)); err != nil {
		return err
	}
	r := d.records
	d.mark = mark{run: r.stamp.run, serial: d.mark.serial + 1}
	file, err := d.Dir.Open(d.mark.String())
	if err != nil {
		return err
	}
	note := &marking{r.stamp.run, birth(filepath.Join(r.Data, stampFormat.Kind)), birth(filepath.Join(r.Data, d.mark.String()))}
	return errors.Join(file.Close(), markedFormat.Write(d.Dir, note))
}

// moveMark renames the mark, given how much of the log is durable. It makes the mark again if that has been deleted.
func (d *Dir) moveMark(durable position) error {
	next := mark{d.mark.run, d.mark.serial + 1, durable.segment, durable.size}
	err := os.Rename(filepath.Join(d.records.Data, d.mark.String()), filepath.Join(d.records.Data, next.String()))
	if errors.Is(err, os.ErrNotExist) {
		return d.beginMark()
	} else if err == nil {
		d.mark = next
	}
	return err
}
