package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// LookupStale returns the newest authentic record that any reachable server has.
func (rd *Reader) LookupStale(ctx context.Context, name string) (*Result, error) {
	name, err := record.Readable(name)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	return rd.lookupStale(ctx, name, peek)
}

// A peeker asks one server what it has of a name. With cert.ErrRetired it may return a Result for the outgoing roster.
type peeker func(ctx context.Context, s *conn.Server, name string, old *outgoing) (*Result, error)

func (rd *Reader) lookupStale(ctx context.Context, name string, peek peeker) (*Result, error) {
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*Result, error) {
		return rd.newestPeeked(ctx, name, peek)
	})
}

func (rd *Reader) newestPeeked(ctx context.Context, name string, peek peeker) (*Result, error) {
	sh := rd.ShardOf(record.HashName(name))
	servers := slices.DeleteFunc(slices.Clone(sh.Servers), func(s *conn.Server) bool { return s.Spare })
	servers = append(servers, sh.BehindRelays()...) // Relays may be cut off from operators who are well, and need not say so.
	var results []*Result
	for began := time.Now(); ; {
		var catchingUp bool
		var err error
		results, catchingUp, err = peekAll(ctx, sh, servers, name, peek)
		if len(results) > 0 {
			break
		}
		if !catchingUp || time.Since(began) > limits.LookupTimeout || rd.Sleep(ctx, limits.RetrySoon) != nil {
			return nil, fault.Unavailable(err)
		}
	}
	return slices.MaxFunc(results, func(a, b *Result) int {
		return cmp.Or(cmp.Compare(a.item.Version(), b.item.Version()), cmp.Compare(a.answer.Checkpoint.Number, b.answer.Checkpoint.Number))
	}), nil
}

// A stale answer counts as old if its server has not known itself to be up to date for oldAfter. The other servers are
// then given oldGrace to send a better one.
const oldAfter, oldGrace = 10 * time.Second, 3 * time.Second

func (r *Result) recent() bool { return time.Since(r.AsOf) < oldAfter }

// peekAll asks every server once for its record of a name, and reports whether any is catching up. It does not stop at
// the first answer, which may well be from a mirror that is cut off. Any liar can say that its answer is recent, so the
// wait is cut short only when more operators have said so than can lie.
func peekAll(ctx context.Context, sh *conn.Shard, servers []*conn.Server, name string, peek peeker) (_ []*Result, catchingUp bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var notReady, retired atomic.Bool
	var mu sync.Mutex
	var recent roster.Set
	old := newOutgoing(sh)
	results, err := conn.Poll(ctx, servers, 1, oldGrace, func(ctx context.Context, s *conn.Server) (*Result, error) {
		isOperator := s.OnlyOperator()
		result, err := peek(ctx, s, name, old)
		switch {
		case err == wire.NotReady.Err():
			notReady.Store(true)
		case errors.Is(err, cert.ErrRetired):
			retired.Store(true)
			if isOperator() {
				old.add(s, result)
			}
		case err == nil && result.recent() && isOperator():
			mu.Lock()
			defer mu.Unlock()
			if recent = recent.With(s.Seat); recent.Len() >= s.Shard.Verifier.Size().OneHonest() {
				time.AfterFunc(limits.StragglerGrace, cancel)
			}
		}
		return result, err
	})
	if retired.Load() {
		// Any liar can show checkpoint 0, in which no name has been claimed. So such results are dropped, or one could
		// end up as the only answer.
		results = slices.DeleteFunc(results, func(r *Result) bool { return r.answer.Checkpoint.Number == 0 })
		if len(results) == 0 {
			results = old.agreed
		}
		return results, true, cert.ErrRetired
	}
	return results, notReady.Load(), err
}

func peek(ctx context.Context, s *conn.Server, name string, _ *outgoing) (*Result, error) {
	return peekAt(ctx, s, name, record.HashName(name))
}

func peekAt(ctx context.Context, s *conn.Server, name string, hash record.NameHash) (*Result, error) {
	ask := &cert.Ask{Names: []record.NameHash{hash}}
	m, err := conn.Call[*wire.Answer](ctx, s, func(id uint64) wire.Message { return &wire.Peek{ID: id, Name: hash} })
	if err != nil {
		return nil, err
	}
	if len(m.Items) != 1 {
		return nil, fmt.Errorf("%w: %d items for one name", cert.ErrInvalid, len(m.Items))
	}
	item := &m.Items[0]
	r := &Result{Name: name, Record: item.Record, AsOf: m.Age.Time(), ask: ask, answer: &m.Answer, item: item}
	return r, s.Verify(ctx, func() error { return r.authentic(s.Shard.Verifier) })
}

func (r *Result) authentic(v *cert.Verifier) error {
	reading, err := v.Answer(r.ask, r.answer)
	if err != nil {
		return err
	}
	return reading.Authentic(r.item)
}
