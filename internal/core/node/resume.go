package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A resumption is how an operator gets to where it can begin a term. It needs three things:
//
//   - a recent checkpoint in its ledger, with the fold's state;
//   - a seat in that epoch's roster;
//   - to know that it remembers all that it has said in that epoch. An old disk looks like a good one, so after every start it
//     asks to rejoin, and waits until an epoch has begun that grants the request.
//
// Ending an epoch takes nine, so the operator may be needed for that. It then votes from its disk, once eight peers have shown
// the newest batch that they have seen of it, unless one of those shows that it has forgotten anything. It still gives readers
// no statement before the grant.
type resumption struct {
	snapshot *wire.Snapshot  // of the ledger's checkpoint, or nil
	state    *fold.State     // the same, decoded, until a term begins from it
	frames   []*signer.Frame // as they were found, until then
	step     step

	newest      *cert.CertifiedCheckpoint // that any peer has shown
	behindSince time.Duration             // since when the ledger has stood still, short of that one
	nextAsk     time.Duration

	seatedBy  uint64        // the newest roster that gave the operator's key a seat, when it started
	answered  time.Duration // when the eighth peer did
	confirmed bool
	unproven  bool // it may have spoken before it started, and no epoch has granted its request since
	needed    bool // it has given up waiting for that
	nonce     [16]byte
	rejoin    *wire.Rejoin
	retired   bool
}

type step uint8

const (
	resting  step = iota
	fetching      // a checkpoint's pages
	stale         // the frames must be read again
	rereading
)

// start finds the fold's state at the ledger's checkpoint among the frames.
func (n *Node) start(seatedBy uint64) {
	n.seatedBy = seatedBy
	n.unproven = n.signer.Lost || n.frames[len(n.frames)-1].Serial > 0 // The first frame declares that the key has said nothing.
	if n.drawNonce(); n.signer.Lost {
		n.world.Log.Warn("this operator has lost its memory, and will rejoin once it has caught up")
	}
	k := n.world.Ledger.Checkpoint()
	if k == nil {
		return
	}
	candidates := [][]byte{nil}
	for _, f := range n.frames {
		candidates = append(candidates, f.Snapshot)
	}
	for _, encoded := range candidates {
		if state, err := fold.Restore(&k.Checkpoint, encoded, n.world.Verifier); err == nil {
			n.snapshot, n.state = &wire.Snapshot{Checkpoint: k, Fold: encoded}, state
			return
		}
	}
}

func (n *Node) drawNonce() {
	binary.LittleEndian.PutUint64(n.nonce[:8], n.world.Dice.Uint64())
	binary.LittleEndian.PutUint64(n.nonce[8:], n.world.Dice.Uint64())
}

// hearOwnHeader takes a verified header of this seat's from a peer, and checks that the operator remembers signing it.
func (n *Node) hearOwnHeader(h *cert.Header) {
	s := n.signer
	// A header of an earlier roster is of an epoch that has ended, or that retired keys have forged, whatever number it names.
	if s.Lost || h.Roster < s.Roster || n.world.Verifier.Key(h) != n.cfg.Key.Public() {
		return
	}
	forgotten := h.Compare(&cert.Header{Epoch: s.Epoch, Number: s.Batches}) > 0
	for _, f := range n.frames { // A disk from a past that an earlier rollback undid may go further than what the peers hold.
		forgotten = forgotten || f.Batch != nil && f.Batch.Header.Contradicts(h)
	}
	if forgotten {
		n.loseMemory("the peers hold a batch of this operator's that its disk does not")
	}
}

func (n *Node) loseMemory(why string) {
	n.world.Log.Warn(why + "; it will rejoin once it has caught up")
	if n.term != nil { // The state at its checkpoint has been used up, and its fold may be about to change the ledger.
		n.snapshot = nil
	}
	n.end()
	n.signer.Forget()
	if n.frames = nil; !n.unproven { // Otherwise its request is as good as a new one, and the log may have it already.
		n.drawNonce()
	}
	n.unproven = true
}

// superseded reports whether a verified checkpoint is signed under a roster whose last epoch, as the operator knows, had ended
// before it. Only retired keys can have begun such a chain, whoever else has signed it since.
func (n *Node) superseded(k *cert.CertifiedCheckpoint) bool {
	if k.Certificate == nil {
		return false
	}
	after := func(number, roster uint64) bool { return k.Number > number && signedUnder(k) < roster }
	afterCheckpoint := func(known *cert.CertifiedCheckpoint) bool {
		return known != nil && after(known.Number, signedUnder(known))
	}
	return after(n.signer.Epoch, n.signer.Roster) || n.state != nil && after(n.state.Ended, n.state.Epoch.Roster) ||
		afterCheckpoint(n.world.Ledger.Checkpoint()) || afterCheckpoint(n.newest)
}

// signedUnder returns the roster that a verified checkpoint's signers name, or 0 if it has none.
func signedUnder(k *cert.CertifiedCheckpoint) uint64 {
	if k.Certificate == nil {
		return 0
	}
	return k.Certificate.Members[0].Header.Roster
}

// showCheckpoint takes a verified checkpoint from a peer.
func (n *Node) showCheckpoint(k *cert.CertifiedCheckpoint) {
	if n.newest == nil || k.Number > n.newest.Number || signedUnder(k) > signedUnder(n.newest) && n.newest.Certificate != nil {
		n.newest = k
	}
	if n.term != nil && k.Certificate != nil {
		n.term.fold.Shown(k)
	}
}

// lag returns by how many checkpoints the operator is known to be behind. One that has no state to go on from is far behind.
func (n *Node) lag() uint64 {
	switch {
	case n.snapshot == nil || n.snapshot.Checkpoint.Number < n.signer.Checkpoint:
		return uint64(n.world.Kept) + 1
	case n.newest == nil:
		return 0
	}
	return max(n.newest.Number, n.snapshot.Checkpoint.Number) - n.snapshot.Checkpoint.Number
}

// wantsSnapshot reports whether the operator should fetch a later checkpoint, rather than fold its way there. Its peers keep
// what that takes for only a few checkpoints, and not beyond the end of an epoch.
func (n *Node) wantsSnapshot() bool {
	w, lag := n.world, n.lag()
	if lag == 0 {
		n.behindSince = 0
		return false
	}
	if n.behindSince == 0 {
		n.behindSince = w.Now
	}
	return n.step == resting && !n.retired && (n.term == nil || lag > uint64(w.Kept) || w.Reached(n.behindSince+w.ResumeAfter))
}

// resume takes the operator a step towards a term, or out of one in which it has fallen too far behind.
func (n *Node) resume() {
	w := n.world
	if !n.signer.Lost && n.signer.Roster != 0 && n.signer.Roster < w.Verifier.LastRescue() {
		n.loseMemory("the registry has been rescued without this operator")
	}
	if n.step == stale && n.signer.Reread(func(frames []*signer.Frame) { n.frames, n.step = frames, resting }) {
		n.step = rereading
	}
	if n.term == nil && n.step == resting && n.lag() <= uint64(w.Kept) {
		n.join()
	}
	if n.wantsSnapshot() && w.Reached(n.nextAsk) {
		n.nextAsk = w.Now + w.FetchAfter
		w.Send(w.Draw(1, n.peers.Where(func(p *wire.Pulse) bool { return p.Checkpoint > n.leastUseful() })), &wire.WantSnapshot{})
	}
}

// leastUseful returns the number of the oldest checkpoint that is worth fetching. A liar could otherwise feed the operator one
// old checkpoint after another.
func (n *Node) leastUseful() uint64 {
	least := n.signer.Checkpoint
	if n.newest != nil { // The newest may be another by the time that a reply has come.
		least = max(least, max(n.newest.Number, 1)-1)
	}
	if n.snapshot != nil {
		return max(least, n.snapshot.Checkpoint.Number+1)
	}
	if k := n.world.Ledger.Checkpoint(); k != nil {
		return max(least, k.Number)
	}
	return least
}

// fetch takes a snapshot whose checkpoint has been verified, and brings the ledger there. The state is stored first, so that
// the ledger is never at a checkpoint from which the operator cannot go on.
func (n *Node) fetch(m *wire.Snapshot) {
	w, k := n.world, m.Checkpoint
	if w.Filing > 0 || !n.wantsSnapshot() || k.Number < n.leastUseful() {
		return
	}
	state, err := fold.Restore(&k.Checkpoint, m.Fold, w.Verifier)
	if err != nil || !couldSign(k, state) {
		return
	}
	w.Log.Info("fetching a checkpoint to resume from", "checkpoint", k.Number)
	w.Counters.Resumptions++
	before, after, note := n.snapshot, resting, n.signer.Note()
	if n.term != nil {
		after = stale
	}
	seated := n.roster.Load()
	n.end()
	n.roster.Store(seated) // Liars may have completed an epoch's last checkpoint for the outgoing operator alone, who then has the only pages.
	n.snapshot, n.state, n.step, note.Snapshot = nil, nil, fetching, m.Fold
	n.signer.Sync(func() {
		w.CatchUp(k, func() {
			switch n.step, n.behindSince = after, 0; {
			case n.ledgerIsAt(m):
				n.snapshot, n.state = m, state
				n.roster.Store(nil)
				if n.desk.Survey(); n.signer.Lost || n.signer.Epoch < state.Epoch.Number {
					n.signer.Trim(k.Number, note.Serial)
				}
			case n.ledgerIsAt(before): // Only liars may have had those pages. If all gave up their state for them, none could go on.
				n.snapshot = before
				n.state, err = fold.Restore(&before.Checkpoint.Checkpoint, before.Fold, w.Verifier)
				w.Fail(err)
			}
		})
	})
}

// couldSign reports whether honest operators of the roster that a checkpoint's signers name could have reached its state. Retired keys
// could otherwise let an operator into an epoch of any later roster, where what it signs counts for every reader.
func couldSign(k *cert.CertifiedCheckpoint, state *fold.State) bool {
	under, e := signedUnder(k), &state.Epoch
	return k.Certificate == nil || state.Ended == k.Number && (e.Roster == under || e.Roster == under+1 && e.Number == k.Number)
}

func (n *Node) ledgerIsAt(m *wire.Snapshot) bool {
	k := n.world.Ledger.Checkpoint()
	return m != nil && k != nil && k.Checkpoint == m.Checkpoint.Checkpoint
}

// join begins a term from the state at the ledger's checkpoint, if the operator may.
func (n *Node) join() {
	w, e := n.world, &n.state.Epoch
	current := w.Verifier.RosterAt(e.Roster)
	switch {
	case current == nil || e.Roster < w.Verifier.LastRescue(): // Peers send the rosters and the checkpoint that it lacks.
	case current.Operators[w.Self].Key != n.cfg.Key.Public():
		if !n.retired && e.Roster > n.seatedBy {
			w.Log.Info("this operator's seat has gone to another key, and its last epoch has ended")
			n.retired = true
		}
	case n.doubtsGrant(e): // Peers send it a later checkpoint.
	case current.Rules.Unicode != record.UnicodeVersion:
		n.refuseUnicode()
	case n.admitted(e):
		n.confirmed, n.behindSince = true, 0
		state := n.state
		n.state = nil
		n.begin(state, current)
	case !n.signer.Lost: // The peers that must answer are those of the epoch, and a key that is on its way out may be one of only eight.
		n.roster.Store(current)
	}
}

// admitted reports whether the operator may take part in an epoch. Unless it is proven, it asks for the end of that epoch.
func (n *Node) admitted(e *epoch.Epoch) bool {
	w := n.world
	switch {
	case !n.unproven:
		return n.confirm()
	case e.Grants(w.Self, n.nonce):
		if n.signer.Lost {
			w.Counters.Rejoinings++
		}
		n.unproven, n.rejoin = false, nil
		return true
	case n.rejoin == nil || n.rejoin.Epoch != e.Number || n.rejoin.Nonce != n.nonce:
		n.rejoin = n.signer.Rejoin(e.Number, n.nonce)
		n.peers.Interrupt(0)
	}
	// An old disk must not speak in an epoch that has ended, or what several of them said there, one after another, could add up.
	level := func(p *wire.Pulse) bool {
		return p.Remembers && (p.Checkpoint <= n.state.Ended+1 || p.Live && p.Epoch <= e.Number)
	}
	if n.signer.Lost || !n.confirm() || n.peers.Where(level).Len() < w.Size.Quorum()-1 {
		return false
	}
	if !n.needed && (n.peers.Present().Len() < w.Size.Quorum() || w.Reached(n.answered+w.RejoinWithin)) {
		w.Log.Info("the epoch may not end without this operator, which votes from its disk until then")
		n.needed = true
	}
	return n.needed
}

// refuseUnicode stops an operator whose tables are not those of its epoch, unless that epoch may be over. An empty disk starts in the
// first, and only the peers can tell whether the roster has been amended since.
func (n *Node) refuseUnicode() {
	w, newest := n.world, n.world.Verifier.Roster()
	heard := n.peers.Where(func(p *wire.Pulse) bool { return p.Roster <= newest.Version() }).Len()
	if demanded := newest.Rules.Unicode; demanded != record.UnicodeVersion && heard >= w.Size.OneHonest() {
		w.Fail(fmt.Errorf("%w: it has Unicode %s, and the roster demands %s", errUnicode, record.UnicodeVersion, demanded))
	}
}

var errUnicode = errors.New("this release would judge international names otherwise than its peers")

// confirm reports whether enough peers have shown what they have seen of this operator. Once eight have, it gives the rest a
// little longer, since each is one more chance to notice a disk that has been rolled back.
func (n *Node) confirm() bool {
	w := n.world
	known := w.Verifier.Roster().Version()
	answered := n.peers.Where(func(p *wire.Pulse) bool { return p.Remembers && p.Roster <= known }).Len()
	if n.confirmed || answered < w.Size.Quorum()-1 {
		return n.confirmed
	}
	if n.answered == 0 {
		n.answered = w.Now
	}
	return answered == int(w.Size)-1 || w.Reached(n.answered+w.Patience)
}

// helpResume sends a peer what its pulse shows that it lacks: the newer rosters, and a checkpoint to aim for.
func (n *Node) helpResume(peer int, p *wire.Pulse) {
	w := n.world
	if changes := w.Verifier.News(p.Roster); len(changes) > 0 && w.MayHelp(peer) {
		w.Help(peer, &wire.Rosters{Changes: changes}, len(changes)*certifiedBytes)
	}
	if k := w.Ledger.Checkpoint(); k != nil && k.Number >= p.Checkpoint && w.MayHelp(peer) {
		w.Help(peer, &wire.Checkpoint{Certified: k}, certifiedBytes)
	}
	// Liars can complete a certificate for this operator alone, and keep it fetching pages that only they have. Five honest
	// operators have signed that checkpoint, and lack only the certificate to store it and serve its pages.
	if k := n.newest; k != nil && k.Number == p.Checkpoint && n.lag() > 0 && w.MayHelp(peer) {
		w.Help(peer, &wire.Checkpoint{Certified: k}, certifiedBytes)
	}
}

// certifiedBytes is about the size of a checkpoint or a change of roster, with its certificate.
const certifiedBytes = 4000
