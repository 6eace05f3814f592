package wire

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// MaxNames bounds the names in a Names, and MaxNameBytes each of them.
const MaxNames, MaxNameBytes = 4096, 255

// GetNames asks a standalone mirror for a page of the names whose owner includes a key.
type GetNames struct {
	ID  uint64
	Key record.PublicKey
	// Given asks for the names that others have given to the key without its signature, instead of the names that it
	// has signed for.
	Given bool
	After string // the last name of the page before, or empty
	Limit int
}

func (m *GetNames) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Key.Code(c)
	c.Bool(&m.Given)
	codeName(&m.After, c)
	codec.Uint(c, &m.Limit, MaxNames)
}

// Names replies to GetNames, in the order of the names' bytes. The last page is the first that has fewer than Limit. Nothing in it is proven.
type Names struct {
	ID    uint64
	Names []string
}

func (m *Names) Code(c *codec.Codec) { c.Uint64(&m.ID); codec.List(c, &m.Names, MaxNames, codeName) }

func codeName(name *string, c *codec.Codec) { c.String(name, MaxNameBytes) }
