package conn

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

// Any five keys of a roster can open what is sealed for it. Of an old roster, four liars and one retired key are five, and a lying
// seat need not mention that the roster has changed. So an envelope leaves only when its roster is proven to be current. Any fresh
// answer from the claim's shard is that proof: nine operators have signed a new nonce under that roster, and an honest one stops doing
// so when it hears of a change. See journal/bugs/sealed-for-an-old-roster.md.
//
// A lookup would make a new Client's claim a third slower. So a recent checkpoint that a seat shows in its handshake is a proof too. That
// one rests on the Client's clock: it shows only that the roster was current within recentFor. See journal/the-clients-path.md.

// ProofLife is how long after its nonce was drawn an answer proves a roster. It leaves a little over after the slowest lookup.
const ProofLife = limits.LookupTimeout + time.Second

// recentFor is how far a checkpoint's time may be from the Client's clock, either way, for the checkpoint to count as recent. At rest the
// newest checkpoint's time can be 10 s old, and the rest allows for a clock that is a little wrong.
const recentFor = 30 * time.Second

// IsRecent reports whether a verified checkpoint, which may be nil, was certified under the newest roster at about the present time.
func (p *Pool) IsRecent(k *cert.CertifiedCheckpoint) bool {
	return k != nil && k.Time != 0 && k.Certificate != nil && k.Certificate.Members[0].Header.Roster == p.Verifier.Roster().Version() &&
		time.Since(timeOf(k)).Abs() <= recentFor
}

func timeOf(k *cert.CertifiedCheckpoint) time.Time { return time.UnixMilli(int64(k.Time)) }

// A Proof says that a roster was current at some moment after a time. A claim is sent only while there is one.
type Proof struct {
	Roster     *roster.Roster
	Since      time.Time
	Checkpoint *cert.CertifiedCheckpoint // the checkpoint that came with the proof; verified, but of any age
}

// LifeLeft returns for how much longer a proof, which may be nil, holds for a roster. It reads the wall clock as well as the
// monotonic one, which stands still while a machine is suspended.
func (p *Proof) LifeLeft(r *roster.Roster, now time.Time) time.Duration {
	if p == nil || p.Roster != r {
		return 0
	}
	return ProofLife - max(now.Sub(p.Since), now.Round(0).Sub(p.Since))
}

// KeepProof stores a proof, unless its roster has been replaced or the shard has a later one.
func (sh *Shard) KeepProof(p *Proof) {
	sh.NoteTime(p.Checkpoint)
	for {
		kept := sh.proof.Load()
		needless := p.Roster != sh.Verifier.Roster() || kept != nil && kept.Roster == p.Roster && !p.Since.After(kept.Since)
		if needless || sh.proof.CompareAndSwap(kept, p) {
			return
		}
	}
}

// wantsProof reports whether the shard is used for claims, and its proof that the roster is current is missing or due
// to be renewed.
func (sh *Shard) wantsProof() bool {
	return sh.claiming.Load() && sh.proof.Load().LifeLeft(sh.Verifier.Roster(), time.Now()) < ProofLife/2
}

// takeCheckpoint makes a proof of the checkpoint from a handshake, which may be nil, if it is recent and verifies. The proof lasts no longer
// than an answer's, nor beyond the time at which the checkpoint ceases to be recent.
func (sh *Shard) takeCheckpoint(k *cert.CertifiedCheckpoint) {
	under := sh.Verifier.Roster()
	if k == nil || !sh.wantsProof() || sh.Verifier.Checkpoint(k, sh.Number) != nil || !sh.IsRecent(k) {
		return
	}
	now := time.Now()
	left := min(ProofLife, timeOf(k).Add(recentFor).Sub(now))
	sh.KeepProof(&Proof{under, now.Add(left - ProofLife), k})
	sh.Writes.Stir()
}

// Proof returns the latest proof, or nil if there has been none.
func (sh *Shard) Proof() *Proof { return sh.proof.Load() }

// ExpectClaims has seats asked for a checkpoint in each later handshake, whenever the proof is due to be renewed.
func (sh *Shard) ExpectClaims() { sh.claiming.Store(true) }
