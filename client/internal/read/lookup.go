package read

import (
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Result is documented in package client.
type Result struct {
	Name     string
	Record   *record.Record
	Fresh    bool
	Vouchers roster.Set
	AsOf     time.Time

	ask    *cert.Ask
	answer *cert.Answer
	item   *cert.Item
}

// Proof returns the ask and a one-item answer.
func (r *Result) Proof() (*cert.Ask, *cert.Answer) {
	answer := *r.answer
	answer.Items = []cert.Item{*r.item}
	return r.ask, &answer
}

// Certified returns the record with what certifies it, or nil if there is no record.
func (r *Result) Certified() *cert.Certified { return r.answer.Certified(r.item) }

// Lookup returns a name's newest record, proven fresh, or else a *RefusedError within about five seconds.
func (rd *Reader) Lookup(ctx context.Context, name string) (*Result, error) {
	return rd.lookup(ctx, &lookup{name: name})
}

// LookupWithNonce is Lookup in an ask of its own, with a nonce that somebody else drew, so that the Proof convinces them.
func (rd *Reader) LookupWithNonce(ctx context.Context, name string, nonce [16]byte) (*Result, error) {
	return rd.lookup(ctx, &lookup{name: name, nonce: &nonce})
}

// Prove is LookupWithNonce for a result that is to be saved, in a cert.File for example.
func (rd *Reader) Prove(ctx context.Context, name string, nonce [16]byte) (*Result, *cert.Lookup, error) {
	result, err := conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*Result, error) {
		now, err := rd.Lookup(ctx, name)
		if err != nil {
			return nil, err
		}
		return rd.lookup(ctx, &lookup{name: name, nonce: &nonce, atLeast: now.item.Version()})
	})
	if err != nil {
		return nil, nil, err
	}
	_, answer := result.Proof()
	return result, &cert.Lookup{Name: result.Name, Nonce: nonce, Answer: answer}, nil
}

// LookupAsync is Lookup without the wait.
func (rd *Reader) LookupAsync(name string, deadline time.Time, done func(*Result, error)) {
	l := &lookup{name: name, deadline: deadline, done: done}
	r, err := rd.prepare(l)
	if err != nil {
		done(nil, err)
		return
	}
	r.begin(l)
}

func (rd *Reader) lookup(ctx context.Context, l *lookup) (*Result, error) {
	r, err := rd.prepare(l)
	if err != nil {
		return nil, err
	}
	return r.lookup(ctx, l)
}

// lookup begins a lookup that has its hash, and waits for it.
func (r *reads) lookup(ctx context.Context, l *lookup) (*Result, error) {
	return conn.PastSlowLookups(ctx, r.Pool, func(ctx context.Context) (*Result, error) {
		for {
			if result, err := r.try(ctx, new(*l)); err != errLookupTimeout || !r.AwaitNews(ctx) {
				return result, err
			}
		}
	})
}

func (r *reads) try(ctx context.Context, l *lookup) (*Result, error) {
	l.deadline, _ = ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, limits.LookupTimeout+async.OverdueAfter)
	defer cancel()
	refused := func(cause error) error { return fault.Unavailable(cause) }
	return async.Wait(ctx, refused, func(done func(*Result, error)) func(error) {
		l.done = done
		r.begin(l)
		return func(cause error) {
			r.locked(func(then *async.Callbacks) { r.fail(l, refused(cause), then) })
		}
	})
}

// prepare makes a lookup's name canonical and hashes it. It returns the shard to ask.
func (rd *Reader) prepare(l *lookup) (*reads, error) {
	name, err := record.Readable(l.name)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	l.name, l.hash = name, record.HashName(name)
	return rd.readsOf(l.hash), nil
}

// LookupPatiently repeats a lookup for as long as ctx lasts and trying again could be of use.
func (rd *Reader) LookupPatiently(ctx context.Context, name string) (*Result, error) {
	for attempt := 0; ; attempt++ {
		result, err := rd.Lookup(ctx, name)
		if fault.RetryAfter(err) == 0 {
			return result, err
		}
		inTime := rd.PauseAfter(ctx, attempt, err)
		if !inTime {
			return result, err
		}
	}
}
