package rescue

import (
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// An owner that has been told that its certificate is handed in does not offer it again, so a halted operator syncs each
// one first. Rewriting the file of certificates for each message would take too long. They go into a write-ahead log of
// their own, with a wire.HandIn in each frame, and the next Halt moves them from there.

// handInPrefix begins the names of that log's files.
const handInPrefix = "handed-in-"

// handInLog is the part of a data directory that holds that log.
type handInLog struct{ dir disk.FS }

func (h handInLog) Open(name string) (disk.File, error) { return h.dir.Open(handInPrefix + name) }
func (h handInLog) Remove(name string) error            { return h.dir.Remove(handInPrefix + name) }

func (h handInLog) Rename(from, to string) error {
	return h.dir.Rename(handInPrefix+from, handInPrefix+to)
}

func (h handInLog) List() (names []string, _ error) {
	all, err := h.dir.List()
	for _, name := range all {
		if name, isOurs := strings.CutPrefix(name, handInPrefix); isOurs {
			names = append(names, name)
		}
	}
	return names, err
}

// storedCertificates returns all the certificates in a data directory, and leaves the log of those handed in empty.
func storedCertificates(fs disk.FS) ([]*cert.Certified, error) {
	all, err := members.LoadOutcomes(fs)
	if err != nil {
		return nil, err
	}
	frames, err := wal.Salvage(handInLog{fs})
	if err != nil {
		return nil, err
	}
	held, before := map[record.Digest]bool{}, len(all)
	for _, c := range all {
		held[c.Record.Digest()] = true
	}
	for _, frame := range frames {
		var handed wire.HandIn
		if err := codec.Decode(frame, &handed); err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(handed.Certificates, func(c *cert.Certified) bool { return held[c.Record.Digest()] })...)
	}
	if len(all) > before {
		if err := members.SaveOutcomes(fs, all); err != nil {
			return nil, err
		}
	}
	return all, wal.Discard(handInLog{fs})
}
