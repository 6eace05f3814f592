package authority

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"time"

	"github.com/miekg/dns"
)

const (
	// MaxSkew is how many seconds a request's time of signing may be from ours, whatever the request itself allows.
	MaxSkew = 300
	// minSecret is the fewest bytes that a secret may have.
	minSecret = 16
	// minMAC is the fewest bytes to which RFC 8945, section 5.2.2.1, lets any MAC be shortened.
	minMAC = 10
)

var algorithms = map[string]func() hash.Hash{
	dns.HmacSHA1: sha1.New, dns.HmacSHA224: sha256.New224, dns.HmacSHA256: sha256.New, dns.HmacSHA384: sha512.New384, dns.HmacSHA512: sha512.New,
}

// A Key is a TSIG key (RFC 8945).
type Key struct {
	Name      string // canonical
	algorithm string // canonical
	secret    []byte
}

// NewKey takes the secret in base64. Its errors do not quote the secret.
func NewKey(name, algorithm, encoded string) (*Key, error) {
	secret, err := base64.StdEncoding.DecodeString(encoded)
	k := &Key{dns.CanonicalName(name), dns.CanonicalName(algorithm), secret}
	switch _, isName := dns.IsDomainName(name); {
	case !isName:
		return nil, fmt.Errorf("a key's name must be a domain name, which %q is not", name)
	case algorithms[k.algorithm] == nil:
		return nil, fmt.Errorf("the algorithm of the key %s is not supported: use hmac-sha256", name)
	case err != nil || len(secret) < minSecret:
		return nil, fmt.Errorf("a secret must be at least %d bytes, in base64", minSecret)
	}
	return k, nil
}

// MAC returns the HMAC of a message.
func (k *Key) MAC(message []byte) []byte {
	mac := hmac.New(algorithms[k.algorithm], k.secret)
	mac.Write(message)
	return mac.Sum(nil)
}

// Sign marks a message to be signed as it is sent. A nil Key signs nothing.
func (k *Key) Sign(m *dns.Msg) {
	if k != nil {
		m.SetTsig(k.Name, k.algorithm, MaxSkew, time.Now().Unix())
	}
}

// Keys is a dns.TsigProvider. The library's own would let a request choose the algorithm.
type Keys []*Key

// Named returns the key with a name, or nil.
func (ks Keys) Named(name string) *Key {
	name = dns.CanonicalName(name)
	for _, k := range ks {
		if k.Name == name {
			return k
		}
	}
	return nil
}

// Generate returns the MAC of a message.
func (ks Keys) Generate(message []byte, t *dns.TSIG) ([]byte, error) {
	k := ks.Named(t.Hdr.Name)
	if k == nil || k.algorithm != dns.CanonicalName(t.Algorithm) {
		return nil, errBadKey
	}
	return k.MAC(message), nil
}

// Verify checks the MAC of a message. It refuses a shortened MAC, because the replay guard would not recognise a copy
// of an update that has one.
func (ks Keys) Verify(message []byte, t *dns.TSIG) error {
	want, err := ks.Generate(message, t)
	switch got, _ := hex.DecodeString(t.MAC); {
	case err != nil:
		return err
	case len(got) > len(want) || len(got) < max(minMAC, len(want)/2):
		return Refuse(dns.RcodeFormatError, "the signature has a length that its algorithm does not allow")
	case !hmac.Equal(got, want[:len(got)]):
		return errBadSig
	case len(got) < len(want):
		return errBadTrunc
	}
	return nil
}
