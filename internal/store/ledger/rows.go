package ledger

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A Stretch is the records in some consecutive pages, for a reader that keeps no ledger.
type Stretch struct {
	Records []*record.Record
	End     uint64 // the number of the page after the last
	// Before and After are the roots of the log without these pages and with them. They tie one Stretch to the next.
	Before, After record.Digest
}

// ReadPages is Verify, and also parses the records.
func ReadPages(target *cert.Checkpoint, first uint64, reply *wire.Pages) (Stretch, error) {
	verified, err := Verify(target, first, reply)
	if err != nil {
		return Stretch{}, err
	}
	s := Stretch{End: verified.End(), Before: verified.follows}
	subtrees := slices.Clone(reply.Proof[:bits.OnesCount64(first)])
	for i, p := range verified.pages {
		hash := p.hash
		for range bits.TrailingZeros64(first + uint64(i) + 1) {
			hash, subtrees = merkle.Parent(&subtrees[len(subtrees)-1], &hash), subtrees[:len(subtrees)-1]
		}
		subtrees = append(subtrees, hash)
		records, _, err := ParsePage(p.rows)
		if err != nil {
			return Stretch{}, err
		}
		s.Records = append(s.Records, records...)
	}
	s.After = rootBefore(s.End, subtrees)
	return s, nil
}
