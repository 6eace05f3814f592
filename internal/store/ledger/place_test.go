package ledger

import (
	"math"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestPlacesGrowAndGiveTheirOffsetBackAtAnySize(t *testing.T) {
	const tebibyte = 1 << 40
	var before place
	for _, offset := range []int64{0, 16 * tebibyte, 64*tebibyte - 1, 64 * tebibyte, 128 * tebibyte, math.MaxInt64} {
		at := placeAt(offset, record.MaxSize)
		if at <= before || offsetOf(at) != offset {
			t.Errorf("offset %d has place %d, which gives %d", offset, at, offsetOf(at))
		}
		before = at
	}
}
