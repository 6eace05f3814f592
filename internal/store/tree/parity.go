package tree

import (
	"crypto/subtle"
	"fmt"
)

// This file lets an image survive a bad sector or a flipped bit. Otherwise its entries could be recovered only by
// reading every page of the ledger, while lookups waited.
//
// An image's blocks are dealt in turn into groups, and memory holds the XOR of each group, its parity. A damaged block
// is rebuilt from that and the group's other blocks. So as many damaged blocks in a row can be rebuilt as there are
// groups.

const (
	// mostGroups bounds the parity groups of one image. So many repair 40 KB of damage in a row, and take 10 MB for all
	// parts together.
	mostGroups = 64
	// leastGroup is the fewest blocks in a group. With fewer, the parity of a small image would be nearly a copy of it.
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

// salvage rebuilds from the parity a block that could not be read or has failed its checksum, and checks the result.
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
