package conn

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/transport"
)

// A chain of rosters or a page of history can take many seconds to cross a slow link. This file keeps the first from being given up,
// and lets spare copies of the second be stopped.

// listenEvery is how often a wait for a chain looks whether it is still arriving.
const listenEvery = 100 * time.Millisecond

type awaitsNewsKey struct{}

// AwaitingNews says whether AwaitNews may keep a caller waiting, unless ctx says so already. It may if nothing is said.
func AwaitingNews(ctx context.Context, may bool) context.Context {
	if ctx.Value(awaitsNewsKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, awaitsNewsKey{}, may)
}

// AwaitNews is called when a read has run out of time. On a new connection the changes of roster arrive ahead of any
// answer, and may be what held the read up. So AwaitNews waits while they are arriving, and reports whether the read is
// worth making again. Only a caller that has set a deadline is kept waiting.
func (p *Pool) AwaitNews(ctx context.Context) (waited bool) {
	_, isBounded := ctx.Deadline()
	for isBounded && ctx.Value(awaitsNewsKey{}) != false && slices.ContainsFunc(p.Shards, (*Shard).newsIsArriving) {
		if p.Sleep(ctx, listenEvery) != nil {
			return false
		}
		waited = true
	}
	return waited
}

// newsIsArriving reports whether more than f seats are in the middle of a connection's first message, which has the
// changes of roster. With a lower count, liars could delay a refusal by sending slowly.
func (sh *Shard) newsIsArriving() bool {
	isSending := func(s *Server) bool {
		shared, _ := s.State()
		kept := s.attempt.newsOnly.Load()
		return transport.IsFirstArriving(shared) || kept != nil && transport.IsFirstArriving(*kept)
	}
	sending := 0
	for _, s := range sh.Operators {
		if slices.ContainsFunc(s.ways(), isSending) {
			sending++
		}
	}
	return sending >= sh.Verifier.Size().OneHonest()
}

// follower returns the Follower for a connection to this server that is made only to ask for changes of roster.
func (s *Server) follower() follow.Follower {
	f := s.Shard.Follower
	f.Linger = s.linger
	return f
}

// linger keeps one such connection for each server while the changes arrive. The server is dialled again meanwhile, so a
// retired key that sends slowly hides nothing.
func (s *Server) linger(c transport.Conn, ended <-chan struct{}) bool {
	return s.attempt.newsOnly.CompareAndSwap(nil, &c) && s.Shard.Spawn(func() {
		for transport.IsFirstArriving(c) && !s.IsConnected() && s.Shard.Sleep(s.Shard.Ctx, listenEvery) == nil {
		}
		c.Close()
		<-ended
		s.attempt.newsOnly.Store(nil)
	})
}

// Arrived returns how many bytes have come of the message that is on its way in.
func (s *Server) Arrived() int64 {
	conn, _ := s.State()
	return transport.Arrived(conn)
}

// Dismiss stops the download of a reply that nobody waits for any more. The only way is to hang up, so Dismiss does
// nothing while another reply is awaited on the connection. The server does not count as having failed.
func (s *Server) Dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && len(s.calls) == 0 {
		s.idleTicks = maxIdleTicks
		s.conn.Close()
	}
}
