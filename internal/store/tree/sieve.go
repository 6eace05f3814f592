package tree

import (
	"encoding/binary"

	"github.com/ark-registry/ark/record"
)

// A sieve is a blocked Bloom filter over some names of a part, in which each name sets three bits of one word. Nearly
// every name that is claimed is free, and the sieve shows that with one read of memory. For about two free names in a
// hundred it cannot tell.
type sieve []uint64

const namesPerWord = 6

func newSieve(names int) sieve { return make(sieve, names/namesPerWord+1) }

// spot returns a name's word and bits. They come from the middle of its hash, since the start chooses its part and the end its shard.
func (s sieve) spot(name *record.NameHash) (word *uint64, bits uint64) {
	return &s[scale(binary.LittleEndian.Uint32(name[20:]), len(s))], 1<<(name[25]%64) | 1<<(name[26]%64) | 1<<(name[27]%64)
}

// scale spreads all numbers of 32 bits evenly over 0 to n-1, and keeps their order.
func scale(x uint32, n int) int { return int(uint64(x) * uint64(n) >> 32) }

func (s sieve) mayHave(name *record.NameHash) bool {
	if len(s) == 0 {
		return false
	}
	word, bits := s.spot(name)
	return *word&bits == bits
}

func (s sieve) add(name *record.NameHash) {
	word, bits := s.spot(name)
	*word |= bits
}
