package epp

import (
	"context"
	"fmt"
	"sync"
)

// A refresh needs its name's turn. If many queries of one name each made their own, the last would wait for all the
// others' lookups, and time out. So the queries that are waiting at one moment share a refresh. It is fresh for each of
// them, since none joins it once it has begun.

// A sharedLook is one refresh. Its view and its error are set before done is closed.
type sharedLook struct {
	view *view
	err  error
	done chan struct{}
}

// looks holds, by name, the refreshes that still wait for their turns.
type looks struct {
	mu      sync.Mutex
	waiting map[string]*sharedLook
}

// look is refresh for a caller that will not write.
func (s *Server) look(ctx context.Context, name string) (*view, error) {
	l := s.joinLook(name)
	select {
	case <-l.done:
	case <-ctx.Done():
		if s.backlog.of(name) != nil {
			return nil, errEarlierWrite(name)
		}
		return nil, fmt.Errorf("%s cannot be read: %w", name, ctx.Err())
	}
	if l.err != nil {
		return nil, l.err
	}
	own := *l.view
	if own.domain != nil {
		own.domain = own.domain.clone()
	}
	return &own, nil
}

func (s *Server) joinLook(name string) *sharedLook {
	s.looks.mu.Lock()
	defer s.looks.mu.Unlock()
	if l := s.looks.waiting[name]; l != nil {
		return l
	}
	l := &sharedLook{done: make(chan struct{})}
	s.looks.waiting[name] = l
	s.tasks.Go(func() {
		defer close(l.done)
		turn, err := s.take(s.life, name)
		s.looks.mu.Lock()
		delete(s.looks.waiting, name)
		s.looks.mu.Unlock()
		if l.err = err; err != nil {
			return
		}
		defer turn.Close()
		ctx, cancel := s.limit(s.life)
		defer cancel()
		l.view, l.err = s.refresh(ctx, name)
	})
	return l
}
