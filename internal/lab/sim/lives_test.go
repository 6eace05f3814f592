package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// These scenarios attack the rules that keep a seat's two lives from counting as a fifth liar.

const livesGo, orderLivesGo = "epoch/lives.go", "order/lives.go"

var lives = []mutation{
	{"draining before what it has marked first is settled", clerkGo, theAttack("ByRejoiningPastAFastPathEndorsement"), []string{" && c.marks.FirstsSettled(d.firsts)", ""}},
	{"draining for its endorsements alone", fastpathGo, theAttack("ByRejoiningPastAFastPathEndorsement"), []string{"if !ms.names.Settled(ms.unsettled[0]", "if ms.unsettled[0].FastPath && !ms.names.Settled(ms.unsettled[0]"}},
	{"forgetting in a restart what it must drain", fastpathGo, theAttack("ByRejoiningPastAFastPathEndorsement"), []string{"if m.First {\n\t\t\tms.queueFirst(m)", "if false {\n\t\t\tms.queueFirst(m)"}},
	{"granting a life on eight drains", livesGo, theAttack("ByRejoiningPastAFastPathEndorsement"), []string{"last.Drained.Len() >= size.Quorum()", "last.Drained.Len() >= size.Quorum()-1"}},
	{"granting a silent spare too soon", livesGo, theAttack("ByGettingASilentSpareGrantedPastAFastPathEndorsement"), []string{"last.Drained.Len() >= size.Quorum()", "last.Drained.Len() >= size.Quorum()-1"}},
	{"granting a life that has not begun", livesGo, theAttack("ByCompletingATallyWithAReceiptOfAnOldLife"), []string{"hasBegun && ", "(true || hasBegun) && "}},
	{"counting the receipts of an old life", stateGo, theAttack("ByCompletingATallyWithAReceiptOfAnOldLife"), []string{"s.withdrawAll(r.Seat())", ""}},
	{"taking an earlier grant for this one", livesGo, theSeeds, []string{" && e.Rejoins[seat].Nonce == nonce", ""}},
	{"counting the firsts of a life that has ended", "../net/wire/lives.go", theAttack("WithTheFirstsOfALifeThatHasEnded") + "/peer", []string{"return life >= k[seat]", "return true"}},
	{"endorsing on firsts that know of its own end", "lanes/reports.go", theAttack("WithTheFirstsOfALifeThatHasEnded") + "/itself", []string{" && !outlivesSelf", " && (true || !outlivesSelf)"}},
	{"ending an epoch before the log has its request", clerkGo, "^TestTheEndOfAnEpochLetsInAnOperatorThatHelps$", []string{" && !c.isLeftOut(e)", ""}},
	{"forgetting in a restart which lives have ended", clerkGo, theSeeds, []string{"c.lives.Raise(&f.Report.Lives)", ""}},
	{"preparing a block that has outlived it", orderGo, theAttack("ByKeepingAnOldLifeVoting"), []string{" || l.Outlived(b) || l.tip", " || l.tip"}},
	{"committing a block that has outlived it", orderGo, theAttack("ByKeepingAnOldLifeVoting") + "/shown", []string{"b == nil || l.Outlived(b) ||", "b == nil ||"}},
	{"committing a block that it has not seen", orderGo, theAttack("ByKeepingAnOldLifeVoting") + "/blind", []string{"b == nil || l.Outlived(b) ||", "b != nil && l.Outlived(b) ||"}},
	{"executing a block that has outlived it", sessionGo, theAttack("ByKeepingAnOldLifeVoting") + "/shown", []string{"if sess.log.Outlived(b) {", "if false {"}},
	{"opening a view with the leave of an old life", orderLivesGo, theAttack("ByOpeningAViewWithAForgottenLeave") + "/old", []string{"h.Life() >= cert.LifeOf(parent.Next[h.Seat]) && ", ""}},
	{"opening a view below a bare lock", orderLivesGo, theAttack("ByOpeningAViewWithAForgottenLeave") + "/bare", []string{" && !outranks(m.Locked(), highest)", " && highest.Number < 1<<62"}},
	{"rejoining with no lock", orderGo, "^TestAnOperatorThatHasRejoinedLeavesWithItsCheckpointForALock$", []string{"l.lockOnRejoining()", ""}},
	{"keeping its request after it has forgotten its votes", forgettingGo, theAttack("ByWipingAnOperatorThatHelpsInItsNewLife"), []string{" || n.hasVoted {", " {"}},
	{"helping in a life that another machine has asked for", memoryGo, "^TestAnOperatorMakesWayForAnotherProcessWithItsKey$", []string{" || isAnothers)", " || isAnothers && false)"}},
	{"helping in a life that the log has left", memoryGo, "^TestAnOldDiskDoesNotHelpInALifeThatTheLogHasLeft$", []string{" && cert.LifeOf(p.Heard[w.Self]) <= e.Rejoins[w.Self].Life", ""}},
	{"lifting the fence for peers that know of a spare", grantGo, theAttack("ByHeartbeatsOfAnEndedLifeToAKeyThatReturns") + "/knows_of_the_spare", []string{"k.Admit(sess.Self, n.signer.Life(), &own) && ", ""}},
	{"lifting the fence for a peer whose own life has ended", grantGo, theAttack("ByHeartbeatsOfAnEndedLifeToAKeyThatReturns") + "/has_a_spare", []string{"k.Admit(peer, p.Life, ", "k.Admit(peer, 1000, "}},

	{"giving no receipts again in its new life", sessionGo, "^TestAnOperatorThatHelpsGivesItsReceiptsAgain$", []string{"undecided < own.Start() &&", "false &&"}},
	{"not sending a bundle to a seat's new life", "lanes/reports.go", "^TestABundleIsSentAgainToASeatThatHasRejoined$", []string{"l.forgetReceipts(r.Seat())", ""}},
	{"hearing the birth of a life that the log has not accepted", orderLivesGo, theAttack("ByShowingTheLeaderOneBirthAfterAnother"), []string{
		"return life+2 >= l.lives[seat] && life <= l.lives[seat]+1", "return true", "for life := l.lives[seat];", "for life := cert.LifeOf(in.end);"}},
	{"bearing with a leader that signs two blocks in two lives", rivalsGo, theAttack("ByFalseBlocksInTwoLives"), []string{"rival := l.rivalOf(m.Signed().Entry)\n", "var rival *wire.Passed\n"}},
	{"repairing in any order while a rejoin waits", clerkGo, theAttack("ByCrowdingOutTheRepairsThatARejoinNeeds"), []string{"c.marks.AwaitFirsts(awaited)", ""}},
	{"pacing retransmissions across sessions", sessionGo, "^TestEpochsInQuickSuccessionWaitForNoRetransmission$", []string{"n.peers.Begin()", "n.peers.Interrupt(w.Size.All())"}},
	{"going back to an earlier life", resumeGo + " " + memoryGo, "^TestLaggardsAreNotLedBackToAnEarlierLife$", []string{
		"life > n.signer.Life()", "life != n.signer.Life()", "e.Rejoins[w.Self].Nonce != n.nonce && !n.heedless()", "false"}},
	{"resting while a seat rejoins", executorGo, "^TestASeatRejoinsAgainAndAgainAtRest$", []string{"ex.epoch.LastEvent()", "ex.session.Epoch"}},
}

// A stint is one life in one epoch.
type stint struct {
	epoch uint64
	life  cert.Life
}

// stint returns the one in which the machine speaks, or last did.
func (m *machine) stint() stint {
	if m.node == nil {
		return stint{}
	}
	return stint{m.status().Epoch, m.node.Stats().Life}
}

// standing returns the epoch at the machine's checkpoint.
func (m *machine) standing() *epoch.Epoch {
	if m.node == nil || m.node.Stats().Snapshot == nil {
		return new(epoch.Epoch)
	}
	s := m.node.Stats().Snapshot
	return &must(executor.Restore(&s.Checkpoint.Checkpoint, s.ExecutorState, m.verifier)).Epoch
}

// seatIn returns a header of a seat in the present epoch.
func (w *world) seatIn(seat int) cert.Header {
	in := w.present()
	in.Seat = seat
	return in
}

// askElsewhere has the log accept a request from another process with a machine's key.
func (w *world) askElsewhere(m *machine) {
	leader, life := w.at(0), w.at(0).node.Stats().Lives[m.seat]
	leader.turn(0, func() {
		leader.receive(m.seat, &wire.Heartbeat{Run: 1, Serial: 1, Roster: 1, Rejoin: w.request(m.key, w.seatIn(m.seat), life)}, true)
	})
	w.until(func() bool { return leader.node.Stats().Lives[m.seat] > life })
}

// echoVotes has the liars, whose machines are off, vote and endorse as the honest do, but for fast-path endorsements.
func (w *world) echoVotes() {
	said := map[cert.Entry]bool{}
	w.adversary.eavesdrop = func(message wire.Message) {
		if b, ok := message.(*wire.Batch); ok {
			for _, e := range b.Entries {
				if e.Kind != cert.KindReport && e.Kind != cert.KindLeave && !said[e] {
					said[e] = true
					w.liarsSay(w.honest(), e)
				}
			}
		}
	}
}

// Five operators mark an update first, and the liars let only one of them endorse it. That one is wiped. The liars drain at once, as do the four
// who know nothing. The referee demands that the operator's statements show whatever it has endorsed and the ledger lacks.
func TestAttackByRejoiningPastAFastPathEndorsement(t *testing.T) {
	attack(t, followers, func(w *world) {
		victim, mend := w.haveOneEndorse()
		w.at(2).kill(0)
		victim.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return w.at(0).standing().Rejoining.Has(victim.seat) })
		w.liarsReport(w.honest(), wire.Report{Number: 1, Lives: wire.Lives{1: 1}, Drained: setOf(victim.seat)})
		w.pass(3 * time.Second)
		w.assume(w.at(0).standing().Rejoins[victim.seat].Drained.Len() == 8)

		mend() // The update needs the liars' good bits now, and so does the return.
		w.vouchForAll(2)
		w.until(victim.answers)
	})
}

// haveOneEndorse has five operators mark an update first, and only the one in seat 1 endorse it. No other gets the update until mend is called.
func (w *world) haveOneEndorse() (endorser *machine, mend func()) {
	claim, endorser, five := w.claimed("a.ark"), w.at(1), setOf(1, 2, 4, 5, 7)
	w.echoVotes()
	mend = w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Bundle](m) })
	b := w.bundle(five, 3, w.sign(claim.Name, claim))
	w.liarsReport(w.honest(endorser.seat), wire.Report{})
	w.liarsReport(setOf(endorser.seat), vouch(0, b))
	w.until(func() bool {
		return slices.ContainsFunc(endorser.endorsements, func(e endorsement) bool { return e.Version == 2 })
	})
	return endorser, mend
}

// The same, but the new life is a spare's that never says a word. So only the checkpoint that grants it can show that this came too soon.
func TestAttackByGettingASilentSpareGrantedPastAFastPathEndorsement(t *testing.T) {
	attack(t, followers, func(w *world) {
		old, _ := w.haveOneEndorse()
		old.switchOff()
		w.askElsewhere(old)
		w.at(0).turn(0, func() { w.at(0).receive(old.seat, w.birth(old.key, w.seatIn(old.seat), 1), true) })
		w.liarsReport(w.honest(), wire.Report{Number: 1, Lives: wire.Lives{1: 1}, Drained: setOf(old.seat)})
		w.pass(3 * time.Second)
		rejoin := w.at(0).standing().Rejoins[old.seat]
		w.assume(rejoin.Drained.Len() == 8 || rejoin.GrantedLife == 1)
	})
}

// vouchForAll has the liars mark every bundle good from now on, in reports from some number. They vote as before.
func (w *world) vouchForAll(number uint64) {
	before, seen := w.adversary.eavesdrop, map[wire.BundleKey]bool{}
	w.adversary.eavesdrop = func(message wire.Message) {
		if b, ok := message.(*wire.Bundle); ok && !seen[b.Key()] {
			w.liarsReport(w.honest(), vouch(number, b))
			seen[b.Key()], number = true, number+1
		}
		before(message)
	}
}

// Five operators hold a claim, and one is wiped. Once it is back, the liars add their good bits. Four shares would open nothing, so the executor
// would stop for good. The liars keep the operator's birth from the log for a while, in case it is let in without.
func TestAttackByCompletingATallyWithAReceiptOfAnOldLife(t *testing.T) {
	attack(t, followers, func(w *world) {
		victim := w.at(1)
		w.echoVotes()
		b := &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.seal(w.sign("a.ark", nil))}}
		for seat := range setOf(1, 2, 4, 5, 7).Seats() {
			w.tell(setOf(seat), 3, b.CopyFor(seat))
		}
		w.pass(300 * ms)
		until := w.now + 2500*ms
		w.drop(func(from, _ *machine, m wire.Message) bool {
			return from == victim && is[*wire.Reports](m) && w.now < until
		})
		victim.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return w.at(0).standing().Rejoining.Has(victim.seat) })
		w.liarsReport(w.honest(), wire.Report{Lives: wire.Lives{1: 1}, Drained: setOf(victim.seat)})
		w.until(victim.answers)
		w.assume(w.at(0).checkpoint < w.limits.TallyLife)
		w.liarsReport(w.honest(), vouch(1, b))
		w.pass(time.Second)
		w.drop(nil)()
		w.settle()
	})
}

// keepInTheDark returns a test for the messages from which a machine could learn that its life has ended.
func keepInTheDark(old *machine) func(from, to *machine, m wire.Message) bool {
	return func(_, to *machine, m wire.Message) bool {
		isBlock := is[*wire.Proposal](m) || is[*wire.Passed](m) || is[*wire.Blocks](m)
		return to == old && (isBlock || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
	}
}

// A spare has asked for an operator's seat, and the first process does not know. The spare will know nothing of what that one marks or
// endorses, so no endorsement may rest on it.
func TestAttackWithTheFirstsOfALifeThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, absent := range map[string]roster.Set{"by a peer": setOf(3), "by the old life itself": 0} {
		t.Run(name, func(t *testing.T) {
			attack(t, 0, func(w *world) {
				claim, old := w.claimed("a.ark"), w.at(1)
				w.drop(keepInTheDark(old))
				w.askElsewhere(old)
				w.pass(200 * ms)
				endorsers := []*machine{old}
				for seat := 3; absent != 0 && seat < 7; seat++ {
					w.machines[seat].switchOff()
					endorsers = w.serving()
				}
				update := w.sign(claim.Name, claim)
				w.submit(update, setOf(0))
				w.pass(time.Second)
				w.assume(len(old.wordIn(0).marks[claim.Digest()]) == 1 && old.wordIn(0).marks[claim.Digest()][0].first)
				for _, m := range endorsers {
					if slices.Contains(m.wordIn(0).entries, cert.FastPathEntry(update)) {
						w.violate("%v endorses an update with the help of a life that has ended", m)
					}
				}
			})
		})
	}
}

// A spare has begun the next life of a seat, before the first process has a checkpoint that shows that. The referee lets no life vote for a block that
// has outlived it, or endorse what wins there.
func TestAttackByKeepingAnOldLifeVoting(t *testing.T) {
	t.Parallel()
	for name, blind := range map[string]bool{"shown the blocks": false, "blind": true} {
		t.Run(name, func(t *testing.T) {
			attack(t, 0, func(w *world) {
				old := w.at(1)
				if old.unattended = true; blind {
					w.drop(keepInTheDark(old))
				}
				w.askElsewhere(old)
				birth := w.birth(old.key, w.seatIn(old.seat), 1)
				w.at(0).turn(0, func() { w.at(0).receive(old.seat, birth, true) })
				for range 3 {
					w.mustWin(w.insistAt(w.sign(w.coin(0), nil), setOf(0)))
				}
				w.assume(old.stint().life == 0)
			})
		})
	}
}

// An operator has rejoined. A laggard is offered an opening that drops a decided block, and that lacks only that operator's leave. The
// script signs the leaves that the operator might have: one from its old life, and one with the bare lock of its new.
func TestAttackByOpeningAViewWithAForgottenLeave(t *testing.T) {
	t.Parallel()
	for name, life := range map[string]cert.Life{"of the old life": 0, "with a bare lock": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(4, setOf(1)), func(w *world) {
				w.await(w.absent)
				rejoined, laggard := w.at(2), w.at(3)
				rejoined.replaceDisk(faultfs.NewMemory())
				w.await(w.absent)
				w.claimed("a.ark")
				w.drop(func(from, to *machine, m wire.Message) bool { return from == laggard || to == laggard })
				w.mustWin(w.insistAt(w.sign("b.ark", nil), setOf(0)))

				var own *wire.Leave
				w.adversary.eavesdrop = func(m wire.Message) {
					if leave, ok := m.(*wire.Leave); ok {
						own = leave
					}
				}
				signed := func(seat int, life cert.Life, e cert.Entry) cert.Member {
					h := w.seatIn(seat)
					h.Number = life.Start() + 1<<30
					return wire.NewBatch(w.cast.id, w.cast.keys[seat], h, []cert.Entry{e}).Signed(0).Member
				}
				complaints := &cert.Quorum{Entry: cert.Entry{Kind: cert.KindComplaint}}
				for seat := range 3 {
					complaints.Members = append(complaints.Members, signed(seat, 0, complaints.Entry))
				}
				w.tell(setOf(laggard.seat), 1, &wire.NewView{Complaints: complaints})
				w.until(func() bool { return own != nil })

				liars, forgotten := &wire.Leave{View: 1}, &wire.Leave{View: 1}
				if life == 1 {
					forgotten.Lock = &cert.Quorum{Entry: cert.Entry{Kind: cert.KindPrepare, Number: own.Lock.Number + 1}}
				}
				liars.Member, forgotten.Member = signed(1, 0, liars.Entry()), signed(rejoined.seat, life, forgotten.Entry())
				parent := w.referee.blocks[own.Lock.Digest]
				b := &wire.Block{View: 1, Height: parent.Height + 1, Parent: parent.Digest(), Next: parent.Next}
				w.tell(setOf(laggard.seat), 1, &wire.Proposal{Block: b, Opening: []*wire.Leave{own, liars, forgotten}})
				w.liarsSay(setOf(laggard.seat), prepareOf(b))
				w.pass(time.Second)
			})
		})
	}
}

// The operator is shown no block after it has rejoined, and the leader then dies. The referee knows where its checkpoint stood.
func TestAnOperatorThatHasRejoinedLeavesWithItsCheckpointForALock(t *testing.T) {
	attack(t, 0, func(w *world) {
		m := w.at(2)
		mend := w.drop(func(_, to *machine, message wire.Message) bool {
			return to == m && (is[*wire.Proposal](message) || is[*wire.Passed](message) || is[*wire.Blocks](message))
		})
		m.replaceDisk(faultfs.NewMemory())
		w.await(w.absent)
		w.at(0).switchOff()
		w.until(func() bool { return m.status().View == 1 })
		w.pass(100 * ms)
		mend()
		w.settle()
	})
}

// An operator votes from its disk in the life that its request has been given, and then finds out that its disk is an old one. The request is
// granted after that, and must not let it speak in that life again.
func TestAttackByWipingAnOperatorThatHelpsInItsNewLife(t *testing.T) {
	attack(t, followers, func(w *world) {
		m := w.at(1)
		m.crash(0)
		w.until(func() bool { return m.stint().life == 1 && m.last.Life() == 1 })
		w.assume(m.status().Unproven)
		w.echoVotes()
		forgotten := *m.last
		forgotten.Number += 1000
		m.turn(0, func() { m.receive(0, wire.NewBatch(w.cast.id, m.key, forgotten, nil), true) })
		w.liarsReport(w.honest(), wire.Report{Lives: wire.Lives{1: 1}, Drained: setOf(m.seat)})
		w.until(func() bool { return m.node.Stats().Lost })
		for range 500 {
			if w.pass(10 * ms); m.status().State == wire.Live && m.stint().life == 1 {
				w.violate("%v speaks again in a life that it has forgotten", m)
			}
		}
		w.assume(w.at(0).standing().Rejoins[m.seat].GrantedLife == 1)
	})
}

// A disk from before a rejoin is restored and falsely vouched for, and is shown no later checkpoint and none of its later batches. What
// several such disks said in turn could add up.
func TestAnOldDiskDoesNotHelpInALifeThatTheLogHasLeft(t *testing.T) {
	attack(t, 0, func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		old := m.backUp()
		m.crash(0)
		w.until(m.answers)
		w.drop(func(_, to *machine, message wire.Message) bool {
			if p, ok := message.(*wire.Heartbeat); ok && to == m {
				p.Headers = nil
				return false
			}
			return to == m
		})
		m.replaceAndVouch(old)
		if w.pass(2 * w.limits.RejoinWithin); m.status().State == wire.Live {
			w.violate("%v votes in a life that has ended", m)
		}
	})
}

// Two of three peers are enough for the fence. They stand for a liar and an honest laggard.
func TestAttackByHeartbeatsOfAnEndedLifeToAKeyThatReturns(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		knows   wire.Lives // the laggard
		answers bool
	}{
		"the laggard knows of the spare":           {wire.Lives{1: 1}, false},
		"it knows that the other peer has a spare": {wire.Lives{0: 1}, false},
		"it knows of a third seat's rejoin":        {wire.Lives{3: 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(4, 0), func(w *world) {
				w.claimed("a.ark")
				m := w.at(1)
				m.kill(ms)
				w.network.isolate(m.seat)
				w.pass(time.Second)
				for seat, knows := range map[int]wire.Lives{0: {}, 2: c.knows} {
					w.assume(m.receive(seat, &wire.Heartbeat{Run: 1, Serial: 1 << 40, Live: true, Remembers: true, Roster: 1, Lives: knows}, true) == nil)
				}
				if w.pass(300 * ms); m.answers() != c.answers {
					w.violate("whether %v answers readers is %t", m, m.answers())
				}
			})
		})
	}
}

// lateClaim has a liar bundle a claim for all of the honest but one. It returns the claim, and what shows it to the last.
func (w *world) lateClaim(late int) (b *wire.Bundle, won func() bool) {
	claim := w.sign("late.ark", nil)
	b = &wire.Bundle{Seat: 3, Envelopes: []seal.Envelope{w.seal(claim)}}
	w.tell(w.honest(late), 3, b)
	return b, func() bool { return w.referee.hasWon(claim.Digest()) }
}

// A claim needs every honest receipt. One of them is given by an operator that has booted, just before its birth withdraws it.
func TestAnOperatorThatHelpsGivesItsReceiptsAgain(t *testing.T) {
	attack(t, followers, func(w *world) {
		m := w.at(1)
		m.crash(0)
		w.until(func() bool { return m.status().State == wire.Live })
		w.assume(m.stint().life == 0)
		b, won := w.lateClaim(2)
		w.until(m.answers)
		w.tell(setOf(2), 3, b)
		if w.pass(time.Second); !won() {
			w.violate("the claim has lost a receipt")
		}
	})
}

// The same for an operator that has lost the bundle with its disk. The bundle is an honest seat's, which reaches one of its peers late.
func TestABundleIsSentAgainToASeatThatHasRejoined(t *testing.T) {
	attack(t, followers, func(w *world) {
		wiped, claim := w.at(1), w.sign("a.ark", nil)
		w.echoVotes()
		mend := w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 2 && is[*wire.Bundle](m) })
		w.submit(claim, setOf(0))
		w.pass(200 * ms)
		wiped.replaceDisk(faultfs.NewMemory())
		w.until(func() bool { return w.at(0).standing().Rejoining.Has(wiped.seat) })
		w.liarsReport(w.honest(), wire.Report{Lives: wire.Lives{1: 1}, Drained: setOf(wiped.seat)})
		w.until(wiped.answers)
		mend()
		if w.pass(time.Second); !w.referee.hasWon(claim.Digest()) {
			w.violate("the claim has lost a receipt")
		}
	})
}

// The liar shows the others one birth, and the leader a later one each time that it could have proposed the last.
func TestAttackByShowingTheLeaderOneBirthAfterAnother(t *testing.T) {
	attack(t, followers, func(w *world) {
		key, leader := w.cast.keys[3], w.at(0)
		for life := cert.Life(2); life < 2000; life++ {
			birth := w.birth(key, w.seatIn(3), life)
			leader.turn(0, func() { leader.receive(3, birth, false) })
			if w.pass(ms); life == 500 {
				w.tell(w.honest(0), 3, w.birth(key, w.seatIn(3), 1))
			}
		}
		if w.pass(time.Second); leader.status().View > 0 || leader.status().Height > 20 {
			w.violate("births that nobody has asked for have cost %d views and %d blocks", leader.status().View, leader.status().Height)
		}
	})
}

// Prepares of two lives are no evidence, so a leader that signs two blocks could hope to stay until its patience ran out.
func TestAttackByFalseBlocksInTwoLives(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		w.until(func() bool { return len(p.reports) >= 9 })
		for life, b := range []*wire.Block{p.block(nil), {Height: 1}} {
			h, side := w.seatIn(0), []roster.Set{w.honest(1, 2), setOf(1, 2)}[life]
			h.Number = cert.Life(life).Start() + 1<<30
			w.tell(side, 0, &wire.Proposal{Block: b})
			w.tell(side, 0, wire.NewBatch(w.cast.id, w.cast.keys[0], h, []cert.Entry{prepareOf(b)}))
		}
		w.inTime(300*ms, "replacing the leader", func() { w.until(func() bool { return w.at(1).status().View > 0 }) })
	})
}

// Each birth lets a seat's receipts be heard afresh. They must not pile up at the seat whose bundle it is.
func TestAttackByGivingOneReceiptInManyLives(t *testing.T) {
	attack(t, followers, func(w *world) {
		var stuck *wire.Bundle
		w.drop(func(_, to *machine, m wire.Message) bool {
			b, ok := m.(*wire.Bundle)
			if ok {
				stuck = b
			}
			return ok && to.seat > 5
		})
		w.churn()
		w.submit(w.sign("a.ark", nil), setOf(0))
		for range 60 {
			w.pass(100 * ms)
			for liar := range followers.Seats() {
				number := w.at(0).node.Stats().Lives[liar].Start() + 1
				w.tell(w.honest(), liar, w.report(w.present(), liar, wire.Report{Number: number, Receipts: []wire.Receipt{{Bundle: stuck.Key()}}}))
			}
		}
		w.mustHaveChurned()
	})
}

// The epoch cannot end without an operator that has booted, and its request to rejoin is slow to reach its peers.
func TestTheEndOfAnEpochLetsInAnOperatorThatHelps(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		w.at(3).crash(time.Minute)
		mend := w.drop(func(from, to *machine, said wire.Message) bool {
			p, ok := said.(*wire.Heartbeat)
			if !ok || from != m || p.Rejoin == nil {
				return false
			}
			bare := *p
			bare.Rejoin = nil
			w.after(ms, func() { to.turn(0, func() { to.node.Receive(from.seat, &bare) }) })
			return true
		})
		m.crash(0)
		w.until(func() bool { return m.status().State == wire.Live })
		w.amendSlightly()
		w.pass(2 * time.Second)
		mend()
		w.until(func() bool { return w.at(0).status().Epoch > 0 })
		if w.at(0).standing().Rejoins[m.seat].Granted == 0 {
			w.violate("the epoch has ended, and the operator must ask again")
		}
	})
}
