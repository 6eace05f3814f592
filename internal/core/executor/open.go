package executor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// shares holds the shares of envelopes' keys that have come from peers, and those that this operator has sent.
type shares struct {
	columns map[uint64][]column // by the height of their block
	sent    []released          // oldest first
	caught  roster.Set          // the peers that have been caught sending a false share
	// caughtSoFar is a copy of caught that background work may read. In a backlog many jobs wait for a core, and their
	// columns may be found false meanwhile.
	caughtSoFar atomic.Uint32
}

// released holds the shares that this operator has sent for one block, with the envelopes that they belong to.
type released struct {
	*wire.Shares
	envelopes []seal.Envelope
}

// A column is one seat's share of each envelope that is due in a block.
type column struct {
	seat   int
	shares []byte
}

// size is about the memory that a column takes.
func (c column) size() int { return 64 + len(c.shares) }

func (c column) share(envelope int) seal.Share { return seal.Share(c.shares[envelope*seal.ShareSize:]) }

// An opening is how far a job has got with decrypting its envelopes. While its stage is working, only the background
// may touch its other fields.
type opening struct {
	stage      stage
	held       int    // how many of the job's bundles are known to have come
	tried      int    // how many of the block's columns have been tried
	unsealedAt uint64 // the ledger's checkpoint at the last try

	doubts // touched only by the loop

	envelopes  []lanes.Item // The next three lists are in the same order.
	openings   []seal.Opening
	claims     []*record.Record // nil for one that is void
	dockets    []docket
	candidates []candidate
	ledgerAt   uint64 // a checkpoint that the ledger had reached before the candidates' names were looked up
	bases      []byte // the shares that opened each envelope, until they are in the write-ahead log
	lot        cert.Lot
	firstRound uint64 // the round of its first list of winners, which encodes the lot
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
	*winner                // what it becomes if it wins
	before  *record.Record // the ledger's newest of that name, when the claim was opened
	entry   int            // its index among the job's envelopes
	isNext  bool           // it followed the ledger's newest record when the claim was opened
}

// Shares takes a peer's shares of the envelopes of one block.
func (ex *Executor) Shares(from int, m *wire.Shares) {
	c := column{from, m.Column}
	sameSeat := func(other column) bool { return other.seat == from }
	if m.Epoch != ex.session.Epoch || m.Height <= ex.drawn || slices.ContainsFunc(ex.columns[m.Height], sameSeat) {
		return
	}
	if ex.isDue(m) || ex.hasRoom(from) {
		ex.columns[m.Height], ex.ahead[from] = append(ex.columns[m.Height], c), ex.ahead[from]+c.size()
	}
}

// isDue reports whether a peer's shares could be those of a decided block that is waiting for them. Such shares are
// always taken, since they are smaller than the envelopes, which are held anyway. Refusing them could stall the
// executor for good: the room that later blocks' shares take is freed only after the earlier blocks are drawn.
func (ex *Executor) isDue(m *wire.Shares) bool {
	j := ex.jobAt(m.Height)
	return j != nil && len(m.Column) <= j.items*seal.ShareSize
}

func (ex *Executor) jobAt(height uint64) *job {
	if at, found := slices.BinarySearchFunc(ex.jobs, height, func(j *job, height uint64) int { return cmp.Compare(j.height, height) }); found {
		return ex.jobs[at]
	}
	return nil
}

// spend drops the shares of a block that has been drawn, which frees their room. If that waited for the next
// checkpoint, which may be thousands of blocks away, each of those blocks would need a retransmission of its own.
func (ex *Executor) spend(height uint64) {
	for _, c := range ex.columns[height] {
		ex.ahead[c.seat] -= c.size()
	}
	delete(ex.columns, height)
}

func (ex *Executor) open(j *job) {
	switch j.stage {
	case awaitingBundles:
		for j.held < len(j.due) && j.due[j.held].Bundle.Bundle != nil {
			j.held++
		}
		if j.held == len(j.due) {
			ex.release(j)
		}
	case awaitingShares:
		if len(j.doubtful) > 0 && !ex.mayDispel(j) && ex.session.Reached(j.askAgain) {
			ex.askForPaths(j)
		}
		if columns := ex.columns[j.height]; len(columns) >= ex.session.Size.OneHonest() && len(columns) > j.tried || len(j.replies) > 0 || ex.mayDispel(j) || ex.needsLiars(j) {
			ex.unseal(j, columns)
		}
	}
}

var errUnicode = errors.New("this release would judge international names otherwise than its peers")

// release sends this operator's shares of a block's envelopes. It is the first moment at which anyone can read those claims.
func (ex *Executor) release(j *job) {
	sess := ex.session
	if j.stage = working; !slices.ContainsFunc(j.due, func(d due) bool { return len(d.Envelopes) > 0 }) {
		j.stage = opened
		return
	}
	if !sess.JudgesClaims() { // Five honest operators have the tables, so this one is among the few that have yet to be upgraded.
		sess.Fail(fmt.Errorf("%w: it has Unicode %s, and the roster demands %s", errUnicode, record.UnicodeVersion, sess.Roster.Rules.Unicode))
		return
	}
	own := released{Shares: &wire.Shares{Epoch: sess.Epoch, Height: j.height, Column: make([]byte, 0, j.items*seal.ShareSize)}}
	hands := make([]*lanes.Hand, len(j.due))
	for i, d := range j.due {
		hands[i] = d.Hand
	}
	ex.work(func() error {
		// Do this in parallel. An operator that was behind has given no receipts for these envelopes, so it may have a
		// key exchange to make for each.
		parallel.Modestly(len(hands), j.items > drawnAtOnce, func(at int) { hands[at].Shares(ex.opener) })
		j.openings, j.envelopes = make([]seal.Opening, 0, j.items), make([]lanes.Item, 0, j.items)
		own.envelopes = make([]seal.Envelope, 0, j.items)
		for at, d := range j.due {
			hand := hands[at]
			if len(hand.Envelopes) == 0 {
				continue
			}
			shares := hand.Shares(ex.opener)
			for i := range d.items.Indexes() {
				own.Column, own.envelopes = append(own.Column, shares[i][:]...), append(own.envelopes, hand.Envelopes[i])
				j.openings, j.envelopes = append(j.openings, ex.opener.Begin(hand.Envelopes[i])), append(j.envelopes, lanes.Item{Bundle: d.Bundle, Index: i})
			}
		}
		return nil
	}, func() {
		j.stage, j.releasedAt, ex.sent = awaitingShares, sess.Now, append(ex.sent, own)
		sess.Send(sess.Live, own.Shares)
		ex.Shares(sess.Self, own.Shares)
	})
}

// believes reports whether a peer's column is worth trying: the peer has not been caught lying, and the column has one
// share for each of the block's envelopes.
func (ex *Executor) believes(j *job, c column) bool { return !ex.caught.Has(c.seat) && j.fits(c) }

func (j *job) fits(c column) bool { return len(c.shares) == len(j.envelopes)*seal.ShareSize }

// unseal adds the shares and paths that have newly come for a block's envelopes, and opens the envelopes if each then
// has enough. Five honest operators have good shares of anything that is due, so liars can only make it wait for those.
func (ex *Executor) unseal(j *job, columns []column) {
	disbelieved := func(c column) bool { return !ex.believes(j, c) }
	all, news := slices.DeleteFunc(slices.Clone(columns), disbelieved), slices.DeleteFunc(slices.Clone(columns[j.tried:]), disbelieved)
	j.stage, j.tried, j.ledgerAt, j.unsealedAt = working, len(columns), ex.certified, ex.certified
	j.triedAt = ex.session.Now
	replies, afresh, doubtAll := world.Take(&j.replies), j.without != ex.caught, ex.needsLiars(j)
	if j.doubtedAll = j.doubtedAll || doubtAll; afresh {
		news, j.without, j.askAgain = all, ex.caught, 0
	}
	var found findings
	ex.work(func() error {
		for i := 0; afresh && i < len(j.openings); i++ {
			j.openings[i].StartOver()
		}
		found = ex.offer(j, news, replies, doubtAll)
		if found.judge(j, all); !found.complete {
			return nil
		}
		ex.read(j)
		return ex.nominate(j)
	}, func() {
		ex.caught, ex.Misdealt = ex.caught|found.liars, append(ex.Misdealt, found.misdealt...)
		ex.caughtSoFar.Store(uint32(ex.caught))
		j.misdeals = found.misdeals
		if j.stage, j.doubtful, j.short = awaitingShares, found.doubtful, found.short; found.complete {
			j.stage = opened
		} else if len(j.doubtful) > 0 && !ex.mayDispel(j) {
			ex.askForPaths(j)
		}
	})
}

// findings are what some shares have shown of a block's envelopes.
type findings struct {
	complete bool  // every envelope has enough shares
	short    bool  // some envelopes have too few shares to be tried
	doubtful []int // the indexes of the envelopes that are in doubt
	liars    roster.Set
	misdealt []lanes.Item
	misdeals int // how many envelopes are misdealt, even before the block is complete
}

func (ex *Executor) offer(j *job, columns []column, replies []reply, doubtAll bool) (found findings) {
	openings := j.openings
	prove(openings, replies)
	j.inChunks(func(first int, some []seal.Opening) {
		caught := roster.Set(ex.caughtSoFar.Load())
		for _, c := range columns {
			if !caught.Has(c.seat) {
				seal.OfferAll(some, c.seat, c.shares[first*seal.ShareSize:])
			}
		}
	})
	found.complete = true
	for i := range openings {
		g := &openings[i]
		if doubtAll {
			g.Doubt()
		}
		found.short = found.short || !g.Enough() && !g.InDoubt()
		if found.complete = found.complete && g.Enough(); g.InDoubt() {
			found.doubtful = append(found.doubtful, i)
		}
	}
	return found
}

// inChunks spreads the work on a large block over a limited number of cores. After a stall there are many blocks, and
// they must not take every core.
func (j *job) inChunks(work func(first int, some []seal.Opening)) {
	const together = 512
	chunks := slices.Collect(slices.Chunk(j.openings, together))
	parallel.InTurn(j.height, len(chunks), len(chunks) > 1, func(i int) { work(i*together, chunks[i]) })
}

// read decrypts a block's envelopes, and draws its lot from their keys. The keys of void envelopes are left out of the
// lot, since operators may have computed different ones.
func (ex *Executor) read(j *job) {
	j.claims = make([]*record.Record, len(j.openings))
	j.inChunks(func(first int, some []seal.Opening) { copy(j.claims[first:], ex.opener.Open(some)) })
	keys := make([]record.Digest, 0, len(j.claims))
	j.bases = slices.Grow(j.bases, len(j.claims)*(1+ex.session.Size.OneHonest()*seal.ShareSize))
	for i, r := range j.claims {
		if j.bases = j.openings[i].AppendBasis(j.bases); r != nil {
			keys = append(keys, j.openings[i].Key())
		}
	}
	if j.openings = nil; j.timed {
		j.lot = cert.NewLot(j.block, keys)
		j.firstRound = j.lot.Round()
	}
}

// judge records who has cheated: peers that sent false shares, and lanes that brought misdealt envelopes. A lane is
// listed only once every envelope has enough shares, so that it is not fined twice.
func (found *findings) judge(j *job, columns []column) {
	for i := range j.openings {
		if j.openings[i].Misdealt() {
			found.misdeals++
		}
		if found.complete && j.openings[i].Misdealt() {
			found.misdealt = append(found.misdealt, j.envelopes[i])
		}
		for _, c := range columns {
			if j.openings[i].Refutes(c.seat, c.share(i)) {
				found.liars = found.liars.With(c.seat)
			}
		}
	}
}

// Retransmit sends a peer again this operator's shares for the blocks above a height.
func (ex *Executor) Retransmit(peer int, above uint64) {
	for _, m := range ex.sent {
		if m.Height > above {
			ex.session.Help(peer, m.Shares, len(m.Column))
		}
	}
}
