package zone

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

const (
	// maxStretches bounds each of a Reader's two generations of what it has learnt, at about 30 MB.
	maxStretches = 1 << 18
	// maxFetches bounds the pages of history that a Reader fetches at once. They take turns by the page, so a long history cannot hold up
	// the short ones.
	maxFetches = 64
	// fetchTimeout bounds one of those. It may outlast the caller that began it, so that the next caller starts further on.
	fetchTimeout = 10 * time.Second
)

// A Registry makes verified lookups. It is a *client.Client.
type Registry interface {
	Lookup(ctx context.Context, name string) (*client.Result, error)
}

// An Archive is a Registry that also has the names' histories. It is a *client.Client.
type Archive interface {
	Registry
	Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error)
}

// A Reader follows $INCLUDE lines. Anybody can claim a name that has been released, and would then be the manager of all that include it.
// So a line counts only if the included name has the line's version, and has had an owner in that and every later one.
//
// That takes the name's history, so a Reader remembers what it has read. It does so by digests, which fix all the versions before them, so
// nothing that it remembers can go out of date. It is safe for concurrent use.
type Reader struct {
	archive Archive
	fetches singleflight.Group
	turns   *semaphore.Weighted

	mu           sync.RWMutex
	newer, older map[record.Digest]stretch // by the record at which each begins
}

// A stretch is a run of a name's versions that all have an owner, going back. It is given by the first version that is not in it.
type stretch struct {
	version  uint64
	digest   record.Digest
	released bool // that version is known to be a release
}

// NewReader returns a Reader that remembers nothing yet.
func NewReader(archive Archive) *Reader {
	return &Reader{archive: archive, turns: semaphore.NewWeighted(maxFetches)}
}

// An Inclusion is what an $INCLUDE line leads to.
type Inclusion struct {
	Include
	Record  *record.Record // the included name's newest; nil if it has never been claimed
	InForce bool
}

// Data returns the text to give to Merge. It is nil if i is, or if the line is not in force.
func (i *Inclusion) Data() []byte {
	if i == nil || !i.InForce {
		return nil
	}
	return i.Record.Data
}

// Records returns the records that a version of a name serves, with those that it includes by a fresh lookup. If that fails it returns
// none, since the owner's records alone would deny hosts that exist.
func (r *Reader) Records(ctx context.Context, of *record.Record) (Records, error) {
	inclusion, err := r.Follow(ctx, of.Name, of.Data)
	if err != nil {
		return nil, err
	}
	records, _ := Merge(of.Name, of.Data, inclusion.Data())
	return records, nil
}

// Follow makes a fresh lookup of what a name's data includes. It returns nil if the data includes nothing.
func (r *Reader) Follow(ctx context.Context, name string, data []byte) (*Inclusion, error) {
	include, ok := IncludeOf(name, data)
	if !ok {
		return nil, nil
	}
	found, err := r.archive.Lookup(ctx, include.Name)
	if err != nil {
		return nil, fmt.Errorf("%s, which %s includes, cannot be read: %w", include.Name, name, err)
	}
	inForce, err := r.InForce(ctx, include, found.Record)
	if err != nil {
		return nil, err
	}
	return &Inclusion{include, found.Record, inForce}, nil
}

// InForce reports whether a line counts, given the newest record of the name that it includes, which may be nil.
func (r *Reader) InForce(ctx context.Context, include Include, newest *record.Record) (bool, error) {
	for {
		inForce, unread := r.recall(include, newest)
		if unread.version == 0 {
			return inForce, nil
		}
		var fetched singleflight.Result
		select {
		case fetched = <-r.fetches.DoChan(string(unread.digest[:]), func() (any, error) { return nil, r.fetch(ctx, include.Name, unread) }):
		case <-ctx.Done():
			fetched.Err = &client.RefusedError{Reason: fmt.Errorf("%w: %w", client.ErrUnavailable, ctx.Err())}
		}
		if fetched.Err != nil {
			return false, fmt.Errorf("the history of the included name %s cannot be read: %w", include.Name, fetched.Err)
		}
	}
}

// Known is InForce for a caller that must not wait. It knows the answer whenever that takes no more of the history.
func (r *Reader) Known(include Include, newest *record.Record) (inForce, known bool) {
	inForce, unread := r.recall(include, newest)
	return inForce, unread.version == 0
}

// recall judges a line by what is remembered. If that is not enough, it returns the newest version that has yet to be read.
func (r *Reader) recall(include Include, newest *record.Record) (inForce bool, unread stretch) {
	if newest.Free() || newest.Version < include.Since {
		return false, stretch{}
	} else if newest.Version == include.Since {
		return true, stretch{}
	}
	start, ok := r.get(newest.Digest())
	if !ok {
		start = stretch{version: newest.Version - 1, digest: newest.Prev}
	}
	end := start
	for end.version >= include.Since && !end.released {
		further, ok := r.get(end.digest)
		if !ok {
			unread = end
			break
		}
		end = further
	}
	if end != start {
		r.put(newest.Digest(), end)
	}
	return end.version < include.Since, unread
}

// fetch reads one page of a name's history, and remembers how far back it has an owner.
func (r *Reader) fetch(ctx context.Context, name string, from stretch) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
	defer cancel()
	if err := r.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.turns.Release(1)
	page, err := r.archive.Versions(ctx, name, from.version, from.digest)
	if err != nil {
		return err
	} else if len(page) == 0 {
		return client.ErrUnavailable
	}
	end := from
	for _, version := range page {
		if end.released = version.Released(); end.released {
			break
		}
		end = stretch{version: version.Version - 1, digest: version.Prev}
		if _, joins := r.get(end.digest); joins {
			break
		}
	}
	r.put(from.digest, end)
	return nil
}

func (r *Reader) get(from record.Digest) (stretch, bool) {
	r.mu.RLock()
	end, isNew := r.newer[from]
	isOld := false
	if !isNew {
		end, isOld = r.older[from]
	}
	r.mu.RUnlock()
	if isOld {
		r.put(from, end)
	}
	return end, isNew || isOld
}

func (r *Reader) put(from record.Digest, end stretch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) >= maxStretches {
		r.newer, r.older = map[record.Digest]stretch{}, r.newer
	}
	r.newer[from] = end
}
