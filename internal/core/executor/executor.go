// Package executor turns the log into names. What it works out is the same at every operator, and depends on no clock.
//
// A decided block passes through these steps, each of which has a file:
//
//	state.go    count the block's receipts, and see which items become due
//	gate.go     keep the registry closed until its time, make lanes pay, and hold envelopes for a draw
//	absence.go  make a draw's window wait for an operator that its claims need
//	clocks.go   note its reports' clocks, and agree on the time of a checkpoint; standstill.go counts on if that is far ahead
//	open.go     send this operator's shares of the due envelopes, and open them with any five
//	doubts.go   ask for proof of the shares that do not fit
//	contest.go  rank the claims for each name by the lot, and check the best one's signatures
//	batches.go  choose which signatures are checked together
//	draw.go     give each slot to one record, and endorse the winners
//	slices.go   store a large block's proofs and winners a slice at a time
//	verdicts.go say what has become of each claim
//	losses.go   vouch for the records that claims have lost to, which spares their claimants a lookup
//	bills.go    count what each sponsor has entered and won
//	debts.go    keep what each lane has added against its daily budget
//	file.go     at the end of a checkpoint, add the winners to the ledger
//	replay.go   do all but the last step again, from the proofs that a rescue has
//
// Many blocks are opened at once, since that is where the time goes. They are drawn and filed in order. leaves.go keeps
// lookups in the ledger out of the core's turns, and sift.go spreads those at the start of a session over all cores.
// throttle.go bounds the blocks that a slow operator works on together, and lags.go notes who is late to endorse.
package executor

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// An Executor turns one operator's decided blocks into winners and checkpoints, during one session.
type Executor struct {
	// Verdicts gathers what has become of each due item, and Landed the checkpoints that are certified and in the
	// ledger. The node collects both lists and empties them.
	Verdicts []Verdict
	Landed   []*Landing
	// Listed gathers the lists of winners as they are drawn, and Certified gathers them as they get their certificates.
	// The node collects and empties both.
	Listed, Certified []*Winners
	// Misdealt gathers the envelopes that had bad shares, which cost the operators a round of proofs. The node collects
	// and empties it.
	Misdealt []lanes.Item
	// Entered gathers the bundles that have had more envelopes enter a draw. The node takes them away too.
	Entered []*lanes.Bundle
	// Losers gathers the lists of losing claims as they are drawn, and Vouched those lists for which more claims have
	// nine vouchers. The node takes both away.
	Losers, Vouched []*Losses
	// Absent gathers the seats that have let a certificate wait for a slow operator. The node takes it away.
	Absent roster.Set
	// Frozen holds the records that rescues of older releases have frozen. No sealed claim of such a record wins, and
	// an update becomes due only if nine have seen its certificate.
	Frozen frozen.Set

	session *world.Session
	signer  *signer.Signer
	opener  *seal.Opener

	state      *State
	epoch      epoch.Epoch // as of the last block of this epoch that has been applied
	endedAt    time.Duration
	ticked     uint64 // the last checkpoint whose end this operator has asked for
	stateBytes int    // the length of the last encoded state, which sizes the next one's buffer
	behind     int    // items that are due, and not yet under a certified checkpoint

	jobs  []*job // the blocks that have yet to be drawn, oldest first
	drawn uint64 // the height of the last block that has been drawn
	// ahead and votesAhead count the bytes of each peer's shares, and of its endorsements, that are held for later
	// blocks. They are bounded apart, since the executor cannot go on without shares and endorsements must not take
	// their room.
	ahead, votesAhead [roster.MaxSeats]int

	bills bills.Sheet // as of the last block that has been drawn

	lags         lags
	throttle     throttle
	slice        slice
	forgers      forgers
	decidedRaces decidedRaces

	shares
	names
	losses
	files
}

// A job is the work on one block in which some write is due, or that ends a checkpoint.
type job struct {
	height uint64
	block  record.Digest
	// listedIn is the number of the checkpoint that will have its winners.
	listedIn uint64
	due      []due
	items    int
	weight   int // how much its items count towards the limit Behind
	ends     *filing
	timed    bool // the log has had a clock, so this is no block of protocol 3

	// These are when its shares were last tried, and when eight peers had endorsed its winners. Each is 0 until then.
	triedAt, overtakenAt time.Duration

	ranks  []record.Digest // its claims' ranks in the draw, as far as nominate has needed them
	waited bool            // it ends a window

	opening
	drawing
}

type due struct {
	*lanes.Bundle
	items wire.Selection
}

// weight returns how much some due items count towards the limit Behind. A bundle's first due items count as the whole
// bundle, since a peer that lacks it must fetch all of it.
func (d due) weight() int {
	if d.Bundle.Bundle == nil || d.Due != d.items {
		return d.items.Len()
	}
	return d.Cost() / seal.SignatureCost
}

// New returns an executor that goes on from the state at the ledger's checkpoint.
func New(sess *world.Session, s *signer.Signer, opener *seal.Opener, state *State) *Executor {
	state.resumeAllowances(sess)
	sess.Budget = budget.New(sess.Roster.Rules, sess.Self, state.takeDebts())
	if state.Ended == state.Epoch.Number { // The last epoch could not set the gate's phase, since not every operator knew the next roster then.
		state.turnGate(sess.Roster)
	}
	return &Executor{
		Frozen:  frozen.In(sess.Ledger, sess.Verifier, sess.Shard),
		session: sess, signer: s, opener: opener, state: state, epoch: state.Epoch, endedAt: sess.Now - sess.TickAfter, drawn: state.Log.Height,
		bills:  state.takeBills(),
		shares: shares{columns: map[uint64][]column{}},
		names:  names{lists: map[listKey]*list{}},
		losses: losses{lossLists: map[listKey]*Losses{}},
		files:  files{certified: state.Ended, forgotten: state.Ended, ballots: map[uint64]*poll{}, signed: map[uint64]cert.Entry{}},
	}
}

// Recall has the lanes keep, or fetch, the bundles that were waiting for a draw at the checkpoint from which the executor goes on.
func (ex *Executor) Recall(bundles *lanes.Lanes) {
	for _, d := range ex.state.Gate.Waiting {
		bundles.Need(d.Key, d.Items, d.Holders).Waits = true
	}
}

// Phase says what becomes of claims, as of the last block that has been applied.
func (ex *Executor) Phase() Phase { return ex.state.Gate.Phase }

// Allowance returns how many claims a seat's lane can pay for, as of the last block that has been applied.
func (ex *Executor) Allowance(seat int) int { return ex.state.Gate.Allowance(seat, ex.session.Roster) }

// Burst returns the most that an allowance can hold in the present phase.
func (ex *Executor) Burst() int { return ex.state.Gate.burst(ex.session.Roster) }

// Filled returns when the allowances were last refilled, or 0. That is the agreed time in seconds, plus any for which
// it has stood still.
func (ex *Executor) Filled() uint64 { return ex.state.Gate.filled }

// Epoch returns how the epoch stands in the log, and how many checkpoints the log has ended.
func (ex *Executor) Epoch() (_ *epoch.Epoch, checkpoints uint64) { return &ex.epoch, ex.state.Ended }

// Next returns the number of a seat's first report that has not been applied.
func (ex *Executor) Next(seat int) uint64 { return ex.state.Log.Next[seat] }

// Counts is State.Counts, as of the last block that has been applied.
func (ex *Executor) Counts(voter int, key wire.BundleKey) bool { return ex.state.Counts(voter, key) }

// Over reports whether the epoch has had its last block.
func (ex *Executor) Over() bool { return ex.state.Epoch.Number != ex.session.Epoch }

// Drawn returns the height of the last block that has been drawn.
func (ex *Executor) Drawn() uint64 { return ex.drawn }

// Behind measures the executor's backlog: the items that are due but not yet under a certified checkpoint, by the cost
// of their bundles.
func (ex *Executor) Behind() int { return ex.behind }

// Finished returns the height up to which the registry has finished with the log: those blocks are drawn, and their winners certified.
func (ex *Executor) Finished() uint64 {
	for len(ex.uncertified) > 0 && (ex.lists[ex.uncertified[0]] == nil || ex.lists[ex.uncertified[0]].Quorum != nil) {
		ex.uncertified = ex.uncertified[1:]
	}
	finished := ex.state.Log.Height
	if ex.InWindow() { // A window must not wait for the last one to be opened. The allowances already bound what it takes in.
		return finished
	}
	if len(ex.uncertified) > 0 {
		finished = ex.uncertified[0].height - 1
	} else if len(ex.jobs) > 0 {
		finished = ex.jobs[0].height - 1
	}
	// A block in which every claim loses has nothing to endorse, so only late checkpoints show that an operator is
	// behind with it.
	if spare := ex.session.Kept / 2; len(ex.filings) > spare {
		finished = min(finished, ex.filings[spare].height)
	}
	return finished
}

// Bundles is where an executor gets the bundles that are due: the lanes, or a Replay.
type Bundles interface {
	Need(key wire.BundleKey, items wire.Selection, holders roster.Set) *lanes.Bundle
}

// Apply takes the next decided block. A block beyond the epoch's end is ignored. Above all, no shares are sent for it:
// they would reveal its claims to everybody, although those claims have to be made again in the next epoch.
func (ex *Executor) Apply(b *wire.Block, bundles Bundles) {
	sess := ex.session
	if ex.Over() {
		return
	}
	listedIn := ex.state.Ended + 1
	became, ends := ex.state.Apply(b, sess.Verifier, sess.Shard, &sess.Limits)
	if !ex.Over() {
		ex.epoch = ex.state.Epoch
	}
	j := &job{height: b.Height, block: b.Digest(), listedIn: listedIn, timed: ex.state.Clocks.started()}
	for _, d := range became {
		needed := due{bundles.Need(d.Key, d.Items, d.Holders), d.Items}
		if needed.Waits = d.Waits; d.Waits {
			ex.Entered = append(ex.Entered, needed.Bundle)
			continue
		}
		j.waited = j.waited || d.Waited
		if j.due, j.items = append(j.due, needed), j.items+d.Items.Len(); !d.Waited {
			j.weight += needed.weight()
		}
	}
	if ends {
		ex.endedAt, j.ends = sess.Now, &filing{number: ex.state.Ended, roster: ex.state.Epoch.Roster, state: codec.Append(make([]byte, 0, ex.stateBytes+ex.stateBytes/4), ex.state)}
		ex.stateBytes = len(j.ends.state)
		clocks := &ex.state.Clocks
		j.ends.time, j.ends.date, j.ends.elapsed, j.ends.waiting = clocks.Time, clocks.date(), clocks.elapsed(), len(ex.state.Gate.Waiting) > 0
	}
	if j.items > 0 || ends {
		ex.jobs, ex.behind = append(ex.jobs, j), ex.behind+j.weight
		sess.Counters.Due += uint64(j.items)
	}
}

// Resting reports whether the shard is idle, so that checkpoints may be further apart. It is not while any tally is
// open, since a due write keeps its tally until a checkpoint has it. Nor is it soon after a request to rejoin or the
// start of an epoch, since those need checkpoints to take effect, nor during a window, nor just before the opening
// time.
func (ex *Executor) Resting() bool {
	untilOpening := time.Duration(min(ex.session.Roster.Rules.OpensAt-int64(ex.state.Clocks.Time/1000), secondsInADay)) * time.Second
	if ex.Phase() != Open && (ex.Phase() != Closed || untilOpening <= 2*ex.session.RestAfter) {
		return false
	}
	return len(ex.state.tallies) == 0 && ex.state.Ended >= ex.epoch.LastEvent()+uint64(ex.session.Roster.Rules.RejoinCheckpoints)
}

// Clocks returns the agreed time, and each seat's clock, as of the last block that has been applied.
func (ex *Executor) Clocks() Clocks { return ex.state.Clocks }

// NextTick returns the number of the next checkpoint when it is time for this operator to ask for that, and only once.
// Otherwise it returns 0. It waits while the ledger is far behind, so that checkpoints cannot pile up.
func (ex *Executor) NextTick() uint64 {
	sess, next, at := ex.session, ex.state.Ended+1, ex.endedAt+ex.session.TickAfter
	if ex.Resting() {
		at += sess.RestAfter
	}
	if ex.ticked == next || next > ex.certified+uint64(sess.Kept) || !sess.Reached(at) {
		return 0
	}
	ex.ticked = next
	return next
}

// Overdue reports whether the log must be held, because the ledger has long been too far behind for another checkpoint
// to end. Only checkpoints let tallies and bundles be forgotten, so memory would grow if the log went on. The
// checkpoints that have ended can be certified without it.
func (ex *Executor) Overdue() bool {
	sess := ex.session
	return ex.state.Ended >= ex.certified+uint64(sess.Kept) && sess.Reached(ex.endedAt+sess.Places)
}

// drawnAtOnce bounds the items that one turn of the loop draws. With their verdicts they take about a millisecond, and
// votes wait meanwhile.
const drawnAtOnce = 512

// Tick opens, draws and files the decided blocks, as far as their bundles and shares have come.
func (ex *Executor) Tick() {
	ex.openOldest()
	ex.noteLags()
	// After a stall many blocks are ready at once. Drawing them all in one turn would delay this operator's votes and
	// cause another stall, so each turn draws a limited number of items.
	for items := 0; len(ex.jobs) > 0 && ex.jobs[0].stage == opened && !ex.sliceIsFull() && (items < ex.session.Stint(drawnAtOnce) || ex.session.Reached(ex.session.Now+1)); {
		if items += min(ex.jobs[0].items, drawnAtOnce); ex.draw(ex.jobs[0]) {
			ex.vouchForLosses(ex.jobs[0])
			ex.jobs[0], ex.jobs = nil, ex.jobs[1:]
		}
	}
	ex.file()
	ex.forgetLanded()
}

// Vote takes an endorsement of winners or of a checkpoint, from a peer or from the operator's own batch once that is durable.
func (ex *Executor) Vote(v ballot.Vote) {
	ex.lags.excuse(v)
	if v.Entry().Kind == cert.KindCheckpoint {
		ex.countCheckpoint(v)
	} else {
		ex.countWinners(v)
	}
}

// hasRoom reports whether more of a peer's shares may be held for blocks that have yet to be drawn. If not, this
// operator is far behind, and asks that peer for a retransmission.
func (ex *Executor) hasRoom(peer int) bool {
	if ex.ahead[peer] > ex.session.AheadBytes && peer != ex.session.Self {
		ex.session.Missed = ex.session.Missed.With(peer)
		return false
	}
	return true
}
