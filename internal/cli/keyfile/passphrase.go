package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/unicode/norm"

	"github.com/ark-registry/ark/internal/store/files"
)

var errWrongPassphrase = errors.New("the passphrase is wrong")

// ChangePassphrase rewrites a key's file with the passphrase that choose returns, or with none if that is empty. It calls ask first, if
// the file has a passphrase. The whole text is kept, since a backup may hold more keys or a note after the first key.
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
	text, err := f.plainText(ask)
	if err != nil {
		return err
	}
	if text, err = protect(path, text, choose); err != nil {
		return err
	}
	if now, err := load(path); err != nil || !bytes.Equal(now.text, f.text) {
		return errors.Join(fmt.Errorf("nothing was written, since %s has changed meanwhile", path), err)
	}
	return files.Replace(path, text, 0o600)
}

// plainText returns all that a file holds, decrypted, if that begins with a key that can be used. It adds the key's check line.
func (f *file) plainText(ask Prompt) (_ []byte, err error) {
	plain := *f
	if f.kind == encryptedType {
		if whole := bytes.TrimSpace(f.text); !bytes.HasPrefix(whole, []byte(armor.Header)) || bytes.Index(whole, []byte(armor.Footer)) != len(whole)-len(armor.Footer) {
			return nil, fmt.Errorf("nothing was written, since %s holds more than one encrypted key's text. Put each part in a file of its own", f.path)
		}
		if plain.text, err = f.decrypt(ask); err != nil {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		}
		plain.kind = plainType
	}
	key, err := plain.private(noPrompt)
	if err != nil {
		return nil, err
	}
	return withCheckLine(plain.text, key.Public()), nil
}

// protect encrypts the text of a key's file, unless the passphrase that is chosen is empty.
func protect(path string, text []byte, choose Prompt) ([]byte, error) {
	passphrase, err := choose(path)
	if err != nil || passphrase == "" {
		return text, err
	}
	return encrypt(text, passphrase)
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

func (f *file) decrypt(ask Prompt) ([]byte, error) {
	passphrase, err := ask(f.path)
	if err != nil {
		return nil, err
	}
	// One keyboard types an accented letter as one character, and another as two. The file has it as it was typed then.
	var identities []age.Identity
	for _, form := range slices.Compact([]string{passphrase, norm.NFC.String(passphrase), norm.NFD.String(passphrase)}) {
		identity, err := age.NewScryptIdentity(form)
		if err != nil {
			return nil, errWrongPassphrase // it is empty
		}
		identities = append(identities, identity)
	}
	r, err := age.Decrypt(armor.NewReader(bytes.NewReader(f.text)), identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errWrongPassphrase
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
