package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// One operator is shown the decision that begins an era, complains in that era, and restarts before anyone has learned of the
// decision from it. It is then back in the era before, with everybody else, and its complaint there is needed for nine.
func TestAttackByRestartingIntoAnEarlierEra(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		last, victim := leadToAnEra(p), w.at(12)
		mend := w.drop(func(from, _ *machine, m wire.Message) bool {
			return from == victim && is[*wire.Blocks](m) || is[*wire.Passed](m)
		})
		p.put(last, setOf(1, 2, 4, 5, 12), setOf(12))
		p.stopped = true
		w.until(func() bool { return victim.node.Stats().Complaints > 0 })
		w.pass(200 * ms)
		w.assume(victim.status().Height == last.Height && w.at(1).status().Height < last.Height)
		victim.crash(0)
		mend()
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Passed](m) }) // The block would be decided after all.
		w.settle()
	})
}

// The liars complete a checkpoint's certificate for themselves alone. After a blackout they offer it to everybody to resume from,
// and serve none of its pages.
func TestAttackByASnapshotWithoutPages(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.drop(func(from, to *machine, m wire.Message) bool {
			return !to.lies && len(w.referee.owed) > 0 && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m))
		})
		claim, liar := w.sign("a.ark", nil), w.machines[3]
		w.insist(claim)
		w.until(func() bool { return liar.holds(claim.Slot()) })
		w.assume(!w.at(0).holds(claim.Slot()))
		bait := &wire.Snapshot{Checkpoint: liar.ledger.Checkpoint()}
		for _, f := range liar.stored() {
			if f.Snapshot != nil && executor.Hash(f.Snapshot) == bait.Checkpoint.Fold {
				bait.ExecutorState = f.Snapshot
			}
		}
		w.adversary.silence()
		for _, m := range w.serving() {
			m.crash(0)
		}
		w.pass(ms)
		w.tell(w.honest(), 3, bait)
		w.pass(10 * ms)
		w.assume(w.at(0).node.Stats().Resumptions == 1)
		w.drop(nil)()
		w.pass(time.Second)
		w.settle()
	})
}

// The log is decided far beyond the last certified checkpoint, and an operator restarts. It must offer all of its reports again,
// though they are more than it would keep of a peer's, and take longer to hear than its peers take to ask for them.
func TestAttackByRestartingWithManyReports(t *testing.T) {
	t.Parallel()
	t.Run("while the others can let it back in", func(t *testing.T) { restartWithManyReports(t, false, (*machine).crash) })
	t.Run("while it is needed for that", func(t *testing.T) { restartWithManyReports(t, true, (*machine).crash) })
	t.Run("with no rejoin", func(t *testing.T) { restartWithManyReports(t, true, (*machine).kill) })
}

func restartWithManyReports(t *testing.T, needed bool, restart func(*machine, time.Duration)) {
	s := usual(4, setOf(3))
	s.limits.UndecidedReports = 12
	play(t, s, func(w *world) {
		w.await(w.absent)
		victim := w.at(1)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Shares](m) })
		for range 100 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(40 * ms)
		}
		w.drop(func(from, _ *machine, m wire.Message) bool {
			return is[*wire.Shares](m) || from == victim && is[*wire.Reports](m)
		})
		w.submit(w.sign(w.coin(0), nil), setOf(0))
		w.pass(100 * ms)
		if w.assume(victim.wordIn(0).reports > 80); needed {
			w.adversary.silence()
		}
		last := victim.wordIn(0).reports - 1
		restart(victim, 0)
		mend()
		offered := uint64(0) // from the first, in its first retransmission. That sends the reports before the batches.
		w.network.drops = func(from, _ *machine, m wire.Message) bool {
			if r, ok := m.(*wire.Reports); ok && from == victim && r.Reports[0].Seat() == victim.seat && r.Reports[0].Number == offered {
				offered += uint64(len(r.Reports))
			} else if from == victim && offered > 0 && offered <= last && is[*wire.Batch](m) {
				w.violate("%v has offered only %d of its reports", victim, offered)
			}
			return false
		}
		w.pass(time.Second)
		w.adversary.silence()
		w.inTime(10*time.Second, "the calm", w.settle)
		if needed && w.at(0).node.Stats().Views > 0 {
			w.violate("the leader was deposed for want of reports that it was never sent")
		}
	})
}

// An operator has missed the shares of one block, and has more than it may hold of later ones.
func TestAttackByLosingTheOldestShares(t *testing.T) {
	s := usual(4, setOf(3))
	s.limits.AheadBytes = 200
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		mend := w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 1 && is[*wire.Shares](m) })
		for range 20 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(200 * ms)
			w.network.drops = nil
		}
		mend()
		w.settle()
	})
}

// Liars lead the first three views. A block is decided in the second, which only they know. In the third they try each way
// of opening a view without it, and then a proper opening that is followed by a block of another chain.
func TestAttackOnADecidedBlock(t *testing.T) {
	mislead(t, setOf(0, 1, 2, 3), func(w *world, p *podium) {
		five := setOf(4, 5, 6, 7, 8)
		leaves := func(view uint64, honest roster.Set) (all []*wire.Leave) {
			w.until(func() bool { return len(p.leaves[view]) == w.honest().Len() })
			for liar := range w.liars.Seats() {
				leave := &wire.Leave{View: view}
				leave.Member = w.adversary.say(w.present(), liar, leave.Entry()).Signed(0).Member
				all = append(all, leave)
			}
			for _, leave := range p.leaves[view] {
				if honest.Has(leave.Member.Header.Seat) {
					all = append(all, leave)
				}
			}
			return all
		}
		offered := map[[2]uint64]*wire.Block{} // by view and height
		offer := func(view uint64, parent *wire.Block, opening []*wire.Leave) *wire.Block {
			b := p.block(parent)
			b.View = view
			if signed := offered[[2]uint64{view, b.Height}]; signed != nil { // A second would convict the leader.
				b = signed
			}
			offered[[2]uint64{view, b.Height}] = b
			p.offer(&wire.Proposal{Block: b, Opening: opening}, w.honest())
			w.pass(50 * ms)
			return b
		}
		w.drop(func(_, to *machine, m wire.Message) bool { return !five.Has(to.seat) && says(m, cert.KindPrepare) })
		decided := offer(1, nil, leaves(1, five))
		w.drop(func(_, _ *machine, m wire.Message) bool { return says(m, cert.KindPrepare) })
		stray := offer(1, decided, nil)
		w.assume(w.referee.decided[place{number: 1}] == decided.Digest())

		offer(2, nil, leaves(2, w.honest()&^five))
		offer(2, nil, leaves(1, five))
		offer(2, nil, leaves(2, five))
		offer(2, decided, leaves(2, five))
		offer(2, stray, nil)
		p.stopped = true
		w.drop(nil)()
		w.settle()
	})
}

// strand has an update certified on the fast path, and keeps its repairs from arriving until the function that it returns is called.
func strand(w *world, five roster.Set) (claim *record.Record, mend func()) {
	claim = w.claimed("a.ark")
	mend = w.drop(func(_, _ *machine, m wire.Message) bool {
		b, ok := m.(*wire.Bundle)
		return ok && (b.Len() != 1 || len(b.Updates) == 0 || b.Updates[0].Name != record.RosterName)
	})
	w.certifyAhead(five, 3, 0, w.sign(claim.Name, claim))
	return claim, mend
}

// A fast-path endorsement must outlast every tally that has counted the update, and then a restart.
func TestAttackOnAnOldFastPathEndorsement(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim, mend := strand(w, setOf(1, 2, 4, 5, 7))
		lapsed := w.at(1).checkpoint + w.limits.TallyLife + 3
		w.until(func() bool { return w.at(1).checkpoint > lapsed })
		w.at(1).crash(0)
		w.until(func() bool { return w.at(1).status().State == wire.Live })
		w.bundle(w.honest(), 3, w.sign(claim.Name, claim))
		w.pass(time.Second)
		mend()
		w.settle()
	})
}

// The liars show a claim to five operators alone, and keep their own receipts back until its tally has nearly lapsed.
// The claim then falls due, so the executor stops unless the five still have it.
func TestAttackByVouchingLate(t *testing.T) {
	attack(t, followers, func(w *world) {
		five, c := setOf(1, 2, 4, 5, 7), w.newClient(w.sign("a.ark", nil))
		b := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{c.envelope}}
		w.tell(five, 3, b)
		late := w.at(1).checkpoint + w.limits.TallyLife - 1
		w.until(func() bool { return w.at(1).checkpoint >= late })
		w.liarsReport(w.honest(), wire.Report{Receipts: []wire.Receipt{{Bundle: b.Key(), Good: wire.All(1)}}})
		w.settle()
		w.assume(w.referee.hasWon(c.record.Digest()))
	})
}

// amendSlightly submits a change of roster that alters next to nothing.
func (w *world) amendSlightly() {
	rules := w.referee.roster().Rules
	rules.UpdateBytes++
	w.submitChange(must(w.referee.roster().Amend(rules)))
}

// endEpoch has the roster changed, and waits until an operator is in the next epoch.
func (w *world) endEpoch(at *machine) {
	epoch := at.status().Epoch
	w.amendSlightly()
	w.until(func() bool { return at.status().Epoch > epoch })
}

// closeEpoch has the roster changed, and every liar then say in a report of some number that it is done.
func (w *world) closeEpoch(number uint64) {
	w.amendSlightly()
	w.until(func() bool { return w.at(0).node.Stats().Closing })
	w.liarsReport(w.honest(), wire.Report{Number: number, Done: true})
}

// Eight are done with an epoch, and none of them has heard of an update that the other five have endorsed on the fast path.
func TestAttackToEndAnEpochWithoutAFastPathUpdate(t *testing.T) {
	attack(t, followers, func(w *world) {
		_, mend := strand(w, setOf(1, 2, 4, 5, 7))
		w.closeEpoch(1)
		w.pass(3 * time.Second)
		mend()
		w.settle()
		w.assume(w.present().Epoch > 0)
	})
}

// An operator reports that it is done, and restarts from a checkpoint at which the epoch was not yet closing. The liars replay
// the reports that it needs to hear an update marked first, before it has seen the log again.
func TestAttackByRestartingAfterDone(t *testing.T) {
	attack(t, followers, func(w *world) {
		replay := w.recordReports()
		other, victim := w.claimed("b.ark"), w.at(8)
		strand(w, setOf(1, 2, 4, 5, 7))
		repairs := w.network.drops
		w.drop(func(from, to *machine, m wire.Message) bool {
			learns := is[*wire.Checkpoint](m) || says(m, cert.KindCheckpoint) || victim.life > 1 && !is[*wire.Heartbeat](m)
			// The checkpoint with the change needs the victim's signature, so the victim must have the one before.
			return repairs(from, to, m) || to == victim && learns && w.referee.roster().Version() > 1
		})
		w.closeEpoch(1)
		w.until(func() bool { return victim.wordIn(0).done })
		victim.crash(0)
		w.until(func() bool { return victim.status().State == wire.Live })

		w.bundle(w.honest(), 3, w.sign(other.Name, other))
		w.pass(200 * ms)
		replay(setOf(victim.seat), 3)
		w.assume(victim.status().Height < w.at(0).status().Height)
		w.drop(nil)()
		w.settle()
	})
}

// Liars pass on every honest report in every other shard and epoch, where its number is yet to come.
func TestAttackByReplayingReportsElsewhere(t *testing.T) {
	s := usual(4, setOf(3))
	s.shards = 2
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		replay := w.recordReports()
		for range 5 {
			w.claimed(w.coin(1))
		}
		replay(w.honest(), 3)
		w.closeEpoch(0)
		w.until(func() bool { return w.present().Epoch > 0 })
		w.await(w.absent)
		replay(w.honest(), 3)
		w.settle()
	})
}

// Nobody guards a key that has left the roster. Two of those and one liar's are a quorum of the first roster.
func TestAttackWithRetiredKeys(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		for seat := range 2 {
			w.changeRosterAndCall(seat)
			w.await(w.unanswered)
			w.await(w.absent)
		}
		forged := *w.at(2).ledger.Checkpoint()
		forged.Number += 100
		forged.Certificate = &cert.Quorum{Entry: forged.Entry()}
		for _, seat := range []int{0, 1, 3} {
			forged.Certificate.Members = append(forged.Certificate.Members, w.adversary.say(cert.Header{Roster: 1}, seat, forged.Entry()).Signed(0).Member)
		}
		if w.at(2).node.Verify(&wire.Checkpoint{Certified: &forged}) == nil {
			w.violate("an operator believes a checkpoint that retired keys have signed")
		}
	})
}

// Only the liars have heard what an operator said before its disk was wiped, so no peer can remind it.
func TestAttackByWipingWhatOnlyLiarsHaveHeard(t *testing.T) {
	t.Parallel()
	t.Run("while the others can let it back in", func(t *testing.T) { wipeWhatOnlyLiarsHaveHeard(t, 0) })
	t.Run("while it seems to be needed for that", func(t *testing.T) { wipeWhatOnlyLiarsHaveHeard(t, setOf(4, 5)) })
}

func wipeWhatOnlyLiarsHaveHeard(t *testing.T, paused roster.Set) {
	play(t, usual(7, setOf(6)), func(w *world) {
		victim := w.machines[1]
		mend := w.drop(func(from, to *machine, m wire.Message) bool { return from == victim && !is[*wire.Heartbeat](m) })
		w.await(w.absent)
		w.pause(paused)
		victim.replaceDisk(faultfs.NewMemory())
		victim.doubtful = false // Not even an administrator's word may let an empty disk vote.
		mend()
		w.settle()
	})
}

// A seat relies on a peer's bundle only if its receipt for that will come soon. Where lanes are narrow, a liar spends many seconds
// of its own on one bundle, which leaves the queue at once, and sends a client's envelope in the next.
func TestAttackByPuttingALaneInDebt(t *testing.T) {
	t.Parallel()
	t.Run("with a full bundle", func(t *testing.T) { putInDebt(t, 200_000, wire.MaxBundle) })
	t.Run("with the costliest that is taken", func(t *testing.T) { putInDebt(t, 10_000, record.MaxSize/seal.MaxEnvelope) })
}

func putInDebt(t *testing.T, claimBytes, envelopes int) {
	s := usual(13, followers)
	s.rules.ClaimBytes = claimBytes
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		costly := w.seal(w.forge("junk.ark", nil))
		costly = append(costly, make([]byte, seal.MaxEnvelope-len(costly))...)
		w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Envelopes: slices.Repeat([]seal.Envelope{costly}, envelopes)})
		w.pass(20 * ms)
		c := w.newClient(w.sign("victim.ark", nil))
		w.tell(w.honest(), 3, &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{c.envelope}})
		w.pass(20 * ms)
		c.send(w.honest())
		w.inTime(2*time.Second, "the claim", func() { w.mustWin(c) })
	})
}

// A seat's bundles reach nobody for so long that the log gives one up. The seat must not go on waiting for nine to store that one.
func TestAttackByLosingASeatsBundleForGood(t *testing.T) {
	t.Parallel()
	narrow := usual(4, 0)
	narrow.rules.ClaimBytes = 10_000
	t.Run("with one claim", func(t *testing.T) { loseBundles(t, usual(4, 0), 1) })
	t.Run("with all that it has room for", func(t *testing.T) { loseBundles(t, narrow, 20) })
}

func loseBundles(t *testing.T, s setting, claims int) {
	play(t, s, func(w *world) {
		w.await(w.absent)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Bundle](m) })
		for range 4 { // The room that lost bundles held would add up.
			for range claims {
				w.submit(w.sign(w.coin(0), nil), setOf(1))
			}
			w.pass(time.Second)
			w.demandTidiness()
		}
		mend()
		claim := w.sign(w.coin(0), nil)
		w.submit(claim, setOf(1))
		if w.pass(10 * time.Second); !w.referee.hasWon(claim.Digest()) {
			w.violate("the seat carries no more claims")
		}
		w.settle()
	})
}

// Peers notice the loss of a log's newest files only if those held a batch. So at no moment may the frames after the last batch
// be the only ones that hold the operator's lock.
func TestAttackByDeletingTheNewestFilesOfALog(t *testing.T) {
	s := usual(4, 0)
	s.rules.RejoinCheckpoints = 1000 // The log is trimmed at checkpoints, so the executor must not come to rest.
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		for range 9000 {
			frames := w.at(1).stored()
			for len(frames) > 0 && frames[len(frames)-1].Batch == nil {
				frames = frames[:len(frames)-1]
			}
			if len(frames) > 0 && !slices.ContainsFunc(frames, func(f *signer.Frame) bool { return f.Lock != nil }) {
				w.violate("the lock could be lost, and no peer would know")
			}
			w.pass(ms)
		}
	})
}
