package home

import (
	"errors"
	"os"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
)

// A note is a small text file that the home directory keeps about a name. Its first line names its format.
const seenFormat, keysFormat = "ark/seen/1", "ark/keys/1"

// ReadNote returns what follows a note's first line. A note that does not exist is empty.
func ReadNote(path, format string) (string, error) {
	text, err := files.Read(path, files.MaxJSON)
	return noteBody(path, format, text, err)
}

func noteBody(path, format string, text []byte, err error) (string, error) {
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	named, body, _ := strings.Cut(string(text), "\n")
	if err := shell.CheckFormat(path, named, format); err != nil {
		return "", err
	}
	return body, nil
}

// WriteNote replaces a note, unless the one that is there is of another format.
func WriteNote(path, format string, body []byte) error {
	if _, err := ReadNote(path, format); err != nil {
		return err
	}
	return files.Replace(path, append([]byte(format+"\n"), body...), 0o644)
}

// PreloadNotes makes LastSeen, KeysFor and the like quick for many names. See namefiles.Store.Preload.
func (h *Home) PreloadNotes(v *cert.Verifier, names []string) (done func()) {
	return h.Files(v).Preload(names, "keys", seenFile(v.LastRescue()))
}

// readNoteOn is ReadNote for a note on a name, which may be packed.
func (h *Home) readNoteOn(v *cert.Verifier, name, file, format string) (string, error) {
	text, err := h.Files(v).Read(name, file)
	if body, isSound := strings.CutPrefix(string(text), format+"\n"); isSound && err == nil || err == os.ErrNotExist {
		return body, nil // The path is only for an error, and costs more than a preloaded note does.
	}
	return noteBody(h.NamePath(v, name, file), format, text, err)
}

// writeNoteOn is WriteNote for a note on a name.
func (h *Home) writeNoteOn(v *cert.Verifier, name, file, format string, body []byte) error {
	if _, err := h.readNoteOn(v, name, file, format); err != nil {
		return err
	}
	return h.Files(v).Stage(name, file, append([]byte(format+"\n"), body...))
}
