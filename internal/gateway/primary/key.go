package primary

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/authority"
)

// ParseKeys reads TSIG keys in the form that dig -y takes, "hmac-sha256:NAME:SECRET", one to a line. Its errors do not quote a line.
func ParseKeys(text string) (keys authority.Keys, _ error) {
	for number, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		parts := strings.Split(line, ":")
		if len(parts) != 3 {
			return nil, fmt.Errorf("line %d: a TSIG key is written hmac-sha256:NAME:SECRET", number+1)
		}
		key, err := authority.NewKey(parts[1], parts[0], parts[2])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number+1, err)
		}
		if keys.Named(key.Name) != nil {
			return nil, fmt.Errorf("line %d: each key needs a name of its own, since a request finds its key by the name", number+1)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("there is no key: write one as hmac-sha256:NAME:SECRET")
	}
	return keys, nil
}
