package gang

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/ark-registry/ark/record"
)

// newName returns a name in the member's shard that nobody has used.
func (m *Member) newName(prefix string) string {
	for {
		name := prefix + "-" + strconv.Itoa(m.cfg.Place) + strconv.FormatUint(m.serial.Add(1), 36) + record.Suffix
		if m.inShard(name) {
			return name
		}
	}
}

// sharedNames returns so many names in the member's shard, which are the same for every member.
func (m *Member) sharedNames(prefix string, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint(prefix, "-", i, record.Suffix); m.inShard(name) {
			names = append(names, name)
		}
	}
	return names
}

// claim returns the gang's claim to a name, which is the same whichever member signs it, and as small as a claim can be.
func (m *Member) claim(name string) *record.Record { return m.claimWith(name, nil) }

func (m *Member) claimWith(name string, data []byte) *record.Record {
	content := record.Content{Name: name, Version: 1, Owner: record.Sole(m.owner.Public()), Data: data}
	return assemble(content, record.Share{Signature: m.owner.Sign(content.Message(m.verifier.ID()))})
}

// newClaims returns valid claims to so many names that nobody wants. No other party ever writes or reads those, so they are
// left out of the run's history.
func (m *Member) newClaims(prefix string, count int) []*record.Record {
	claims := make([]*record.Record, count)
	for i := range claims {
		claims[i] = m.claim(m.newName(prefix))
	}
	return claims
}

var heavyKeys = sync.OnceValue(func() (keys []record.PrivateKey) {
	for i := range record.MaxKeys {
		keys = append(keys, record.KeyFromSeed([32]byte{byte(i), 1}))
	}
	return keys
})

// heavy returns a claim that is as dear to refuse as any: it has eight signatures, and only the last is bad.
func (m *Member) heavy(name string) *record.Record {
	content := record.Content{Name: name, Version: 1, Owner: record.Owner{Threshold: record.MaxKeys}}
	for _, key := range heavyKeys() {
		content.Owner.Keys = append(content.Owner.Keys, key.Public())
	}
	message := content.Message(m.verifier.ID())
	var shares []record.Share
	for i, key := range heavyKeys()[:record.MaxKeys-1] {
		shares = append(shares, record.Share{Key: i, Signature: key.Sign(message)})
	}
	return assemble(content, append(shares, record.Share{Key: record.MaxKeys - 1, Signature: shares[0].Signature})...)
}

// light returns a bad record that costs nothing to make.
func (m *Member) light(name string, version uint64, variant int) *record.Record {
	content := record.Content{Name: name, Version: version, Owner: record.Sole(m.owner.Public()), Data: binary.AppendUvarint(nil, uint64(variant))}
	return assemble(content, record.Share{})
}

func assemble(content record.Content, shares ...record.Share) *record.Record {
	r, err := content.With(shares)
	if err != nil {
		panic(err) // the gang makes these names itself, or has them from records that parsed
	}
	return r
}

// nonsense returns the hash of nothing.
func nonsense() (d record.Digest) {
	for i := 0; i < len(d); i += 8 {
		binary.LittleEndian.PutUint64(d[i:], rand.Uint64())
	}
	return d
}
