package tree

import (
	"encoding/binary"

	"github.com/ark-registry/ark/record"
)

// A sieve is a blocked Bloom filter over the names of a part. It has one word for every four to eight names, and each name
// sets three bits in one word. So one read of memory shows that a name is free, as nearly all that are claimed are. A walk
// down the tree takes about ten.
type sieve []uint64

const namesPerWord = 8

// spot returns a name's word and bits. They come from the end of its hash, since the names of a part start alike.
func (s sieve) spot(name *record.NameHash) (word *uint64, bits uint64) {
	at := binary.LittleEndian.Uint32(name[28:]) & uint32(len(s)-1)
	return &s[at], 1<<(name[25]%64) | 1<<(name[26]%64) | 1<<(name[27]%64)
}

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

// sift adds the name of the newest leaf to the part's sieve, which is made anew at twice the size when it is full.
func (p *part) sift(name *record.NameHash) {
	if p.leaves.len <= namesPerWord*len(p.taken) {
		p.taken.add(name)
		return
	}
	p.taken = make(sieve, max(1, 2*len(p.taken)))
	for i := range p.leaves.len {
		p.taken.add(&p.leaves.at(i).name)
	}
}
