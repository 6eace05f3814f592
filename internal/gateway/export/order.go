package export

import (
	"context"
	"fmt"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/record"
)

// inOrder runs work on every core, and gives its results to use in the order of the inputs. Work gets only a few inputs ahead of use, so a
// slow reader of the zone does not fill the memory. The first error ends all of it.
func inOrder[In, Out any](ctx context.Context, inputs iter.Seq[In], work func(In) (Out, error), use func(Out) error) error {
	group, ctx := errgroup.WithContext(ctx)
	results := make(chan chan Out, runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(results)
		for input := range inputs {
			result := make(chan Out, 1)
			select {
			case results <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				out, err := work(input)
				if err == nil {
					result <- out
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		for result := range results {
			select {
			case out := <-result:
				if err := use(out); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

// A place is one page of one shard.
type place struct {
	shard int
	page  uint64
}

type direction bool

const forwards, backwards direction = false, true

// places yields the pages between two counts for each shard.
func places(from, to []uint64, d direction) iter.Seq[place] {
	return func(yield func(place) bool) {
		for shard := range to {
			for page := from[shard]; page < to[shard]; page++ {
				at := place{shard, page}
				if d == backwards {
					at.page = to[shard] - 1 - (page - from[shard])
				}
				if !yield(at) {
					return
				}
			}
		}
	}
}

func (x *Index) page(at place) ([]*record.Record, error) {
	records, err := x.shards[at.shard].Page(at.page)
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", at.shard, err)
	}
	return records, nil
}
