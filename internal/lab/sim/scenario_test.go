package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The scenarios have 13 operators, of which these lie.
const (
	liars      roster.Set = 0b0_0100_1001_0010
	five, four roster.Set = 0b0_0000_0110_1101, 0b1_1011_0000_0000
)

// scenario runs a script under many seeds, with silent liars and with hostile ones. No client ever retries, and the
// referee demands exactly one certified record of each slot that an honest operator has voted in.
func scenario(t *testing.T, script func(w *world)) { scenarioUnder(t, roomy(0), script) }

func scenarioUnder(t *testing.T, rules roster.Rules, script func(w *world)) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(seed, 13, rules, nil)
		result := w.run(func() {
			w.network.latency, w.adversary.mood = 60*ms, helpful
			w.boot(liars)
			w.adversary.mood, w.adversary.twoFaced = []mood{silent, hostile}[seed%2], seed%4 == 1
			script(w)
		})
		if result.Err != nil {
			t.Errorf("seed %d: the attack worked %v", seed, result.Err)
		}
	}
}

func TestThreeHundredClaimants(t *testing.T) {
	scenario(t, func(w *world) {
		var claimants []*client
		for range 300 {
			claimants = append(claimants, w.submit(w.sign("a.ark", nil), w.size.All(), 100*ms))
		}
		w.settle(claimants...)
	})
}

func TestFiveFourSplit(t *testing.T) {
	scenario(t, func(w *world) {
		a, b := w.sign("a.ark", nil), w.sign("a.ark", nil)
		first, second := w.submit(a, five, 0), w.submit(b, four, 0)
		w.pass(10 * ms)
		first.reveal(four, four, 0)
		second.reveal(five, five, 0)
		w.settle(first, second)
		if w.adversary.mood == silent && w.result.Counts["decided in round 1"] != 1 {
			w.violate("the resolution round did not settle it: %v", w.result.Counts)
		}
	})
}

func TestOwnerSignsTwice(t *testing.T) {
	scenario(t, func(w *world) {
		w.settle(w.submit(w.sign("a.ark", nil), w.size.All(), 0))
		claim := w.referee.newest("a.ark")
		w.submit(w.sign("a.ark", claim), five, 0)
		w.submit(w.sign("a.ark", claim), four, 0)
		w.pass(100 * ms)
		w.await(w.referee.outstanding)
		// The name is not stuck.
		w.settle(w.submit(w.sign("a.ark", w.referee.newest("a.ark")), w.size.All(), 0))
		if version := w.referee.newest("a.ark").Version; version != 3 {
			w.violate("the name is at version %d", version)
		}
	})
}

func TestClientDiesHavingReachedOneOperator(t *testing.T) {
	scenario(t, func(w *world) {
		claim := w.sign("a.ark", nil)
		w.submit(claim, 1, 0)
		w.pass(100 * ms)
		if w.await(w.referee.outstanding); w.referee.newest("a.ark") != claim {
			w.violate("the claim was not certified")
		}
	})
}

// A claimant goes by the book, and four of its five seats lie, the first among them. The liars, who are next door to every
// operator, make a rival the moment that they see the claim, and pass on its notice. They show it at once, or when its notice
// would have a lead if the name were still not out. They may also flag the name, to take the claim's own lead away.
func loneClaim(t *testing.T, patient, flagged bool) {
	rules := roster.DefaultRules()
	scenarioUnder(t, rules, func(w *world) {
		liar, name := &w.adversary, w.nameRankedFirstBy(1)
		w.pass(time.Second) // until every seat has heard that the others are live, it refuses notices
		claim := w.sign(name, nil)
		claimant := w.send(claim, liars|w.anyone().alone(), 1)
		w.pass(rules.Wait())
		if liar.mood == silent {
			liar.mood = scripted
		}
		rival := w.sign(name, nil)
		m := &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(rival.Notice())}}
		if flagged {
			m.Flags = []wire.Flag{wire.FlagOf(claim)}
		}
		for _, o := range w.operators {
			liar.whisper(o, 0, m)
		}
		if patient {
			w.pass(rules.Lead())
		}
		w.submit(rival, w.size.All(), 0)
		liar.voteFirst(rival, 1, 0)
		w.settle(claimant)
		if claimant.winner != claim.Digest() {
			w.violate("the liars took the name")
		}
	})
}

func TestAttackOnALoneClaim(t *testing.T)           { loneClaim(t, false, false) }
func TestAttackOnALoneClaimAfterALead(t *testing.T) { loneClaim(t, true, false) }
func TestAttackOnALoneClaimWithAFlag(t *testing.T)  { loneClaim(t, false, true) }

// The first seat lies. It has had its lane shut at every operator but the only honest backup, to which it shows its bundle,
// with four votes. No count of votes could tell that seat that the others cannot read its own.
func TestAttackOnTheBackups(t *testing.T) {
	scenario(t, func(w *world) {
		liar, claim, backup := &w.adversary, w.sign("a.ark", nil), w.anyone()
		liar.mood = scripted
		forged := &wire.Bundle{Bundle: liar.bundle(1, 1, w.forge("b.ark", nil))}
		for _, o := range w.operators {
			if o != backup {
				liar.tell(o, 1, 0, forged)
			}
		}
		w.pass(100 * ms)
		claimant := w.send(claim, liars|backup.alone(), 1)
		liar.tell(backup, 1, 0, &wire.Bundle{Bundle: liar.bundle(1, 1, claim)})
		liar.chorus(backup, 0, cert.Entry{Kind: cert.Vote, Slot: claim.Slot(), Digest: claim.Digest()})
		w.pass(1500 * ms) // sooner than a stalled slot is repaired
		if claimant.winner.IsZero() {
			w.violate("the claimant has no certificate")
		}
	})
}

// A lying seat bundles valid claims as fast as it can. It gets little more than its budget into the ledger, and an honest
// seat's client is served meanwhile.
func TestAttackByFillingTheRegistry(t *testing.T) {
	const seconds = 10
	w := newWorld(1, 4, tight(0), nil)
	result := w.run(func() {
		liar := &w.adversary
		liar.mood = scripted
		w.boot(1 << 3)
		var claimant *client
		for i := range 20 * seconds {
			r := w.coin()
			for _, o := range w.operators {
				liar.slip(o, 0, r)
			}
			if i == 10*seconds {
				claimant = w.send(w.sign("a.ark", nil), setOf(0, 3), 0)
			}
			w.pass(50 * ms)
		}
		if claimant.winner.IsZero() {
			w.violate("the honest claim has no certificate")
		}
		w.await(w.referee.outstanding)
		rules := w.referee.roster().Rules
		if got, budget := w.result.Counts["decided in round 0"]*bulk, rules.ClaimBytes*(seconds+rules.BurstSeconds); got > budget*3/2 {
			w.violate("a seat with a budget of %d bytes added %d", budget, got)
		}
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	}
}

// An operator's count of slots is checked at every step of every run. This weighs all else that a flood could pile up.
func TestFloodsLeaveMemoryBounded(t *testing.T) {
	w := newWorld(1, 4, roomy(0), nil)
	liar := &w.adversary
	flood := func(batches int) uint64 {
		for range batches {
			liar.toAll(func(h *cert.Header) *cert.Batch {
				return liar.batch(h, liar.inventions(2000), liar.inventedRuns(100)...)
			})
			junk := make([]*record.Record, 32)
			for i := range junk {
				junk[i] = liar.junk()
			}
			m := &wire.Bundle{Bundle: cert.NewBundle(w.cast.genesis.ID(), w.cast.keys[0], 0, 1, 0, junk)}
			for _, o := range w.operators {
				liar.tell(o, 0, 0, m)
			}
			w.pass(50 * ms)
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	result := w.run(func() {
		w.adversary.mood = helpful
		w.boot(1)
		w.adversary.mood = hostile
		// A slot that cannot be decided, so that it stays to be flooded with rounds.
		w.network.blocked[1], w.network.blocked[2] = w.size.All(), w.size.All()
		w.network.cut(func(*link) bool { return true })
		w.adversary.plans[cert.Entry{Slot: record.Slot{Name: record.HashName("a.ark"), Version: 1}}] = plan{}
		stuck := w.submit(w.sign("a.ark", nil), w.size.All(), 0)
		if before, after := flood(100), flood(400); after > before+4<<20 {
			w.violate("800,000 more entries grew the heap from %d to %d bytes", before, after)
		}
		w.network.heal()
		w.adversary.mood = silent
		w.settle(stuck)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
