package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// shortCalm is how long the honest operators get, by themselves, to put everything right.
const shortCalm = 20 * time.Second

// amongFourLiars runs a script on 13 operators whose roster may change. The liars start out helpful.
func amongFourLiars(t *testing.T, script func(w *world, liar *adversary)) {
	w := newWorld(1, 13, roomy(0), nil)
	w.verifier = nil
	result := w.run(func() {
		w.adversary.mood = helpful
		w.boot(liars)
		script(w, &w.adversary)
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	}
}

// helpIn has scripted liars second what the honest say, but only in some slots.
func (w *world) helpIn(helps *func(record.Slot) bool) {
	seen := map[*history]int{}
	var tick func()
	tick = func() {
		w.after(10*ms, tick)
		for _, s := range w.referee.order {
			for ; seen[s] < len(s.said); seen[s]++ {
				if u := s.said[seen[s]]; (*helps)(s.id) {
					w.adversary.second(u.by, u.Entry)
				}
			}
		}
	}
	tick()
}

// isolate cuts an operator off from the other honest ones, both ways.
func (w *world) isolate(b *operator) {
	for _, o := range w.operators {
		if o != b {
			o.block(w.network.blocked[o.seat] | b.alone())
		}
	}
	b.block(w.size.All())
}

// replace certifies a change that gives a seat to an honest newcomer, and starts the newcomer.
func (w *world) replace(seat int) *operator {
	change, newcomer := w.nextChange(seat)
	w.submit(change, w.size.All(), 0)
	w.await(func() string {
		if w.operators[1].verifier.Roster().Version() < change.Version {
			return "the change is not certified"
		}
		return ""
	})
	w.pass(300 * ms)
	newcomer.join()
	return newcomer
}

func (w *world) describe(t *testing.T) {
	for _, o := range w.operators {
		if o.node != nil {
			s := o.node.Status()
			t.Logf("%-12v %-10v roster %d, checkpoint %d, %d undecided", o, s.State, s.Roster, s.Checkpoint.Number, s.OpenSlots)
		}
	}
}

// One change of roster, which replaces a liar. One honest operator is cut off for `checkpoints` checkpoints.
// Afterwards the network is perfect, all 9 honest operators have their memory, and the 3 liars left say nothing.
func retiredLock(t *testing.T, checkpoints uint64) {
	t.Parallel()
	amongFourLiars(t, func(w *world, liar *adversary) {
		liar.mood = scripted
		a, b := w.sign("a.ark", nil), w.sign("a.ark", nil)
		s, victim, rest := w.referee.slot(a.Slot()), w.operators[0], w.operators[1:]
		helps := func(id record.Slot) bool { return id != s.id }
		w.helpIn(&helps)
		w.isolate(victim)

		// Round 0: five vote a, four vote b. The victim alone is shown a proof for a, and locks.
		ranking := agree.Ranking(s.id, w.size)
		byRank := slices.SortedFunc(slices.Values(rest), func(p, q *operator) int {
			return slices.Index(ranking[:], p.seat) - slices.Index(ranking[:], q.seat)
		})
		for i, o := range append(byRank, victim) {
			w.network.hold(o, w.size.All(), 50*ms)
			w.submit(map[bool]*record.Record{true: b, false: a}[i < 4], o.alone(), 0)
		}
		for _, o := range w.operators {
			o.voted(s, 0)
		}
		d := liar.body(s.id, a.Digest())
		d.Quorum = liar.assemble(s, cert.Entry{Kind: cert.Vote, Slot: s.id, Digest: a.Digest()})
		liar.whisper(victim, 0, d)
		for _, o := range rest {
			liar.chorus(o, 0, cert.Entry{Kind: cert.Vote, Slot: s.id, Digest: b.Digest()})
		}
		// Round 1: the other eight vote b. The liar that is about to be replaced is the ninth, so they lock on b.
		const outgoing = 1
		for _, o := range rest {
			if o.voted(s, 1).Digest != b.Digest() {
				t.Fatal("the attack did not get under way")
			}
		}
		for _, o := range rest {
			liar.tell(o, outgoing, 0, &wire.Batch{Batch: liar.say(outgoing, 1, cert.Entry{Kind: cert.Vote, Round: 1, Slot: s.id, Digest: b.Digest()})})
		}
		w.pass(time.Second)
		for _, o := range w.operators {
			if !slices.ContainsFunc(s.said, func(u utterance) bool { return u.by == o && u.Kind == cert.Endorsement }) {
				t.Fatalf("the attack did not get under way: %v is not locked", o)
			}
		}

		// The liar is replaced, and ordinary writes go on.
		from := rest[0].checkpoint.Number
		newcomer := w.replace(outgoing)
		w.isolate(victim)
		for i := 0; rest[0].checkpoint.Number < from+checkpoints; i++ {
			w.submit(w.sign(fmt.Sprintf("n%d.ark", i), nil), w.size.All()&^victim.alone(), 0)
			w.pass(500 * ms)
		}
		t.Logf("at %v the others are at checkpoint %d", w.now, rest[0].checkpoint.Number)

		// The liars bring the victim up to date, as any peer may, and the network heals.
		k := rest[0].ledger.Checkpoint()
		liar.tell(victim, 4, 0, &wire.Rosters{Changes: rest[0].verifier.Changes(1)})
		w.pass(100 * ms)
		victim.ledger.Extend(must(ledger.Verify(&k.Checkpoint, 0, rest[0].ledger.Pages(&wire.GetPages{Count: 100, Size: k.Pages}))))
		liar.tell(victim, 4, 0, &wire.Checkpoint{Certified: k})
		w.pass(100 * ms)
		w.network.heal()
		liar.mood = silent

		w.pass(shortCalm)
		w.describe(t)
		if highest := s.said[len(s.said)-1].Round; !rest[0].holds(s.id) {
			t.Errorf("after the calm, a.ark is undecided, in round %d; %s", highest, w.unreadableNow("a.ark"))
		}
		if state := newcomer.node.Status().State; state != wire.Live {
			t.Errorf("the newcomer is still %v", state)
		}
		w.blackout()
		w.pass(shortCalm)
		if why := w.unclosed(); why != "" || !rest[0].holds(s.id) {
			t.Errorf("after restarting every operator: in the ledger: %v; %s", rest[0].holds(s.id), why)
		}
	})
}

// unreadableNow is unreadable, for any number of changes.
func (w *world) unreadableNow(name string) string {
	o := w.operators[1]
	k, items, _ := o.ledger.Prove([]record.NameHash{record.HashName(name)})
	r := w.ask(name, k.Number)
	for _, o := range w.serving() {
		r.put(o)
	}
	reading, err := o.verifier.Answer(&r.question.Asks[0], &cert.Answer{Checkpoint: k, Statements: r.statements})
	if err == nil {
		_, err = reading.Fresh(&items[0])
	}
	if err != nil {
		return fmt.Sprintf("a lookup of %s fails: %v", name, err)
	}
	return ""
}

func TestALockIsFreedSoonAfterAChange(t *testing.T) { retiredLock(t, 5) }
func TestALockIsFreedLongAfterAChange(t *testing.T) { retiredLock(t, 18) }

// No control of the network, and no lie. One honest operator is down while `changes` liars are replaced. The liars vote for
// the changes and for no checkpoint. Then the operator comes back with its disk, and the liars that are left say nothing.
func laggardAndChanges(t *testing.T, changes int) {
	t.Parallel()
	amongFourLiars(t, func(w *world, liar *adversary) {
		liar.mood = scripted
		helps := func(record.Slot) bool { return true }
		w.helpIn(&helps)
		laggard := w.operators[0]
		laggard.crash(time.Minute)
		back := w.now + time.Minute
		w.pass(time.Second)
		w.submit(w.sign("a.ark", nil), w.size.All(), 0)
		w.pass(10 * time.Second)
		t.Logf("checkpoint %d is signed by seats %013b; the liars are %013b", w.operators[1].checkpoint.Number, w.operators[1].checkpoint.Certificate.Signers(), liars)

		helps = func(id record.Slot) bool { return id.Name != cert.CheckpointName }
		for _, seat := range []int{1, 4}[:changes] {
			w.replace(seat)
			w.pass(5 * time.Second)
		}
		liar.mood = silent
		w.pass(back - w.now + shortCalm)
		w.describe(t)
		for _, name := range names {
			if why := w.unreadableNow(name); why != "" {
				t.Errorf("after the calm, %s", why)
			}
		}
		if why := w.notLive(); why != "" {
			t.Error(why)
		}
	})
}

func TestALaggardReturnsAfterOneChange(t *testing.T)  { laggardAndChanges(t, 1) }
func TestALaggardReturnsAfterTwoChanges(t *testing.T) { laggardAndChanges(t, 2) }

// One change of roster, by the book, and no control of the network. One honest operator is down for `missed` checkpoints,
// at the end of which a liar is replaced. The liars vote for that, and for an owner's write, and then fall silent.
// The operator comes back with its disk. Nothing that it counts from its own old checkpoint may end its catching up.
//
// With trap, a liar also shows it a genuine checkpoint that is not the newest, so that it never accepts the newest.
func longAbsence(t *testing.T, seed, missed uint64, trap bool) {
	w := newWorld(seed, 13, roomy(0), nil)
	w.verifier = nil
	result := w.run(func() {
		liar := &w.adversary
		liar.mood, w.network.latency = helpful, 60*ms
		w.boot(liars)
		liar.mood = scripted
		helps := func(record.Slot) bool { return true }
		w.helpIn(&helps)
		laggard, peer := w.operators[0], w.operators[1]
		laggard.crash(time.Minute)
		back := w.now + time.Minute
		var kept *cert.CertifiedCheckpoint
		for i := 0; peer.checkpoint.Number < missed; i++ {
			w.submit(w.sign(fmt.Sprintf("n%d.ark", i), nil), w.size.All(), 0)
			if w.pass(300 * ms); peer.checkpoint.Number <= 17 {
				kept = peer.checkpoint
			}
		}
		w.pass(3 * time.Second)

		helps = func(id record.Slot) bool { return id.Name != cert.CheckpointName }
		saved := w.sign("a.ark", nil)
		w.submit(saved, w.size.All(), 0)
		if w.pass(time.Second); w.referee.winner(saved.Slot()) != saved {
			t.Fatal("the write is not certified")
		}
		w.replace(1)
		helps = func(record.Slot) bool { return false }
		if w.now > back {
			t.Fatal("the laggard came back too soon")
		}
		w.pass(back - w.now)
		for end := w.now + 3*time.Second; w.now < end; w.pass(10 * ms) {
			if trap {
				liar.tell(laggard, 4, 60*ms, &wire.Checkpoint{Certified: kept})
			}
		}
		liar.mood = silent
		judge := func(when string) {
			before := peer.checkpoint.Number
			w.pass(shortCalm)
			verdict := w.unreadableNow("a.ark") + "; " + w.unreadableNow("b.ark") + "; " + w.notLive()
			if verdict == "; ; " {
				t.Logf("seed %d, %s: all is well", seed, when)
				return
			}
			t.Errorf("seed %d, %s: %d checkpoints since, laggard at %d of %d; %s", seed, when, peer.checkpoint.Number-before, laggard.checkpoint.Number, peer.checkpoint.Number, verdict)
		}
		judge("in the calm")
		w.blackout()
		judge("after restarting every operator")
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

func fiveSeeds(t *testing.T, missed uint64, trap bool) {
	t.Parallel()
	for seed := range uint64(5) {
		longAbsence(t, 1+seed, missed, trap)
	}
}

func TestALaggardMissesAFewCheckpointsAndAChange(t *testing.T) { fiveSeeds(t, 8, false) }
func TestALaggardMissesManyCheckpointsAndAChange(t *testing.T) { fiveSeeds(t, 20, false) }
func TestALaggardIsShownAnOldCheckpointFirst(t *testing.T)     { fiveSeeds(t, 20, true) }

// An operator is down while two liars are replaced, and the others close the old rosters. Then every key of those rosters
// leaks. The operator comes back, learns of the changes, and is shown an invented checkpoint before any real one. The
// liars that are left say that the old rosters are open.
func TestAttackOnALaggardWithRetiredKeys(t *testing.T) {
	t.Parallel()
	amongFourLiars(t, func(w *world, liar *adversary) {
		w.settle(w.submit(w.sign("a.ark", nil), w.size.All(), 0))
		laggard := w.operators[0]
		left := laggard.checkpoint.Checkpoint
		laggard.crash(30 * time.Second)
		back := w.now + 30*time.Second
		w.replace(1)
		w.replace(4)
		w.pass(back - w.now - ms)
		if open := w.operators[1].node.Stats().OpenRoster; open != 3 {
			t.Fatalf("the attack did not get under way: roster %d is open", open)
		}

		w.pass(ms)
		laggard.verifier.Follow(w.operators[1].verifier.Changes(1)...)
		invented := &wire.Checkpoint{Certified: liar.inventCheckpoint(left, 1)}
		w.network.pageless = true
		for end := w.now + 5*time.Second; w.now < end; w.pass(10 * ms) {
			liar.whisper(laggard, 0, invented)
		}
		w.calm()
	})
}

// Four liars never say a word, so every quorum needs all 9 honest operators. Two of those change their keys in turn, amid
// contested writes, and each hands its directory to its new key.
func TestHonestOperatorsChangeKeysAmongFourSilentLiars(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newWorld(seed, 13, roomy(0), nil)
		w.verifier = nil
		result := w.run(func() {
			w.network.latency, w.adversary.mood = 60*ms, silent
			w.boot(liars)
			for i := range 20 {
				w.after(time.Duration(i)*100*ms, func() { w.write(oneOf(w, names...)) })
			}
			for _, o := range w.operators[:2] {
				change, heir := w.nextChange(o.seat)
				o.heir = heir
				o.handOver(change.Version)
				w.submit(change, w.size.All(), 0)
				w.await(func() string {
					if o.heir != nil {
						return fmt.Sprintf("%v has not retired", o)
					}
					return w.notLive()
				})
			}
			w.settle(w.submit(w.sign("calm.ark", nil), w.size.All(), 0))
			w.await(w.unclosed)
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}

// In a shard that does not decide the roster, no write comes with a change. The liars say at once that they have settled
// the old roster, so that the others might close it while their only checkpoint, which a laggard lacks, rests on its keys.
func TestAttackOnAnIdleShardThatHearsOfAChange(t *testing.T) {
	t.Parallel()
	amongFourLiars(t, func(w *world, liar *adversary) {
		w.operators[0].crash(15 * time.Second)
		back := w.now + 15*time.Second
		w.submit(w.sign("a.ark", nil), w.size.All(), 0)
		w.pass(8 * time.Second)
		if k := w.operators[1].checkpoint; k.Number == 0 || !k.Certificate.Signers().Has(1) {
			t.Fatal("the attack did not get under way")
		}

		liar.mood = scripted
		change, newcomer := w.nextChange(1)
		w.referee.rosters = append(w.referee.rosters, must(w.referee.roster().Successor(change)))
		certified := &cert.Certified{Record: change, Certificate: liar.certifyUnder(1, change.Slot(), change.Digest())}
		liar.whisper(w.operators[1], 0, &wire.Rosters{Changes: []*cert.Certified{certified}})
		w.pass(time.Second)
		for _, o := range w.operators {
			liar.whisper(o, 0, &wire.Pulse{Remembers: true, Live: true, Roster: 2, Open: 2, Unsettled: 2})
		}
		newcomer.join()
		w.pass(back - w.now)
		liar.mood = silent
		w.await(w.unclosed)
	})
}

// An operator votes where only the liar hears it, and is then replaced. Its new key is given a copy of the disk from before
// that vote, and is asked for another. With viaOldKey, the old key has first been run on that copy, and has retired.
func handOverAnOldCopy(t *testing.T, viaOldKey bool) {
	w := newWorld(1, 4, roomy(0), nil)
	w.verifier = nil
	result := w.run(func() {
		w.adversary.mood = helpful
		w.boot(1 << 3)
		v, a, b := w.operators[0], w.sign("a.ark", nil), w.sign("a.ark", nil)
		w.pass(time.Second)
		old := v.disk.Clone()
		w.isolate(v)
		w.submit(a, v.alone(), 0)
		v.voted(w.referee.slot(a.Slot()), 0)
		v.crash(time.Hour)

		change, heir := w.nextChange(v.seat)
		w.submit(change, w.size.All(), 0)
		w.pass(5 * time.Second)
		w.network.heal()
		v.disk, v.lost, v.lastBatch = old, true, nil
		if viaOldKey {
			v.crash(0)
			w.pass(5 * time.Second)
			if v.stored().Roster != change.Version {
				t.Fatal("the attack did not get under way")
			}
		}
		v.key, v.lastBatch = heir.key, nil
		v.crash(0)
		w.await(w.notLive)
		w.settle(w.submit(b, w.size.All(), 0))
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	}
}

func TestAttackByHandingOverAnOldCopy(t *testing.T)          { handOverAnOldCopy(t, false) }
func TestAttackByHandingOverARestoredDirectory(t *testing.T) { handOverAnOldCopy(t, true) }

// amongThreeLiars runs a script in which the liars second the honest operators only in the slots that helps picks.
func amongThreeLiars(t *testing.T, seed uint64, script func(w *world, helps *func(record.Slot) bool)) {
	w := newWorld(seed, 13, roomy(0), nil)
	w.verifier = nil
	result := w.run(func() {
		w.network.latency, w.adversary.mood = 60*ms, helpful
		w.boot(liars.Without(1))
		w.adversary.mood = scripted
		helps := func(record.Slot) bool { return false }
		w.helpIn(&helps)
		script(w, &helps)
	})
	if result.Err != nil {
		t.Errorf("seed %d: %v", seed, result.Err)
	}
}

// An operator's disk goes back to before a change of roster, amid contested writes. The liars are silent, so it needs every
// other honest operator to clear it, and its disk does not know the key of one of them.
func TestARollbackToBeforeAChangeAmongThreeLiars(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		amongThreeLiars(t, seed, func(w *world, _ *func(record.Slot) bool) {
			victim := w.operators[0]
			w.adversary.mood = silent
			w.settle(w.submit(w.sign("early.ark", nil), w.size.All(), 0))
			snapshot := victim.disk.Clone()
			w.replace(w.operators[2].seat)
			w.await(w.notLive)
			if seed%2 == 1 {
				w.await(w.unclosed)
			}
			for i := range 20 {
				w.after(time.Duration(i)*100*ms, func() { w.write(oneOf(w, names...)) })
			}
			w.pass(time.Second)
			victim.disk, victim.lost = snapshot, true
			victim.crash(100 * ms)
			w.pass(time.Second)
			w.await(w.notLive)
			w.settle(w.submit(w.sign("calm.ark", nil), w.size.All(), 0))
			w.await(w.unclosed)
			if victim.node.Stats().Recoveries != 1 {
				t.Errorf("seed %d: the rollback went unnoticed", seed)
			}
		})
	}
}

// Three liars and two lost disks are five faults. The liars help with everything but one slot, so writes go on. But each of the 8
// honest operators has voted in that slot, and may clear nobody until it is in a checkpoint. When the liars relent, both come in.
func TestOneStuckSlotKeepsTwoRecoveringOperatorsOut(t *testing.T) {
	t.Parallel()
	amongThreeLiars(t, 1, func(w *world, helps *func(record.Slot) bool) {
		stuck, other := w.sign("a.ark", nil), w.sign("b.ark", nil)
		*helps = func(id record.Slot) bool { return id != stuck.Slot() }
		wiped := w.operators[:2]
		for _, o := range wiped {
			o.disk, o.lost = faultfs.NewMemory(), true
			o.crash(2 * time.Second)
		}
		w.submit(stuck, w.size.All(), 0)
		w.pass(shortCalm)
		w.submit(other, w.size.All(), 0)
		w.pass(shortCalm)
		if w.operators[2].checkpoint.Names != 1 || wiped[0].node.Status().State != wire.Recovering || wiped[1].node.Status().State != wire.Recovering {
			w.describe(t)
			t.Error("want the other write in a checkpoint, and both operators still out")
		}
		w.adversary.mood = helpful
		for _, o := range w.operators {
			w.adversary.secondAgain(o)
		}
		w.await(w.notLive)
	})
}
