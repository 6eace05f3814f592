package crowd

import (
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Horizon returns a special hash that a reader looks up in place of all the names of a shard. No name has it: its
// prefix is zero, and finding a name with that prefix takes 2^96 hashes. An operator's exception for it gives the
// number of a checkpoint instead of a version. That checkpoint holds, or will hold, the first version of every name
// that the operator has endorsed.
func Horizon(shard int) (hash record.NameHash) {
	hash[len(hash)-1] = byte(shard)
	return hash
}

// IsHorizon reports whether a prefix is the Horizon's.
func IsHorizon(p cert.Prefix) bool { return p == cert.Prefix{} }

// Unknown is the exception of an operator that cannot tell its horizon. No checkpoint satisfies it.
const Unknown = codec.MaxUint64

// Fresh is like Reading.Fresh, for the item that answers for the Horizon. It checks that the answer's checkpoint, and
// so every later one, has each name whose first claim was certified before the nonce was drawn. That follows because
// five honest operators had endorsed such a claim, and any nine statements include one of theirs.
func Fresh(r cert.Reading, a *cert.Answer, it *cert.Item, size roster.Size) (roster.Set, error) {
	if err := r.Authentic(it); err != nil {
		return 0, err
	}
	vouchers := a.Vouchers(it.Position, a.Checkpoint.Number)
	if vouchers.Len() < size.Quorum() {
		return 0, fmt.Errorf("%w: %d of the %d operators needed vouch for the checkpoint", cert.ErrNotFresh, vouchers.Len(), size.Quorum())
	}
	return vouchers, nil
}
