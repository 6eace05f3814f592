package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

var baseSeeds = flag.Uint64("base-seeds", 100, "how many seeds to run with bases")

const newcomerGo = "../store/ledger/newcomer.go"

// basing takes out, one at a time, the rules by which a newcomer begins from a base.
var basing = []mutation{
	{"taking a base on the word of liars", newcomerGo, "^TestANewcomerTakesNoBaseThatOnlyLiarsOffer$", []string{"size.Liars() + size.OneHonest()", "size.Liars()"}},
	{"taking a base while few hold the history", newcomerGo, "^TestOperatorsThatAreWipedInTurnLeaveTheHistoryWithEnough$", []string{"size.Liars() + size.OneHonest()", "2 * size.Liars()"}},
}

func TestSeedsWithBases(t *testing.T) {
	if t.Parallel(); *seed != 0 {
		if err := RunWithBases(*seed, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	count, counts := *baseSeeds, map[string]int{}
	if testing.Short() {
		count /= 5
	}
	var mu sync.Mutex
	t.Run("seed", func(t *testing.T) {
		for seed := *from; seed < *from+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				result := RunWithBases(seed, nil)
				if result.Err != nil {
					t.Errorf("%d operators %v", result.Size, result.Err)
				}
				mu.Lock()
				defer mu.Unlock()
				for what, n := range result.Counts {
					counts[what] += n
				}
			})
		}
	})
	for _, what := range []string{"bases made", "bases taken", "forged bases offered", "histories copied"} {
		if t.Logf("%10d %s", counts[what], what); counts[what] == 0 {
			t.Errorf("no run had %s", what)
		}
	}
}

func playWithBases(t *testing.T, script func(w *world)) {
	s := usual(13, followers)
	s.bases = true
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.makeHistory()
		script(w)
	})
}

// wipe empties an operator's disk, and waits until it takes part again.
func wipe(w *world, m *machine) {
	m.replaceData(faultfs.NewMemory())
	w.await(w.absent)
}

func honestMachines(w *world) (honest []*machine) {
	for seat := range w.honest().Seats() {
		honest = append(honest, w.at(seat))
	}
	return honest
}

func TestANewcomerVotesFromABaseBeforeItHasTheHistory(t *testing.T) {
	playWithBases(t, func(w *world) {
		w.historyWaits, w.liarsVouch = true, true
		newcomer := honestMachines(w)[1]
		wipe(w, newcomer)
		w.adversary.silence() // Nothing is certified without the newcomer from here on.
		for _, name := range names {
			w.save(w.sign(name, w.referee.newest[record.HashName(name)]))
		}
		newcomer.kill(0)
		w.claimed("after-a-restart.ark")
		if !newcomer.lacksHistory() {
			w.violate("%v has fetched the history before it voted", newcomer)
		}
		w.historyWaits = false
		w.await(w.historyMissing)
		w.settle()
	})
}

// misleads reports whether a ledger that took a forged base would reach a machine's checkpoint, and then make false pages.
func misleads(m *machine, forged forgedBase) bool {
	dupe := must(ledger.Open(faultfs.NewMemory(), m.verifier, m.shard))
	base := must(dupe.BeginBase(forged.Base))
	must(0, errors.Join(extend(base, base.Proof(), &wire.Pages{Pages: forged.pages}), base.Adopt()))
	must(0, ledgertest.Copy(dupe, m.ledger, m.ledger.Checkpoint()))
	var updates []*record.Record
	for _, name := range names {
		prev := m.referee.newest[record.HashName(name)]
		updates = append(updates, must(m.content(name, prev).Sign(m.cast.id, prev, m.cast.owners...)))
	}
	updates = ledgertest.Sorted(updates)
	return must(dupe.Prepare(updates)).Checkpoint != must(m.ledger.Prepare(updates)).Checkpoint
}

func TestANewcomerTakesNoBaseThatOnlyLiarsOffer(t *testing.T) {
	playWithBases(t, func(w *world) {
		m := honestMachines(w)[1]
		forged := forgeBase(m.ledger, m.ledger.Bases()[0])
		w.assume(misleads(m, forged))
		m.replaceData(faultfs.NewMemory())
		w.until(func() bool { return m.node != nil })
		offers := [][]wire.Base{{forged.Base}, {forged.Base, forged.Base}, {forged.Base}, {forged.Base}}
		if _, found := m.ledger.ChooseBase(offers); found {
			w.violate("%v chooses a forged base", m)
		}
	})
}

// The history comes to no newcomer here. Liars vouch for the true base, in the hope of being left with the only copies.
func TestOperatorsThatAreWipedInTurnLeaveTheHistoryWithEnough(t *testing.T) {
	playWithBases(t, func(w *world) {
		w.historyWaits, w.liarsVouch = true, true
		for _, m := range honestMachines(w) {
			wipe(w, m)
			w.pass(time.Second)
		}
		holders := 0
		for _, m := range honestMachines(w) {
			if !m.lacksHistory() {
				holders++
			}
		}
		if w.assume(holders < 9); holders < w.size.OneHonest() {
			w.violate("%d honest operators hold the history", holders)
		}
	})
}
