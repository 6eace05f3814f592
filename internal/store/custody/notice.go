package custody

import (
	"crypto/rand"
	"errors"
	"os"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A party may halt while the volume with both its directories is absent, and then boot with the volume back. Nothing that the halt wrote to the
// directories or to memory is then left. So it also posts a notice beside the configuration, which every start has to read.
//
// The operator's user may be unable to remove that. A data directory therefore notes the last notice that it has heeded, by halting or by
// being begun afterwards, and no notice halts a directory twice.

var heededFormat = disk.Format{Kind: "heeded", Version: 1} // in the data directory

// PostNotice posts the notice of a halt beside the configuration. It must follow NoteHalt, and does nothing for a
// directory that has its log.
func (d *Dir) PostNotice() error {
	if d.Verdict() == Current || d.records.Notice == "" {
		return nil
	}
	text := "This operator has halted for a rescue without its log. A directory from before then is halted if it returns. " + rand.Text() + "\n"
	if err := files.Replace(d.records.Notice, []byte(text), 0o644); err != nil {
		return err
	}
	return os.Chmod(d.records.Notice, 0o644) // The operator must read it, whatever root's umask is.
}

// readNotice returns the zero digest if there is none.
func readNotice(path string) (record.Digest, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return record.Digest{}, nil
	}
	return record.Sum(text), err
}

func (r *records) hasNews() bool { return !r.notice.IsZero() && r.notice != r.heeded }

func (d *Dir) heedNotice() error {
	r := d.records
	if !r.hasNews() {
		return nil
	}
	r.heeded = r.notice
	return heededFormat.Write(d.Dir, &r.heeded)
}
