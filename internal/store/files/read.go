package files

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits for the kinds of file that several commands read. Each is far above what a true file of its kind can need.
const (
	// MaxSmall is for a key, a passphrase, a note or a file of settings.
	MaxSmall = 1 << 20
	// MaxJSON is for a genesis file, a draft, a request and the like.
	MaxJSON = 64 << 20
	// MaxCertificates is for a file of certificates or evidence. A renewed certificate holds the later versions of its name, of which
	// a client reads at most 256 MiB.
	MaxCertificates = 384 << 20
)

// A TooLargeError means that a file was not read, because it is past the limit for its kind.
type TooLargeError struct {
	Name  string
	Size  int64 // 0 if it is not known, as of a pipe
	Limit int64
}

func (e *TooLargeError) Error() string {
	if e.Size == 0 {
		return fmt.Sprintf("%s is too large: it has more than the %d bytes that are allowed", e.Name, e.Limit)
	}
	return fmt.Sprintf("%s is too large: it has %d bytes, and %d are allowed", e.Name, e.Size, e.Limit)
}

// Read returns the contents of a file, or a *TooLargeError if it has more than limit bytes. A disk image or /dev/zero that is named by
// a slip would otherwise take all memory, so every local file is read through here.
func Read(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > limit {
		return nil, &TooLargeError{path, info.Size(), limit}
	}
	return ReadFrom(path, file, limit)
}

// ReadFrom is Read for a stream, such as standard input. The name is for its error.
func ReadFrom(name string, stream io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(stream, limit+1))
	if err != nil {
		return nil, err
	}
	if int64(len(data)) > limit {
		return nil, &TooLargeError{Name: name, Limit: limit}
	}
	return data, nil
}

// ReadText is Read for a file of text. It returns UTF-8 with no byte order mark, since editors and shells on Windows save text with
// one, and often as UTF-16.
func ReadText(path string, limit int64) ([]byte, error) {
	data, err := Read(path, limit)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// ReadJSON reads a file of at most MaxJSON bytes into value.
func ReadJSON(path string, value any) error { return ReadLargeJSON(path, value, MaxJSON) }

// ReadLargeJSON is ReadJSON with another limit.
func ReadLargeJSON(path string, value any, limit int64) error {
	text, err := ReadText(path, limit)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
