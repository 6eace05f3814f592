package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/order"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A session holds the parts of the core while an operator takes part in an epoch.
//
// There is one way to begin a session: from the executor's state at the ledger's checkpoint, and the frames that the
// operator has written in that epoch. So a restart, a leap over checkpoints that were missed, a new life and a new
// epoch all run the same code.
type session struct {
	*world.Session
	lanes    *lanes.Lanes
	log      *order.Log
	executor *executor.Executor
	marks    *fastpath.Marks
	clerk    *epoch.Clerk

	said       []said           // oldest first
	landed     []order.Position // the log's position at each checkpoint that is kept, oldest first
	decisions  []decision       // oldest first
	nextReport time.Duration
	lost       *lanes.Bundle // see lacksShares
	signedEnd  bool          // the operator has signed the epoch's last checkpoint in an earlier session

	// These trim the write-ahead log in a session that begins with a leap. Trimming usually waits for a checkpoint, but
	// such a session may end in another leap before it reaches one. So it gives up the frames before floor at once, and
	// has them deleted when it has signed trimAt batches. That is 0 if there is nothing to delete.
	floor, trimAt uint64
}

// said is one of the operator's own batches, which it keeps for peers that have missed it.
type said struct {
	batch    *wire.Batch
	since    uint64 // the first frame that holds something which the batch names
	height   uint64 // of the last block that it may bear on
	executed uint64 // likewise, but leaving out its votes
	next     uint64 // one more than the number of its report, or 0
}

// spent reports whether the log has passed all that a batch bears on, so that no peer needs it any more.
func (s *said) spent(at *order.Position) bool {
	return s.height <= at.Height && s.next <= at.Next[s.batch.Header.Seat]
}

// weigh works out the height up to which a batch must be kept. A vote for a block that can never be decided does not
// count, or the batch would be kept until the log had grown as long as the chain that was abandoned.
func (s *said) weigh(log *order.Log) {
	height := s.executed
	for _, e := range s.batch.Entries {
		if (e.Kind == cert.KindPrepare || e.Kind == cert.KindCommit) && e.Number <= s.height && !log.Abandoned(e.Digest) {
			height = max(height, e.Number)
		}
	}
	s.height = height
}

// begin starts a session from the ledger's checkpoint, in the epoch that the signer has entered.
func (n *Node) begin(state *executor.State, current *roster.Roster) {
	w, s := n.world, n.signer
	found := world.Take(&n.frames)
	frames := s.OfPresentEpoch(found)
	s.Witness.Reset(state.Ended)
	w.Widen(n.cfg.Limits.Under(current.Rules.ClaimBytes))

	sess := &session{Session: &world.Session{World: w, Epoch: state.Epoch.Number, Roster: current}, landed: []order.Position{state.Log}}
	opener := n.openerFor(current)
	sess.log = order.New(sess.Session, s, state.Epoch.FirstLeader, state.Log, frames)
	sess.log.Accept(state.Epoch.Lives())
	sess.executor = executor.New(sess.Session, s, opener, state)
	sess.executor.Sift(frames)
	s.RecallProofs(found)
	sess.marks = fastpath.New(sess.Session, s, sess.executor, frames)
	sess.clerk = epoch.NewClerk(sess.Session, &state.Epoch, sess.marks, frames)
	sess.lanes = lanes.New(sess.Session, s, opener, sess.marks, state.Log.Height, state.Log.Next[w.Self], frames)
	sess.executor.Recall(sess.lanes)
	sess.lanes.Retain(append(world.Take(&n.earlier), found...))
	if !n.hasBegun && state.Ended > 0 { // The shard has begun before this run.
		n.catchingUpUntil = w.Now + w.ResumeAfter
	}
	n.hasBegun, sess.lanes.CatchingUpUntil = true, n.catchingUpUntil
	sess.lost = sess.lanes.Lost(func(key wire.BundleKey) bool { return state.Counts(w.Self, key) })
	for _, b := range sess.lanes.Arrived {
		sess.marks.Arrived(b)
	}
	if life := s.Life(); state.Log.Next[w.Self] < life.Start() {
		sess.log.Report(w.Self, s.Birth(current, sess.Epoch, life))
	}
	s.Witness.KnowHolders(state.Epoch.Holders())
	s.Witness.HoldSince(state.Epoch.Holders()[w.Self])
	for _, f := range frames {
		s.Witness.HandOver(executor.RosterOf(f.Snapshot))
		s.Witness.KnowHolders(executor.HoldersOf(f.Snapshot))
		sess.signedEnd = sess.signedEnd || executor.EpochOf(f.Snapshot) > sess.Epoch
		s.Witness.Recall(f.Won)
		if f.Batch != nil {
			sess.hearOwn(f)
		}
	}
	if n.trust == proven && !n.fenced {
		s.Witness.Open(current.Version())
	}
	if n.leapt == state.Ended && state.Ended > sess.Epoch {
		sess.floor, sess.trimAt = min(sess.giveUp(state, n.leapFrame, 0), s.ProofFloor(state.Log.Height)), s.Batches+2
		s.Trim(state.Ended, sess.floor)
	}
	n.session, n.outrun = sess, false
	n.roster.Store(current)
	n.admission.Begin(&admission.Parts{Session: sess.Session, Lanes: sess.lanes, Executor: sess.executor, Marks: sess.marks})

	// Until now the operator has ignored its peers and sent them nothing, so both sides need a retransmission.
	sess.Live, w.Missed = n.peers.Where(sess.joined), w.Size.All()
	n.peers.Begin()
	w.Log.Info("live", "checkpoint", state.Ended, "epoch", sess.Epoch, "roster", current.Version(), "view", sess.log.View())
	if !sess.JudgesClaims() {
		w.Log.Error("this operator takes no claims, since its release has other Unicode tables or rules than the roster names",
			"release", record.UnicodeVersion, "roster", current.Rules.Unicode)
	}
}

// epoch returns the number of the epoch that the operator takes part in or is waiting to join, or 0 if it has no state
// to begin from.
func (n *Node) epoch() uint64 {
	switch {
	case n.session != nil:
		return n.session.Epoch
	case n.state != nil && n.hasState():
		return n.state.Epoch.Number
	}
	return 0
}

// outset returns the digest of the checkpoint at which the operator's epoch began, if its ledger is at that checkpoint
// or the next.
func (n *Node) outset() (digest record.Digest) {
	if epoch := n.epoch(); epoch != 0 {
		switch k := n.snapshot.Checkpoint; k.Number {
		case epoch:
			return k.Digest()
		case epoch + 1:
			return k.Prev
		}
	}
	return digest
}

// lacksShares reports whether the operator has lost its disk, and rejoined, during a window that has yet to be drawn.
// Copies of the waiting bundles may not have its shares, and if five holders lack theirs the draw can never be opened.
// So it is still one of the four faults, and must not report that it is ready.
func (sess *session) lacksShares() bool {
	return sess != nil && sess.lost != nil && !sess.lost.Dropped()
}

// joined reports whether a heartbeat is from a peer that takes part in the same epoch.
func (sess *session) joined(p *wire.Heartbeat) bool { return p.Live && p.Epoch == sess.Epoch }

// lives returns the newest life of each seat that the operator has ever known.
func (sess *session) lives() wire.Lives {
	standing, _ := sess.executor.Epoch()
	return sess.clerk.Lives(standing)
}

// ending reports whether the operator may have signed the epoch's last checkpoint.
func (sess *session) ending() bool { return sess.signedEnd || sess.executor.Over() }

// end ends the session, if there is one.
func (n *Node) end() {
	if n.session != nil {
		n.signer.Decided = n.session.log.Height() // What it has yet to write may bear on any block up to there.
		n.session.Over, n.session, n.world.Rushing = true, nil, false
		n.roster.Store(nil)
		n.signer.Witness.Reset(0)
		n.admission.End()
		n.peers.Interrupt(0)
	}
}

// abandon ends a session that the operator cannot go on from. It needs a later checkpoint before it can begin another.
func (n *Node) abandon() {
	n.end()
	n.snapshot = nil
	n.stepTo(stale)
}

// vote lets the log do what is due, and hands on what it has decided. It reports whether the session goes on.
func (n *Node) vote(sess *session) bool {
	if sess.trimAt != 0 && n.signer.Batches >= sess.trimAt && !n.signer.Busy() {
		sess.trimAt = 0
		n.signer.Trim(n.signer.Checkpoint, sess.floor)
	}
	_, checkpoints := sess.executor.Epoch()
	n.liftFence(sess)
	n.SeeShard(n.snapshot.Checkpoint)
	sess.marks.TakenUp = n.rosterTakenUp()
	if sess.clerk.Asking = nil; n.trust == helping {
		sess.clerk.Asking = &n.nonce
	}
	sess.marks.MidWindow = sess.executor.PutsOffChanges()
	if n.leaving {
		sess.log.Excuse(sess.Self)
	}
	sess.log.Hold(sess.executor.Overdue())
	sess.log.Tick(checkpoints / sess.TallyLife)
	for _, r := range world.Take(&sess.log.Heard) {
		sess.lanes.Hear(r)
	}
	n.signer.ProveDecision(sess.log.Decision(), sess.log.Decided)
	for _, b := range world.Take(&sess.log.Decided) {
		// The reports of a block that was fetched have not passed Verify here. Five honest operators have checked them,
		// unless the epoch is forged. So their headers are not passed on, and one that suggests that this operator has
		// lost its memory is verified first.
		for _, r := range b.Reports {
			if h := r.Member.Header; n.hasForgotten(h) && inEpoch(sess.Verifier.Header(h)) == nil {
				n.hearOwnHeader(h)
				return false
			}
		}
		if sess.log.Outlived(b) { // Its successor would know nothing of what it endorsed from here on.
			n.abandon()
			return false
		}
		sess.decide(b, n.signer.Life())
	}
	// Liars can make a bundle's updates get their ninth firsts at different moments, each of which would cost an
	// endorsement. So wait until a batch can leave, and endorse them together.
	if n.mayWrite() {
		sess.endorse()
	}
	return true
}

// decide hands the next decided block to the lanes and the executor.
func (sess *session) decide(b *wire.Block, own cert.Life) {
	if undecided := sess.executor.Next(sess.Self); undecided < own.Start() && b.Next[sess.Self] > own.Start() {
		sess.lanes.Renew(undecided, func(key wire.BundleKey) bool { return sess.executor.Counts(sess.Self, key) })
	}
	sess.lanes.Decide(b)
	sess.executor.Apply(b, sess.lanes)
	standing, _ := sess.executor.Epoch()
	sess.log.Accept(standing.Lives())
	sess.timeDecision(b.Height)
}

// advance lets each part of the core do what is due, and hands each part's results to the next part.
func (n *Node) advance(sess *session) {
	if !n.vote(sess) {
		return
	}
	if sess.executor.Tick(); sess.Err() != nil { // It may have judged a claim without the record that it could not read.
		return
	}

	for _, it := range world.Take(&sess.executor.Misdealt) {
		sess.lanes.Fine(it)
	}
	n.tellAdmission(sess)
	sess.timeExecutor()
	for _, landing := range world.Take(&sess.executor.Landed) {
		if n.land(sess, landing); sess.Over {
			sess.Reached(sess.Now + 1) // The next session has yet to have a turn.
			return
		}
	}
	sess.lanes.Narrow(sess.executor.Absent)
	sess.executor.Absent = 0
	sess.lanes.Finished(sess.executor.Finished())
	sess.lanes.Passed(sess.executor.Passed())
	n.admission.Tick()
	sess.lanes.Tick(sess.executor.Behind())
	for peer := range sess.Live.Seats() {
		if n.peers.TakeRetransmission(peer) {
			sess.retransmit(peer, n.peers.Heartbeat(peer).Settled)
		}
	}
}

// endorse takes the updates that a quorum have marked first, and endorses them on the fast path, unless the epoch is
// closing or the operator has said that it is done.
func (sess *session) endorse() {
	standing, _ := sess.executor.Epoch()
	for _, firsts := range world.Take(&sess.lanes.Firsts) {
		if !sess.clerk.Done() && !standing.Closing(sess.Size) {
			sess.marks.Endorse(firsts.Bundle, firsts.Picked)
		}
	}
}

func (n *Node) tellAdmission(sess *session) {
	for _, b := range world.Take(&sess.lanes.Arrived) {
		sess.marks.Arrived(b)
		n.admission.Arrived(b)
		if b.Seat == sess.Self && b.Class() == lanes.Claims {
			sess.log.Published(b.Key())
		}
	}
	for _, b := range world.Take(&sess.executor.Entered) {
		n.admission.Entered(b)
	}
	for _, r := range world.Take(&sess.marks.Repairs) {
		n.admission.Repair(r)
	}
	n.admission.Hear()
}

// land moves on to a checkpoint that the operator has reached by executing the log. Each part forgets what it no longer
// needs, and the write-ahead log is trimmed to the oldest frame that some part still needs.
func (n *Node) land(sess *session, landing *executor.Landing) {
	state := landing.State
	n.snapshot, n.behindSince = landing.Snapshot, 0
	n.followRoster()
	for seat, last := range state.Epoch.Rejoins {
		if last.Granted == state.Ended {
			sess.Log.Info("a seat has been let back in", "seat", seat, "checkpoint", state.Ended, "life", last.Life)
		}
	}
	if state.Epoch.Number != sess.Epoch {
		sess.Counters.Epochs++
		n.end()
		n.state = state
		n.forgetOutgoingPeer()
		if len(state.Gate.Waiting) > 0 { // The next session needs the frames that hold those bundles.
			n.stepTo(stale)
		} else {
			n.join()
		}
		n.signer.Trim(state.Ended, floorBeyondEpoch(state, landing.Frame))
		n.admission.Land(landing.Slots)
		return
	}
	if n.lifeAt(state) > n.signer.Life() { // Whether the operator may go on in that life is for join to say.
		n.end()
		n.state = state
		n.stepTo(stale)
		n.admission.Land(landing.Slots)
		return
	}
	n.takeGrant(sess, &state.Epoch)
	sess.landed = append(sess.landed[max(len(sess.landed)-sess.Kept, 0):], state.Log)
	horizon := &sess.landed[0]
	sess.trimAt = 0
	n.signer.Trim(state.Ended, min(sess.giveUp(state, landing.Frame, horizon.Height), n.signer.ProofFloor(state.Log.Height)))
	sess.said = slices.DeleteFunc(sess.said, func(s said) bool { return s.spent(horizon) })
	for _, b := range world.Take(&sess.lanes.Dropped) {
		sess.marks.Dropped(b)
		n.admission.Dropped(b)
	}
	n.admission.Land(landing.Slots)
}

// floorBeyondEpoch returns the oldest frame to keep when a checkpoint begins a new epoch. That is the frame with its
// state. But if protocol 4 has adjourned a window there, all are kept, until the next session finds out which hold the
// waiting bundles.
func floorBeyondEpoch(state *executor.State, frame uint64) uint64 {
	if len(state.Gate.Waiting) > 0 {
		return 0
	}
	return frame
}

// giveUp has each part forget what a checkpoint has made needless, except what peers may still need of the blocks above
// the height horizon. frame is the one that holds the checkpoint's state. It returns the oldest frame that is still
// needed.
func (sess *session) giveUp(state *executor.State, frame, horizon uint64) (floor uint64) {
	sess.log.Land(horizon)
	sess.executor.Forget(horizon)
	counted := func(key wire.BundleKey) bool { return state.Counts(sess.Self, key) }
	floor = min(frame, sess.lanes.Land(state.Log.Next[sess.Self], counted, horizon))
	floor = min(floor, sess.marks.Land(sess.lanes.Promised))
	for i := range sess.said {
		if sess.said[i].weigh(sess.log); !sess.said[i].spent(&state.Log) {
			floor = min(floor, sess.said[i].since)
		}
	}
	return floor
}

// followRoster gives the verifier any change of roster that has reached the ledger. Other operators, and other shards,
// also learn of it from each other.
func (n *Node) followRoster() {
	w := n.world
	if w.Ledger.Newest(executor.RosterName).Slot.Version != w.Verifier.Roster().Version()+1 {
		return
	}
	k, items, err := w.Ledger.Prove([]record.NameHash{executor.RosterName})
	if w.Fail(err); err == nil {
		if err := w.Verifier.Follow(&cert.Certified{Record: items[0].Record, Checkpoint: k, Path: items[0].Path}); err != nil {
			w.Log.Warn("cannot follow the change of roster that the ledger has", "err", err)
		}
	}
}

// report returns the operator's next report, or nil if it has nothing to report yet.
func (sess *session) report(clock func() time.Time) *wire.Report {
	if sess.executor.Over() || !sess.Reached(sess.nextReport) {
		return nil
	}
	standing, _ := sess.executor.Epoch()
	r := wire.Report{Tick: sess.executor.NextTick()}
	if !sess.clerk.Fill(&r, standing) && r.Tick == 0 && !sess.lanes.HasReceipts() {
		return nil
	}
	sess.lanes.Complete(&r)
	// A replaced roster's checkpoints must stop looking recent. From revision 4 the executor sees to that. Below it, an
	// operator that knows of a newer roster reports no clock.
	if sess.Roster.Rules.Revision >= roster.Revision4 || sess.Verifier.Roster().Version() == sess.Roster.Version() {
		r.Clock = uint64(min(max(clock().UnixMilli(), 1), codec.MaxUint64))
	}
	sess.nextReport = sess.Now + sess.lanes.ReportPause()
	return &r
}

// hearOwn counts what the operator has said itself, now that it is durable.
func (sess *session) hearOwn(f *signer.Frame) {
	s := said{batch: f.Batch, since: f.Since, height: f.Decided + 1, executed: f.Decided + 1}
	for _, e := range f.Batch.Entries {
		if e.Kind == cert.KindPrepare || e.Kind == cert.KindCommit {
			s.height = max(s.height, e.Number)
		}
	}
	if f.Report != nil {
		s.next = f.Report.Number + 1
		sess.log.Report(sess.Self, f.Report)
	}
	sess.said = append(sess.said, s)
	sess.hear(f.Batch)
}

// hear hands each entry of a batch to the part that it concerns.
func (sess *session) hear(b *wire.Batch) {
	sess.marks.Count(b)
	for i := range b.Entries {
		switch v := (ballot.Vote{Batch: b, Index: i}); v.Entry().Kind {
		case cert.KindWinners, cert.KindCheckpoint:
			sess.executor.Vote(v)
		case cert.KindLosses:
			sess.executor.VouchedFor(v)
		case cert.KindPrepare, cert.KindCommit, cert.KindComplaint, cert.KindLeave:
			sess.log.Vote(v)
		}
	}
}

// retransmit sends a peer again all that this operator has said which still matters after the height of that peer's
// checkpoint.
func (sess *session) retransmit(peer int, settled uint64) {
	sess.Counters.Retransmissions++
	sess.log.Retransmit(peer)
	for _, s := range sess.said {
		if s.height > settled {
			sess.Help(peer, s.batch, 128+80*len(s.batch.Entries)+128*len(s.batch.FastPath))
		}
	}
	sess.executor.Retransmit(peer, settled)
	sess.lanes.Retransmit(peer)
}
