package cert

import "fmt"

// Keep has the Verifier call store with all the changes of roster since the genesis, oldest first, whenever it is about to follow
// another. Whoever acted on a change and then forgot it would trust retired keys again, so the change takes effect only once store
// has returned nil. Calls of store do not overlap, and must not call Follow. A reader that stops at a fork calls it with Heard.
// Nothing is stored by default, since a Verifier has no disk. Call Keep in a server, so that a crash or a lost ledger does not bring back
// its trust in retired keys. No gain was measured; see journal/bug-five-seated-signers.md.
func (v *Verifier) Keep(store func(changes []*Certified) error) {
	v.adopting.Lock()
	defer v.adopting.Unlock()
	v.store = store
}

// adopt puts a verified chain in the place of the present one. The caller holds v.adopting.
func (v *Verifier) adopt(chain []knownRoster) error {
	if v.store != nil {
		if err := v.store(v.knowing(chain).Changes(0)); err != nil {
			return fmt.Errorf("storing roster %d: %w", len(chain), err)
		}
	}
	v.chain.Store(&chain)
	return nil
}
