package conn

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/trust"
)

// NoteTime remembers a verified checkpoint, which may be nil, if it is the newest that states a time. The newest
// checkpoint counts even if its time is earlier, since a change of roster can put the time back.
func (sh *Shard) NoteTime(k *cert.CertifiedCheckpoint) {
	for k != nil && k.Time != 0 {
		if known := sh.timed.Load(); known != nil && !trust.Precedes(known, k) || sh.timed.CompareAndSwap(known, k) {
			return
		}
	}
}

// KnowsTime reports whether any checkpoint has shown a time.
func (sh *Shard) KnowsTime() bool { return sh.timed.Load() != nil }

// AgreedTime returns the last time that the shard's operators are known to have certified, or else the start of 1970.
func (sh *Shard) AgreedTime() time.Time {
	if k := sh.timed.Load(); k != nil {
		return time.UnixMilli(int64(k.Time))
	}
	return time.UnixMilli(0)
}

// OpensAt returns the opening time of the newest roster.
func (p *Pool) OpensAt() time.Time { return time.Unix(p.Verifier.Roster().Rules.OpensAt, 0) }

// IsOpen reports whether a checkpoint has shown that the opening time has come.
func (sh *Shard) IsOpen() bool { return !sh.AgreedTime().Before(sh.OpensAt()) }

// UntilBell returns how long it is until the registry opens for claims, by the operators' agreed time. It goes by this
// machine's clock only for a registry that is too new to have certified a time.
func (sh *Shard) UntilBell() time.Duration {
	if !sh.KnowsTime() {
		return time.Until(sh.OpensAt())
	}
	return sh.OpensAt().Sub(sh.AgreedTime())
}
