package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const headFile = "ledger-checkpoint"

// A head is the newest checkpoint whose pages are durable. It is stored after a checksum, since its certificate may be of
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
func writeHead(fs disk.FS, h head) error {
	body := codec.Append(nil, &h)
	sum := sha256.Sum256(body)
	return disk.WriteFile(fs, headFile, slices.Concat(sum[:], body))
}

// readHead returns the stored checkpoint, or nil if there is none.
func readHead(fs disk.FS, v *cert.Verifier) (*cert.CertifiedCheckpoint, error) {
	data, err := disk.ReadFile(fs, headFile)
	if data == nil || err != nil {
		return nil, err
	}
	var h head
	if len(data) < 32 || sha256.Sum256(data[32:]) != [32]byte(data) || codec.Decode(data[32:], &h) != nil {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, headFile)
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
