package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/ark-registry/ark/internal/store/files"
)

var errWrongPassphrase = errors.New("the passphrase is wrong")

// ChangePassphrase rewrites a key with the passphrase that choose returns, or with none if that is empty.
func ChangePassphrase(path string, ask, choose Prompt) error {
	// Replacing a link would leave the key itself as it was.
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	f, err := load(path)
	if err != nil {
		return err
	}
	if f.kind == sshType {
		return fmt.Errorf("%s is an SSH key; run: ssh-keygen -p -f %[1]s", path)
	}
	key, err := f.private(ask)
	if err != nil {
		return err
	}
	text, err := encode(path, key, choose)
	if err != nil {
		return err
	}
	return files.Replace(path, text, 0o600)
}

func encrypt(text []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var encrypted bytes.Buffer
	armored := armor.NewWriter(&encrypted)
	w, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(text)
	err = errors.Join(err, w.Close(), armored.Close())
	return encrypted.Bytes(), err
}

func (f *file) decrypt(ask Prompt) (any, error) {
	passphrase, err := ask(f.path)
	if err != nil {
		return nil, err
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, errWrongPassphrase // it is empty
	}
	r, err := age.Decrypt(armor.NewReader(bytes.NewReader(f.text)), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errWrongPassphrase
	}
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	return parsePKCS8(text)
}
