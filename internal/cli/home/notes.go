package cli

import (
	"errors"
	"os"
	"strings"

	"github.com/ark-registry/ark/internal/cli/files"
)

// A note is a small text file that the home directory keeps about a name. Its first line names its format.
const seenFormat, keysFormat, wantedFormat = "ark/seen/1", "ark/keys/1", "ark/wanted/1"

// readNote returns what follows a note's first line. A note that does not exist is empty.
func readNote(path, format string) (string, error) {
	text, err := files.Read(path, files.MaxJSON)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	named, body, _ := strings.Cut(string(text), "\n")
	if err := checkFormat(path, named, format); err != nil {
		return "", err
	}
	return body, nil
}

// writeNote replaces a note, unless the one that is there is of another format.
func writeNote(path, format string, body []byte) error {
	if _, err := readNote(path, format); err != nil {
		return err
	}
	return files.Replace(path, append([]byte(format+"\n"), body...), 0o644)
}
