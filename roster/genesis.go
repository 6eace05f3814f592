package roster

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/ark-registry/ark/record"
)

// Genesis is all that a client has to take on trust. It is stored as JSON.
type Genesis struct {
	Roster *Roster
	// Imported holds the digest of each shard's checkpoint 0, if the registry started with names. It is not part of the
	// id, since the imported records are signed for that id.
	Imported []record.Digest
	// Mirrors are addresses that clients may try. They are hints, trusted for nothing.
	Mirrors []string
}

// ID identifies the registry in everything that is signed.
func (g *Genesis) ID() record.Digest { return g.Roster.Record.Digest() }

type genesisFile struct {
	ID        record.Digest   `json:"id"`
	Label     string          `json:"label"`
	Operators []Operator      `json:"operators"`
	Imported  []record.Digest `json:"imported,omitempty"`
	Mirrors   []string        `json:"mirrors,omitempty"`
}

// MarshalJSON writes the genesis file.
func (g *Genesis) MarshalJSON() ([]byte, error) {
	return json.Marshal(genesisFile{g.ID(), g.Roster.Label, g.Roster.Operators, g.Imported, g.Mirrors})
}

// UnmarshalJSON reads the genesis file, and checks it against its own id.
func (g *Genesis) UnmarshalJSON(data []byte) error {
	var file genesisFile
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return err
	}
	first, err := New(file.Label, file.Operators)
	switch {
	case err != nil:
		return err
	case first.Record.Digest() != file.ID:
		return fmt.Errorf("%w: the genesis file does not match its id; it has been edited", ErrBadRoster)
	case len(file.Imported) != 0 && len(file.Imported) != first.Shards():
		return fmt.Errorf("%w: the genesis file must list one imported checkpoint for each shard", ErrBadRoster)
	}
	*g = Genesis{first, file.Imported, file.Mirrors}
	return nil
}
