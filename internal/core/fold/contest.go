package fold

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A contest is the claims of a block that follow the same record, by rank.
type contest struct {
	entries []int // indexes into the job's claims
	winner  *record.Record
	won     int    // its index
	isNext  bool   // they follow the ledger's leaf
	lost    bool   // their slot has a winner already
	first   [1]int // has room for the entries of nearly every contest
}

// decidedRaces holds some of the slots that a claim has lately lost. The claims of a race fall due in many blocks, and each block would
// otherwise have its favourite's signatures checked until the winner had reached the ledger. A slot may be displaced by any other, which
// costs only that work. It is safe for concurrent use.
type decidedRaces [1 << 12]atomic.Pointer[record.Slot]

func (d *decidedRaces) place(slot record.Slot) *atomic.Pointer[record.Slot] {
	return &d[int(binary.BigEndian.Uint16(slot.Name[:]))%len(d)]
}

// add takes a slot that has a winner.
func (d *decidedRaces) add(slot record.Slot) {
	if !d.has(slot) {
		d.place(slot).Store(new(slot))
	}
}

func (d *decidedRaces) has(slot record.Slot) bool {
	held := d.place(slot).Load()
	return held != nil && *held == slot
}

// nominate finds the one claim of each contest that can win. It runs before the blocks ahead of this one have been drawn, so
// that checking signatures, which is most of the fold's work, is spread over all cores.
func (f *Fold) nominate(j *job) error {
	contests := f.contests(j) // It reads the ledger, and so must not take a turn.
	// The favourites are checked first. Where one fails, each pass checks eight times as many of its rivals as the last. With one at a time a
	// race of forgeries would take a pass for each, and with all at once one forgery would have a whole race checked.
	for from := 0; from < len(j.claims); from = 8*from + 1 {
		f.verify(j, contests, func(c *contest) []int { return c.entries[min(from, len(c.entries)):min(8*from+1, len(c.entries))] })
	}
	j.candidates = make([]candidate, 0, len(contests))
	for _, c := range contests {
		if c.winner == nil {
			continue
		}
		next := candidate{winner: newWinner(c.winner), isNext: c.isNext, entry: c.won}
		if c.winner.Version > 1 {
			var err error
			if next.before, err = f.stored(c.winner.Slot().Name); err != nil {
				return err
			}
		}
		j.candidates = append(j.candidates, next)
	}
	return nil
}

// contests groups a block's claims, and ranks each group by the lot. It leaves out the claims of slots that are
// known to have a winner, which would lose in any case.
func (f *Fold) contests(j *job) (contests []*contest) {
	type subject struct {
		slot record.Slot
		prev record.Digest
	}
	if k := f.term.Ledger.Checkpoint(); k != nil { // In a backlog, several land while a job waits for a core.
		j.ledgerAt = max(j.ledgerAt, k.Number)
	}
	bySubject := make(map[subject]*contest, len(j.claims))
	j.dockets, contests = make([]docket, len(j.claims)), make([]*contest, 0, len(j.claims))
	for i, r := range j.claims {
		if r == nil {
			continue
		}
		s := subject{r.Slot(), r.Prev}
		c := bySubject[s]
		if c == nil {
			leaf := f.term.Ledger.Newest(s.slot.Name)
			c = &contest{isNext: isNext(r, leaf), lost: leaf.Slot.Version >= r.Version || f.decidedRaces.has(s.slot)}
			c.entries = c.first[:0]
			if bySubject[s] = c; !c.lost {
				contests = append(contests, c)
			}
		}
		c.entries, j.dockets[i] = append(c.entries, i), docket{slot: s.slot, lost: c.lost}
	}
	ranks := make([]record.Digest, len(j.claims))
	for _, c := range contests {
		if len(c.entries) > 1 {
			for _, i := range c.entries {
				ranks[i] = j.rank(i)
			}
			slices.SortStableFunc(c.entries, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
		}
	}
	return contests
}

// rank returns a claim's place in its contest. An upgraded operator folds its last blocks of protocol 3 again, and must find the same winners.
func (j *job) rank(claim int) record.Digest {
	if j.timed {
		return j.lot.Rank(j.claims[claim])
	}
	envelope := j.envelopes[claim].Digest()
	return sha256.Sum256(slices.Concat(j.block[:], envelope[:]))
}

// verify checks some claims of each contest that has no winner, and makes the first good one its winner.
func (f *Fold) verify(j *job, contests []*contest, pick func(*contest) []int) {
	var open []*contest
	var picked []int
	for _, c := range contests {
		if c.winner == nil {
			open, picked = append(open, c), append(picked, pick(c)...)
		}
	}
	batches := f.forgers.batches(j, picked)
	parallel.InTurn(j.height, len(batches), true, func(at int) {
		errs := batches[at].verify(f.term, j)
		for i, claim := range batches[at].claims {
			if errs[i] != nil {
				j.dockets[claim].forged = errs[i]
				f.forgers.note(j, claim)
			}
		}
	})
	for _, c := range open {
		if at := slices.IndexFunc(pick(c), func(claim int) bool { return j.dockets[claim].forged == nil }); at >= 0 {
			c.won = pick(c)[at]
			c.winner = j.claims[c.won]
		}
	}
}
