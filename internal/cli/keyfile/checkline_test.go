package keyfile

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestADamagedKeyDoesNotOpenAsAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "owner.key")
	key, err := Generate(path)
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	opensAsTheKey := func(text []byte) (bool, error) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		public, err := Public(path)
		return public == key.Public(), err
	}
	block, line := pem.Decode(text)
	for _, sound := range [][]byte{text, pem.EncodeToMemory(block), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))} {
		if same, err := opensAsTheKey(sound); !same || err != nil {
			t.Errorf("%q does not open: %v", sound, err)
		}
	}
	block.Bytes[30] ^= 1
	for _, after := range [][]byte{nil, line} { // Without the line, only the .pub file shows it.
		if _, err := opensAsTheKey(slices.Concat(pem.EncodeToMemory(block), after)); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("a key with one wrong letter gives: %v", err)
		}
		os.Remove(PublicPath(path))
	}
}
