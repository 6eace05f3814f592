package primary

import (
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"github.com/miekg/dns"
)

// tsigFudge is how many seconds the clocks of primary and secondary may differ by.
const tsigFudge = 300

// A Key is a TSIG key (RFC 8945). A nil Key signs nothing.
type Key struct{ name, secret string }

// ParseKey reads a key in the form that dig -y takes: "hmac-sha256:NAME:SECRET".
func ParseKey(text string) (*Key, error) {
	rest, known := strings.CutPrefix(strings.TrimSpace(text), "hmac-sha256:")
	name, secret, _ := strings.Cut(rest, ":")
	decoded, err := base64.StdEncoding.DecodeString(secret)
	if _, named := dns.IsDomainName(name); !known || !named || err != nil || len(decoded) < 16 {
		return nil, errors.New("a TSIG key is written hmac-sha256:NAME:SECRET, with a secret of at least 16 bytes in base64")
	}
	return &Key{dns.CanonicalName(name), secret}, nil
}

func (k *Key) secrets() map[string]string {
	if k == nil {
		return nil
	}
	return map[string]string{k.name: k.secret}
}

// sign marks a message to be signed as it is sent.
func (k *Key) sign(m *dns.Msg) {
	if k != nil {
		m.SetTsig(k.name, dns.HmacSHA256, tsigFudge, time.Now().Unix())
	}
}
