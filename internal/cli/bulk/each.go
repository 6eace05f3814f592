package bulk

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

const (
	// window is the most rows that are under way. If each takes a second, that is five times the rate that a server
	// takes from one address.
	window = 10_000
	// retryPause is the least wait before a row that has had no answer is tried again.
	retryPause = 250 * time.Millisecond
)

var errNotTried = exit.Errorf(exit.Unavailable, "the command ended before it came to this row")

func isUnanswered(err error) bool {
	return err != nil && (exit.Of(err) == exit.Unavailable || exit.Of(err) == exit.Unknown)
}

// stopsAll reports whether a row's error would be that of every other claim too.
func stopsAll(err error) bool { return exit.Of(err) == exit.Closed || exit.Of(err) == exit.Rationed }

// each runs do for many rows at once, and leaves its error in the row. A row with no answer is tried again for as long
// as others get theirs, so a file that is more than the servers take at once is only slower. Once no row has had an
// answer for --timeout, on a link that has drained, the rest are not tried.
func (a *App) each(ctx context.Context, v *cert.Verifier, doing string, rows []*row, do func(*row) error) {
	var next, done, lastAnswer atomic.Int64
	var givenUp atomic.Bool
	began := time.Now()
	defer a.showProgress(doing, &done, len(rows))()
	throttles := make([]*throttle, v.Shards()) // The rows of a shard that is down must not keep the others waiting.
	for shard := range throttles {
		throttles[shard] = newThrottle()
	}
	var workers sync.WaitGroup
	for range min(window, len(rows)) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(rows)); i = next.Add(1) - 1 {
				r := rows[i]
				link := throttles[record.HashName(r.name).Shard(len(throttles))]
				// Before a draw, skip the throttle. No claim is answered until then, and all must be in the first draw.
				link.enter(func() bool { return a.verb == owner.Claim && v.Roster().Rules.DrawWait(time.Now()) > 0 })
				for r.err = cmp.Or(r.err, errNotTried); ctx.Err() == nil && !givenUp.Load(); {
					if r.err = do(r); stopsAll(r.err) {
						givenUp.Store(true)
						break
					} else if !isUnanswered(r.err) {
						lastAnswer.Store(int64(time.Since(began)))
						done.Add(1)
						break
					}
					if time.Since(began)-time.Duration(lastAnswer.Load()) >= a.Timeout && time.Since(a.drainedAt) >= a.Timeout {
						givenUp.Store(true)
					} else if ctx.Err() == nil {
						time.Sleep(retryPause + rand.N(retryPause))
					}
				}
				link.leave()
			}
		})
	}
	workers.Wait()
}

// progressEvery is how often a step says how far it has come. One that is quicker says nothing.
const progressEvery = 2 * time.Second

func (a *App) showProgress(doing string, done *atomic.Int64, total int) (stop func()) {
	stopped := make(chan struct{})
	var shower sync.WaitGroup
	shower.Go(func() {
		for {
			select {
			case <-time.After(progressEvery):
				a.say("%s: %d of %d.", doing, done.Load(), total)
			case <-stopped:
				return
			}
		}
	})
	return func() { close(stopped); shower.Wait() }
}
