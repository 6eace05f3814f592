package executor

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A contest is a group of a block's claims for one name, in order of rank. They compete for the same version: if one of
// them could be the name's next, any could.
type contest struct {
	subject
	entries []int // indexes into the job's claims
	winner  *record.Record
	won     int            // the winner's index among the job's claims
	before  *record.Record // the ledger's newest record of that name, if it could be a release that they follow
	place   int            // its position among the block's winners
	isNext  bool           // they follow the ledger's newest record
	isTaken bool           // the slot that they were sent for has a winner already
	first   [1]int         // backs entries, so that a contest of one claim needs no allocation
}

// A subject is what the claims of a contest have in common, besides their name.
type subject struct {
	format  record.Format
	version uint64
	prev    record.Digest
	since   uint64 // is 0 if the ledger has every release that they could follow
}

// decidedRaces caches some of the slots that a claim has lately lost. The claims of one race fall due in many blocks.
// Without the cache, each of those blocks would check the signatures of its best claim, until the winner had reached
// the ledger. A slot may be displaced by any other, which costs only that work. It is safe for concurrent use.
type decidedRaces [1 << 12]atomic.Pointer[record.Slot]

func (d *decidedRaces) place(slot record.Slot) *atomic.Pointer[record.Slot] {
	return &d[int(binary.BigEndian.Uint16(slot.Name[:]))%len(d)]
}

// add remembers that a slot has a winner.
func (d *decidedRaces) add(slot record.Slot) {
	if !d.has(slot) {
		d.place(slot).Store(new(slot))
	}
}

func (d *decidedRaces) has(slot record.Slot) bool {
	held := d.place(slot).Load()
	return held != nil && *held == slot
}

// nominate finds the one claim of each contest that can win. Checking signatures is most of the executor's work, so
// nominate runs before earlier blocks have been drawn, and many blocks can use the cores at once.
func (ex *Executor) nominate(j *job) error {
	contests, hasTies, err := ex.contests(j) // This may wait for the disk, so it is done outside parallel.InTurn.
	if err != nil {
		return err
	}
	// The best-ranked claims are checked first. Where one is forged, each pass checks eight times as many of its rivals
	// as the last. One at a time would take a pass for each forgery, and all at once would let one forgery have a whole
	// race checked.
	for from := 0; from < len(j.claims); from = 8*from + 1 {
		ex.verify(j, contests, func(c *contest) []int { return c.entries[min(from, len(c.entries)):min(8*from+1, len(c.entries))] })
	}
	contests = slices.DeleteFunc(contests, func(c *contest) bool { return c.winner == nil })
	if hasTies { // The draw takes the first candidate that can have the name.
		slices.SortFunc(contests, func(a, b *contest) int {
			if a.place != b.place {
				return a.place - b.place
			}
			return j.compareRanks(a.won, b.won)
		})
	}
	j.candidates, j.ranks = make([]candidate, len(contests)), nil
	winners := make([]winner, len(contests)) // side by side, since the loop goes through them in this order
	for i, c := range contests {
		winners[i] = *newWinner(c.winner)
		j.candidates[i] = candidate{winner: &winners[i], before: c.before, isNext: c.isNext, entry: c.won}
	}
	return nil
}

// contests groups a block's claims by name, and ranks each group by the lot. It leaves out the claims that are known to
// have lost. One name may have several groups, depending on how far the ledger has come. Operators must not differ for
// that, so those groups tie for one place among the winners.
func (ex *Executor) contests(j *job) (contests []*contest, hasTies bool, _ error) {
	if k := ex.session.Ledger.Checkpoint(); k != nil { // In a backlog, several land while a job waits for a core.
		j.ledgerAt = max(j.ledgerAt, k.Number)
	}
	type later struct {
		name record.NameHash
		subject
	}
	firsts, laters := make(map[record.NameHash]*contest, len(j.claims)), map[later]*contest{}
	leaves := ex.leavesOf(j.claims)
	j.dockets, contests = make([]docket, len(j.claims)), make([]*contest, 0, len(j.claims))
	for i, r := range j.claims {
		if r == nil {
			continue
		}
		name, s := r.Slot().Name, subject{format: r.Format, version: r.Version, prev: r.Prev}
		if r.Version > 1 || r.Since > j.ledgerAt+1 {
			s.since = r.Since
		}
		first := firsts[name]
		c := first
		if first != nil && first.subject != s {
			c = laters[later{name, s}]
		}
		if c == nil {
			c = &contest{subject: s, place: i}
			if err := ex.survey(c, r, leaves[i]); err != nil {
				return nil, false, err
			}
			if contests = append(contests, c); first == nil {
				firsts[name] = c
			} else if laters[later{name, s}] = c; ex.movesClaims() {
				c.place, hasTies = first.place, true
			}
		}
		mayMove := r.Version == 1 && (s.since != 0 || r.MayFollow(c.before))
		if j.dockets[i] = (docket{slot: r.Slot(), lost: c.isTaken && !mayMove}); !j.dockets[i].lost {
			c.entries = append(c.entries, i)
		}
	}
	contests = slices.DeleteFunc(contests, func(c *contest) bool { return len(c.entries) == 0 })
	for _, c := range contests {
		slices.SortFunc(c.entries, j.compareRanks)
	}
	return contests, hasTies, nil
}

// survey notes what the ledger has for a new contest, whose first claim is r.
func (ex *Executor) survey(c *contest, r *record.Record, leaf cert.Leaf) (err error) {
	c.entries, c.isNext = c.first[:0], isNext(r, leaf)
	c.isTaken = leaf.Slot.Version >= r.Version || ex.decidedRaces.has(r.Slot())
	if leaf.Slot.Version > 1 && (c.isNext || r.Version == 1 && ex.movesClaims()) {
		c.before, err = ex.stored(leaf.Slot.Name)
	}
	return err
}

// compareRanks orders two of a job's claims by the lot. Of two entries of one record, the first wins.
func (j *job) compareRanks(a, b int) int {
	if j.ranks == nil {
		j.ranks = make([]record.Digest, len(j.claims))
	}
	for _, claim := range [...]int{a, b} {
		if j.ranks[claim].IsZero() {
			j.ranks[claim] = j.rank(claim)
		}
	}
	return cmp.Or(bytes.Compare(j.ranks[a][:], j.ranks[b][:]), a-b)
}

// rank returns a claim's place in its contest. Blocks of protocol 3 keep their own order, because an upgraded operator
// executes its last blocks again and must find the same winners.
func (j *job) rank(claim int) record.Digest {
	if j.timed {
		return j.lot.Rank(j.claims[claim])
	}
	envelope := j.envelopes[claim].Digest()
	return sha256.Sum256(slices.Concat(j.block[:], envelope[:]))
}

// verify checks some claims of each contest that has no winner, and makes the first good one its winner.
func (ex *Executor) verify(j *job, contests []*contest, pick func(*contest) []int) {
	var open []*contest
	var picked []int
	for _, c := range contests {
		if c.winner == nil {
			open, picked = append(open, c), append(picked, pick(c)...)
		}
	}
	batches := ex.forgers.batches(j, picked)
	parallel.InTurn(j.height, len(batches), true, func(at int) {
		errs := batches[at].verify(ex.session, j)
		for i, claim := range batches[at].claims {
			if errs[i] != nil {
				j.dockets[claim].forged = errs[i]
				ex.forgers.note(j, claim)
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
