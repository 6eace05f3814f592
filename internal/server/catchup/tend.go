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

// checkSkipped checks the entries and then the pages that the start has skipped. Votes need the same disk as the pages, so it then rests for
// three quarters of the time.
func checkSkipped(ctx context.Context, l *ledger.Ledger) {
	for ctx.Err() == nil && l.Confirm() {
	}
	for began := time.Now(); l.CheckPages(); began = time.Now() {
		select {
		case <-time.After(3 * time.Since(began)):
		case <-ctx.Done():
			return
		}
	}
}
