package conn

import (
	"time"

	"github.com/ark-registry/ark/cert"
)

// NoteTime keeps the time of a verified checkpoint, which may be nil, if it is the latest.
func (sh *Shard) NoteTime(k *cert.CertifiedCheckpoint) {
	for k != nil {
		if known := sh.agreed.Load(); k.Time <= known || sh.agreed.CompareAndSwap(known, k.Time) {
			return
		}
	}
}

// KnowsTime reports whether any checkpoint has shown a time.
func (sh *Shard) KnowsTime() bool { return sh.agreed.Load() != 0 }

// AgreedTime returns the latest time that the shard's operators are known to have certified, or else the start of 1970.
func (sh *Shard) AgreedTime() time.Time { return time.UnixMilli(int64(sh.agreed.Load())) }

// OpensAt returns the opening time of the newest roster.
func (p *Pool) OpensAt() time.Time { return time.Unix(p.Verifier.Roster().Rules.OpensAt, 0) }

// IsOpen reports whether a checkpoint has shown that the opening time has come.
func (sh *Shard) IsOpen() bool { return !sh.AgreedTime().Before(sh.OpensAt()) }

// UntilBell returns the time to the opening. It goes by this machine's clock only for a registry that is too new to have certified a time.
func (sh *Shard) UntilBell() time.Duration {
	if !sh.KnowsTime() {
		return time.Until(sh.OpensAt())
	}
	return sh.OpensAt().Sub(sh.AgreedTime())
}
