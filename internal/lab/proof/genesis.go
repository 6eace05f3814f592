package proof

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
)

// A Registry is what a genesis file says, and the changes of roster since.
type Registry struct {
	said
	id        Digest
	enrolment Digest    // the id that imported claims are signed for
	rosters   []*roster // by version, from 1
	rescues   []rescue  // oldest first
	imported  []hex32
	signed    map[Digest]bool // signatures that passed
}

// HasImport reports whether the registry began with some names.
func (g *Registry) HasImport() bool { return len(g.imported) > 0 }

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
	Rules         struct {
		Claims   int `json:"claim_bytes_per_s"`
		Updates  int `json:"update_bytes_per_s"`
		Rejoin   int `json:"rejoin_checkpoints"`
		Unicode  string
		Revision int
		Opens    int `json:"opens_at"`
		Until    int `json:"draw_until"`
		Window   int `json:"draw_checkpoints"`
		PerDay   int `json:"claims_per_day"`
		Burst    int `json:"claims_burst"`
	}
	Extensions []struct {
		Tag   int
		Value []byte
	}
	Operators []struct {
		Name, Country string
		Key           hex32
		SealingKey    hex32 `json:"sealing_key"`
		OfflineKey    hex32 `json:"offline_key"`
		Addrs, Relays []string
	}
}

// NewRegistry reads a genesis file. It is lax about the JSON, but computes the id from all that it uses.
func NewRegistry(genesis []byte) (*Registry, error) {
	var file genesisFile
	if err := json.Unmarshal(genesis, &file); err != nil {
		return nil, err
	}
	errGenesis := errors.New("not a genesis file of format 2 that matches its id")
	rec, err := ParseRecord(file.firstRoster())
	if err != nil {
		return nil, errGenesis
	}
	first, err := parseRoster(rec)
	id := file.id(rec.Digest, file.Imported)
	if err != nil || file.Format != "ark/genesis/2" || !bytes.Equal(id[:], file.ID) {
		return nil, errGenesis
	}
	return &Registry{said{}, id, file.id(rec.Digest, nil), []*roster{first}, nil, file.Imported, map[Digest]bool{}}, nil
}

// firstRoster encodes version 1 of @roster.
func (f *genesisFile) firstRoster() []byte {
	seats, one := len(f.Operators), integer(1)
	rules := slices.Concat(integer(f.Rules.Claims), integer(f.Rules.Updates), integer(f.Rules.Rejoin), text(f.Rules.Unicode))
	data, owner := slices.Concat(text(f.Label), rules, integer(seats)), slices.Concat(integer(seats-(seats-1)/3), integer(seats))
	var relays []byte
	for _, o := range f.Operators {
		relays = append(relays, texts(o.Relays)...)
		data = slices.Concat(data, text(o.Name), text(o.Country), one, o.Key, o.SealingKey, texts(o.Addrs))
		owner = slices.Concat(owner, one, o.OfflineKey)
	}
	if r := f.Rules; r.Opens|r.Until|r.Window|r.PerDay|r.Burst|r.Revision != 0 {
		data = slices.Concat(data, relays, integer(r.Opens), integer(r.Until), integer(r.Window), integer(r.PerDay), integer(r.Burst))
	} else if anySeatHasOne := len(relays) > seats; anySeatHasOne { // an empty list is one byte
		data = append(data, relays...)
	}
	if f.Rules.Revision != 0 {
		data = slices.Concat(data, integer(f.Rules.Revision), integer(len(f.Extensions)))
		for _, e := range f.Extensions {
			data = slices.Concat(data, integer(e.Tag), text(string(e.Value)))
		}
	}
	return slices.Concat(one, text("@roster"), one, owner, text(string(data)), integer(0))
}

func (f *genesisFile) id(firstRoster Digest, imported []hex32) Digest {
	return hash([]byte("ark/genesis/2\x00"), firstRoster[:], integer(len(imported)), slices.Concat(imported...), texts(f.Mirrors))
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
