package slots

import (
	"runtime"
	"unsafe"

	"github.com/ark-registry/ark/cert"
)

// In a rush, a slot has left the processor's cache by the time that anything more is heard of it, and waiting for memory was most
// of the core's time. So before a group of slots is worked on, one quick pass reads what the work will need. The slots then wait
// for memory together, and not one after another. Nothing in this file has any other effect. See journal/cost-of-a-write.md.

// warm prepares for hearing a run.
func (b *bundle) warm(run *cert.Run, voter int) {
	sum := 0
	for i := range run.Selected.All() {
		if at := &b.spots[i]; at.offer != nil && !at.decided {
			sum += int(at.offer.state) + int(at.slot.ID.Version) + at.slot.Warm(run.Kind, voter)
		}
	}
	runtime.KeepAlive(sum)
}

// warmWhole prepares for stepping the slots of some offers.
func warmWhole(offers []*offer) {
	var sum byte
	for _, o := range offers {
		sum += touch(o) + touch(o.slot)
	}
	runtime.KeepAlive(sum)
}

// touch reads a byte from each cache line of a value.
func touch[T any](value *T) (sum byte) {
	const line = 64
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	for i := 0; i < len(bytes); i += line {
		sum += bytes[i]
	}
	return sum
}
