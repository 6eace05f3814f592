package cert

import "fmt"

// Keep has the Verifier call store with all the changes of roster since the genesis, oldest first, whenever it is about to follow
// more of them. Whoever acted on a change and then forgot it would trust retired keys again, so the change takes effect only once store
// has returned nil. Calls of store do not overlap, and must not call Follow. A reader that stops at a fork calls it with Heard.
// Nothing is stored by default, since a Verifier has no disk. Call Keep in a server, so that a crash or a lost ledger does not bring back
// its trust in retired keys.
func (v *Verifier) Keep(store func(changes []*Certified) error) {
	v.adopting.Lock()
	defer v.adopting.Unlock()
	v.store = store
}

// adopt takes on what a draft of this Verifier has come to know. The caller holds v.adopting.
func (v *Verifier) adopt(draft *Verifier) error {
	if rival := draft.disputed.Load(); rival != nil { // It stops at once, and stays stopped even if that cannot be stored.
		v.disputed.Store(rival)
		v.chain.Store(draft.chain.Load())
		if v.store != nil {
			_ = v.store(v.Heard())
		}
		return nil
	}
	if draft.Roster() == v.Roster() {
		return nil
	}
	if v.store != nil {
		if err := v.store(draft.Changes(0)); err != nil {
			return fmt.Errorf("storing roster %d: %w", draft.Roster().Version(), err)
		}
	}
	v.chain.Store(draft.chain.Load())
	return nil
}
