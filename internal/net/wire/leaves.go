package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
)

// MaxBranches bounds the branches in a GetLeaves.
const MaxBranches = 64

// GetLeaves requests every leaf in some branches of the tree of names.
type GetLeaves struct {
	ID       uint64
	From     uint64 // a server whose checkpoint has a lower number sends no subtree
	Branches []crowd.Branch
}

func (m *GetLeaves) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	c.Uint64(&m.From)
	codec.List(c, &m.Branches, MaxBranches, (*crowd.Branch).Code)
}

// Leaves replies to GetLeaves, with a subtree for each of the first branches requested.
type Leaves struct {
	ID         uint64
	Checkpoint *cert.CertifiedCheckpoint
	Subtrees   []crowd.Subtree
}

func (m *Leaves) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.Pointer(&m.Checkpoint, c)
	codec.List(c, &m.Subtrees, MaxBranches, (*crowd.Subtree).Code)
}
