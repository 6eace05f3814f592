package roster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

const (
	// genesisFormat names the version of the genesis file, and starts the bytes of which the id is the hash.
	genesisFormat = "ark/genesis/2"
)

// ErrBadGenesis is wrapped by the error for a genesis file that is damaged or has been edited.
var ErrBadGenesis = errors.New("bad genesis file")

// Genesis is all that a client has to take on trust. It is stored as JSON. Its id covers every field but Changes, so a change to
// any other makes another registry.
type Genesis struct {
	Roster *Roster
	// Imported holds the digest of each shard's checkpoint 0, if the registry started with names.
	Imported []record.Digest
	// Mirrors are addresses that clients may try. What a mirror says is trusted for nothing.
	Mirrors []string
	// Changes holds the certified changes of roster up to when the file was saved, each an encoded cert.Certified. Whoever knew only the
	// first roster would trust keys that have left it since. Package cert verifies and follows them.
	Changes [][]byte
}

// ID identifies the registry in everything that is signed. Two genesis files with one id differ in nothing but their Changes.
func (g *Genesis) ID() record.Digest {
	return sha256.Sum256(codec.Append([]byte(genesisFormat+"\x00"), codec.Func(g.layout)))
}

func (g *Genesis) layout(c *codec.Codec) {
	first := g.Roster.Record.Digest()
	first.Code(c)
	codec.List(c, &g.Imported, MaxShards, (*record.Digest).Code)
	codec.List(c, &g.Mirrors, len(g.Mirrors), func(addr *string, c *codec.Codec) { c.String(addr, len(*addr)) })
}

// EnrolmentID is what the imported claims are signed for: the id that the genesis file had before the import was added.
// They cannot be signed for ID, which is a hash of them. Without an import, the two are the same.
func (g *Genesis) EnrolmentID() record.Digest {
	return (&Genesis{Roster: g.Roster, Mirrors: g.Mirrors}).ID()
}

type genesisFile struct {
	Format     string            `json:"format"`
	ID         record.Digest     `json:"id"`
	Label      string            `json:"label"`
	Rules      Rules             `json:"rules"`
	Operators  []Operator        `json:"operators"`
	Extensions record.Extensions `json:"extensions,omitempty"`
	Imported   []record.Digest   `json:"imported"`
	Mirrors    []string          `json:"mirrors"`
	Changes    [][]byte          `json:"changes,omitempty"`
}

// MarshalJSON writes the genesis file.
func (g *Genesis) MarshalJSON() ([]byte, error) {
	if g.Roster == nil {
		return nil, fmt.Errorf("%w: it has no roster", ErrBadGenesis)
	}
	r := g.Roster
	return json.Marshal(genesisFile{
		genesisFormat, g.ID(), r.Label, r.Rules.spelt(), r.Operators, r.Extensions, g.Imported, g.Mirrors, g.Changes,
	})
}

// UnmarshalJSON reads the genesis file, as ParseGenesis does.
func (g *Genesis) UnmarshalJSON(text []byte) error {
	parsed, err := ParseGenesis(text)
	if err == nil {
		*g = *parsed
	}
	return err
}

// ParseGenesis reads a genesis file, and checks it against its own id. The error for a format that this program does not
// know wraps record.ErrUnsupported; any other wraps ErrBadGenesis.
func ParseGenesis(text []byte) (*Genesis, error) {
	var head struct {
		Format *string `json:"format"`
	}
	err := json.Unmarshal(text, &head)
	if err == nil && head.Format != nil && *head.Format != genesisFormat {
		return nil, fmt.Errorf("the genesis file's format, %q, is %w", *head.Format, record.ErrUnsupported)
	}
	g, err := parseGenesis(text)
	if errors.Is(err, record.ErrUnsupported) {
		return nil, fmt.Errorf("the genesis file: %w", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadGenesis, err)
	}
	return g, nil
}

func parseGenesis(text []byte) (*Genesis, error) {
	var file genesisFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	draft := Roster{Label: file.Label, Rules: file.Rules.meant(), Operators: file.Operators, Extensions: file.Extensions}
	draft.Rules.DailyMB = dailyIn(file.Extensions)
	first, err := draft.first()
	if err != nil {
		return nil, err
	}
	g := &Genesis{first, file.Imported, file.Mirrors, file.Changes}
	if len(g.Imported) != 0 && len(g.Imported) != first.Shards() {
		return nil, errors.New("it must list one imported checkpoint for each shard, or none")
	}
	if g.ID() != file.ID {
		return nil, errors.New("it does not match its id; it has been edited")
	}
	// The file must hold exactly the members that this program would write. JSON parsers differ on members that are
	// unknown, missing, null or in another case, so two programs could read such a file differently.
	again, _ := g.MarshalJSON() // what was read from JSON can be written as JSON
	if !bytes.Equal(canonical(text), canonical(again)) {
		return nil, errors.New("a member is unknown, missing or null, or a hexadecimal digit is in upper case")
	}
	return g, nil
}

// canonical respells valid JSON as RFC 8785 says, so that spaces, escapes and the order of members make no difference.
func canonical(text []byte) []byte {
	value := jsontext.Value(bytes.Clone(text))
	value.Canonicalize()
	return value
}
