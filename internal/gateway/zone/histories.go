package zone

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// maxStretches bounds each of the two generations of the cache of stretches, at about 30 MB.
	maxStretches = 1 << 18
	// maxFetches bounds the pages of history that are fetched at once. They take turns by the page, so a long history cannot hold up
	// the short ones.
	maxFetches = 64
	// fetchTimeout bounds the fetch of one page. The fetch may outlast the caller that began it, so that the next
	// caller starts further on.
	fetchTimeout = 10 * time.Second
	// pagesAhead is how many further pages a walk through a long history reads in parallel with the one that it needs.
	// maxAhead bounds those for all walks together.
	pagesAhead, maxAhead = 7, 16
)

// Histories decides whether $INCLUDE lines are in force. Anybody can claim a name that has been released, and would
// then be the manager of all the names that include it. So a line counts only if the included name has the line's
// version, and has had an owner in that and every later one. The name must also still have the tenure that the line is
// pinned to, since anybody could repeat a claim that a rescue has lost.
//
// To know that takes the name's history, so Histories caches what it has read. The cache is keyed by digests, each of
// which fixes all the versions before it, so nothing in it can go out of date. It is safe for concurrent use.
type Histories struct {
	source  Historian
	fetches singleflight.Group
	turns   *semaphore.Weighted
	ahead   *semaphore.Weighted

	mu           sync.RWMutex
	newer, older map[record.Digest]stretch // by the record at which each begins
}

// A stretch is a run of a name's versions, going backwards, that all have an owner. Its fields name the first version
// that is not in the run.
type stretch struct {
	version  uint64
	digest   record.Digest
	released bool // that version is known to be a release
}

// A Historian returns a page of a name's history, newest first, as a *client.Client does.
type Historian interface {
	Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error)
}

// NewHistories returns Histories that remember nothing yet.
func NewHistories(source Historian) *Histories {
	return &Histories{source: source, turns: semaphore.NewWeighted(maxFetches), ahead: semaphore.NewWeighted(maxAhead)}
}

// InForce reports whether a line counts, given the newest record of the name that it includes, which may be nil.
func (h *Histories) InForce(ctx context.Context, include Include, newest *record.Record) (bool, error) {
	for {
		inForce, unread := h.recall(include, newest)
		if unread.version == 0 {
			return inForce, nil
		}
		var err error
		isOwn := false
		fetch := func() (any, error) {
			isOwn = true
			return nil, h.fetch(ctx, include, unread)
		}
		select {
		case fetched := <-h.fetches.DoChan(string(unread.digest[:]), fetch):
			if isOwn { // Ignore the error of another caller's fetch, which may be due to that caller's own limits.
				err = fetched.Err
			}
		case <-ctx.Done():
			err = &client.RefusedError{Reason: fmt.Errorf("%w: %w", client.ErrUnavailable, ctx.Err())}
		}
		if err != nil {
			return false, fmt.Errorf("the history of the included name %s cannot be read: %w", include.Name, err)
		}
	}
}

// Known is InForce for a caller that must not wait. known is false if the answer would take reading more of the
// history.
func (h *Histories) Known(include Include, newest *record.Record) (inForce, known bool) {
	inForce, unread := h.recall(include, newest)
	return inForce, unread.version == 0
}

// recall judges a line by what is remembered. If that is not enough, it returns the newest version that has yet to be read.
func (h *Histories) recall(include Include, newest *record.Record) (inForce bool, unread stretch) {
	otherTenure := !include.Pin.IsZero() && include.Pin != newest.HeldUnder()
	if newest.Free() || newest.Version < include.Since || otherTenure {
		return false, stretch{}
	} else if newest.Version == include.Since {
		return true, stretch{}
	}
	start, ok := h.get(newest.Digest())
	if !ok {
		start = stretch{version: newest.Version - 1, digest: newest.Prev}
	}
	end := start
	for end.version >= include.Since && !end.released {
		further, ok := h.get(end.digest)
		if !ok {
			unread = end
			break
		}
		end = further
	}
	if end != start {
		h.put(newest.Digest(), end)
	}
	return end.version < include.Since, unread
}

// fetch reads one page of an included name's history, and perhaps some that will be needed after it.
func (h *Histories) fetch(ctx context.Context, include Include, from stretch) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
	defer cancel()
	if err := h.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.turns.Release(1)
	var reading sync.WaitGroup
	for n := uint64(1); n <= pagesAhead && from.version-include.Since >= n*wire.MaxHistory && h.ahead.TryAcquire(1); n++ {
		reading.Go(func() {
			defer h.ahead.Release(1)
			_ = h.readPage(forwarding.Unlinked(ctx), include.Name, stretch{version: from.version - n*wire.MaxHistory}) // A failure is harmless, since the walk reads any page that is missing.
		})
	}
	began := time.Now()
	err := h.readPage(ctx, include.Name, from)
	overdue := time.AfterFunc(pagesAhead*time.Since(began), cancel) // Give up once reading them one by one would have finished.
	defer overdue.Stop()
	reading.Wait()
	return err
}

// readPage reads one page of a name's history, and caches how far back its versions have an owner. A page that was read
// ahead may be forged. That is harmless, since it is cached under the digest of its own first record, which no true
// version leads to.
func (h *Histories) readPage(ctx context.Context, name string, from stretch) error {
	page, err := h.source.Versions(ctx, name, from.version, from.digest)
	if err != nil {
		return err
	} else if len(page) == 0 {
		return client.ErrUnavailable
	}
	from.digest = page[0].Digest()
	end := from
	for _, version := range page {
		if end.released = version.Released(); end.released {
			break
		}
		end = stretch{version: version.Version - 1, digest: version.Prev}
		if _, joins := h.get(end.digest); joins {
			break
		}
	}
	h.put(from.digest, end)
	return nil
}

func (h *Histories) get(from record.Digest) (stretch, bool) {
	h.mu.RLock()
	end, isNew := h.newer[from]
	isOld := false
	if !isNew {
		end, isOld = h.older[from]
	}
	h.mu.RUnlock()
	if isOld {
		h.put(from, end)
	}
	return end, isNew || isOld
}

func (h *Histories) put(from record.Digest, end stretch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.newer == nil || len(h.newer) >= maxStretches {
		h.newer, h.older = map[record.Digest]stretch{}, h.newer
	}
	h.newer[from] = end
}
