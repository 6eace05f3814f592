package front

import (
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
)

// WriteBytes is how much of a record counts as one small write.
const WriteBytes = 1024

// spoiltFine is how many claims a source is charged for an envelope with bad shares. Its updates are not held back:
// operators that cannot judge claims mark every envelope bad, so the source may be innocent.
const spoiltFine = 200

// A Bill charges a source for costs that show only in the replies to one connection's writes. It is safe for concurrent
// use.
//
// A write that turns out to be invalid is fined. A sealed claim shows that only after every operator has stored and
// opened it, so without the fine a few forgers could keep the whole registry busy.
//
// But a gateway cannot read the claims that it passes on, and if it were fined for them, any one of its callers could
// have it shut out. So it makes a connection for each, and a claim that is its connection's only write is not fined.
// Its sender has paid for a handshake, which is dearer than the claim.
type Bill struct {
	// NoHandshake is set, before the Bill is used, if the writes come by a request that has cost no handshake. Even a
	// lone claim is then fined. No gateway sends those.
	NoHandshake bool

	envelopes, updates atomic.Int64
	// sealed is the bytes of the connection's envelopes, less those of the records that it has been sent for them.
	sealed atomic.Int64
}

// Add notes the writes that the connection has brought.
func (b *Bill) Add(m *wire.Submit) {
	b.envelopes.Add(int64(len(m.Envelopes)))
	b.updates.Add(int64(len(m.Updates)))
	for _, e := range m.Envelopes {
		b.sealed.Add(int64(len(e)))
	}
}

// Charge charges the source for a reply that is on its way to the connection.
func (b *Bill) Charge(source *admit.Source, reply wire.Message) {
	switch m := reply.(type) {
	case *wire.Refusal:
		if m.BarMS > 0 {
			source.Claims.Suspend(time.Duration(m.BarMS) * time.Millisecond)
		}
		loneClaim := !b.NoHandshake && b.envelopes.Load() == 1 && b.updates.Load() == 0
		if !m.Reason.Temporary() && !loneClaim {
			source.Forged()
		} else if m.Reason == wire.Spoilt && !loneClaim {
			source.Claims.Charge(spoiltFine)
		}
	case *wire.Outcome:
		source.Writes(m.Slot.Version).Charge(b.unpaid(m) / WriteBytes)
	case *wire.Rosters: // A small claim that is sealed for an old roster can fetch many changes.
		source.Requests.Charge(len(m.Changes))
	}
}

// unpaid returns how many bytes of an outcome's record the source is to be charged for. A small claim of a name that
// is taken can fetch a large record. But a claimant has already paid for as many bytes as it has sent. If its own
// records were charged again, the winners of a draw would leave it in debt for minutes.
func (b *Bill) unpaid(m *wire.Outcome) int {
	size := int64(len(m.Certified.Record.Bytes()))
	if m.Slot.Version > 1 {
		return int(size)
	}
	paid := min(max(b.sealed.Load(), 0), size)
	b.sealed.Add(-paid)
	return int(size - paid)
}
