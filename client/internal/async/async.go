// Package async has what reads and writes share for calling their callers back.
package async

import (
	"context"
	"time"
)

// OverdueAfter is how long a call that is being given up may take to find out how it stands.
const OverdueAfter = 500 * time.Millisecond

// Wait turns an asynchronous call into a synchronous one. If ctx ends first, giveUp must see to it that done is called.
//
// Both begin and giveUp need a lock, and in a process that is short of processors its holder may not run for seconds. So the caller
// waits for neither beyond OverdueAfter. It then gets the error that overdue makes, which must be true whatever has become of the call.
func Wait[T any](ctx context.Context, overdue func(cause error) error, begin func(done func(T, error)) (giveUp func(error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results, ended := make(chan result, 1), make(chan struct{})
	go func() {
		giveUp := begin(func(value T, err error) {
			results <- result{value, err}
			close(ended)
		})
		select {
		case <-ended:
		case <-ctx.Done():
			giveUp(ctx.Err())
		}
	}()
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
	}
	select {
	case r := <-results:
		return r.value, r.err
	case <-time.After(OverdueAfter):
		var none T
		return none, overdue(ctx.Err())
	}
}

// Callbacks holds the calls to done functions, which have to wait until a lock is released.
type Callbacks []func()

// Add puts a call off until Run.
func (a *Callbacks) Add(f func()) { *a = append(*a, f) }

// Run makes the calls in order.
func (a *Callbacks) Run() {
	for _, f := range *a {
		f()
	}
}
