package home

import (
	"errors"
	"os"
	"strings"

	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
)

// A note is a small text file that the home directory keeps about a name. Its first line names its format.
const seenFormat, keysFormat, wantedFormat = "ark/seen/1", "ark/keys/1", "ark/wanted/1"

// ReadNote returns what follows a note's first line. A note that does not exist is empty.
func ReadNote(path, format string) (string, error) {
	text, err := files.Read(path, files.MaxJSON)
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
