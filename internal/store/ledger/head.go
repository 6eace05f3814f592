package ledger

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const headFile = "ledger-checkpoint"

var headFormat = disk.Format{Kind: headFile, Version: FormatVersion, Protocol1: 1, MaxSize: 1 << 20}

// A head is the newest checkpoint whose pages are durable. Only its checksum is checked, since its certificate may be of
// a roster that a process does not know yet when it starts.
type head struct {
	registry   record.Digest // zero in an import, for which the genesis file vouches
	checkpoint *cert.CertifiedCheckpoint
}

func (h *head) Code(c *codec.Codec) {
	h.registry.Code(c)
	codec.Pointer(&h.checkpoint, c)
}

// writeHead replaces the whole file, so that a damaged head is never mistaken for a torn write and rolled back.
func writeHead(fs disk.FS, h head) error { return headFormat.Write(fs, &h) }

// readHead returns the stored checkpoint, or nil if there is none.
func readHead(fs disk.FS, v *cert.Verifier) (*cert.CertifiedCheckpoint, error) {
	var h head
	found, err := headFormat.Read(fs, &h)
	if errors.Is(err, disk.ErrDamaged) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if !found {
		return nil, err
	}
	k := h.checkpoint
	if k.Number > 0 && h.registry != v.ID() || k.Number == 0 && v.Checkpoint(k, k.Shard) != nil {
		return nil, ErrForeign
	}
	return k, nil
}

// firstCheckpoint returns the empty checkpoint 0, or nil if the shard started with an import.
func firstCheckpoint(v *cert.Verifier, shard int) *cert.CertifiedCheckpoint {
	if empty := (&cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: shard}}); v.Checkpoint(empty, shard) == nil {
		return empty
	}
	return nil
}
