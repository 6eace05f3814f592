package read

import (
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// This file lets stale reads go on just after a change of key. Until the new roster's first checkpoint, the outgoing
// roster has signed all that any server has. An outage can begin just then, and certified records must stay readable.
//
// But the old key, four liars and four operators whom they have cut off could have certified another ledger. So such a
// record is shown only as a last resort, never as fresh, and only while five seated operators give it as their newest.
// One of them is honest, so the attacker would have to keep that one from its peers, and the reader from all others.
// See journal/bugs/no-read-between-keys.md.

// outgoing gathers the answers that rest on the roster before the newest. It is safe for concurrent use.
type outgoing struct {
	verifier func() *cert.Verifier // nil if no such answer may count

	mu      sync.Mutex
	shownBy map[record.Digest]roster.Set // by the record, or zero for none
	agreed  []*Result
}

func newOutgoing(sh *conn.Shard) *outgoing {
	verifier := sync.OnceValue(func() *cert.Verifier { return outgoingVerifier(sh) })
	return &outgoing{verifier: verifier, shownBy: map[record.Digest]roster.Set{}}
}

// outgoingVerifier returns a Verifier that lacks the newest change of roster, or nil if the new roster is known to have
// begun. A change that came with the genesis file counts as begun, and a rescue begins with its own checkpoint.
func outgoingVerifier(sh *conn.Shard) *cert.Verifier {
	v := sh.Verifier
	changes := v.Changes(0)
	newest := uint64(len(changes)) + 1
	if p := sh.Proof(); v.Handed() >= newest || v.LastRescue() >= newest || p != nil && p.Roster.Version() >= newest {
		return nil
	}
	before := cert.NewVerifier(v.Genesis())
	if before.Follow(changes[:len(changes)-1]...) != nil {
		return nil
	}
	return before
}

// admits reports whether an answer is a seat's, and would verify but for a retired key.
func (o *outgoing) admits(from *conn.Server, r *Result) bool {
	return r != nil && from.Seat != conn.NoSeat && o.verifier() != nil && r.authentic(o.verifier()) == nil
}

// add counts an operator's own answer, if it is one that admits allows.
func (o *outgoing) add(from *conn.Server, r *Result) {
	if !o.admits(from, r) {
		return
	}
	var digest record.Digest
	if r.Record != nil {
		digest = r.Record.Digest()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.shownBy[digest] = o.shownBy[digest].With(from.Seat); o.shownBy[digest].Len() >= o.verifier().Size().OneHonest() {
		o.agreed = append(o.agreed, r)
	}
}
