package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A resumption is how an operator gets to where it can begin a session. It needs three things:
//
//   - a recent checkpoint in its ledger, with the executor's state;
//   - a seat in that epoch's roster: see rosters.go;
//   - to know that it remembers all that it has said in its seat's present life: see memory.go.
type resumption struct {
	snapshot   *wire.Snapshot  // the ledger's checkpoint with the executor's state, or nil
	state      *executor.State // that state, decoded, until a session begins from it
	frames     []*signer.Frame // the write-ahead log as it was read, until a session begins
	earlier    []*signer.Frame // those of epochs that the signer has left, of which only the bundles that wait for a draw matter
	ledgerless bool            // the ledger had no checkpoint when the state was last looked for
	step       step            // Only stepTo changes it.
	gathering  bool            // it has entered the first epoch of a roster, and only waits for its peers
	waitedIn   uint64          // the last epoch for which it has logged that it waits

	leapt, leapFrame uint64 // the checkpoint that it last jumped to, and the frame that holds its state
	outrun           bool   // that leap was beyond the end of the signer's epoch, and no session has begun since

	newest      *cert.CertifiedCheckpoint // the newest checkpoint that any peer has shown
	behindSince time.Duration             // since when the ledger has stood still, short of that one
	nextAsk     time.Duration

	offer     *offer
	waryUntil time.Duration // set when an offer's pages have not come: see mayBeHoarded
}

// An offer is a later checkpoint that a peer has sent, whose pages are being fetched. Liars can complete a certificate
// for themselves alone, and serve none of its pages. So the operator gives up nothing for an offer until it has them
// all.
type offer struct {
	*wire.Snapshot
	state   *executor.State
	fetched bool
}

// findState finds the executor's state at the ledger's checkpoint among the frames.
func (n *Node) findState() {
	k := n.world.Ledger.Checkpoint()
	if n.ledgerless = k == nil; n.ledgerless {
		return
	}
	candidates := [][]byte{nil}
	for _, f := range n.frames {
		candidates = append(candidates, f.Snapshot)
	}
	for _, encoded := range candidates {
		if state, err := executor.Restore(&k.Checkpoint, encoded, n.world.Verifier); err == nil {
			n.snapshot, n.state = &wire.Snapshot{Checkpoint: k, ExecutorState: encoded}, state
			return
		}
	}
}

// showCheckpoint takes a checkpoint from a peer. The checkpoint must have passed believes.
func (n *Node) showCheckpoint(k *cert.CertifiedCheckpoint) {
	if n.newest == nil || k.Number > n.newest.Number || trust.SignedUnder(k) > trust.SignedUnder(n.newest) && n.newest.Certificate != nil {
		n.newest = k
	}
	if own := n.world.Ledger.Checkpoint(); own != nil && trust.Disproves(k, own) {
		n.leaveForgery(own.Number, k)
	} else if (own == nil || own.Number < n.signer.Checkpoint) && n.knowledge().LogIsDisprovedBy(k) {
		n.leaveForgery(n.signer.Epoch, k)
	}
	if n.session != nil && k.Certificate != nil {
		n.session.executor.Shown(k)
	}
}

// hasState reports whether the operator has a checkpoint and an executor's state from which it could resume, or which
// it could give to a peer.
func (n *Node) hasState() bool {
	return n.snapshot != nil && !n.worthless(n.snapshot.Checkpoint)
}

// earliest returns the oldest checkpoint from which the operator could begin a session, given the frames that it has
// deleted. That is 0 if its frames are of an outdated roster: it needs none of those, and in an epoch that retired keys
// have forged it may have reached any number.
func (n *Node) earliest() uint64 {
	if trust.RosterIsOutdated(n.world.Verifier, n.signer.Roster) {
		return 0
	}
	return n.signer.Checkpoint
}

// lag returns by how many checkpoints the operator is known to be behind. An operator with no state to resume from
// counts as far behind.
func (n *Node) lag() uint64 {
	switch {
	case !n.hasState() || n.snapshot.Checkpoint.Number < n.earliest():
		return uint64(n.world.Kept) + 1
	case n.newest == nil:
		return 0
	}
	return max(n.newest.Number, n.snapshot.Checkpoint.Number) - n.snapshot.Checkpoint.Number
}

// wantsSnapshot reports whether the operator should fetch a later checkpoint, rather than execute the blocks that lead
// there. Its peers keep blocks, bundles and shares for only a few checkpoints, and not beyond the end of an epoch.
func (n *Node) wantsSnapshot() bool {
	w, lag := n.world, n.lag()
	if lag == 0 {
		n.behindSince = 0
		return false
	}
	if n.behindSince == 0 {
		n.behindSince = w.Now
	}
	return n.step == resting && n.offer == nil && !n.retired &&
		(n.session == nil || lag > uint64(w.Kept) || n.leftBehind() || w.Reached(n.behindSince+w.ResumeAfter))
}

// leftBehind reports whether five peers have gone on to a later epoch or checkpoint, and so can no longer help this
// session. Their word is enough, with no certificate, since liars can keep the later epoch from certifying anything.
// The operator first allows time for all that they sent before to come.
func (n *Node) leftBehind() bool {
	w, k := n.world, n.newest
	unable := n.peers.Where(func(p *wire.Heartbeat) bool { return n.session.joined(p) && p.Keeps > n.session.executor.Drawn() })
	if unable.Len() >= w.Size.OneHonest() && w.Reached(n.behindSince+w.FetchAfter) {
		return true
	}
	return k != nil && k.Certificate != nil && k.Certificate.Members[0].Header.Epoch > n.session.Epoch ||
		n.peersHaveReached(n.session.Epoch+1) && w.Reached(n.behindSince+w.FetchAfter)
}

// peersHaveReached reports whether five peers, one of whom is honest, take part in an epoch or a later one.
func (n *Node) peersHaveReached(epoch uint64) bool {
	ahead := n.peers.Present() & n.peers.Where(func(p *wire.Heartbeat) bool { return p.Epoch >= epoch })
	return ahead.Len() >= n.world.Size.OneHonest()
}

// resume takes the operator a step towards a session, or out of one in which it has fallen too far behind.
func (n *Node) resume() {
	w := n.world
	n.gathering = false
	if n.step == stale && n.signer.Reread(n.takeFrames) {
		n.stepTo(rereading)
	}
	if n.ledgerless && n.step == resting { // A damaged ledger comes back by itself once it is mended.
		n.findState()
	}
	if o := n.offer; o != nil && o.fetched && n.step == resting && w.Filing == 0 {
		n.offer = nil
		n.leap(o)
	}
	if n.session == nil && !n.retired && n.step == resting && (n.lag() <= uint64(w.Kept) || n.signer.Lost && n.hasState()) {
		n.join()
	}
	if n.wantsSnapshot() && w.Reached(n.nextAsk) {
		n.nextAsk = w.Now + w.FetchAfter
		w.Send(w.Draw(1, n.peers.Where(func(p *wire.Heartbeat) bool { return p.Checkpoint > n.leastUseful() })), &wire.WantSnapshot{})
	}
}

func (n *Node) takeFrames(frames []*signer.Frame) {
	n.frames = frames
	n.stepTo(resting)
}

// leastUseful returns the number of the oldest checkpoint that is worth fetching. Without this floor, a liar could feed
// the operator one old checkpoint after another.
func (n *Node) leastUseful() uint64 {
	if n.newest == nil {
		return n.leastAhead()
	}
	return max(n.leastAhead(), max(n.newest.Number, 1)-1) // The newest may be another by the time that a reply has come.
}

// leastAhead returns the number of the oldest checkpoint that would take the operator forwards.
func (n *Node) leastAhead() uint64 {
	if n.hasState() {
		return max(n.earliest(), n.snapshot.Checkpoint.Number+1)
	}
	if k := n.world.Ledger.Checkpoint(); k != nil && !n.worthless(k) {
		return max(n.earliest(), k.Number)
	}
	return n.earliest()
}

// fetch takes a snapshot whose checkpoint the operator believes, and fetches its pages.
func (n *Node) fetch(m *wire.Snapshot) {
	w, k := n.world, m.Checkpoint
	if !n.wantsSnapshot() || k.Number < n.leastUseful() || n.mayBeHoarded(k) || w.Ledger.Excludes(k) {
		return
	}
	state, err := executor.Restore(&k.Checkpoint, m.ExecutorState, w.Verifier)
	if err != nil || !couldSign(k, state) {
		return
	}
	w.Log.Info("fetching a checkpoint to resume from", "checkpoint", k.Number)
	w.Counters.Resumptions++
	n.offer = &offer{Snapshot: m, state: state}
	w.FetchPages(&k.Checkpoint, func() {
		if n.offer.fetched = w.Ledger.Held() >= k.Pages; !n.offer.fetched {
			n.offer, n.waryUntil = nil, w.Now+w.ResumeAfter
		}
	})
}

// mayBeHoarded reports whether to pass over an offered checkpoint because only liars may have its pages. That is feared
// just after the pages of another offer have failed to come, since liars can have the next such bait ready. The
// checkpoint before is safe to fetch, as five honest operators have it.
func (n *Node) mayBeHoarded(k *cert.CertifiedCheckpoint) bool {
	w := n.world
	if w.Now >= n.waryUntil || k.Certificate == nil || k.Pages <= w.Ledger.Held() || n.newest != nil && k.Number < n.newest.Number {
		return false
	}
	return n.peers.Where(func(p *wire.Heartbeat) bool { return p.Checkpoint > k.Number }).Len() < w.Size.OneHonest()
}

// leap moves the ledger to an offered checkpoint whose pages have all come, unless the operator has got that far
// meanwhile or no longer believes it. The state is stored first, so that the ledger is never at a checkpoint from which
// the operator cannot go on.
func (n *Node) leap(o *offer) {
	w, k := n.world, o.Checkpoint
	if k.Number < n.leastAhead() || !n.believes(k) || w.Ledger.Excludes(k) {
		return
	}
	after, note := resting, n.signer.Note()
	if n.session != nil {
		after = stale
	}
	n.end()
	n.stepTo(leaping)
	n.snapshot, n.state, note.Snapshot = nil, nil, o.ExecutorState
	n.signer.Sync(func() {
		w.CatchUp(k, func() {
			n.stepTo(after)
			n.behindSince = 0
			if now := w.Ledger.Checkpoint(); now == nil || now.Checkpoint != k.Checkpoint || n.worthless(k) {
				return
			}
			n.snapshot, n.state, n.ledgerless = o.Snapshot, o.state, false
			n.leapt, n.leapFrame = k.Number, note.Serial
			n.roster.Store(nil)
			n.forgetOutgoingPeer()
			n.admission.Survey()
			n.trimAfterLeap(o.state)
		})
	})
}

// trimAfterLeap deletes old frames after a leap into a later epoch, since the operator will say no more in theirs. If
// the write-ahead log then lost its end, what remained must not look as if the operator could go on in the old epoch.
// So the oldest frame that is kept is from after an earlier such leap.
func (n *Node) trimAfterLeap(state *executor.State) {
	switch s := n.signer; {
	case s.Lost:
		s.Trim(n.leapt, n.leapFrame)
	case s.Epoch >= state.Epoch.Number:
	case n.outrun:
		s.Trim(n.leapt, floorBeyondEpoch(state, n.leapFrame))
	default:
		s.Trim(n.leapt, 0)
		n.outrun = true
	}
}

// join begins a session from the state at the ledger's checkpoint, if the operator may.
func (n *Node) join() {
	w, e := n.world, &n.state.Epoch
	current := w.Verifier.RosterAt(e.Roster)
	switch {
	case w.Verifier.Roster() != n.judgedBy: // It has advanced within this turn, and the heartbeats may be a retired key's. The next turn reconsiders.
	case current == nil || e.Roster < w.Verifier.LastRescue() || !n.hasState(): // Peers send the rosters and the checkpoint that it lacks.
	case !n.seatedIn(e.Roster):
		n.retireIfUnseated(e.Roster)
	case current.Rules.NeedsUpgrade(): // By older rules it would sign other winners and checkpoints than its peers, and so be a liar.
		if n.waitedIn != e.Number {
			n.waitedIn = e.Number
			w.Log.Error("this operator takes no part until it is upgraded, since its release cannot run the roster's revision of the rules",
				"roster", e.Roster, "revision", current.Rules.Revision, "highest", roster.NewestRevision)
		}
	case n.signer.MayHaveDisavowed(e.Roster): // Only a later change has brought it back, and it waits for that one's epoch.
	case n.signer.HasLeft(e.Roster, e.Number): // A retired key has shown it two chains. It waits for a checkpoint of a later roster.
	case n.signer.Lost && n.lag() > uint64(w.Kept): // It may never get nearer to a busy shard, and must have its grant before it is needed.
		n.admitted(e)
	case n.admitted(e):
		if !n.signer.StandsIn(e.Roster, e.Number) {
			n.earlier = append(n.earlier, world.Take(&n.frames)...)
		}
		n.signer.Enter(e.Roster, e.Number)
		if life := n.lifeAt(n.state); life > n.signer.Life() {
			n.signer.BeginLife(life, n.state.Ended)
		}
		if n.signer.Outset = (record.Digest{}); n.handsOver() {
			n.signer.Outset = n.snapshot.Checkpoint.Digest()
		}
		if n.gathering = !n.peersHaveGathered(); n.gathering {
			if n.waitedIn != e.Number { // Its status is live too.
				n.waitedIn = e.Number
				w.Log.Info("live", "checkpoint", n.state.Ended, "epoch", e.Number, "roster", e.Roster, "waiting", "for its peers to reach this roster")
			}
			n.roster.Store(current)
			return
		}
		n.confirmed, n.behindSince = true, 0
		state := n.state
		n.state = nil
		n.begin(state, current)
	case !n.signer.Lost: // The peers that must answer are those of the epoch, and a key that is on its way out may be one of only eight.
		n.roster.Store(current)
	}
}

// helpResume sends a peer what its heartbeat shows that it lacks: the newer rosters, and a checkpoint to aim for.
func (n *Node) helpResume(peer int, p *wire.Heartbeat) {
	w := n.world
	known := p.Roster
	if known == w.Verifier.LastRescue() && (n.session == nil || !n.session.joined(p)) { // The peer may hold the change of that version which the rescue gave up.
		known--
	}
	if changes := w.Verifier.News(known); len(changes) > 0 && w.MayHelp(peer) {
		first := wire.FirstRosters(0, changes)
		w.Help(peer, first, len(first.Changes)*certifiedBytes)
	}
	// A peer's numbers do not prove that it is up to date, since a retired key may have led it to a forged checkpoint
	// that is level or ahead. So it is sent the true one now and then.
	const everyHeartbeats = 16
	apart := func(k *cert.CertifiedCheckpoint) bool {
		return k.Number >= p.Checkpoint || k.Number+1+n.lag() < p.Checkpoint || trust.SignedUnder(k) > 1 && p.Serial%everyHeartbeats == 0
	}
	if k := w.Ledger.Checkpoint(); k != nil && apart(k) && !n.worthless(k) && w.MayHelp(peer) {
		w.Help(peer, &wire.Checkpoint{Certified: k}, certifiedBytes)
	}
}

// certifiedBytes is about the size of a checkpoint or a change of roster, with its certificate.
const certifiedBytes = 4000
