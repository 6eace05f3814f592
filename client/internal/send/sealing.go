package send

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// sealer returns the Sealer for the newest roster, and that roster. Making one takes a key exchange with each operator, so it is kept.
func (sn *Sender) sealer() (*seal.Sealer, *roster.Roster) {
	s := &sn.sealing
	s.Lock()
	defer s.Unlock()
	if newest := sn.Verifier.Roster(); s.roster != newest {
		s.sealer, s.roster = seal.NewSealer(sn.Verifier.ID(), newest), newest
	}
	return s.sealer, s.roster
}

// encode makes what the seats are sent. Every seat gets the same envelope, so that they can tell when a peer has bundled it.
func (ws *writes) encode(w *write) {
	w.digest = w.record.Digest()
	if w.isClaim {
		var sealer *seal.Sealer
		if sealer, w.sealedFor = ws.sender.sealer(); w.isBlank {
			return
		}
		w.envelope = sealer.Seal(w.record)
		w.digest = w.envelope.Digest()
	}
}

// outdated reports whether a claim is sealed for a roster that has been replaced.
func (ws *writes) outdated(w *write) bool {
	return w.isClaim && w.sealedFor != ws.Verifier.Roster()
}

// mayLeave reports whether a write may be handed to a seat. A claim may only while there is proof that the roster which
// it is sealed for is current, since retired keys could open it. A hedge needs that proof too, as it may be sent long
// after the first copy. The proof is renewed halfway through its life, so a Client that keeps on claiming waits only
// for the first.
//
// The lookup for a proof dials more servers if it has fewer than two. So a new Client first waits a little for the
// seats that it needs anyway.
func (ws *writes) mayLeave(w *write, now time.Time, then *async.Callbacks) bool {
	if !w.isClaim {
		return true
	}
	p := ws.Proof()
	// A hedge needs no new lookup while the checkpoint of the last proof is recent, since a new connection could show
	// the same one again. Otherwise, three seconds into a stall, every new client would start making lookups and
	// dialling mirrors too.
	if w.hasLeft() && p != nil && p.Roster == w.sealedFor && ws.IsRecent(p.Checkpoint) {
		return true
	}
	left := p.LifeLeft(w.sealedFor, now)
	ready := left > 0 || ws.forClaims.connected.Len() >= limits.Standby || now.Sub(w.began) >= limits.HedgeAfter
	if left < conn.ProofLife/2 && ready && !ws.proving && !now.Before(ws.nextProof) {
		ws.proving = true
		then.Add(func() { ws.sender.reader.ProveRoster(ws.Number, ws.proved) })
	}
	return left > 0
}

// proved is called when a lookup for a proof of the roster has ended. If it was refused for overload, so are the claims
// that need the proof and will not wait.
func (ws *writes) proved(err error) {
	now := time.Now()
	ws.locked(func(then *async.Callbacks) {
		ws.proving = false
		if !errors.Is(err, fault.ErrOverloaded) {
			return
		}
		ws.nextProof = now.Add(min(fault.RetryAfter(err), limits.LongestRest))
		for _, w := range slices.Clone(ws.schedule) {
			switch {
			case w.ended || w.patient || w.holders != 0 || ws.mayLeave(w, now, then):
			case w.hasLeft():
				ws.giveUp(w, fault.ErrOverloaded, then)
			default:
				ws.end(w, nil, err, then)
			}
		}
	})
	ws.Stir()
}
