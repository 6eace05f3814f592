package cert

import "fmt"

// Keep has the Verifier call store before it follows any further change of roster, with all the changes since the
// genesis, oldest first. Call it in a server: a program that acted on a change and then forgot it in a crash would
// trust retired keys again. The change takes effect only once store has returned nil.
//
// Calls of store do not overlap, and must not call Follow. A reader that stops at a fork calls store with Heard.
func (v *Verifier) Keep(store func(changes []*Certified) error) {
	v.adopting.Lock()
	defer v.adopting.Unlock()
	v.store = store
}

// adopt takes over the rosters that a scratch copy of this Verifier has followed. The caller holds v.adopting.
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
