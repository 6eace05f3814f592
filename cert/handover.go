package cert

import "sync"

// A change of key takes effect shard by shard. Until a shard has certified a checkpoint under the new roster, the outgoing key may have
// signed all that there are, and in an outage that can last. But that key and the liars can also certify another ledger, with operators that
// have been cut off, and nothing in such a checkpoint shows it. So a reader bears with a retired signer only while, for all that it knows,
// the shard is still in that handover.
type handovers struct {
	mu      sync.Mutex
	takenUp []uint64 // by shard: the newest roster under which it is known to have certified a checkpoint
	watch   func(shard int, version uint64)
}

// Outlived reports whether a credible checkpoint is retired, and is from before a roster that its shard is known to have taken up.
// That is known of the rosters that were handed over, and of the last but one, since only then can another change be certified.
func (v *Verifier) Outlived(k *CertifiedCheckpoint) bool {
	if k.Certificate == nil || !v.Retired(k.Certificate) {
		return false
	}
	return k.Certificate.Members[0].Header.Roster < max(v.handed, v.Roster().Version()-1, v.TakenUp()[k.Shard])
}

// TakenUp returns, by shard, the newest roster under which the Verifier has been shown a checkpoint. A reader must remember that between
// runs, and give it to NoteTakenUp.
func (v *Verifier) TakenUp() []uint64 {
	v.handovers.mu.Lock()
	defer v.handovers.mu.Unlock()
	versions := make([]uint64, v.Shards())
	copy(versions, v.handovers.takenUp)
	return versions
}

// NoteTakenUp takes the version of a roster that a shard is known to have taken up. It passes over a shard that the registry does not have.
func (v *Verifier) NoteTakenUp(shard int, version uint64) {
	h := &v.handovers
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.takenUp == nil {
		h.takenUp = make([]uint64, v.Shards())
	}
	if uint(shard) >= uint(v.Shards()) || version <= max(h.takenUp[shard], 1) {
		return
	}
	// The lock is held meanwhile, or another goroutine could act on the news, and end the program, before it has been stored.
	if h.watch != nil {
		h.watch(shard, version)
	}
	h.takenUp[shard] = version
}

// WatchTakenUp has the Verifier call watch, unless that is nil, just before TakenUp changes. A program that may be killed stores it there.
// The function must not call the Verifier, except for its ID.
func (v *Verifier) WatchTakenUp(watch func(shard int, version uint64)) {
	v.handovers.mu.Lock()
	defer v.handovers.mu.Unlock()
	v.handovers.watch = watch
}
