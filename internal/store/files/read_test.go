package files

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAFilePastItsLimitIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("12345"), 0o644); err != nil {
		t.Fatal(err)
	}
	if data, err := Read(path, 5); string(data) != "12345" {
		t.Errorf("a file at its limit gives %q, %v", data, err)
	}
	_, err := Read(path, 4)
	if large, ok := errors.AsType[*TooLargeError](err); !ok || large.Size != 5 {
		t.Errorf("a file past its limit gives %v", err)
	}
	_, err = ReadFrom("standard input", rand.Reader, 4)
	if large, ok := errors.AsType[*TooLargeError](err); !ok || large.Size != 0 {
		t.Errorf("a stream with no end gives %v", err)
	}
}

func TestALargeFileIsNeitherReadNorReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.img")
	if err := errors.Join(os.WriteFile(path, nil, 0o644), os.Truncate(path, 1<<34)); err != nil {
		t.Fatal(err)
	}
	if err := Update(path, []byte("new"), 0o644, func([]byte) bool { return true }); !errors.Is(err, os.ErrExist) {
		t.Errorf("replacing it gives %v", err)
	}
}

func TestJSONIsReadAsWindowsSavesIt(t *testing.T) {
	for _, saved := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		path := filepath.Join(t.TempDir(), "file.json")
		data, err := saved.NewEncoder().Bytes([]byte("\"Ísland\"\r\n"))
		var name string
		if err := errors.Join(err, os.WriteFile(path, data, 0o644), ReadJSON(path, &name)); err != nil || name != "Ísland" {
			t.Errorf("%v gives %q, %v", saved, name, err)
		}
	}
}
