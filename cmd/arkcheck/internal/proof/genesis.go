package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
)

// A Registry is what a genesis file says.
type Registry struct {
	id       []byte
	keys     []ed25519.PublicKey
	shards   int
	imported []hex32
	signed   map[Digest]bool // signatures that passed
}

// A hex32 is a key or a digest, which JSON spells in hexadecimal.
type hex32 []byte

func (h *hex32) UnmarshalText(text []byte) (err error) {
	if len(text) != 64 {
		return errMalformed
	}
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type genesisFile struct {
	Format, Label string
	ID            hex32
	Imported      []hex32
	Mirrors       []string
	Operators     []struct {
		Name, Country string
		Key           hex32
		OfflineKey    hex32 `json:"offline_key"`
		Addrs         []string
	}
}

// NewRegistry reads a genesis file. It is lax about the JSON, but computes the id from all that it uses.
func NewRegistry(genesis []byte) (*Registry, error) {
	var file genesisFile
	if err := json.Unmarshal(genesis, &file); err != nil {
		return nil, err
	}
	g := &Registry{id: file.ID, imported: file.Imported, signed: map[Digest]bool{}}
	for _, o := range file.Operators {
		g.keys, g.shards = append(g.keys, ed25519.PublicKey(o.Key)), len(o.Addrs)
	}
	keyless := slices.ContainsFunc(g.keys, func(key ed25519.PublicKey) bool { return key == nil })
	if id := file.id(); file.Format != "ark/genesis/1" || g.shards == 0 || keyless || !bytes.Equal(id[:], file.ID) {
		return nil, errors.New("not a genesis file of format 1 that matches its id")
	}
	return g, nil
}

func (f *genesisFile) id() Digest {
	seats, one := len(f.Operators), integer(1)
	data, owner := slices.Concat(text(f.Label), integer(seats)), slices.Concat(integer(seats-(seats-1)/3), integer(seats))
	for _, o := range f.Operators {
		data = slices.Concat(data, text(o.Name), text(o.Country), one, o.Key, texts(o.Addrs))
		owner = slices.Concat(owner, one, o.OfflineKey)
	}
	first := hash([]byte("ark/digest\x00"), one, text("@roster"), one, owner, text(string(data)), integer(0))
	return hash([]byte("ark/genesis/1\x00"), first[:], integer(len(f.Imported)), slices.Concat(f.Imported...), texts(f.Mirrors))
}

func integer(n int) []byte { return binary.AppendUvarint(nil, uint64(n)) }

func text(s string) []byte { return append(integer(len(s)), s...) }

func texts(list []string) []byte {
	encoded := integer(len(list))
	for _, s := range list {
		encoded = append(encoded, text(s)...)
	}
	return encoded
}
