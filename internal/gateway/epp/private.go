package epp

import (
	"cmp"
	"context"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A lookup that hides its name fetches about 15 kB. If 2,000 sessions each made their own, the fetches would starve
// each other until many timed out. So a few workers make them, each taking all the names that are waiting as one batch.
// Each shard has workers of its own, since a batch lasts as long as its slowest name.
const (
	privateWorkers = 4
	privateBatch   = 1024 // names
)

// A privateLookup is one command's names in one shard. Its worker fills in the rest, and then closes done.
type privateLookup struct {
	names   []string
	places  []int // of the names, among all of the command's
	records []*record.Record
	err     error
	done    chan struct{}
}

// Lookup makes a fresh lookup. Unless the gateway knows that the name has been claimed, it hides the name from the
// servers, who could claim it first. The Result then comes without its proof.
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
	lookups := map[*shard]*privateLookup{}
	for i, name := range names {
		sh := s.shardOf(name)
		l := cmp.Or(lookups[sh], &privateLookup{done: make(chan struct{})})
		l.names, l.places, lookups[sh] = append(l.names, name), append(l.places, i), l
	}
	for sh, l := range lookups {
		select {
		case sh.private <- l:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	records := make([]*record.Record, len(names))
	for _, l := range lookups {
		select {
		case <-l.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if l.err != nil {
			return nil, l.err
		}
		for i, place := range l.places {
			records[place] = l.records[i]
		}
	}
	return records, nil
}

// workPrivately answers a shard's batches for as long as the server runs.
func (s *Server) workPrivately(sh *shard) {
	for {
		select {
		case first := <-sh.private:
			s.answerPrivately(sh.gather(first))
		case <-s.life.Done():
			return
		}
	}
}

// gather adds the lookups that are waiting already to a first one.
func (sh *shard) gather(first *privateLookup) (batch []*privateLookup, names []string) {
	for l := first; ; {
		if batch, names = append(batch, l), append(names, l.names...); len(names) >= privateBatch {
			return batch, names
		}
		select {
		case l = <-sh.private:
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
