package executor

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// A docket holds what is needed for the verdict on one claim. It is filled in the background, so that the loop seldom
// has to read the claim or the ledger.
type docket struct {
	slot   record.Slot // zero if the envelope is void
	lost   bool        // its slot was known to have a winner, in the ledger or among the decided races
	won    bool        // its own record has been given the slot
	forged error       // nil unless the signatures have been checked, and are bad
}

// judgeClaims gives the job's claims their verdicts, up to an index. All its candidates must have been drawn.
func (ex *Executor) judgeClaims(j *job, until int) {
	ex.Verdicts = slices.Grow(ex.Verdicts, until-j.judged)
	for ; j.judged < until; j.judged++ {
		d, via := &j.dockets[j.judged], j.envelopes[j.judged]
		v := Verdict{Item: via.Digest(), Via: via, Slot: d.slot}
		if d.won || d.lost {
			ex.Verdicts = append(ex.Verdicts, v)
			continue
		}
		switch recent := ex.newest.Get(d.slot.Name); {
		case d.slot.Version != 0 && recent != nil && recent.leaf.Slot.Version >= d.slot.Version:
			ex.decidedRaces.add(d.slot)
		case d.forged != nil && j.ledgerAt >= ex.forgotten: // Any winner that the ledger lacked would still be among the newest.
			v.Err = d.forged
		default:
			v = ex.verdict(via, j.claims[j.judged], d.forged)
		}
		if v.Err != nil {
			j.notLost++
			ex.session.Counters.ClaimsInvalid++
		}
		ex.Verdicts = append(ex.Verdicts, v)
	}
}
