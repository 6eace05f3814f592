package fold

import (
	"cmp"
	"math"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/frozen"
)

// A Debt is how one seat's allowance stands after one block of the log.
type Debt struct {
	Checkpoints, Height uint64 // where that block is
	Owed, Filled        uint64 // as in the Gate
}

// Debt returns a seat's, as of the last block that has been applied.
func (f *Fold) Debt(seat int) Debt {
	return Debt{f.state.Ended, f.state.Log.Height, f.state.Gate.owed[seat], f.state.Gate.filled}
}

// DebtsOf returns how far each seat's allowance is from full in an encoded State.
func DebtsOf(encoded []byte) frozen.Debts { return peek(encoded).Gate.owed }

// Code is the layout on disk.
func (d *Debt) Code(c *codec.Codec) {
	for _, field := range []*uint64{&d.Checkpoints, &d.Height, &d.Owed, &d.Filled} {
		c.Uint64(field)
	}
}

// Compare orders two debts by their places in the log.
func (d Debt) Compare(e Debt) int {
	return cmp.Or(cmp.Compare(d.Checkpoints, e.Checkpoints), cmp.Compare(d.Height, e.Height))
}

// PaidSince bounds the claims that the seat has paid for since an earlier block. The bounds differ only if the allowance may have been full
// meanwhile, since it earns nothing then.
func (d Debt) PaidSince(earlier Debt, perDay int) (least, most int) {
	var earned int64
	if earlier.Filled != 0 && d.Filled > earlier.Filled {
		earned = int64(min(d.Filled-earlier.Filled, math.MaxInt32)) * int64(perDay)
	}
	now, unspent := int64(d.Owed), int64(earlier.Owed)-earned
	return int((now - max(unspent, 0) + secondsInADay - 1) / secondsInADay), int((now - unspent) / secondsInADay)
}
