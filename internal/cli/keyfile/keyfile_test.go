package keyfile

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestUnknownVersionsAndAlgorithmsAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	key, err := Generate(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, arg := range []string{path, PublicPath(path), key.Public().Checksummed()} {
		if got, err := Public(arg); err != nil || got != key.Public() {
			t.Errorf("%s gives %v, %v", arg, got, err)
		}
	}
	private, _ := os.ReadFile(path)
	public, _ := os.ReadFile(PublicPath(path))
	withByte := func(at int, value byte) []byte {
		block, _ := pem.Decode(private)
		block.Bytes[at] = value
		return pem.EncodeToMemory(block)
	}
	for name, text := range map[string][]byte{
		"a private key of version 2": withByte(4, 2),
		"a private key of Ed448":     withByte(11, 113),
		"a public key of version 2":  bytes.Replace(public, []byte("/1 "), []byte("/2 "), 1),
		"a public key of Ed448":      bytes.Replace(public, []byte("ed25519"), []byte("ed448"), 1),
	} {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Public(path); !errors.Is(err, record.ErrUnsupported) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
