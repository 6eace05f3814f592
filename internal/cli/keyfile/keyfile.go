// Package keyfile stores keys, and finds them.
//
// A private key is PKCS #8 in PEM, as OpenSSL writes it, and then a line to check it by. With a passphrase, that text is encrypted as "age -p -a" would do
// it, so a key can be rescued without this program. A public key is one line, which ends in the key with its checksum:
//
//	ark/key/1 ed25519 ark1...
//
// Both kinds of file name their version and their algorithm, and one that is not known is refused. An owner may also use
// an Ed25519 key of OpenSSH, in a file or in an agent.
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

	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// The types of PEM block that hold a private key.
const (
	plainType     = "PRIVATE KEY"
	encryptedType = "AGE ENCRYPTED FILE"
	sshType       = "OPENSSH PRIVATE KEY"
)

const (
	publicFamily = "ark/key/"
	publicPrefix = publicFamily + "1 ed25519 "
)

var ed25519OID = asn1.ObjectIdentifier{1, 3, 101, 112}

// A Prompt returns the passphrase of the key in a file. It is called only if one is needed.
type Prompt func(path string) (string, error)

func noPrompt(path string) (string, error) {
	return "", fmt.Errorf("%s has a passphrase, which cannot be asked for here", path)
}

// PublicPath is where Generate puts the public half of the key at path.
func PublicPath(path string) string { return strings.TrimSuffix(path, ".key") + ".pub" }

// Generate writes a new key that only its owner can read, and the public half beside it. It overwrites nothing.
func Generate(path string) (record.PrivateKey, error) {
	return GenerateEncrypted(path, noPassphrase)
}

// GenerateEncrypted is Generate with a passphrase, unless the one chosen is empty.
func GenerateEncrypted(path string, choose Prompt) (record.PrivateKey, error) {
	for _, taken := range []string{path, PublicPath(path)} {
		if _, err := os.Lstat(taken); err == nil {
			return record.PrivateKey{}, fmt.Errorf("%s: %w", taken, os.ErrExist)
		}
	}
	key := record.GenerateKey()
	text, err := encode(path, key, choose)
	if err != nil {
		return key, err
	}
	if err := files.Create(path, text, 0o600); err != nil {
		return key, err
	}
	return key, CreatePublic(path, key.Public())
}

// CreatePublic stores the public half of the key at path. It fails if that file exists.
func CreatePublic(path string, key record.PublicKey) error {
	return files.Create(PublicPath(path), fmt.Appendln(nil, publicPrefix+key.Checksummed()), 0o644)
}

// New returns a new key and the text of its file, with no passphrase, for a caller that stores it elsewhere.
func New() (record.PrivateKey, []byte, error) {
	key := record.GenerateKey()
	text, err := encode("", key, noPassphrase)
	return key, text, err
}

func noPassphrase(string) (string, error) { return "", nil }

func encode(path string, key record.PrivateKey, choose Prompt) ([]byte, error) {
	seed := key.Seed()
	der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	return protect(path, withCheckLine(pem.EncodeToMemory(&pem.Block{Type: plainType, Bytes: der}), key.Public()), choose)
}

// A file is a key file that has been read, but not yet decoded.
type file struct {
	path string
	text []byte
	kind string // the type of its PEM block, if it has one
}

func load(path string) (*file, error) {
	text, err := files.ReadText(path, files.MaxSmall)
	if err != nil {
		return nil, err
	}
	f := &file{path: path, text: text}
	if block, _ := pem.Decode(text); block != nil {
		f.kind = block.Type
	}
	return f, nil
}

// Read returns the private key in a file that has no passphrase.
func Read(path string) (record.PrivateKey, error) {
	f, err := load(path)
	if err != nil {
		return record.PrivateKey{}, err
	}
	return f.private(noPrompt)
}

// Open returns a signer for the key in a file. For a public key, and for an SSH key, it turns to the SSH agent first.
func Open(path string, ask Prompt) (record.Signer, error) {
	f, err := load(path)
	if err != nil {
		return nil, err
	}
	if f.kind == "" || f.kind == sshType {
		public, err := f.public()
		if err != nil {
			return nil, fmt.Errorf("%s is not a private key that can be used: %w", path, err)
		}
		signer, err := fromAgent(public)
		if err == nil {
			return signer, nil
		}
		if f.kind == "" {
			return nil, fmt.Errorf("%s is not a private key, and %w", path, err)
		}
	}
	return f.private(ask)
}

func (f *file) private(ask Prompt) (record.PrivateKey, error) {
	if f.kind != plainType && f.kind != encryptedType && f.kind != sshType {
		return record.PrivateKey{}, fmt.Errorf("%s is not a private key, such as \"ark keygen\" writes", f.path)
	}
	err := CheckAccess(f.path)
	if err != nil {
		return record.PrivateKey{}, err
	}
	var parsed any
	switch f.kind {
	case plainType:
		parsed, err = parsePKCS8(f.text)
	case encryptedType:
		var text []byte
		if text, err = f.decrypt(ask); err == nil {
			parsed, err = parsePKCS8(text)
		}
	case sshType:
		parsed, err = f.sshPrivate(ask)
	}
	if err != nil {
		return record.PrivateKey{}, fmt.Errorf("%s: %w", f.path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return record.PrivateKey{}, fmt.Errorf("%s: %w", f.path, errNotEd25519)
	}
	private := record.KeyFromSeed([32]byte(key.Seed()))
	if err := f.matchPublicFile(private.Public()); err != nil {
		return record.PrivateKey{}, err
	}
	return private, nil
}

// ErrEncrypted means that a public key was wanted of a file that cannot be read without its passphrase.
var ErrEncrypted = errors.New(`it has a passphrase; name its .pub file instead, or give what "ark pubkey" prints for it`)

var errNotEd25519 = errors.New("it is not an Ed25519 key")

func parsePKCS8(text []byte) (any, error) {
	block, rest := pem.Decode(text)
	if block == nil {
		return nil, errNotEd25519
	}
	if err := checkKnown(block.Bytes); err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if key, ok := parsed.(ed25519.PrivateKey); ok {
		err = matchCheckLine(key, rest)
	}
	return parsed, err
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

// Public reads a public key. The argument is the key with its checksum, or the name of a file that holds the public or
// the private key. A key without a checksum is accepted only from a file, where it is unlikely to have been typed by
// hand.
func Public(arg string) (record.PublicKey, error) {
	key, textErr := record.ParsePublicKey(strings.TrimPrefix(arg, publicPrefix))
	if textErr == nil {
		return key, nil
	}
	f, err := load(arg)
	switch {
	case err == nil:
	case !errors.Is(err, os.ErrNotExist):
		return key, err
	case key.UnmarshalText([]byte(arg)) == nil || strings.HasPrefix(arg, "ssh-"):
		return key, errors.New("a key in that form has no checksum, so a slip in it would go unnoticed; ask its holder for the .pub file, or for what \"ark pubkey\" prints")
	case strings.HasPrefix(strings.ToLower(arg), "ark1") || strings.HasPrefix(arg, publicPrefix):
		return key, fmt.Errorf("%s: %w", arg, textErr)
	default:
		return key, fmt.Errorf("%q is neither a public key (ark1...) nor a file that holds one", arg)
	}
	key, err = f.public()
	if err != nil {
		return key, fmt.Errorf("%s: %w", arg, err)
	}
	return key, key.Check()
}

func (f *file) public() (record.PublicKey, error) {
	line := strings.TrimPrefix(strings.TrimSpace(string(f.text)), publicPrefix)
	switch {
	case f.kind == encryptedType:
		return record.PublicKey{}, ErrEncrypted
	case f.kind == sshType:
		return f.sshPublicHalf()
	case f.kind != "":
		private, err := f.private(noPrompt)
		if err != nil {
			return record.PublicKey{}, err
		}
		return private.Public(), nil
	case strings.HasPrefix(line, publicFamily):
		return record.PublicKey{}, fmt.Errorf("the version or the algorithm of this key is %w", record.ErrUnsupported)
	case strings.Contains(line, " "):
		return parseSSHPublic([]byte(line))
	}
	return record.ParsePublicKey(line)
}
