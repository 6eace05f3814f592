package tree

import (
	"crypto/subtle"
	"fmt"
)

// This file lets an image outlast a bad sector or a flipped bit. Its entries could otherwise be found again only by reading every page of
// the ledger, and whoever needed one would wait for that.
//
// An image's blocks are dealt in turn to some groups, and memory holds the exclusive or of each group. So a damaged block follows from the
// others of its group, and a run of damaged blocks can be as long as there are groups.

const (
	// mostGroups cover 40 KB of damage in a row, and take 10 MB for all parts together.
	mostGroups = 64
	// leastGroup keeps the parity of a small image from being nearly a copy of it.
	leastGroup = 16
)

type parity [][blockSize]byte

func newParity(names int) parity { return make(parity, min(mostGroups, names/blockEntries/leastGroup)) }

func (p parity) add(number int, block []byte) {
	if len(p) > 0 {
		sum := p[number%len(p)][:len(block)]
		subtle.XORBytes(sum, sum, block)
	}
}

// salvage fills in a block that has failed as part of a read, and checks it as any other.
func (im *image) salvage(number int, block []byte) error {
	if im.readBlocks(block, number) == nil && sumOf(block) == im.blocks[number].sum {
		return nil
	}
	if groups := len(im.parity); groups > 0 {
		sum, buf := im.parity[number%groups], make([]byte, blockSize)
		for other := number % groups; other < len(im.blocks); other += groups {
			if other == number {
				continue
			}
			raw := buf[:im.sizeOf(other, other+1)]
			if err := im.readBlocks(raw, other); err != nil {
				return im.fail(err)
			}
			subtle.XORBytes(sum[:], sum[:], raw)
		}
		if copy(block, sum[:]); sumOf(block) == im.blocks[number].sum {
			im.worn.Store(true)
			return nil
		}
	}
	return im.fail(fmt.Errorf("block %d has changed, or cannot be read", number))
}

// isWorn reports whether a block has had to be worked out from the parity. More damage could follow, so the image is written again at once.
func (im *image) isWorn() bool { return im != nil && im.worn.Load() }
