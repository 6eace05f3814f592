package curve

import (
	"encoding/binary"
	"slices"
	"sync"
)

// A ladder is x2, z2, x3, z3 and x1 of RFC 7748. Two are on the heap together, where they are aligned for vectors.
type ladder = [5]fe

var ladders = sync.Pool{New: func() any { return new([2]ladder) }}

// Exchange replaces each point by its X25519 product with one private key, on a machine that has passed SelfTest. That of a point of
// small order is zeros. No branch and no address depends on the key.
func Exchange(private *[32]byte, points [][32]byte) {
	key, both := *private, ladders.Get().(*[2]ladder)
	key[0], key[31] = key[0]&248, key[31]&127|64
	for some := range slices.Chunk(points, 2*lanes) {
		var z, inverse [2]fe
		for half := 0; half*lanes < len(some); half++ {
			climb(&both[half], &key, some[half*lanes:])
			z[half] = both[half][1]
		}
		power(&inverse, &z)
		feSquares(&inverse, &inverse, 3)
		for half := range both { // 8(2^252-3) + 3 is p-2.
			x := &both[half][0]
			for _, factor := range []*fe{&inverse[half], &z[half], &z[half], &z[half]} {
				feMul(x, x, factor)
			}
		}
		for i := range some {
			limbs := canonical(&both[i/lanes][0], i%lanes)
			for word := range 4 {
				binary.LittleEndian.PutUint64(some[i][8*word:], limbs[word]>>(13*word)|limbs[word+1]<<(51-13*word))
			}
		}
	}
	*both = [2]ladder{}
	ladders.Put(both)
}

// climb multiplies the first points, up to one for each lane. The key's lowest bit is 0, so nothing is left to swap at the end.
func climb(s *ladder, key *[32]byte, points [][32]byte) {
	var u fe
	for lane := range min(lanes, len(points)) {
		setLane(&u, lane, &points[lane])
	}
	*s = ladder{one, zero, u, one, u}
	var before uint8
	for i := 254; i >= 0; i-- {
		bit := key[i/8] >> (i % 8) & 1
		ladderStep(s, -(bit ^ before))
		before = bit
	}
}
