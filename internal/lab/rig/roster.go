package rig

import (
	"fmt"
	"path/filepath"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Operator returns a seat's entry in a lab's roster. It has an address for each shard.
func Operator(seat int, country string, key, offline record.PrivateKey, addrs []string) roster.Operator {
	return WithKey(roster.Operator{Name: fmt.Sprint("operator-", seat), Country: country, OfflineKey: offline.Public(), Addrs: addrs}, key)
}

// WithKey returns an entry with another signing key, and the sealing key that goes with that.
func WithKey(o roster.Operator, key record.PrivateKey) roster.Operator {
	o.Key, o.SealingKey = key.Public(), roster.SealingKeyOf(key)
	return o
}

// NewKey makes a key for a seat in a file of dir. It returns that file, and the change of roster as some offline keys have signed it.
func NewKey(dir string, registry record.Digest, present *roster.Roster, seat int, offline []record.PrivateKey) (path string, _ *record.Record, _ error) {
	path = filepath.Join(dir, fmt.Sprintf("roster-%d.key", present.Version()+1))
	key, err := keyfile.Generate(path)
	if err != nil {
		return "", nil, err
	}
	change, err := GiveSeat(registry, present, seat, key, offline)
	return path, change, err
}

// GiveSeat returns the change of roster that gives a seat to a key, as some offline keys have signed it.
func GiveSeat(registry record.Digest, present *roster.Roster, seat int, key record.PrivateKey, offline []record.PrivateKey) (*record.Record, error) {
	content, err := present.Replace(seat, WithKey(present.Operators[seat], key))
	if err != nil {
		return nil, err
	}
	return content.Sign(registry, present.Record, offline...)
}
