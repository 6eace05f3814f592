package keyfile

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/ark-registry/ark/record"
)

// One key can serve for SSH and for names, because all that .ark signs starts with "ark/" and nothing that SSH signs does.

func (f *file) sshPrivate(ask Prompt) (any, error) {
	parsed, err := ssh.ParseRawPrivateKey(f.text)
	if _, locked := errors.AsType[*ssh.PassphraseMissingError](err); locked {
		passphrase, askErr := ask(f.path)
		if askErr != nil {
			return nil, askErr
		}
		parsed, err = ssh.ParseRawPrivateKeyWithPassphrase(f.text, []byte(passphrase))
	}
	if errors.Is(err, x509.IncorrectPasswordError) {
		return nil, errWrongPassphrase
	}
	if key, ok := parsed.(*ed25519.PrivateKey); ok {
		return *key, nil
	}
	return parsed, err
}

// sshPublicHalf needs no passphrase, since OpenSSH leaves that half of a private key's file in the clear.
func (f *file) sshPublicHalf() (record.PublicKey, error) {
	signer, err := ssh.ParsePrivateKey(f.text)
	if locked, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok && locked.PublicKey != nil {
		return fromSSH(locked.PublicKey)
	}
	if err != nil {
		return record.PublicKey{}, err
	}
	return fromSSH(signer.PublicKey())
}

func parseSSHPublic(text []byte) (record.PublicKey, error) {
	key, _, _, rest, err := ssh.ParseAuthorizedKey(text)
	if err != nil || len(rest) > 0 {
		return record.PublicKey{}, errors.New("it does not hold exactly one public key")
	}
	return fromSSH(key)
}

// fromSSH converts an Ed25519 key of SSH. It refuses the keys of FIDO tokens, which wrap each message in data of their
// own, and so could never sign a record.
func fromSSH(key ssh.PublicKey) (record.PublicKey, error) {
	plain, ok := key.(ssh.CryptoPublicKey)
	if !ok || key.Type() != ssh.KeyAlgoED25519 {
		return record.PublicKey{}, fmt.Errorf("its type is %s, and only %s can own a name", key.Type(), ssh.KeyAlgoED25519)
	}
	return record.PublicKey(plain.CryptoPublicKey().(ed25519.PublicKey)), nil
}

// fromAgent returns a signer for a key that the SSH agent holds.
func fromAgent(public record.PublicKey) (record.Signer, error) {
	var held []*agent.Key
	err := withAgent(func(a agent.Agent) (err error) {
		held, err = a.List()
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, key := range held {
		if offered, err := parseSSHPublic([]byte(key.String())); err == nil && offered == public {
			return record.NewSigner(agentKey{key, public[:]})
		}
	}
	return nil, errors.New("the SSH agent does not hold its private half; see ssh-add")
}

// agentTurns bounds the connections to the agent. A job signs thousands of rows at once, and the system refuses a connection that does not
// fit the agent's queue.
var agentTurns = make(chan struct{}, 8)

func withAgent(use func(agent.Agent) error) error {
	agentTurns <- struct{}{}
	defer func() { <-agentTurns }()
	socket := os.Getenv("SSH_AUTH_SOCK")
	if socket == "" {
		return errors.New("there is no SSH agent that could hold its private half")
	}
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return fmt.Errorf("the SSH agent cannot be reached: %v", err) // not wrapped: it is not the key's file that is missing
	}
	defer conn.Close()
	return use(agent.NewClient(conn))
}

// An agentKey is a crypto.Signer whose secret stays in the SSH agent.
type agentKey struct {
	key    ssh.PublicKey
	public ed25519.PublicKey
}

func (k agentKey) Public() crypto.PublicKey { return k.public }

func (k agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	var signature *ssh.Signature
	err := withAgent(func(a agent.Agent) (err error) {
		signature, err = a.Sign(k.key, message)
		return err
	})
	if err != nil {
		return nil, err
	}
	return signature.Blob, nil
}
