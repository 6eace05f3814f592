// Package keyfile reads and writes the key files of the ark command, so that a program and a person can use the same key.
package keyfile

import (
	"errors"

	stored "github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// Open returns a signer for a file from "ark keygen", or for an Ed25519 key of OpenSSH or OpenSSL. For an SSH key, or for a file with
// only a public key, it turns to the SSH agent first. It refuses a private key that every user of the machine can read.
//
// Passphrase is called only if the file has one. It may be nil, and such a file is then an error.
func Open(path string, passphrase func() (string, error)) (record.Signer, error) {
	return stored.Open(path, func(string) (string, error) {
		if passphrase == nil {
			return "", ErrPassphrase
		}
		return passphrase()
	})
}

// ErrPassphrase means that a key has a passphrase, and that Open was given no way to get it.
var ErrPassphrase = errors.New("the key has a passphrase")

// Public reads a public key from a .pub file, from a private key's file that has no passphrase, or from the text "ark1..." itself.
func Public(pathOrKey string) (record.PublicKey, error) { return stored.Public(pathOrKey) }

// Generate does what "ark keygen" does, with no passphrase: it writes a new key that only its owner can read, and its .pub file.
// Both outlast a power cut once it returns. If either exists, the error matches fs.ErrExist and nothing is overwritten.
func Generate(path string) (record.PrivateKey, error) { return stored.Generate(path) }
