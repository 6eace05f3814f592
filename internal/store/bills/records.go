package bills

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// These make a name that nobody can claim. In Punycode a 9 can never be the last digit of a number, so the name is
// invalid in every version of Unicode.
const prefix, suffix = "xn--bills-", "-9" + record.Suffix

// notary signs the sheets, since a record needs a signature. Its key is no secret: operators refuse updates of the
// name.
var notary = record.KeyFromSeed(sha256.Sum256([]byte("ark/bills")))

// Name returns the name whose versions are a shard's sheets: the first in a series that falls in that shard.
func Name(shard, shards int) string {
	for try := 0; ; try++ {
		if name := fmt.Sprint(prefix, try, suffix); record.HashName(name).Shard(shards) == shard {
			return name
		}
	}
}

// IsName reports whether a name has the form of a shard's name for bills.
func IsName(name string) bool {
	return strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix)
}

// Records returns the versions of a shard's Name that hold the sheet, and follow its newest.
func (s *Sheet) Records(registry record.Digest, name string, newest cert.Leaf) (records []*record.Record, _ error) {
	version, prev, owner := newest.Slot.Version, newest.Digest, record.Sole(notary.Public())
	for _, data := range s.parts() {
		version++
		content := record.Content{Name: name, Version: version, Prev: prev, Owner: owner, Data: data}
		r, err := content.With([]record.OwnerSignature{{Signature: notary.Sign(content.Message(registry))}})
		if err != nil {
			return nil, err
		}
		records, prev = append(records, r), r.Digest()
	}
	return records, nil
}
