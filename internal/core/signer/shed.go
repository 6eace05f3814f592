package signer

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// heavyWinners is the bytes of winners from which a frame is worth copying, to be rid of them.
const heavyWinners = 256 << 10

// shed returns a frame with only the slots of its winners, which is all that a session needs of them. A draw's winners
// are as large as its window, and each start that draws it again has stored them again. If they were kept, an operator
// that had once run out of memory there would need more at every start.
func shed(f *Frame) (*Frame, error) {
	var won []record.Slot
	bytes := 0
	for _, list := range f.Winners {
		for _, r := range list {
			won, bytes = append(won, r.Slot()), bytes+len(r.Bytes())
		}
	}
	var err error
	if f.Winners = nil; bytes >= heavyWinners { // The frame's other parts point into the bytes that it was read from.
		light := codec.Append(nil, f)
		f = new(Frame)
		err = codec.Decode(light, f)
	}
	f.Won = won
	return f, err
}
