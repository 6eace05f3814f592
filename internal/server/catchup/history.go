package catchup

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	// historyEvery is how often KeepHistory looks for work, and historyRetry how long it rests after a failure.
	historyEvery, historyRetry = time.Second, time.Minute
	// historyStall is how long the copying of a segment may go without a page. The ledger may have given it up.
	historyStall = 5 * time.Minute
)

// KeepHistory does an operator's work on its old pages until ctx ends. It copies those that the ledger lacks, at no
// more than so many bytes a second, makes bases, and moves segments to the archive. No vote needs any of that, so a
// failure is only logged, and tried again.
func (f *Fetcher) KeepHistory(ctx context.Context, bytesPerSecond float64) {
	limit := rate.NewLimiter(rate.Inf, ledger.MaxRange)
	if bytesPerSecond > 0 {
		limit.SetLimit(rate.Limit(bytesPerSecond))
	}
	began := time.Now()
	rest := func(d time.Duration) error {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		began = time.Now()
		return ctx.Err()
	}
	pause := func() error { return rest(3 * time.Since(began)) } // Votes need the same disk and cores.
	maker := f.ledger.BaseMaker(ledger.LeastWaste, pause)
	jobs := []struct {
		done string
		do   func() (bool, error)
	}{
		{"copied a segment of the history", func() (bool, error) { return f.copyHistory(ctx, limit, pause) }},
		{"made a base", maker.Make},
		{"moved a segment to the archive", func() (bool, error) { return f.ledger.Archive(pause) }},
	}
	for wait := historyEvery; rest(wait) == nil; {
		worked, failed := false, false
		for _, job := range jobs {
			switch did, err := job.do(); {
			case ctx.Err() != nil, errors.Is(err, ledger.ErrStale):
			case err != nil:
				f.log.Warn("work on the ledger's history has failed, and will be tried again", "err", err)
				failed = true
			case did:
				_, lacking := f.ledger.Size()
				f.log.Info(job.done, "lacking", lacking)
				worked = true
			}
		}
		switch {
		case worked:
			wait = 0
		case failed:
			wait = historyRetry
		default:
			wait = historyEvery
		}
	}
}

func (f *Fetcher) copyHistory(ctx context.Context, limit *rate.Limiter, pause func() error) (bool, error) {
	return f.ledger.CopyHistory(func(proof *cert.Checkpoint, into ledger.Sink) error {
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		stall := time.AfterFunc(historyStall, giveUp)
		defer stall.Stop()
		paced := sink{into.Lacks, func(r ledger.Range) error {
			_ = limit.WaitN(ctx, r.Bytes()) // It fails only as ctx ends.
			stall.Reset(historyStall)
			return into.Extend(r)
		}}
		return f.inTurn(ctx, func() error { return f.downloadInto(ctx, proof, 0, paced) })
	}, pause)
}
