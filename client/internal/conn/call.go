package conn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
)

// reply hands m to the call that waits for it, if there is one.
func (s *Server) reply(id uint64, m wire.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply, ok := s.calls[id]
	if ok {
		reply <- m
		delete(s.calls, id)
	}
	return ok
}

// Await connects to the server, unless it is connected or has only just failed.
func (s *Server) Await(ctx context.Context) error {
	for {
		if conn, _ := s.State(); conn != nil {
			return nil
		}
		underWay := s.Shard.Connector.Dial(s)
		if !underWay {
			_, err := s.State()
			return cmp.Or(err, fault.ErrClosed)
		}
		if err := s.Shard.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
}

// Call is Exchange for a small reply, with a wait of limits.CallTimeout. A request to every operator brings many such
// replies, which together can fill a slow link for longer. So the wait goes on for as long as they are arriving.
func Call[Reply wire.Message](ctx context.Context, s *Server, request func(id uint64) wire.Message) (Reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for s.Shard.Sleep(ctx, limits.CallTimeout) == nil {
			if !s.Shard.repliesAreArriving() {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	reply, err := Exchange[Reply](ctx, s, request)
	if errors.Is(err, context.Canceled) {
		err = fmt.Errorf("no reply: %w", context.Cause(ctx))
	}
	return reply, err
}

// repliesAreArriving reports whether more than f seats are in the middle of sending a message. At least one of those is
// honest, so liars cannot make it true by sending slowly.
func (sh *Shard) repliesAreArriving() bool {
	sending := 0
	for _, s := range sh.Operators {
		if slices.ContainsFunc(s.ways(), (*Server).IsSending) {
			sending++
		}
	}
	return sending >= sh.Verifier.Size().OneHonest()
}

// Exchange sends one request and waits for its one reply, which it does not verify.
//
// A connection to a machine that has lost its power looks sound until something is sent on it. So if the one that was there already
// is lost, the request goes once more, on a new one. No call changes anything at the server.
func Exchange[Reply wire.Message](ctx context.Context, s *Server, request func(id uint64) wire.Message) (Reply, error) {
	old, _ := s.State()
	reply, err := callOnce[Reply](ctx, s, request)
	if err == ErrHungUp && old != nil && s.Shard.Sleep(ctx, 2*firstRedial) == nil {
		return callOnce[Reply](ctx, s, request)
	}
	return reply, err
}

func callOnce[Reply wire.Message](ctx context.Context, s *Server, request func(id uint64) wire.Message) (none Reply, err error) {
	if err := s.Await(ctx); err != nil {
		return none, err
	}
	id, replies := s.Shard.NextID(), make(chan wire.Message, 1)
	s.mu.Lock()
	if s.conn == nil { // It has just been lost, and nobody would tell this call.
		s.mu.Unlock()
		return none, ErrHungUp
	}
	if s.calls == nil {
		s.calls = map[uint64]chan wire.Message{}
	}
	s.calls[id] = replies
	s.mu.Unlock()
	defer s.reply(id, nil)
	s.MarkUsed()
	s.Send(request(id))
	select {
	case <-ctx.Done():
		return none, fmt.Errorf("no reply: %w", ctx.Err())
	case m := <-replies:
		switch m := m.(type) {
		case Reply:
			return m, nil
		case *wire.Refusal:
			return none, m.Reason.Err()
		}
		return none, ErrHungUp
	}
}

// Verify runs check, and once more after fetching the newer rosters if it needs them.
func (s *Server) Verify(ctx context.Context, check func() error) error {
	if err := check(); !errors.Is(err, cert.ErrUnknownRoster) {
		return err
	}
	if err := s.FetchRosters(ctx); err != nil {
		return err
	}
	return check()
}

// FetchRosters asks the server for newer changes of roster. They have been followed when it returns.
func (s *Server) FetchRosters(ctx context.Context) error {
	_, err := Call[*wire.Rosters](ctx, s, func(id uint64) wire.Message { return s.Shard.Follower.Newer(id) })
	return err
}

// Poll puts one request to all of servers at once, and returns the results of those that succeed. Once enough have
// succeeded, it waits at most grace for the rest.
func Poll[T any](ctx context.Context, servers []*Server, enough int, grace time.Duration, request func(context.Context, *Server) (T, error)) (results []T, lastErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, s := range servers {
		calls.Go(func() {
			result, err := request(ctx, s)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				lastErr = err
				return
			}
			results = append(results, result)
			if len(results) == enough {
				time.AfterFunc(grace, cancel)
			}
		})
	}
	calls.Wait()
	return results, lastErr
}
