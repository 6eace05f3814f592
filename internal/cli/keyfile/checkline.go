package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/ark-registry/ark/record"
)

// checkLine matches the line after a key's PEM block that gives its public key. Any 32 bytes are a private key, so
// without that line a copy with one wrong letter would open as another key. Other readers of PEM skip it, and a file
// that lacks it is compared with its .pub file, if it has one. js/owner/keys.js checks the line too.
var checkLine = regexp.MustCompile(`^\s*[Pp]ublic [Kk]ey:\s*(ark1\w*)`)

// withCheckLine puts the line after the first block of a text, unless it is there.
func withCheckLine(text []byte, key record.PublicKey) []byte {
	_, rest := pem.Decode(text)
	if checkLine.Match(rest) {
		return text
	}
	block := bytes.TrimSuffix(text[:len(text)-len(rest)], []byte("\n"))
	return fmt.Appendf(nil, "%s\nPublic key: %s\n%s", block, key.Checksummed(), rest)
}

// matchCheckLine compares a key with the text after its block. The start of the public key is enough, since mail may wrap the line.
func matchCheckLine(key ed25519.PrivateKey, rest []byte) error {
	public := record.PublicKey(key.Public().(ed25519.PublicKey))
	if line := checkLine.FindSubmatch(rest); line != nil && !strings.HasPrefix(public.Checksummed(), string(line[1])) {
		return errors.New("the key is damaged: it does not match the public key that is written under it")
	}
	return nil
}

// matchPublicFile compares the key in a plain file that has no check line with the .pub file beside it, if there is one.
func (f *file) matchPublicFile(key record.PublicKey) error {
	if _, rest := pem.Decode(f.text); f.kind != plainType || checkLine.Match(rest) {
		return nil
	}
	beside, err := load(PublicPath(f.path))
	if err != nil || beside.kind != "" {
		return nil
	}
	if public, err := beside.public(); err == nil && public != key {
		return fmt.Errorf("%s: the key is damaged: it does not match %s. If that file is of another key, remove it", f.path, beside.path)
	}
	return nil
}
