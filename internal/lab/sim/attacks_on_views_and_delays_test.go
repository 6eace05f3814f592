package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Each of these attacks beat the second core, or the prototype of this one.

// An operator believes five voices, because one of five is honest. Here a liar is replaced, and after that another operator is
// coerced. There are never more than four liars, but the attacker has five keys, and passes on what the ousted one signs.
func sayFiveTimes(t *testing.T, say func(w *world, headers map[int]cert.Header)) {
	const ousted, coerced = 3, 1
	attack(t, followers, func(w *world) {
		w.changeRoster(ousted, true)
		w.await(w.unanswered)
		w.await(w.absent)
		w.adversary.corrupt(w.at(coerced).public)
		w.adversary.silence()

		headers := map[int]cert.Header{ousted: {Roster: 1, Epoch: w.present().Epoch}}
		for liar := range w.adversary.seatsIn(w.referee.roster()).Seats() {
			headers[liar] = w.present()
		}
		say(w, headers)
		w.pass(3 * time.Second)
		w.at(0).crash(0)
		w.settle()
	})
}

// Five who report a newer roster would end the epoch in favour of one that does not exist. Five good bits and four from the
// honest would make a forgery due, if the honest could be brought to give theirs on the word of five.
func TestAttackByAnOustedLiarWithReports(t *testing.T) {
	sayFiveTimes(t, func(w *world, headers map[int]cert.Header) {
		claim := w.claimed("framed.ark")
		forgeries := &wire.Bundle{Epoch: w.present().Epoch, Seat: 6, Envelopes: []seal.Envelope{w.seal(w.forge("unsigned.ark", nil))}}
		w.tell(w.honest(), 6, forgeries)
		r := vouch(0, forgeries, w.bundle(w.honest(), 6, w.forge(claim.Name, claim)))
		r.Change, r.Done = true, true
		for seat := range int(w.size) {
			if like, speaks := headers[seat]; speaks {
				start := w.at(0).node.Stats().Lives[seat].Start()
				for r.Number = start + min(start, 1); r.Number < start+20; r.Number++ { // The newcomer has used some numbers already.
					w.tell(w.honest(), 6, w.report(like, seat, r))
				}
			}
		}
	})
}

// The second core followed five voices into a round whose timers ran for days, and then into one that could not be encoded.
func TestAttackByAnOustedLiarWithAbsurdViews(t *testing.T) {
	sayFiveTimes(t, func(w *world, headers map[int]cert.Header) {
		for _, view := range []uint64{0, 1 << 20, 1<<63 - 1} {
			for seat := range int(w.size) {
				if like, speaks := headers[seat]; speaks {
					said := w.adversary.say(like, seat, cert.Entry{Kind: cert.KindComplaint, Round: view}, cert.Entry{Kind: cert.KindLeave, Round: view})
					w.tell(w.honest(), seat, said)
					w.tell(w.honest(), 6, said)
				}
			}
		}
		if w.pass(time.Second); w.at(0).status().View != 0 {
			w.violate("five voices have ended a view")
		}
	})
}

// A clean-up script, or a repair of the file system, takes the oldest files of an operator's log. The newest is intact, so no
// peer has seen a later batch, and only the log itself can show the loss. An operator that overlooked it would mark good a rival
// of the update that it has endorsed on the fast path.
func TestAttackByDeletingTheOldestFilesOfALog(t *testing.T) {
	attack(t, setOf(3, 6, 9, 12), func(w *world) {
		claim, victim := w.claimed("a.ark"), w.at(1)
		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, w.sign(claim.Name, claim))
		w.pass(100 * ms)

		disk := victim.disk.Clone()
		segments := segmentsOf(disk)
		for _, name := range segments[:len(segments)-1] {
			disk.Remove(name)
		}
		victim.replaceAndVouch(disk)
		w.until(func() bool { return victim.node != nil })
		rival := w.sign(claim.Name, claim)
		for range 20 {
			w.bundle(w.honest(), 3, rival)
			w.pass(100 * ms)
		}
		if !victim.node.Stats().Lost {
			w.violate("%v has not noticed its loss", victim)
		}
	})
}

// A wiped operator returns once the others have settled all that they have endorsed on the fast path. So three liars fill their lanes with
// updates that six endorse and that the log does not see, from well before the wipe and for as long as the operator is away.
func TestAttackToHoldUpAWipedOperator(t *testing.T) {
	s := usual(13, setOf(3, 6, 9))
	s.rules.UpdateBytes = 10_000 // Ten updates a second fill a lane.
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		var claims []*record.Record
		for range 600 {
			claims = append(claims, w.submit(w.sign(w.coin(0), nil), setOf(1)).record)
		}
		w.pass(2 * time.Second)
		w.await(w.referee.unsaved)

		six, leader, victim := setOf(1, 2, 4, 5, 7, 8), w.at(0), w.at(11)
		var flood func()
		flood = func() {
			var bundles []*wire.Bundle
			for liar := range s.liars.Seats() {
				var updates []*record.Record
				for _, claim := range claims[:5] {
					updates = append(updates, w.sign(claim.Name, claim))
				}
				bundles, claims = append(bundles, w.bundle(six, liar, updates...)), claims[5:]
			}
			for liar := range s.liars.Seats() {
				number := w.referee.blocks[w.referee.decided[place{0, 0, leader.status().Height}]].Next[liar]
				w.tell(setOf(leader.seat), liar, w.report(w.present(), liar, wire.Report{Number: number}))
				w.tell(six, liar, w.report(w.present(), liar, vouch(number, bundles...)))
			}
			w.after(500*ms, func() {
				if len(claims) > 0 && leader.status().Epoch == 0 {
					flood()
				}
			})
		}
		flood()
		w.pass(10 * time.Second)
		w.assume(w.result.Counts["certified by early endorsement"] >= 100)

		victim.replaceDisk(faultfs.NewMemory())
		w.inTime(10*time.Second, "the return", func() { w.await(w.absent) })
	})
}

// The first rollback goes unnoticed, since the batches that it undoes have reached nobody. The second brings those batches back,
// and the disk then goes further than anything that the peers hold, though it lacks what they do. It still has its own
// batches of those numbers, since it has reached no checkpoint meanwhile.
func TestAttackByRollingADiskBackTwice(t *testing.T) {
	t.Parallel()
	t.Run("while the others can let it back in", func(t *testing.T) { rollBackTwice(t, 0) })
	t.Run("while it is needed for that", func(t *testing.T) { rollBackTwice(t, setOf(11)) })
}

// pause stops some operators for so long that one which restarts meanwhile is needed to end the epoch.
func (w *world) pause(seats roster.Set) {
	for seat := range seats.Seats() {
		w.at(seat).pausedUntil = w.now + 2*w.limits.RejoinWithin
	}
}

func rollBackTwice(t *testing.T, paused roster.Set) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		victim := w.at(1)
		early := victim.backUp()
		mend := w.drop(func(from, to *machine, m wire.Message) bool {
			return from == victim && !is[*wire.Heartbeat](m) || to == victim && (is[*wire.Checkpoint](m) || says(m, cert.KindCheckpoint))
		})
		for range 10 {
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.pass(100 * ms)
		}
		late, reached := victim.backUp(), victim.last.Number

		w.pause(paused)
		victim.replaceAndVouch(early)
		w.referee.forgive(victim)
		mend()
		w.until(func() bool { return victim.last != nil })
		w.pass(50 * ms)
		w.assume(victim.last.Number < reached || paused == 0 && victim.last.Life() > 0)

		victim.replaceAndVouch(late)
		w.settle()
	})
}

// Eight peers have answered before the one that holds the operator's last batch.
func TestAttackByRollingBackWhatOnePeerHasHeard(t *testing.T) {
	t.Parallel()
	t.Run("while the others can let it back in", func(t *testing.T) { rollBackWhatOnePeerHasHeard(t, 0) })
	t.Run("while it seems to be needed for that", func(t *testing.T) { rollBackWhatOnePeerHasHeard(t, setOf(10, 11, 12)) })
}

func rollBackWhatOnePeerHasHeard(t *testing.T, paused roster.Set) {
	attack(t, 0, func(w *world) {
		victim, witness := w.at(1), w.at(2)
		backup := victim.backUp()
		w.drop(func(from, to *machine, m wire.Message) bool {
			return from == victim && to != witness && !is[*wire.Heartbeat](m) || from == witness
		})
		w.claimed("a.ark")
		w.pause(paused)
		victim.replaceAndVouch(backup)
		w.until(func() bool { return victim.node != nil })
		victim.reminded = true // The referee makes no allowance.
		w.pass(700 * ms)
		w.drop(nil)()
		w.settle()
	})
}

// A client gives its write to five seats, of which one is honest, and relies on that one to show it to all. The liars bundle the
// write for too few, and show that seat reports by which nine have stored it. A seat that took those to mean that all is well
// would stay quiet, and leave the write to the liars.
func lull(w *world, r *record.Record) *client {
	const seat = 1
	c, shown := w.newClient(r), setOf(1, 2, 4, 5, 7)
	for liar := range followers.Seats() { // They take turns, in case each bundle makes the seat wait afresh.
		number := uint64((followers & (1<<liar - 1)).Len())
		w.after(time.Duration(number)*time.Second, func() {
			b := &wire.Bundle{Seat: liar, Updates: []*record.Record{r}}
			if c.envelope != nil {
				b.Updates, b.Envelopes = nil, []seal.Envelope{c.envelope}
			}
			receipts := vouch(number, b)
			receipts.Receipts[0].First = wire.Selection{}
			w.tell(shown, liar, b)
			w.liarsReport(w.honest(seat), wire.Report{Number: number})
			w.liarsReport(setOf(seat), receipts)
		})
	}
	w.pass(10 * ms)
	c.send(setOf(seat))
	return c
}

func TestAttackByLullingTheSeatOfAClaim(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= thieving
		w.inTime(3*time.Second, "the claim", func() { w.mustWin(lull(w, w.sign("secret.ark", nil))) })
	})
}

func TestAttackByLullingTheSeatOfAnUpdate(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("victim.ark")
		w.inTime(3*time.Second, "the update", func() { w.mustWin(lull(w, w.sign(claim.Name, claim))) })
	})
}

// The liars lead, see each envelope first, and may delay any link for as long as they like. They claim each name, new or
// released, as soon as they can read it.
func TestAttackByDelayingClaims(t *testing.T) {
	play(t, usual(13, leaders), func(w *world) {
		w.adversary.vices = thieving | stalling | boasting
		held := w.claimed("released.ark")
		claims := []*record.Record{w.sign(held.Name, w.save(w.release(held)))}
		for range 7 {
			claims = append(claims, w.sign(w.coin(0), nil))
		}
		var clients []*client
		for _, claim := range claims {
			w.network.stall()
			clients = append(clients, w.submit(claim, leaders))
			w.pass(250 * ms)
			clients[len(clients)-1].send(setOf(1))
		}
		for _, c := range clients {
			w.mustWin(c)
		}
		w.assume(w.result.Counts["thefts tried"] > 0)
	})
}

// A liar holds back its first report until many later ones have waited for longer than anyone's patience.
func TestAttackToDeposeAGoodLeader(t *testing.T) {
	attack(t, setOf(12), func(w *world) {
		for number := range uint64(400) {
			w.tell(w.honest(), 12, w.report(w.present(), 12, wire.Report{Number: number + 1}))
		}
		w.pass(2 * w.limits.Patience)
		w.tell(w.honest(), 12, w.report(w.present(), 12, wire.Report{}))
		if w.pass(5 * time.Second); w.at(1).status().View != 0 {
			w.violate("one liar has deposed a good leader")
		}
	})
}

// A liar sends more of the largest reports at once than any block can carry.
func TestAttackToSwellABlock(t *testing.T) {
	attack(t, setOf(12), func(w *world) {
		for number := range uint64(80) {
			r := wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
			w.tell(w.honest(), 12, w.report(w.present(), 12, r))
		}
		w.inTime(time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
		if w.pass(6 * time.Second); w.at(1).status().View != 0 {
			w.violate("one liar has deposed a good leader")
		}
	})
}

// leadToAnEra has a lying leader run the log until the next block will begin another era of complaints.
// It returns that block.
func leadToAnEra(p *podium) *wire.Block {
	var b *wire.Block
	for ended, ticks := uint64(0), roster.Set(0); ; p.put(b, p.honest(), p.honest()) {
		b = p.block(b)
		for _, r := range b.Reports {
			if r.Tick == ended+1 {
				ticks = ticks.With(r.Seat())
			}
		}
		if ticks.Len() >= p.size.OneHonest() {
			if ended, ticks = ended+1, 0; ended == p.limits.TallyLife {
				return b
			}
		}
	}
}

// Complaints count together only within an era. The liars show one operator the decision that begins the next, but not its
// block, and fall silent.
func TestAttackByADecisionWithoutItsBlock(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		last := leadToAnEra(p)
		p.put(last, w.honest(12), setOf(12))
		p.stopped = true
		w.settle()
	})
}

// One operator misses the complaints that end a view, and is needed for a quorum in the next.
func TestAttackByLosingTheComplaints(t *testing.T) {
	attack(t, leaders, func(w *world) {
		mend := w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 12 })
		w.until(func() bool { return w.at(1).status().View == 1 })
		w.pass(100 * ms)
		w.assume(w.at(12).status().View == 0)
		mend()
		w.inTime(time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
	})
}
