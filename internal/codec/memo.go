package codec

import "encoding/binary"

// wordBytes is the size of a hash, and half that of a signature.
const wordBytes = 32

// A Memo shortens a stream of values in which hashes and signatures recur. It treats those as words of 32 bytes. A word
// takes one extra byte when it is first sent, and then just two bytes for as long as it is remembered.
//
// The writer and the reader each have a Memo, through which they must code the same values in the same order. Such an
// encoding is not the only one of its value, so it is never signed or stored. The zero Memo is ready for use.
type Memo struct {
	words [2048][wordBytes]byte // by their first bits
}

// Of returns v with the layout that uses the memo.
func (m *Memo) Of(v Value) Value {
	return Func(func(c *Codec) {
		c.memo = m
		v.Code(c)
		c.memo = nil
	})
}

// code lays each word out as one more than its place in the memo, or else as 0 and the word itself.
func (m *Memo) code(c *Codec, words []byte) {
	for ; len(words) > 0; words = words[wordBytes:] {
		word, known := (*[wordBytes]byte)(words), 0
		if !c.reading && m.words[m.placeOf(word)] == *word {
			known = 1 + m.placeOf(word)
		}
		if Uint(c, &known, len(m.words)); known == 0 {
			c.verbatim(word[:])
			m.words[m.placeOf(word)] = *word
		} else if c.reading {
			*word = m.words[known-1]
		}
	}
}

func (m *Memo) placeOf(word *[wordBytes]byte) int {
	return int(binary.LittleEndian.Uint16(word[:])) % len(m.words)
}
