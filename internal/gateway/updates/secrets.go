package updates

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// minSecret is the fewest bytes that a secret may have.
const minSecret = 16

var algorithms = map[string]func() hash.Hash{
	dns.HmacSHA1: sha1.New, dns.HmacSHA224: sha256.New224, dns.HmacSHA256: sha256.New, dns.HmacSHA384: sha512.New384, dns.HmacSHA512: sha512.New,
}

// Secrets are the TSIG keys (RFC 8945) that may sign updates, by name. They are called secrets here, to tell them from an
// owner's keys. The library's own dns.TsigProvider would let a request choose the algorithm, so Secrets is another.
type Secrets map[string]*secret

type secret struct {
	name, algorithm string // canonical
	value           []byte
	grants          []grant
}

// A grant lets a secret change some records.
type grant struct {
	host      string // canonical
	subdomain bool   // the hosts under it are included
	types     []uint16
}

// allows reports whether the secret may change a host's records of one type, or with TypeANY, all of them.
func (s *secret) allows(host string, rrtype uint16) bool {
	return slices.ContainsFunc(s.grants, func(g grant) bool {
		return (host == g.host || g.subdomain && zone.Within(host, g.host)) &&
			(slices.Contains(g.types, rrtype) || slices.Contains(g.types, dns.TypeANY))
	})
}

// Generate returns the MAC of a message.
func (ss Secrets) Generate(message []byte, t *dns.TSIG) ([]byte, error) {
	s := ss[dns.CanonicalName(t.Hdr.Name)]
	if s == nil || s.algorithm != dns.CanonicalName(t.Algorithm) {
		return nil, dns.ErrSecret
	}
	mac := hmac.New(algorithms[s.algorithm], s.value)
	mac.Write(message)
	return mac.Sum(nil), nil
}

// Verify checks the MAC of a message. It must be whole, since a shortened copy would not be recognised as a replay.
func (ss Secrets) Verify(message []byte, t *dns.TSIG) error {
	want, err := ss.Generate(message, t)
	if got, _ := hex.DecodeString(t.MAC); err == nil && !hmac.Equal(got, want) {
		return dns.ErrSig
	}
	return err
}

var (
	// comment also matches a quoted text, and captures it, because base64 can hold "//".
	comment        = regexp.MustCompile(`("[^"\n]*")|(?:#|//).*|(?s:/\*.*?\*/)`)
	keyStatement   = regexp.MustCompile(`^key\s+"?([^\s"{]+)"?\s*\{\s*algorithm\s+"?([\w.-]+)"?\s*;\s*secret\s+"([^"]*)"\s*;\s*\}\s*;`)
	grantStatement = regexp.MustCompile(`^grant\s+"?([^\s";]+)"?\s+(name|subdomain)\s+"?([^\s";]+)"?\s+(\w[\w \t]*);`)
)

// ParseSecrets reads keys as tsig-keygen writes them, and after each key its grants, as in BIND's update-policy:
//
//	key "web" { algorithm hmac-sha256; secret "…"; };
//	grant web name _acme-challenge.example.ark TXT;
//
// In a file with no grants, each secret may change every record. In any other file each secret needs a grant, so that
// taking its last one away does not give it everything.
func ParseSecrets(file string) (Secrets, error) {
	text := comment.ReplaceAllStringFunc(file, func(found string) string {
		if found[0] == '"' {
			return found
		}
		return " " + strings.Repeat("\n", strings.Count(found, "\n"))
	})
	ss, limited := Secrets{}, false
	for rest := strings.TrimLeft(text, space); rest != ""; rest = strings.TrimLeft(rest, space) {
		// The error does not quote the line, which may hold a secret.
		err := errors.New(`expected a key as tsig-keygen writes it, or "grant KEY name|subdomain HOST TYPE...;"`)
		var words []string
		if words = keyStatement.FindStringSubmatch(rest); words != nil {
			err = ss.addKey(words[1], words[2], words[3])
		} else if words = grantStatement.FindStringSubmatch(rest); words != nil {
			err, limited = ss.addGrant(words[1], words[2] == "subdomain", words[3], strings.Fields(words[4])), true
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", 1+strings.Count(text[:len(text)-len(rest)], "\n"), err)
		}
		rest = rest[len(words[0]):]
	}
	if len(ss) == 0 {
		return nil, errors.New("there is no key: make one with tsig-keygen")
	}
	for _, s := range ss {
		if !limited {
			s.grants = []grant{{zone.Apex, true, []uint16{dns.TypeANY}}}
		} else if len(s.grants) == 0 {
			return nil, fmt.Errorf("other keys have grants, so %s needs one: \"grant %[1]s subdomain ark ANY;\" lets it change everything", s.name)
		}
	}
	return ss, nil
}

const space = " \t\r\n"

func (ss Secrets) addKey(name, algorithm, encoded string) error {
	value, err := base64.StdEncoding.DecodeString(encoded)
	s := &secret{name: dns.CanonicalName(name), algorithm: dns.CanonicalName(algorithm), value: value}
	switch _, isName := dns.IsDomainName(name); {
	case !isName || ss[s.name] != nil:
		return fmt.Errorf("each key needs a domain name of its own, which %q is not", name)
	case algorithms[s.algorithm] == nil:
		return fmt.Errorf("the algorithm %s is not supported: use hmac-sha256", algorithm)
	case err != nil || len(value) < minSecret:
		return fmt.Errorf("a secret must be at least %d bytes, in base64", minSecret)
	}
	ss[s.name] = s
	return nil
}

func (ss Secrets) addGrant(name string, subdomain bool, host string, types []string) error {
	s, g := ss[dns.CanonicalName(name)], grant{host: dns.CanonicalName(host), subdomain: subdomain}
	switch {
	case s == nil:
		return fmt.Errorf("no key named %q comes before this grant", name)
	case !zone.Within(g.host, zone.Apex):
		return fmt.Errorf("%q is not under .ark: write the host in full, and in ASCII", host)
	}
	for _, word := range types {
		rrtype, known := dns.StringToType[strings.ToUpper(word)]
		if !known {
			return fmt.Errorf("%q is not a type of record", word)
		}
		g.types = append(g.types, rrtype)
	}
	s.grants = append(s.grants, g)
	return nil
}
