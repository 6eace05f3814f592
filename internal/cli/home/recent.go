package home

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A rescue can lack only the last seconds' writes, and a large home cannot read all its certificates in the time that a
// halted operator waits. So the home lists the ones that it has stored last, one to a line, in the file "recent-SHARD".
// Each shard has its own, since the others go on while one is broken. A full list gets the ending ".old". It is only a
// hint, so it is not synced, and a failure to write it is none.

const (
	olderEnding = ".old"
	// recentBytes is the size at which the list is full. It has room for maxRecent lines of the longest names.
	recentBytes = 2 << 20
	// maxRecent is how many of the last certificates are read before any other.
	maxRecent = 16 << 10
)

// A keptFile is one of a name's files of certificates.
type keptFile struct{ name, file string }

func (h *Home) recentPath(v *cert.Verifier, shard int) string {
	return filepath.Join(h.RegistryPath(v), fmt.Sprint("recent-", shard))
}

// noteRecent adds a file to the list. Any number of processes may do so at once.
func (h *Home) noteRecent(v *cert.Verifier, kept keptFile) {
	path := h.recentPath(v, record.HashName(kept.name).Shard(v.Shards()))
	list, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	written, _ := fmt.Fprintln(list, kept.name, kept.file)
	end, _ := list.Seek(0, io.SeekCurrent)
	// Only the writer whose line crosses a multiple of the limit moves the list, or a second could move the new one.
	if list.Close(); end/recentBytes > (end-int64(written))/recentBytes {
		os.Rename(path, path+olderEnding)
	}
}

// recentFiles returns the last files of all the shards' lists. They take turns, from each one's newest on.
func (h *Home) recentFiles(v *cert.Verifier) (recent []keptFile) {
	lists := make([][]keptFile, v.Shards())
	for shard := range lists {
		lists[shard] = readRecent(h.recentPath(v, shard))
	}
	for place := range maxRecent {
		for _, list := range lists {
			if place < len(list) {
				recent = append(recent, list[place])
			}
		}
	}
	return recent
}

// readRecent returns the last maxRecent files of one list, the newest first.
func readRecent(path string) (recent []keptFile) {
	for _, list := range []string{path, path + olderEnding} {
		text, _ := files.Read(list, files.MaxJSON)
		for _, line := range slices.Backward(strings.Split(string(text), "\n")) {
			name, file, _ := strings.Cut(line, " ")
			if record.WellSpelt(name) && filepath.Ext(file) == ".cert" && filepath.Base(file) == file && len(recent) < maxRecent {
				recent = append(recent, keptFile{name, file})
			}
		}
	}
	return recent
}
