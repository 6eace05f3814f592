package ledger

import (
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// ProvePrefix returns a proof of the root that the first pages of a checkpoint in fs have. They must be some of its
// pages, but not all. The proof is the roots of the largest subtrees to either side of their end, from left to right.
func ProvePrefix(fs disk.FS, k *cert.Checkpoint, pages uint64) ([]record.Digest, error) {
	g, err := openLog(fs, nil)
	if err != nil {
		return nil, err
	}
	defer g.close()
	if !g.holds(k) {
		return nil, fmt.Errorf("%w: its pages are not those of checkpoint %d", ErrCorrupt, k.Number)
	}
	return g.prove(k.Pages, pages, pages), nil
}

// PrefixRoot checks what ProvePrefix has returned, by hashing alone, and returns the root of those first pages.
func PrefixRoot(k *cert.Checkpoint, pages uint64, proof []record.Digest) (record.Digest, error) {
	if pages > 0 && pages < k.Pages {
		if root, ok := provenRoot(k.Pages, pages, nil, proof); ok && root == k.LogRoot {
			return rootBefore(pages, proof), nil
		}
	}
	return record.Digest{}, fmt.Errorf("%w: no proof of the first %d pages", cert.ErrInvalid, pages)
}
