// Package keyfile stores keys. Both kinds of file name their version and their algorithm, and one that is not known is
// refused. A private key is PKCS #8 in PEM, as OpenSSL writes it. A public key is one line:
//
//	ark/key/1 ed25519 <64 hexadecimal digits>
package keyfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/record"
)

const (
	pemType = "PRIVATE KEY"

	publicFamily = "ark/key/"
	publicPrefix = publicFamily + "1 ed25519 "
)

var ed25519OID = asn1.ObjectIdentifier{1, 3, 101, 112}

// PublicPath is where Generate puts the public half of the key at path.
func PublicPath(path string) string { return strings.TrimSuffix(path, ".key") + ".pub" }

// Generate writes a new key that only its owner can read, and the public half beside it. It overwrites nothing.
func Generate(path string) (record.PrivateKey, error) {
	for _, taken := range []string{path, PublicPath(path)} {
		if _, err := os.Lstat(taken); err == nil {
			return record.PrivateKey{}, fmt.Errorf("%s: %w", taken, os.ErrExist)
		}
	}
	key := record.GenerateKey()
	seed := key.Seed()
	der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return key, err
	}
	if err := files.Create(path, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: der}), 0o600); err != nil {
		return key, err
	}
	return key, files.Create(PublicPath(path), fmt.Appendf(nil, "%s%v\n", publicPrefix, key.Public()), 0o644)
}

// Read returns the private key in a file.
func Read(path string) (record.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return record.PrivateKey{}, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return record.PrivateKey{}, err
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != pemType {
		return record.PrivateKey{}, fmt.Errorf("%s is not a private key, such as \"ark keygen\" writes", path)
	}
	if err := checkKnown(block.Bytes); err != nil {
		return record.PrivateKey{}, fmt.Errorf("%s: %w", path, err)
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, ok := parsed.(ed25519.PrivateKey)
	switch {
	case !ok:
		return record.PrivateKey{}, fmt.Errorf("%s is damaged", path)
	case info.Mode().Perm()&0o007 != 0: // the group's bits may only show an access list, as systemd's credentials have
		return record.PrivateKey{}, fmt.Errorf("%s is open to every user of this machine; run: chmod 600 %[1]s", path)
	}
	return record.KeyFromSeed([32]byte(key.Seed())), nil
}

// checkKnown reads the version and the algorithm of a PKCS #8 key. Package x509 pays no heed to the version.
func checkKnown(der []byte) error {
	var head struct {
		Version   int
		Algorithm pkix.AlgorithmIdentifier
	}
	_, err := asn1.Unmarshal(der, &head)
	switch {
	case err != nil:
		return errors.New("the key is damaged")
	case head.Version != 0 && head.Version != 1: // the two of RFC 5958
		return fmt.Errorf("PKCS #8 version %d is %w", head.Version, record.ErrUnsupported)
	case !head.Algorithm.Algorithm.Equal(ed25519OID):
		return fmt.Errorf("it is not an Ed25519 key, and algorithm %v is %w", head.Algorithm.Algorithm, record.ErrUnsupported)
	}
	return nil
}

// Public reads a public key given as its digits, or as the name of a file that holds either half.
func Public(arg string) (key record.PublicKey, err error) {
	if key.UnmarshalText([]byte(arg)) == nil {
		return key, nil
	}
	data, err := os.ReadFile(arg)
	if errors.Is(err, os.ErrNotExist) {
		return key, fmt.Errorf("%q is neither a public key (64 hexadecimal digits) nor a file that holds one", arg)
	} else if err != nil {
		return key, err
	}
	line := strings.TrimSpace(string(data))
	if digits, ok := strings.CutPrefix(line, publicPrefix); ok {
		if err := key.UnmarshalText([]byte(digits)); err != nil {
			return key, fmt.Errorf("%s is damaged: %w", arg, err)
		}
		return key, nil
	}
	if strings.HasPrefix(line, publicFamily) {
		return key, fmt.Errorf("%s: the version or the algorithm of this key is %w", arg, record.ErrUnsupported)
	}
	private, err := Read(arg)
	if err != nil {
		return key, err
	}
	return private.Public(), nil
}
