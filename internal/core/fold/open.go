package fold

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// shares holds the shares that have come, and those that this operator has sent.
type shares struct {
	columns map[uint64][]column // by the height of their block
	sent    []*wire.Shares      // oldest first
}

// A column is one seat's share of each envelope that is due in a block.
type column struct {
	seat   int
	shares []byte
}

// size is about the memory that a column takes.
func (c column) size() int { return 64 + len(c.shares) }

// An opening is how far a job has got with its envelopes. While its stage is working, only the background may touch the rest.
type opening struct {
	stage stage
	held  int // how many of the job's bundles are known to have come
	tried int // how many of the block's columns have been offered

	digests    []record.Digest // of the envelopes. The next two lists are in the same order.
	openings   []seal.Opening
	claims     []*record.Record // nil for one that is void
	forged     map[*record.Record]error
	candidates []candidate
}

type stage uint8

const (
	awaitingBundles stage = iota
	awaitingShares
	working
	opened
)

// A candidate is the well-signed claim that ranks first among those that follow the same record.
type candidate struct {
	*record.Record
	before *record.Record // the ledger's newest of that name, when the claim was opened
}

// Shares takes a peer's column.
func (f *Fold) Shares(from int, m *wire.Shares) {
	c := column{from, m.Column}
	sameSeat := func(other column) bool { return other.seat == from }
	if m.Epoch != f.term.Epoch || m.Height <= f.drawn || slices.ContainsFunc(f.columns[m.Height], sameSeat) {
		return
	}
	if f.isDue(m) || f.hasRoom(from) {
		f.columns[m.Height], f.ahead[from] = append(f.columns[m.Height], c), f.ahead[from]+c.size()
	}
}

// isDue reports whether a column could be one that a decided block needs. Those always have room, since they are smaller than the
// envelopes, which must be held anyway. What is held for later blocks is not freed until the earlier have been drawn.
func (f *Fold) isDue(m *wire.Shares) bool {
	at, found := slices.BinarySearchFunc(f.jobs, m.Height, func(j *job, height uint64) int { return cmp.Compare(j.height, height) })
	return found && len(m.Column) <= f.jobs[at].items*seal.ShareSize
}

// spend frees the room of a drawn block's columns. The next checkpoint may be thousands of blocks away, and if the room were freed
// only then, each of those would need a recap of its own.
func (f *Fold) spend(height uint64) {
	for _, c := range f.columns[height] {
		f.ahead[c.seat] -= c.size()
	}
	delete(f.columns, height)
}

func (f *Fold) open(j *job) {
	switch j.stage {
	case awaitingBundles:
		for j.held < len(j.due) && j.due[j.held].Bundle.Bundle != nil {
			j.held++
		}
		if j.held == len(j.due) {
			f.release(j)
		}
	case awaitingShares:
		if columns := f.columns[j.height]; len(columns) >= f.term.Size.OneHonest() && len(columns) > j.tried {
			f.unseal(j, columns[j.tried:])
		}
	}
}

var errUnicode = errors.New("this release would judge international names otherwise than its peers")

// release sends this operator's shares of a block's envelopes. It is the first moment at which anyone can read those claims.
func (f *Fold) release(j *job) {
	t := f.term
	if j.stage = working; !slices.ContainsFunc(j.due, func(d due) bool { return len(d.Envelopes) > 0 }) {
		j.stage = opened
		return
	}
	if !t.JudgesClaims() { // Five honest operators have the tables, so this one is among the few that have yet to be upgraded.
		t.Fail(fmt.Errorf("%w: it has Unicode %s, and the roster demands %s", errUnicode, record.UnicodeVersion, t.Roster.Rules.Unicode))
		return
	}
	m := &wire.Shares{Epoch: t.Epoch, Height: j.height, Column: make([]byte, 0, j.items*seal.ShareSize)}
	t.Background(func() error {
		j.openings = make([]seal.Opening, 0, j.items)
		for _, d := range j.due {
			if len(d.Envelopes) == 0 {
				continue
			}
			own := d.Shares(f.opener)
			for i := range d.items.Indexes() {
				m.Column = append(m.Column, own[i][:]...)
				j.openings, j.digests = append(j.openings, f.opener.Begin(d.Envelopes[i])), append(j.digests, d.Digests()[i])
			}
		}
		return nil
	}, func() {
		j.stage, f.sent = awaitingShares, append(f.sent, m)
		t.Send(t.Live, m)
		f.Shares(t.Self, m)
	})
}

// unseal offers more columns to a block's envelopes, and opens them if each then has five good shares. Five honest operators
// have good shares of anything that is due, so liars can only make it wait for those.
func (f *Fold) unseal(j *job, columns []column) {
	j.stage, j.tried = working, j.tried+len(columns)
	next := awaitingShares
	f.term.Background(func() error {
		parallel.Modestly(1, false, func(int) { // After a stall there are many blocks, which must not take every core.
			if offer(j.openings, columns) {
				j.claims, j.openings, next = f.opener.Open(j.openings), nil, opened
			}
		})
		if next != opened {
			return nil
		}
		return f.nominate(j)
	}, func() { j.stage = next })
}

// offer reports whether every opening has enough shares, once it has been offered these.
func offer(openings []seal.Opening, columns []column) (complete bool) {
	for _, c := range columns {
		if len(c.shares) != len(openings)*seal.ShareSize {
			continue
		}
		complete = true
		for i := range openings {
			complete = openings[i].Offer(c.seat, seal.Share(c.shares[i*seal.ShareSize:])) && complete
		}
	}
	return complete
}

// A contest is the claims of a block that follow the same record, by rank.
type contest struct {
	entries []int // indexes into the job's claims
	winner  *record.Record
}

// nominate finds the one claim of each contest that can win. It runs before the blocks ahead of this one have been drawn, so
// that checking signatures, which is most of the fold's work, is spread over all cores.
func (f *Fold) nominate(j *job) error {
	contests := f.contests(j)
	j.forged = map[*record.Record]error{}
	// The favourites are checked first. Where one fails all its rivals are checked at once, or a race of forgeries would take a
	// pass for each.
	f.verify(j, contests, func(c *contest) []int { return c.entries[:1] })
	f.verify(j, contests, func(c *contest) []int { return c.entries[1:] })
	for _, c := range contests {
		if c.winner == nil {
			continue
		}
		next := candidate{Record: c.winner}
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

// contests groups a block's claims, and ranks each group by H(block ‖ envelope). It leaves out the claims of slots that the
// ledger already has, which would lose in any case.
func (f *Fold) contests(j *job) (contests []*contest) {
	type subject struct {
		slot record.Slot
		prev record.Digest
	}
	bySubject := make(map[subject]*contest, len(j.claims))
	for i, r := range j.claims {
		if r == nil || f.term.Ledger.Newest(r.Slot().Name).Slot.Version >= r.Version {
			continue
		}
		s := subject{r.Slot(), r.Prev}
		if bySubject[s] == nil {
			bySubject[s] = new(contest)
			contests = append(contests, bySubject[s])
		}
		bySubject[s].entries = append(bySubject[s].entries, i)
	}
	lots := make([]record.Digest, len(j.claims))
	for _, c := range contests {
		if len(c.entries) > 1 {
			for _, i := range c.entries {
				lots[i] = sha256.Sum256(slices.Concat(j.block[:], j.digests[i][:]))
			}
			slices.SortStableFunc(c.entries, func(a, b int) int { return bytes.Compare(lots[a][:], lots[b][:]) })
		}
	}
	return contests
}

// verifiedTogether is how many signatures make one batch. A larger one saves little more, and one forgery spoils all of it.
const verifiedTogether = 128

// verify checks some claims of each contest that has no winner, and makes the first good one its winner.
func (f *Fold) verify(j *job, contests []*contest, pick func(*contest) []int) {
	var claims []*record.Record
	var of []*contest
	for _, c := range contests {
		if c.winner == nil {
			for _, i := range pick(c) {
				claims, of = append(claims, j.claims[i]), append(of, c)
			}
		}
	}
	errs, chunks := make([]error, len(claims)), slices.Collect(slices.Chunk(claims, verifiedTogether))
	parallel.Modestly(len(chunks), true, func(i int) {
		copy(errs[i*verifiedTogether:], record.VerifyClaims(f.term.Verifier.ID(), chunks[i]))
	})
	for i, r := range claims {
		if errs[i] != nil {
			j.forged[r] = errs[i]
		} else if of[i].winner == nil {
			of[i].winner = r
		}
	}
}

// Recap sends a peer again this operator's shares for the blocks above a height.
func (f *Fold) Recap(peer int, above uint64) {
	for _, m := range f.sent {
		if m.Height > above {
			f.term.Help(peer, m, len(m.Column))
		}
	}
}
