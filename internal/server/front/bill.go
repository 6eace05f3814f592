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
}

// Add notes the writes that the connection has brought.
func (b *Bill) Add(m *wire.Submit) {
	b.envelopes.Add(int64(len(m.Envelopes)))
	b.updates.Add(int64(len(m.Updates)))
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
	case *wire.Outcome: // A small claim of a name that is taken can fetch a large record.
		source.Writes(m.Slot.Version).Charge(len(m.Certified.Record.Bytes()) / WriteBytes)
	case *wire.Rosters: // So can one that is sealed for an old roster.
		source.Requests.Charge(len(m.Changes))
	}
}
