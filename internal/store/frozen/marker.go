// Package frozen has the markers that a rescue leaves in the ledger, and reads the slots that rescues of protocol 4 and earlier have frozen.
//
// A restart has no state but its names. So what every operator must know after a rescue, also one that has lost its disk since, is in a
// marker: the claim of a name that is well spelt, so that any reader can parse it, and that is no valid international name, so that nobody
// can claim it.
package frozen

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/record"
)

// A Key is what a marker stands for.
type Key string

// Stamp is in every restart, so that a copy of the pages shows by itself which rescues it has been through.
const Stamp Key = "stamp"

// These make a name that nobody can claim. In Punycode a 9 can never be the last digit of a number, so the label is
// invalid in every version of Unicode.
const prefix, suffix = "xn--rescue-", "-9" + record.Suffix

// notary signs the markers, since a claim needs a signature. Its key is no secret, and nothing rests on it.
var notary = record.KeyFromSeed(sha256.Sum256([]byte("ark/marker")))

// A Rescue is one rescue in one shard.
type Rescue struct {
	Version       uint64 // of the roster that it makes
	Shard, Shards int
}

// Name returns the name of a key's marker: the first in a series that falls in the shard.
func (r Rescue) Name(key Key) string {
	for try := 0; ; try++ {
		sum := sha256.Sum256(fmt.Appendf(nil, "ark/marker\x00%d %d %s", r.Version, try, key))
		if name := fmt.Sprintf("%s%x%s", prefix, sum[:24], suffix); record.HashName(name).Shard(r.Shards) == r.Shard {
			return name
		}
	}
}

// Marker returns the record that a rescue adds for a key.
func (r Rescue) Marker(registry record.Digest, key Key) (*record.Record, error) {
	return r.markerWith(registry, key, nil)
}

func (r Rescue) markerWith(registry record.Digest, key Key, data []byte) (*record.Record, error) {
	content := record.Content{Name: r.Name(key), Version: 1, Owner: record.Sole(notary.Public()), Data: data}
	return content.With([]record.OwnerSignature{{Signature: notary.Sign(content.Message(registry))}})
}

// IsMarker reports whether a name has the form of a marker's.
func IsMarker(name string) bool {
	return strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix)
}
