package epp

import (
	"cmp"
	"context"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A lookup that hides its name fetches about 15 kB. If 2,000 sessions each made their own, the fetches would starve each other until many
// timed out. So a few workers make them, and each takes all that are waiting, which then share what is fetched.
const (
	privateWorkers = 4
	privateBatch   = 1024 // names
)

// A privateLookup is one command's names. Its worker fills in the rest, and then closes done.
type privateLookup struct {
	names   []string
	records []*record.Record
	err     error
	done    chan struct{}
}

// Lookup makes a fresh lookup. Unless the gateway knows that the name has been claimed it is kept from the servers, who could claim it,
// and the Result then comes without its proof.
func (s *Server) Lookup(ctx context.Context, name string) (*client.Result, error) {
	if known, err := fetch[struct{}](s.store, domains.of(name)); err != nil {
		return nil, err
	} else if known != nil {
		return s.cfg.Client.Lookup(ctx, name)
	}
	records, err := s.lookUpPrivately(ctx, []string{name})
	if err != nil {
		return nil, err
	}
	return &client.Result{Name: name, Record: records[0], Fresh: true}, nil
}

// lookUpPrivately returns each name's newest record, or nil. They are fresh, since a batch begins only after its names have joined it.
func (s *Server) lookUpPrivately(ctx context.Context, names []string) ([]*record.Record, error) {
	l := &privateLookup{names: names, done: make(chan struct{})}
	select {
	case s.private <- l:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-l.done:
		return l.records, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// workPrivately answers batches for as long as the server runs.
func (s *Server) workPrivately() {
	for {
		select {
		case first := <-s.private:
			s.answerPrivately(s.gather(first))
		case <-s.life.Done():
			return
		}
	}
}

// gather adds the lookups that are waiting already to a first one.
func (s *Server) gather(first *privateLookup) (batch []*privateLookup, names []string) {
	for l := first; ; {
		if batch, names = append(batch, l), append(names, l.names...); len(names) >= privateBatch {
			return batch, names
		}
		select {
		case l = <-s.private:
		default:
			return batch, names
		}
	}
}

func (s *Server) answerPrivately(batch []*privateLookup, names []string) {
	ctx, cancel := s.limit(s.life)
	defer cancel()
	records, errs := s.cfg.Client.LookupAllPrivately(ctx, names, s.cfg.Timeout)
	for _, l := range batch {
		n := len(l.names)
		l.records, l.err = records[:n], cmp.Or(errs[:n]...)
		records, errs = records[n:], errs[n:]
		close(l.done)
	}
}
