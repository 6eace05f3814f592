package catchup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	// repairTurn is how long the repair of one gap may keep the other gaps, and any Reach, waiting. A limit is needed
	// because no peer may have that gap's pages.
	repairTurn = 5 * time.Second
	// repairPause is how long Repair waits before it tries such a gap again.
	repairPause = 5 * time.Second
	// rebuildPatience is how long a server waits for a damaged page, if it cannot rebuild a damaged image without that.
	rebuildPatience = 20 * time.Second
)

// Repair mends the ledger's damaged pages as they are found, and returns it to its checkpoint if it was opened with damage. It also
// does what ledger.OpenToServe leaves to its caller. It returns nil when ctx ends, or an error if the disk fails.
func (f *Fetcher) Repair(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	f.ledger.AwaitRepairsToRebuild(func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, rebuildPatience) })
	workers.Go(func() { Tend(ctx, f.ledger) })
	workers.Go(func() { scrub(ctx, f.ledger) })
	workers.Go(func() { watchFiles(ctx, f.ledger) })
	for patience := borrowPatience; ctx.Err() == nil; {
		gaps, changed := f.ledger.Gaps()
		var again <-chan time.Time
		var refused error
		for _, gap := range slices.Concat(runsOf(gaps), gaps) { // Runs go first, for speed. Each gap then comes alone, in case one page that nobody has held its run up.
			switch err := f.fill(ctx, gap); {
			case ctx.Err() != nil:
				return nil
			case errors.Is(err, context.DeadlineExceeded):
				again = time.After(repairPause)
			case errors.Is(err, ledger.ErrArchive):
				refused, again = err, time.After(repairPause)
			case err != nil:
				return err
			}
		}
		if refused != nil {
			f.log.Warn("a damaged page cannot be mended, and will be tried again", "err", refused)
		}
		// If no page has come, every peer may have lost some hashes too, and be unable to prove any. A misplaced page
		// leaves no gap at all. In both cases, compare whole files.
		if f.ledger.Adrift() && (len(gaps) == 0 || f.ledger.Lacks(0) == gaps[0].First) {
			if err := f.borrow(ctx, patience); err != nil {
				return err
			}
			if patience = min(2*patience, longestBorrowing); !f.ledger.Adrift() {
				patience = borrowPatience
			}
			again = time.After(repairPause)
		}
		if err := f.ledger.Recover(); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
	return nil
}

// runsOf merges each run of two or more adjacent gaps into one, which then takes a few round trips and not one for each
// page.
func runsOf(gaps []ledger.Gap) (runs []ledger.Gap) {
	for first, i := 0, 1; i <= len(gaps); i++ {
		if i < len(gaps) && gaps[i].First == gaps[i-1].First+1 {
			continue
		}
		if i-first > 1 {
			runs = append(runs, ledger.Gap{First: gaps[first].First, Proof: gaps[i-1].Proof})
		}
		first = i
	}
	return runs
}

// FillGaps is one turn of Repair, for a caller that meets its peers only now and then. If none of them serves a page in time, the error
// is context.DeadlineExceeded.
func (f *Fetcher) FillGaps(ctx context.Context) error {
	if gaps, _ := f.ledger.Gaps(); len(gaps) == 0 || f.ledger.Checkpoint() == nil { // Reach mends a ledger that has no checkpoint.
		return nil
	}
	for f.ledger.Recheck(); ctx.Err() == nil && f.ledger.CheckPages(); { // A reader stops at the first damaged page of many.
	}
	for gaps, _ := f.ledger.Gaps(); len(gaps) > 0; gaps, _ = f.ledger.Gaps() {
		if err := cmp.Or(f.fill(ctx, gaps[0]), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fetcher) fill(ctx context.Context, gap ledger.Gap) error {
	if f.ledger.Lacks(gap.First) >= gap.Proof.Pages { // It has been filled with its run.
		return nil
	}
	return f.inTurn(ctx, func() error {
		// While this waited for its turn, a Reach may have filled the gap, or given up the checkpoint that it was in.
		if gaps, _ := f.ledger.Gaps(); !slices.ContainsFunc(gaps, func(g ledger.Gap) bool { return g.Proof == gap.Proof }) {
			return nil
		}
		f.log.Warn("fetching a page that is damaged or missing", "page", gap.First)
		ctx, cancel := context.WithTimeout(ctx, repairTurn)
		defer cancel()
		return f.download(ctx, &gap.Proof, func() uint64 {
			if page := f.ledger.Lacks(gap.First); page >= gap.First {
				return page
			}
			return gap.Proof.Pages // The ledger has given those pages up.
		})
	})
}
