package fold

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// A docket is what the verdict on a claim needs. It is made beside the core, so that a turn seldom has to read the claim or the ledger.
type docket struct {
	slot   record.Slot // zero if the envelope is void
	lost   bool        // its slot was known to have a winner, in the ledger or among the decided races
	won    bool        // its own record has been given the slot
	forged error       // nil unless the signatures have been checked, and are bad
}

// judgeClaims gives the job's claims their verdicts, up to an index. All its candidates must have been drawn.
func (f *Fold) judgeClaims(j *job, until int) {
	f.Verdicts = slices.Grow(f.Verdicts, until-j.judged)
	for ; j.judged < until; j.judged++ {
		d, via := &j.dockets[j.judged], j.envelopes[j.judged]
		v := Verdict{Item: via.Digest(), Via: via, Slot: d.slot}
		if d.won || d.lost {
			f.Verdicts = append(f.Verdicts, v)
			continue
		}
		switch recent := f.newest.Get(d.slot.Name); {
		case d.slot.Version != 0 && recent != nil && recent.leaf.Slot.Version >= d.slot.Version:
			f.decidedRaces.add(d.slot)
		case d.forged != nil && j.ledgerAt >= f.forgotten: // Any winner that the ledger lacked would still be among the newest.
			v.Err = d.forged
		default:
			v = f.verdict(via, j.claims[j.judged], d.forged)
		}
		if v.Err != nil {
			j.notLost++
			f.term.Counters.ClaimsInvalid++
		}
		f.Verdicts = append(f.Verdicts, v)
	}
}
