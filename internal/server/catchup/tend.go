package catchup

import (
	"context"
	"time"

	"github.com/ark-registry/ark/internal/store/ledger"
)

// Tend has the ledger write its images, and index a long catch-up as the pages come, until ctx ends. Repair does that too.
func Tend(ctx context.Context, l *ledger.Ledger) {
	for {
		select {
		case <-l.Chores():
			for ctx.Err() == nil && l.Tend() {
			}
		case <-ctx.Done():
			return
		}
	}
}

// scrubEvery is how often a server reads and checks all its pages. Otherwise a page that nobody asks for could go bad
// unnoticed at one server after another.
const scrubEvery = 24 * time.Hour

// scrub looks for damage in the ledger. It first checks the entries and pages that the start has skipped, and from then
// on reads every page at intervals. Votes need the same disk, so it rests for three quarters of the time.
func scrub(ctx context.Context, l *ledger.Ledger) {
	for ctx.Err() == nil && l.Confirm() {
	}
	for {
		began, rest := time.Now(), scrubEvery
		if l.CheckPages() {
			rest = 3 * time.Since(began)
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
		if rest == scrubEvery {
			l.Recheck()
		}
	}
}

// filesEvery is how often a server makes sure that all its files of pages are there. Until it misses one, it offers
// newcomers its base, which tells them that the history is safe here.
const filesEvery = time.Minute

// watchFiles looks for lost files until ctx ends. An archive may be slow, so it takes a hundredth of the time at most.
func watchFiles(ctx context.Context, l *ledger.Ledger) {
	for ctx.Err() == nil {
		began := time.Now()
		l.CheckFiles()
		select {
		case <-time.After(max(filesEvery, 100*time.Since(began))):
		case <-ctx.Done():
		}
	}
}
