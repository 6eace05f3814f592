package export

import (
	"context"
	"fmt"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/record"
)

// readAhead bounds the inputs that calls of inOrder work on ahead of their readers, with a token for each but a call's
// first. The results wait in memory for a slow reader, and there may be hundreds of slow readers, so all calls share
// it. It has enough for both stages of two walks to use every core.
var readAhead = make(chan struct{}, 4*runtime.GOMAXPROCS(0))

// A job is one input's result, and where its token is to be given back.
type job[Out any] struct {
	result chan Out
	tokens chan struct{}
}

// inOrder runs work on every core, and gives its results to use in the order of the inputs. Work gets only a few inputs ahead of use, so a
// slow reader of the zone does not fill the memory. The first error ends all of it.
func inOrder[In, Out any](ctx context.Context, inputs iter.Seq[In], work func(In) (Out, error), use func(Out) error) error {
	group, ctx := errgroup.WithContext(ctx)
	jobs, own := make(chan job[Out], runtime.GOMAXPROCS(0)), make(chan struct{}, 1)
	group.Go(func() error {
		defer close(jobs)
		for input := range inputs {
			j := job[Out]{make(chan Out, 1), own}
			select {
			case own <- struct{}{}:
			case readAhead <- struct{}{}:
				j.tokens = readAhead
			case <-ctx.Done():
				return ctx.Err()
			}
			select {
			case jobs <- j:
			case <-ctx.Done():
				<-j.tokens
				return ctx.Err()
			}
			group.Go(func() error {
				out, err := work(input)
				if err == nil {
					j.result <- out
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		for j := range jobs {
			if err := j.finish(ctx, use); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	for j := range jobs {
		<-j.tokens
	}
	return err
}

func (j job[Out]) finish(ctx context.Context, use func(Out) error) error {
	defer func() { <-j.tokens }()
	select {
	case out := <-j.result:
		return use(out)
	case <-ctx.Done():
		return ctx.Err()
	}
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
