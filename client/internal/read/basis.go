package read

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A basis is what a server may leave out of its answers, because the Client has it already: a checkpoint, and the top
// of its tree.
type basis struct {
	// checkpoint is the newest that the server has shown under the present roster, or nil. Another server's would not do, since servers
	// reach a checkpoint at different times.
	checkpoint *cert.CertifiedCheckpoint
	top        *cert.Top // what answers have shown of that checkpoint's tree
}

// hold keeps a verified checkpoint with the top of its tree, unless the server has shown a later one.
func (b *basis) hold(k *cert.CertifiedCheckpoint, top *cert.Top) {
	if b.checkpoint != nil && k.Number <= b.checkpoint.Number {
		return
	}
	own := new(cert.CertifiedCheckpoint) // a copy does not keep the rest of the message in memory
	if err := codec.Decode(codec.Append(nil, k), own); err != nil {
		return
	}
	if b.checkpoint = own; !b.top.IsOf(own.Root) {
		b.top = top
	}
}

// topFor returns the Top with which to verify the answer to an ask, as of a checkpoint.
func (r *reads) topFor(a *ask, k *cert.CertifiedCheckpoint) *cert.Top {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, top := range []*cert.Top{a.to.standing.top, a.top} {
		if top.IsOf(k.Root) {
			return top
		}
	}
	return cert.NewTop(k.Root)
}

// likeliest guesses the checkpoint from which a server will answer, and returns the Client's basis for it. A server
// that is asked all the time may lag behind the others, so its own last checkpoint is the best guess. One that is asked
// only in races has moved on since, and would otherwise send a copy of what another has just sent.
func (r *reads) likeliest(s *conn.Server, now time.Time) basis {
	best := r.standing(s).basis
	if now.Sub(r.standing(s).asked) < raceEvery/2 {
		return best
	}
	for _, other := range r.sources {
		if k := r.standing(other).checkpoint; k != nil && (best.checkpoint == nil || k.Number > best.checkpoint.Number) {
			best = r.standing(other).basis
		}
	}
	return best
}

// Rebase takes a newer checkpoint that a server sends ahead of its answers, and then leaves out of them. Later asks
// name it, so that it is not sent again.
func (r *reads) Rebase(s *conn.Server, m *wire.Basis) {
	a := r.askOf(s, m.ID)
	if a == nil || a.rebased {
		return
	}
	a.checkpoint, a.rebased = m.Checkpoint, true
	if under := r.Verifier.Roster(); r.Verifier.Checkpoint(m.Checkpoint, r.Number) == nil {
		r.locked(func(*async.Callbacks) {
			if under == r.Verifier.Roster() {
				r.standing(s).hold(m.Checkpoint, cert.NewTop(m.Checkpoint.Root))
			}
		})
	}
}

// unpack puts back what the server has left out of an answer.
func (a *ask) unpack(m *wire.Answer) (*cert.Answer, error) {
	if m.Brief {
		m.Checkpoint = a.checkpoint
	}
	if m.Packed == nil {
		return &m.Answer, nil
	}
	return m.Packed.Unpack(&a.Ask.Ask, m.Checkpoint, a.KnownIn(m.Checkpoint), a.top)
}
