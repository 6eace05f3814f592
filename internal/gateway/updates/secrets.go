package updates

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Secrets are the TSIG keys (RFC 8945) that may sign updates, by name. They are called secrets here, to tell them from an owner's keys.
type Secrets map[string]*secret

type secret struct {
	*authority.Key
	grants []grant
}

func (ss Secrets) keys() (keys authority.Keys) {
	for _, s := range ss {
		keys = append(keys, s.Key)
	}
	return keys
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

var (
	// comment matches a comment in the file of secrets. It also matches and captures a quoted text, so that the "//"
	// that base64 can hold is not taken for a comment.
	comment        = regexp.MustCompile(`("[^"\n]*")|(?:#|//).*|(?s:/\*.*?\*/)`)
	keyStatement   = regexp.MustCompile(`^key\s+"?([^\s"{]+)"?\s*\{\s*algorithm\s+"?([\w.-]+)"?\s*;\s*secret\s+"([^"]*)"\s*;\s*\}\s*;`)
	grantStatement = regexp.MustCompile(`^grant\s+"?([^\s";]+)"?\s+(name|subdomain)\s+"?([^\s";]+)"?\s+(\w[\w \t]*);`)
)

// ParseSecrets reads keys as tsig-keygen writes them, and after each key its grants, as in BIND's update-policy:
//
//	key "web" { algorithm hmac-sha256; secret "…"; };
//	grant web name _acme-challenge.example.ark TXT;
//
// A secret may change only what it is granted, so it is an error if one has no grant.
func ParseSecrets(file string) (Secrets, error) {
	text := comment.ReplaceAllStringFunc(file, func(found string) string {
		if found[0] == '"' {
			return found
		}
		return " " + strings.Repeat("\n", strings.Count(found, "\n"))
	})
	ss := Secrets{}
	for rest := strings.TrimLeft(text, space); rest != ""; rest = strings.TrimLeft(rest, space) {
		// The error does not quote the line, which may hold a secret.
		err := errors.New(`expected a key as tsig-keygen writes it, or "grant KEY name|subdomain HOST TYPE...;"`)
		var words []string
		if words = keyStatement.FindStringSubmatch(rest); words != nil {
			err = ss.addKey(words[1], words[2], words[3])
		} else if words = grantStatement.FindStringSubmatch(rest); words != nil {
			err = ss.addGrant(words[1], words[2] == "subdomain", words[3], strings.Fields(words[4]))
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", 1+strings.Count(text[:len(text)-len(rest)], "\n"), err)
		}
		rest = rest[len(words[0]):]
	}
	if len(ss) == 0 {
		return nil, errors.New("there is no key: make one with tsig-keygen")
	}
	for _, name := range slices.Sorted(maps.Keys(ss)) {
		if len(ss[name].grants) == 0 {
			return nil, fmt.Errorf("the key %s has no grant, and each key needs one. Add a line that says what it may change, such as\n"+
				"  grant %[1]s name _acme-challenge.example.ark TXT;\nor, to let it change every record,\n  grant %[1]s subdomain ark ANY;", strings.TrimSuffix(name, "."))
		}
	}
	return ss, nil
}

const space = " \t\r\n"

func (ss Secrets) addKey(name, algorithm, encoded string) error {
	key, err := authority.NewKey(name, algorithm, encoded)
	if err != nil {
		return err
	}
	if ss[key.Name] != nil {
		return fmt.Errorf("each key needs a name of its own, and %q is taken", name)
	}
	ss[key.Name] = &secret{Key: key}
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
