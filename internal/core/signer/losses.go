package signer

import "github.com/ark-registry/ark/cert"

// Doubts checks the records to which some claims have lost. It returns a bit for each that the operator cannot vouch
// for as the newest of its name, by the same rule as Statement. None may be older than its name's leaf in the
// checkpoint known. It is safe for concurrent use.
func (s *Signer) Doubts(newest []cert.Leaf, known uint64) (doubts uint32) {
	const all = 1<<cert.MaxLosses - 1
	w := &s.Witness
	w.catchUp()
	w.mu.RLock()
	defer w.mu.RUnlock()
	// The entry will name the roster of its epoch, so a reader who has heard of a rescue or a change will not accept
	// it.
	if w.roster == 0 || w.roster < w.handover || w.floor > known {
		return all
	}
	for i, leaf := range newest {
		if e := w.find(leaf.Slot.Name); leaf.Slot.Version == 0 || e != nil && e.version > leaf.Slot.Version {
			doubts |= 1 << i
		}
	}
	return doubts
}
