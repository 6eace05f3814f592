package sim

import (
	"runtime"
	"testing"

	"github.com/ark-registry/ark/cert"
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
func scenario(t *testing.T, script func(w *world)) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(seed, 13, nil)
		result := w.run(func() {
			w.network.latency, w.adversary.mood = 60*ms, helpful
			w.boot(liars)
			w.adversary.mood, w.adversary.twoFaced = []mood{silent, hostile}[seed%2], seed%4 == 1
			script(w)
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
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
		first.send(four, 0)
		second.send(five, 0)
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

func TestFirstClaimWins(t *testing.T) {
	scenario(t, func(w *world) {
		claim := w.sign("a.ark", nil)
		first := w.submit(claim, w.size.All(), 0)
		w.pass(ms)
		for range 8 {
			w.adversary.frontRun(claim, nil)
		}
		if w.settle(first); first.winner != claim.Digest() {
			w.violate("the liars took the name")
		}
	})
}

// An operator's count of slots is checked at every step of every run. This weighs all else that a flood could pile up.
func TestFloodsLeaveMemoryBounded(t *testing.T) {
	w := newWorld(1, 4, nil)
	flood := func(batches int) uint64 {
		for range batches {
			w.adversary.toAll(func(h *cert.Header) *cert.Batch { return w.adversary.batch(h, w.adversary.inventions(2000)) })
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
