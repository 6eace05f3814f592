package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/disk"
	"github.com/ark-registry/ark/internal/wal"
)

// Batches returns the batches that a stopped operator's log holds, oldest first.
func Batches(fs disk.FS) (batches []*cert.Batch, _ error) {
	log, frames, err := wal.Open(fs)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	for _, raw := range frames {
		var f frame
		if err := codec.Decode(raw, &f); err != nil {
			return nil, err
		}
		if f.Batch != nil {
			batches = append(batches, f.Batch)
		}
	}
	return batches, nil
}
