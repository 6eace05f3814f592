package executor

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// files holds the checkpoints that the log has ended and that the ledger does not have yet. Nobody proposes a
// checkpoint: each operator computes and signs it, and a quorum of those signatures is its certificate.
type files struct {
	certified uint64    // the number of the ledger's checkpoint
	landed    []*filing // the checkpoints in the ledger whose winners are still in names.newest, oldest first
	forgotten uint64    // the last checkpoint whose winners have begun to leave names.newest
	gathered  filing    // what has been drawn since the last checkpoint ended
	filings   []*filing
	ballots   map[uint64]*poll
	signed    map[uint64]cert.Entry     // the checkpoints that this operator has signed, in this session or before a restart
	shown     *cert.CertifiedCheckpoint // the next checkpoint, if a peer has shown its certificate
}

// A filing is one checkpoint on its way to the ledger.
type filing struct {
	number  uint64
	height  uint64 // of the block that ended it
	roster  uint64 // the roster that is in force after it
	time    uint64 // its agreed time
	date    uint64 // that time, or 0 if its pages get none
	elapsed uint64 // the time by which budgets fill
	waiting bool   // some claims wait for a later draw
	state   []byte // It lacks the bills and the debts until the checkpoint is prepared.
	bills   bills.Sheet
	debts   budget.Debts
	winners []*winner
	items   int

	busy    bool
	records []*record.Record // of the winners, by slot
	update  *ledger.Update
	frame   uint64 // the frame of the write-ahead log that holds the state
}

// A Landing is a checkpoint that is certified, and in the ledger.
type Landing struct {
	Snapshot *wire.Snapshot
	State    *State
	Slots    []record.Slot // the slots that it adds
	Frame    uint64        // the frame of the write-ahead log that holds its state
}

func (ex *Executor) gather(j *job, winners []*winner) {
	g := &ex.gathered
	if g.winners, g.items = append(g.winners, winners...), g.items+j.weight; j.ends != nil {
		j.ends.height, j.ends.winners, j.ends.items = j.height, append(g.winners, ex.turnSheet(j.ends.time)...), g.items
		j.ends.bills, j.ends.debts = ex.bills.Clone(), ex.debtsAt(j.ends)
		ex.filings, ex.gathered = append(ex.filings, j.ends), filing{}
	}
}

func (ex *Executor) countCheckpoint(v ballot.Vote) {
	sess, number := ex.session, v.Entry().Number
	switch {
	case number <= ex.certified:
	case number > ex.certified+2*uint64(sess.Kept): // The operator is about to resume from a later one.
	default:
		if v.Seat() == sess.Self {
			ex.signed[number] = v.Entry()
		}
		if ex.ballots[number] == nil {
			ex.ballots[number] = new(poll)
		}
		ex.count(ex.ballots[number], v)
	}
}

// Shown takes a verified checkpoint from a peer, in place of nine signatures. This operator may never get nine itself,
// since liars may have sent theirs to that peer alone.
func (ex *Executor) Shown(k *cert.CertifiedCheckpoint) {
	if k.Number == ex.certified+1 {
		ex.shown = k
	}
}

// file takes the oldest checkpoint a step further towards the ledger. It waits for the operator's own signature as well
// as for nine, because that signature's frame stores the executor's state. The ledger must never be at a checkpoint
// whose state is not durable.
func (ex *Executor) file() {
	if len(ex.filings) == 0 || ex.filings[0].busy {
		return
	}
	next := ex.filings[0]
	if next.update == nil {
		ex.prepare(next)
		return
	}
	box := ex.ballots[next.number]
	if box == nil || !box.Has(ex.session.Self) {
		return
	}
	certificate := box.Quorum
	if certificate == nil && ex.shown != nil {
		certificate = ex.shown.Certificate
	}
	if certificate != nil && certificate.Entry == next.update.Checkpoint.Entry() {
		ex.commit(next, certificate)
	}
}

func (ex *Executor) prepare(next *filing) {
	sess := ex.session
	next.busy = true
	var holders cert.Holders
	sess.File(func() (err error) {
		next.records, next.state, holders = bySlot(next.winners), next.completedState(), HoldersOf(next.state)
		if next.update, err = sess.Ledger.PrepareAt(next.records, next.date); err == nil {
			Bind(&next.update.Checkpoint, next.state)
		}
		return err
	}, func() {
		// The operator has signed another checkpoint of this number, as it may have on a damaged machine, under another
		// release, or misled by a retired key. A second signature could give one number two certificates. So it signs
		// nothing, and is stuck here until it resumes from a peer's checkpoint.
		if before, again := ex.signed[next.number]; again && before != next.update.Checkpoint.Entry() {
			sess.Log.Error("this operator has signed another checkpoint of this number, and waits for the certified one", "checkpoint", next.number)
			return
		}
		note := ex.signer.Note()
		next.busy, next.frame, note.Snapshot = false, note.Serial, next.state
		ex.signer.Witness.HandOver(next.roster)
		ex.signer.Witness.KnowHolders(holders)
		ex.signer.Say(next.update.Checkpoint.Entry())
	})
}

// bySlot returns the records of some winners in the order of their slots. It sorts an array that holds the first bytes
// of each name, since following pointers would cost most comparisons two cache misses.
func bySlot(winners []*winner) []*record.Record {
	type keyed struct {
		prefix uint64
		*winner
	}
	sorted := make([]keyed, len(winners))
	for i, w := range winners {
		sorted[i] = keyed{binary.BigEndian.Uint64(w.leaf.Slot.Name[:]), w}
	}
	slices.SortFunc(sorted, func(a, b keyed) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return a.leaf.Slot.Compare(b.leaf.Slot)
	})
	records := make([]*record.Record, len(sorted))
	for i := range sorted {
		records[i] = sorted[i].Record
	}
	return records
}

func (ex *Executor) commit(next *filing, certificate *cert.Quorum) {
	sess := ex.session
	next.busy = true
	k := &cert.CertifiedCheckpoint{Checkpoint: next.update.Checkpoint, Certificate: certificate}
	landing := &Landing{Snapshot: &wire.Snapshot{Checkpoint: k, ExecutorState: next.state}, Frame: next.frame}
	sess.File(func() error {
		err := sess.Ledger.Commit(next.update, certificate)
		if err == nil {
			landing.Slots = make([]record.Slot, len(next.records))
			for i, r := range next.records {
				landing.Slots[i] = r.Slot()
			}
			ex.signer.Witness.Land(k.Number, landing.Slots, sess.Kept)
			landing.State, err = Restore(&k.Checkpoint, next.state, sess.Verifier)
		}
		return err
	}, func() {
		ex.land(next)
		ex.Landed = append(ex.Landed, landing)
	})
}

// land forgets what the executor held for a checkpoint that is now in the ledger. Its winners stay a while: see
// forgetLanded.
func (ex *Executor) land(done *filing) {
	ex.filings[0], ex.filings, ex.shown = nil, ex.filings[1:], nil
	ex.certified, ex.behind = done.number, ex.behind-done.items
	ex.fetched.DeleteFunc(func(leaf fetched) bool { return leaf.at+fetchedLife < done.number })
	ex.landed = append(ex.landed, done)
	ex.forgetLosses()
	delete(ex.ballots, done.number)
	delete(ex.signed, done.number)
	maps.DeleteFunc(ex.lists, func(key listKey, _ *list) bool { return key.height <= done.height })
	maps.DeleteFunc(ex.columns, func(height uint64, _ []column) bool { return height <= ex.drawn })

	ex.ahead, ex.votesAhead = [roster.MaxSeats]int{}, [roster.MaxSeats]int{}
	for _, columns := range ex.columns {
		for _, c := range columns {
			ex.ahead[c.seat] += c.size()
		}
	}
	for key, l := range ex.lists {
		for seat := 0; seat < int(ex.session.Size) && key.height > ex.drawn; seat++ {
			if l.Has(seat) {
				ex.votesAhead[seat] += voteBytes
			}
		}
	}
}

// isUnfiled reports whether there is a winner, and the ledger lacks it.
func (ex *Executor) isUnfiled(w *winner) bool { return w != nil && w.goesIn > ex.certified }

// forgottenAtOnce bounds the winners that one turn of the loop forgets. Forgetting a whole checkpoint's would keep a
// vote waiting for 10 ms.
const forgottenAtOnce = 2048

// forgetLanded drops from memory some of the winners that are now in the ledger.
//
// It keeps a few checkpoints' worth for blocks that were opened before those reached the ledger. Each claim of such a
// block would otherwise have to be looked up in the ledger again, on the loop. That happens in a backlog, and would
// make it worse.
func (ex *Executor) forgetLanded() {
	if len(ex.landed) == 0 {
		return
	}
	oldest := ex.landed[0]
	predates := func(j *job) bool { return j.stage >= working && j.tried > 0 && j.unsealedAt < oldest.number }
	if oldest.number > ex.forgotten && len(ex.landed) <= ex.session.Kept/2 && slices.ContainsFunc(ex.jobs, predates) {
		return
	}
	count := min(len(oldest.winners), ex.session.Stint(forgottenAtOnce))
	for some := range slices.Chunk(oldest.winners[:count], cert.MaxWinners) {
		ex.Warm(len(some), func(i int) record.NameHash { return some[i].leaf.Slot.Name })
		for _, w := range some {
			if w.before = nil; ex.newest.Get(w.leaf.Slot.Name) == w {
				ex.newest.Delete(w.leaf.Slot.Name)
			}
			ex.refresh(w.leaf)
		}
	}
	if ex.forgotten, oldest.winners = oldest.number, oldest.winners[count:]; len(oldest.winners) == 0 {
		ex.landed = slices.Delete(ex.landed, 0, 1)
	}
	if len(ex.landed) > 0 {
		ex.session.Reached(ex.session.Now + 1)
	}
}

// Forget drops the shares that this operator has sent for the blocks up to a height.
func (ex *Executor) Forget(height uint64) {
	ex.sent = slices.DeleteFunc(ex.sent, func(m released) bool { return m.Height <= height })
}
