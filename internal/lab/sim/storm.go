package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// weather is how a run's storm stands.
type weather struct {
	stormy bool
	// reckless is set if the storm loses disks on top of a full set of liars. That must be safe, but nothing promises
	// progress after it.
	reckless bool
}

// usual is a setting with the limits of production. Only the executor rests sooner, and bills are filed sooner.
func usual(size roster.Size, liars roster.Set) setting {
	s := setting{size: size, shards: 1, liars: liars, rules: roster.DefaultRules(), limits: limits.Default(), segment: 1}
	s.rules.RejoinCheckpoints, s.limits.SheetSpan = 3, 5*time.Second
	return s
}

// drawSetting chooses a run's setting at random. Most registries are small, since those are cheap and every quorum in
// them is tight. In some it lowers the limits so far that a few writes meet them.
func (w *world) drawSetting(seed uint64) setting {
	size := roster.Size(4)
	if seed%50 == 0 {
		size = 13
	} else if seed%10 == 0 {
		size = 7
	}
	s := usual(size, setOf(w.Perm(int(size))[:oneOf(w, size.Liars(), size.Liars(), w.IntN(size.Liars()))]...))
	if w.chance(0.3) {
		s.shards = 2
	}
	if w.chance(0.3) {
		s.segment = oneOf[int64](w, 0, 2000, 20_000)
	}
	l := &s.limits
	for _, tighten := range []func(){
		func() { s.rules.ClaimBytes, s.rules.UpdateBytes = 10_000, 10_000 },
		func() { l.TallyLife, l.LaneQueue, l.Room, l.Patience = 4, time.Second, 500*ms, 800*ms },
		func() { l.OpenReceipts = 4 },
		func() { l.InFlight = 2 },
		func() { l.Kept = 2 },
		func() { l.Owed = 1 },
		func() { l.AheadBytes = 2000 },
		func() { l.UndecidedReports = 4 },
		func() { l.Behind = 3 },
		func() { l.HelpBytes = 100_000 },
		func() { l.RestAfter = ms },
		// Peers must still keep a second of the log, or an operator that a leader leaves out can never fetch its way back.
		func() { l.TickAfter, l.RestAfter, l.TallyLife, l.Kept = l.TickAfter/4, l.RestAfter/4, l.TallyLife*4, 8 },
	} {
		if w.chance(0.15) {
			tighten()
		}
	}
	s.hurried = roster.Set(seed/2) & size.All()
	if seed%7 == 3 {
		s.rules.Opening = w.drawOpening()
	}
	if seed%3 == 0 { // as in a registry that has been upgraded, but not amended
		s.rules.Revision = roster.Revision1
	}
	return s
}

// drawOpening returns rules whose times fall within a storm, or beyond the run.
func (w *world) drawOpening() roster.Opening {
	o := roster.Opening{ClaimsPerDay: 86_400 * oneOf(w, 5, 100), ClaimsBurst: oneOf(w, 20, 500)}
	if w.chance(0.8) {
		o.OpensAt = oneOf(w, 0, founded.Unix()+3)
		o.DrawUntil, o.DrawCheckpoints = founded.Unix()+oneOf[int64](w, 3, 8, 3600), 1+w.IntN(5)
	}
	return o
}

// Owners fight over a few names, so that their chains grow long.
var names = []string{"a.ark", "b.ark", "c.ark"}

// storm runs the part with faults. Each kind of fault comes at a rate of its own, and some kinds are left out. A run
// with all of them at once would seldom get far enough for any to matter.
func (w *world) storm() {
	if w.chance(0.15) {
		w.age()
	} else {
		w.adversary.guarded = w.chance(0.5)
	}
	n, length := &w.network, 2*time.Second+w.upTo(oneOf(w, 4*time.Second, 4*time.Second, 14*time.Second))
	w.stormy, w.reckless = true, w.chance(0.1)
	n.latency, n.spikes = oneOf(w, 2*ms, 10*ms, 40*ms, 120*ms), oneOf(w, 0, 0, 0.002, 0.02)
	n.encodes, n.doubles = w.chance(0.1), w.chance(0.2)
	w.adversary.plot()

	sometimes := func(odds float64, pause time.Duration, do func()) {
		if !w.chance(odds) {
			return
		}
		for at, pause := time.Duration(0), pause*oneOf[time.Duration](w, 1, 2, 4); at < length; {
			at += w.upTo(pause)
			w.after(at, func() {
				if w.stormy {
					do()
				}
			})
		}
	}
	sometimes(1, 250*ms, func() { w.write(oneOf(w, names...)) })
	sometimes(0.5, 500*ms, func() { w.write(w.coin(w.IntN(w.shards))) })
	sometimes(0.1, time.Second, w.rush)
	sometimes(0.3, 500*ms, w.writeGarbage)
	sometimes(0.3, 500*ms, func() { w.look(record.HashName(oneOf(w, names...))) })
	sometimes(0.7, 200*ms, func() { w.referee.read(record.HashName(oneOf(w, names...)), oneOf(w, 0, 0, 2*time.Second)) })

	sometimes(0.4, time.Second, n.reset)
	sometimes(0.5, 500*ms, n.stall)
	sometimes(0.4, 2*time.Second, w.partition)
	sometimes(0.2, 3*time.Second, w.seclude)
	sometimes(0.5, time.Second, func() { w.anyone().crash(w.upTo(oneOf(w, 50*ms, time.Second, 5*time.Second))) })
	sometimes(0.4, time.Second, func() {
		m := w.anyone()
		oneOf(w, m.kill, m.kill, m.stop)(w.upTo(oneOf(w, 50*ms, time.Second, 5*time.Second)))
	})
	sometimes(0.3, time.Second, func() { w.anyone().disk.FailStep(1+w.IntN(40), faultfs.Failure(w.chance(0.5))) })
	sometimes(0.1, 3*time.Second, w.blackout)
	sometimes(0.3, 500*ms, w.adversary.layAmbush)
	sometimes(0.2, time.Second, func() { w.anyone().pausedUntil = w.now + w.upTo(2*time.Second) })
	sometimes(0.5, time.Second, w.damageDisk)
	sometimes(0.2, 2*time.Second, w.reseat)
	sometimes(0.3, 2*time.Second, w.startSpare)

	sometimes(0.5, 2*time.Second, w.adversary.plot)
	sometimes(0.4, 300*ms, w.adversary.smuggle)
	sometimes(0.3, 50*ms, w.adversary.babble)
	sometimes(0.3, 100*ms, w.adversary.bait)
	sometimes(0.15, 150*ms, w.adversary.nag)
	sometimes(0.3, 100*ms, w.adversary.feignRejoin)
	if w.rules.Rationed() {
		sometimes(0.8, 300*ms, w.adversary.overspend)
		sometimes(0.8, 200*ms, w.listSponsors)
		sometimes(0.8, 400*ms, w.claimForSponsor)
	}
	if w.aged > 0 {
		sometimes(1, 40*ms, w.adversary.forgePast)
		sometimes(0.8, 200*ms, w.loseRosters)
	}
	w.pass(length)
}

// anyone returns an honest machine.
func (w *world) anyone() *machine {
	for {
		if m := oneOf(w, w.machines...); !m.lies && !m.off {
			return m
		}
	}
}

// write has one or more owners race for a name's next version. Some insist, and some are gone after one try. Some go on to
// further versions without waiting to hear whether they have won.
func (w *world) write(name string) {
	newest := w.referee.newest[record.HashName(name)]
	for range oneOf(w, 1, 1, 1, 2, 2, 3) {
		prev := newest
		if w.referee.roster().Rules.RecordFormat() == record.Format2 && w.chance(0.3) {
			w.insist(w.signBlind(name))
			if prev.Free() {
				continue
			}
		}
		for range oneOf(w, 1, 1, 1, 2, 4) {
			if prev != nil && !prev.Owner.IsNobody() && w.chance(0.15) {
				prev = w.release(prev)
			} else {
				prev = w.sign(name, prev)
			}
			if w.chance(0.3) {
				w.insist(prev).ahead = w.referee.records[prev.Prev] != nil && !w.referee.hasWon(prev.Prev)
			} else {
				w.submit(prev, oneOf(w, w.someSeats(), setOf(w.IntN(int(w.size)))))
			}
			if prev.Owner.IsNobody() { // A claim must wait until the release is certified, or it could be shown and lose.
				break
			}
		}
	}
}

// rush sends one seat more claims at once than a narrow lane has room for.
func (w *world) rush() {
	seat := setOf(w.IntN(int(w.size)))
	for range 2 + w.IntN(12) {
		w.submit(w.sign(w.coin(w.IntN(w.shards)), nil), seat)
	}
}

// writeGarbage submits what no honest client would.
func (w *world) writeGarbage() {
	name := oneOf(w, names...)
	prev := w.referee.newest[record.HashName(name)]
	c := w.newClient(oneOf(w, w.forge, w.sign)(name, prev))
	if prev != nil && !prev.Owner.IsNobody() && w.chance(0.2) {
		c = w.newClient(w.release(prev))
	}
	c.spoilt = true
	switch w.IntN(5) {
	case 0: // A claim comes unsealed, or an update sealed.
		if c.envelope == nil {
			c.envelope = w.seal(c.record)
		} else {
			c.envelope = nil
		}
	case 1: // Too few seats may have good shares for it ever to be due, so that its tally lapses.
		c.envelope = w.spoil(w.seal(c.record), w.someSeats())
	case 2:
		c.envelope = w.seal(c.record)
		c.envelope[w.IntN(len(c.envelope))] ^= 1
	}
	w.note("garbage from clients")
	for _, m := range w.machines { // of any shard
		if w.chance(0.5) {
			c.sendTo(m)
		}
	}
}

// partition splits the honest operators for a while, often just as the liars' twins do.
func (w *world) partition() {
	w.network.split(oneOf(w, w.someSeats(), w.adversary.side), w.chance(0.2))
	w.after(w.upTo(4*time.Second), w.network.heal)
}

// seclude cuts one operator off from all, the liars too, for so long that it may have to resume without having restarted.
func (w *world) seclude() {
	w.network.isolate(w.anyone().seat)
	w.after(time.Duration(w.limits.Kept)*w.limits.TickAfter+w.upTo(2*time.Second), w.network.heal)
}

// blackout stops everybody at once, by cutting the power or by killing the processes.
func (w *world) blackout() {
	w.note("blackouts")
	spared := oneOf(w, 0, 0, w.someSeats(), w.size.All())
	for _, m := range w.machines {
		if spared.Has(m.seat) {
			m.kill(w.upTo(500 * ms))
		} else {
			m.crash(w.upTo(500 * ms))
		}
	}
}

// faulty returns the seats in which some machine lies or is open to retired keys, and has not been ousted, or has lost its memory.
func (w *world) faulty() (seats roster.Set) {
	for _, m := range w.machines {
		if (m.lies || m.tainted || m.exposed) && !w.adversary.retired[m.public] && !m.ousted() || (m.lost || m.doubled) && !m.off {
			seats = seats.With(m.seat)
		}
	}
	return seats
}

func (w *world) canSpare(seat int) bool { return w.faulty().With(seat).Len() <= w.size.Liars() }

// damageDisk backs a disk up, or replaces it with a backup or an empty one, or damages some of its files.
func (w *world) damageDisk() {
	m := w.anyone()
	if m.backUp(); !w.reckless && !w.canSpare(m.seat) {
		return
	}
	switch disk := m.disk.Clone(); w.IntN(8) {
	case 0:
		w.note("wipes", m)
		m.replaceData(faultfs.NewMemory())
	case 1, 2:
		w.note("rollbacks", m)
		m.replaceData(oneOf(w, m.backups...))
	case 3:
		if segments := segmentsOf(disk); len(segments) > 1 {
			w.note("files deleted", m)
			disk.Remove(oneOf(w, segments...))
			m.replaceData(disk)
		}
	case 4:
		file := oneOf(w, "ledger-pages", "ledger-checkpoint")
		if size := len(disk.Contents()[file]); size > 512 { // The first bytes name the format, and an unknown one is left alone.
			w.note("ledgers damaged", m)
			disk.Flip(file, 512+w.Int64N(int64(size-512)))
			m.replaceData(disk)
		}
	case 5:
		w.note("ledgers deleted", m)
		disk.Remove("ledger-pages")
		disk.Remove("ledger-checkpoint")
		m.replaceData(disk)
	}
}

// segmentsOf returns the files of a write-ahead log, oldest first.
func segmentsOf(disk *faultfs.Memory) []string {
	return slices.DeleteFunc(must(disk.List()), func(name string) bool { return !strings.HasPrefix(name, "wal-0") })
}

// calm ends the faults, and checks that the registry makes progress.
func (w *world) calm() {
	w.note("calms")
	w.referee.judgeEveryDisk()
	w.stormy, w.outgoingCalls = false, true // The liars may fall silent in the middle of a handover.
	w.network.heal()
	w.network.spikes, w.network.latency = 0, min(w.network.latency, 40*ms)
	for _, m := range w.machines {
		m.disk.FailStep(0, faultfs.Lost)
	}
	w.dropSponsors()
	w.stopSpares()
	if w.chance(0.6) {
		w.adversary.silence()
	}
	if w.reckless { // With more than four faults a quorum may be gone for good, so only safety is judged.
		w.pass(3 * time.Second)
		w.referee.audit()
		return
	}
	began := w.now
	w.settle()
	if w.result.Calm = w.now - began; w.segment == 1 && w.chance(0.3) { // A larger file outlasts the frames that were given up.
		w.demandTidiness()
	}
}

// settle demands that every honest operator takes part, that all which is owed gets done, and that new writes and reads work.
func (w *world) settle() {
	w.await(w.unanswered)
	w.await(w.absent)
	w.await(w.referee.unsaved)
	for shard := range w.shards {
		name := w.coin(shard)
		w.save(w.sign(name, w.save(w.sign(name, nil))))
		w.await(func() string { return w.unreadable(name) })
	}
	for _, m := range w.serving() { // Clients who move on would hide a seat that no longer serves.
		w.insistAt(w.sign(w.coin(m.shard), nil), setOf(m.seat))
	}
	for _, name := range names { // Whatever the storm has left of its rivals, no name is frozen.
		w.insist(w.sign(name, w.referee.newest[record.HashName(name)]))
	}
	w.await(w.unanswered)
	w.await(w.absent)
	w.referee.audit()
}

// demandTidiness lets all tallies lapse, and checks that no operator still keeps a frame from before. One mark or
// promise that is never given up would keep every later frame, until the disk was full. The wait is counted in
// checkpoints, whose pace is up to the leader.
func (w *world) demandTidiness() {
	from := map[*machine]uint64{}
	for _, m := range w.serving() {
		from[m] = m.checkpoint
	}
	lapsed, usually := w.limits.TallyLife+uint64(w.limits.Kept), limits.Default()
	// All of it has 90 s, or as much longer as the setting has more checkpoints to wait for than production.
	began, allowed := w.now, max(90*time.Second, 90*time.Second*time.Duration(lapsed)/time.Duration(usually.TallyLife+uint64(usually.Kept)))
	for _, m := range w.serving() {
		for m.checkpoint <= from[m]+lapsed || m.stored()[0].Checkpoint < from[m] {
			reached := m.checkpoint
			if reached > from[m]+lapsed+uint64(w.limits.Kept) {
				w.violate("%v does not trim its write-ahead log", m)
			}
			w.await(func() string {
				if m.checkpoint == reached {
					return m.String() + " reaches no further checkpoint"
				}
				return ""
			})
		}
	}
	if took := w.now - began; took > allowed {
		w.violate("the write-ahead logs took %v to be trimmed", took)
	}
}
