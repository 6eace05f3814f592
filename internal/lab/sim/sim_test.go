package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds = flag.Uint64("seeds", 2000, "how many seeds to run")
	from  = flag.Uint64("from", 1, "the first of them")
	step  = flag.Uint64("step", 1, "from one to the next; with -from 50 -step 50, all have 13 seats")
	// -seed replays one run with its transcript. It is off by default because the other seeds then do not run; give it
	// for one that has failed, as journal/simulator.md shows.
	seed = flag.Uint64("seed", 0, "run only this seed, and print all that happens")

	maxFailures = flag.Uint64("failures", 10, "stop after this many seeds have failed")
)

var hardCases = []string{
	"certified by early endorsement", "certified by list of winners", "released names claimed", "stale answers offered", "thefts tried",
	"claims moved behind a release", "claims played again",
	"changes of view", "ends of epochs", "resumptions", "rejoinings", "backups", "repairs", "fetches of bundles",
	"wipes", "rollbacks", "files deleted", "disk failures", "changes of roster", "cases of evidence", "garbage from peers",
	"ambushes", "blackouts", "ledgers deleted", "operators coerced", "keys seated again", "snapshots offered as bait",
	"winners replayed", "fast-path updates replayed", "surveys forged", "disks examined", "statements examined", "checkpoints forged", "changes forged", "rescues forged", "deceived operators that came back",
	"forged checkpoints that the deceived have signed", "restarts with a grant", "orderly stops", "rejoins feigned", "keys that ran twice", "grants examined",
}

func TestSeeds(t *testing.T) {
	if *seed != 0 {
		if err := Run(*seed, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // The heap is small.
	count := *seeds
	if testing.Short() {
		count /= 10
	}
	var (
		next, failures atomic.Uint64
		workers        sync.WaitGroup
		mu             sync.Mutex
		counts         = map[string]int{}
		calms          []time.Duration
		slowest        = map[time.Duration]uint64{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failures.Load() < *maxFailures; i = next.Add(1) - 1 {
				result := Run(*from+i**step, nil)
				if result.Err != nil {
					failures.Add(1)
					t.Errorf("-seed %d (%d operators) %v", *from+i**step, result.Size, result.Err)
				}
				mu.Lock()
				for what, n := range result.Counts {
					counts[what] += n
				}
				calms = append(calms, result.Calm)
				slowest[result.Calm] = cmp.Or(slowest[result.Calm], *from+i**step)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.Sort(calms)
	worst := calms[len(calms)-1]
	t.Logf("%d seeds; the calm settled everything in: median %v, p99 %v, worst %v (seed %d)",
		len(calms), calms[len(calms)/2], calms[len(calms)*99/100], worst, slowest[worst])
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	// A simulator that has stopped reaching the hard cases would pass for ever.
	for _, what := range hardCases {
		if counts[what] == 0 && len(calms) >= 2000 {
			t.Errorf("no run had %s", what)
		}
	}
	// About one run in 1,000 ends early. A fault that had operators trust their disks too readily would end many more.
	if counts[outnumbered] > 4+len(calms)/250 {
		t.Errorf("%d runs were excused, since they had %s", counts[outnumbered], outnumbered)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if first, again := Run(seed, nil), Run(seed, nil); first.Err == nil && !reflect.DeepEqual(first, again) {
				t.Errorf("seed %d ran as %+v, and then as %+v", seed, first, again)
			}
		})
	}
}
