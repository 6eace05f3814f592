package keyfile_test

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/ark-registry/ark/keyfile"
	"github.com/ark-registry/ark/record"
)

func Example() {
	dir, err := os.MkdirTemp("", "example")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "owner.key")
	if _, err := keyfile.Generate(path); err != nil && !errors.Is(err, fs.ErrExist) {
		log.Fatal(err)
	}

	key, err := keyfile.Open(path, nil)
	if err != nil {
		log.Fatal(err)
	}
	public, err := keyfile.Public(filepath.Join(dir, "owner.pub"))
	fmt.Println(key.Public() == public, err)
	// Output: true <nil>
}

func TestAKeyWithAPassphraseOpensOnlyWithIt(t *testing.T) {
	t.Setenv("SSH_AUTH_SOCK", "")
	public, private, _ := ed25519.GenerateKey(nil)
	path := filepath.Join(t.TempDir(), "id_ed25519")
	block, err := ssh.MarshalPrivateKeyWithPassphrase(private, "", []byte("secret"))
	if err == nil {
		err = os.WriteFile(path, pem.EncodeToMemory(block), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := keyfile.Open(path, nil); !errors.Is(err, keyfile.ErrPassphrase) {
		t.Error(err)
	}
	if key, err := keyfile.Open(path, func() (string, error) { return "secret", nil }); err != nil || key.Public() != record.PublicKey(public) {
		t.Error(key, err)
	}
}
