package ledger

import "encoding/binary"

// A place says where a row is in the log. Its offset counts the bytes of all the rows before it and nothing else. Each
// row holds the place of the version before, so operators must agree on places, and they must not depend on how anyone
// stores the pages. Places grow along the log.
//
// Below farOffset, a place is the offset, shifted left by lengthBits, and the row's length. That form would wrap at 128
// TiB. So from farOffset on a place is farBit and the offset, and the length must be read from the row.
type place = uint64

const (
	lengthBits = 17
	farBit     = 1 << 63
)

// farOffset is 64 TiB, the first offset that would reach farBit. Tests lower it.
var farOffset int64 = farBit >> lengthBits

func placeAt(offset int64, length int) place {
	if offset >= farOffset {
		return farBit | uint64(offset)
	}
	return uint64(offset)<<lengthBits | uint64(length)
}

func offsetOf(p place) int64 {
	if p&farBit != 0 {
		return int64(p &^ farBit)
	}
	return int64(p >> lengthBits)
}

// lengthOf returns the length of the row at a place, or 0 if the place does not have that.
func lengthOf(p place) int {
	if p&farBit != 0 {
		return 0
	}
	return int(p % (1 << lengthBits))
}

// readRow returns the bytes at a place, which the caller must check. It takes them from the base, if one is in use.
func (g *log) readRow(at place) ([]byte, error) {
	if b := g.live.Load(); b != nil {
		if found, _ := b.row(at); found != nil { // The log may have what a damaged base has lost.
			return found, nil
		}
	}
	if g.isAbsent(at) {
		return nil, ErrNoHistory
	}
	from, length := g.locate(at)
	buf := make([]byte, length)
	return buf, g.readAt(buf, from)
}

// isAbsent reports whether a place is below the floor.
func (g *log) isAbsent(at place) bool {
	floor := g.floor.Load()
	return floor > 0 && g.pageAt(offsetOf(at)) < floor
}

// locate returns the position of the row at a place, and its length. Both may be nonsense if the log or the place is.
func (g *log) locate(at place) (int64, int) {
	offset := offsetOf(at)
	from := position(offset, g.pageAt(offset))
	if at&farBit == 0 {
		return from, lengthOf(at)
	}
	var start [2 * binary.MaxVarintLen64]byte
	_, _ = g.file.ReadAt(start[:], from) // If this fails, so does the read of the row, or its check.
	_, back := binary.Uvarint(start[:])
	length, size := binary.Uvarint(start[max(0, back):])
	return from, max(0, back) + max(0, size) + int(length%(1<<lengthBits))
}
