package slots

import (
	"runtime"
	"unsafe"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/hashed"
	"github.com/ark-registry/ark/record"
)

// In a rush, a slot has left the processor's cache by the time that anything more is heard of it, and waiting for memory was most
// of the core's time. So before a group of slots is worked on, one quick pass reads what the work will need. The slots then wait
// for memory together, and not one after another. Nothing in this file has any other effect. See journal/cost-of-a-write.md.

// warmAtOnce is about how many things can be read ahead without pushing each other out of the cache.
const warmAtOnce = 128

// Warm prepares for finding or opening the slots of some records.
func (t *Table) Warm(records []*record.Record) {
	var sum hashed.Tag
	for _, r := range records {
		sum += t.slots.Peek(r.Slot())
	}
	runtime.KeepAlive(sum)
	t.Ledger.Warm(records)
	t.Ripeness.Warm(records)
}

// warmSlots prepares for finding some slots.
func (t *Table) warmSlots(ids []record.Slot) {
	var sum hashed.Tag
	for _, id := range ids {
		sum += t.slots.Peek(id)
	}
	runtime.KeepAlive(sum)
}

// warm prepares for hearing some entries of a run.
func (b *bundle) warm(selected *cert.Selection, kind cert.Kind, voter int) {
	sum := 0
	for i := range selected.All() {
		if at := &b.spots[i]; at.offer != nil {
			sum += int(at.offer.state) + int(at.slot.ID.Version) + at.slot.Warm(kind, voter)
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
