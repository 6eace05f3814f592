package liar

import (
	"encoding/base64"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A diary holds on disk the reports that a lying seat has lately sent, one on each line, in the version that was sent.
// After a restart the honest code inside sends its undecided reports again, and any other version of one would be
// evidence against the seat.
//
// Like a memo it has two generations, each a file. It is not synced, since waiting for the disk would weaken the
// attack. So it outlasts the death of the process, but not of the machine.
type diary struct {
	path  string // of the young generation; empty for a liar that is never restarted
	file  *os.File
	lines int
}

func (d *diary) oldPath() string { return d.path + "-old" }

// read returns the reports, oldest first.
func (d *diary) read() (reports []*wire.Report, _ error) {
	for _, path := range []string{d.oldPath(), d.path} {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		lines := strings.Fields(string(text))
		d.lines = len(lines)
		for _, line := range lines {
			raw, _ := base64.StdEncoding.DecodeString(line)
			if r := new(wire.Report); codec.Decode(raw, r) == nil { // A line that was cut short is of a report that never left.
				reports = append(reports, r)
			}
		}
	}
	return reports, nil
}

func (d *diary) add(r *wire.Report) (err error) {
	if d.path == "" {
		return nil
	}
	if d.lines >= generation {
		d.file.Close() // It is nil if the generation was full at the start.
		d.file, d.lines, err = nil, 0, os.Rename(d.path, d.oldPath())
	}
	if d.file == nil && err == nil {
		d.file, err = os.OpenFile(d.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	if err == nil {
		d.lines++
		_, err = d.file.Write(base64.StdEncoding.AppendEncode([]byte("\n"), codec.Append(nil, r)))
	}
	return err
}
