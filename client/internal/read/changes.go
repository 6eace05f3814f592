package read

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Cursor is a place in the registry's ledger, as text that can be stored. It holds at every server. The empty one is the beginning.
type Cursor string

// A place is a Cursor's part for one shard.
type place struct {
	pages  uint64        // how many of the ledger's pages have been read
	root   record.Digest // the root of those pages
	roster uint64        // the version of the roster that vouched for them
	behind bool          // the ledger was known to have more
}

type places struct {
	registry record.Digest
	shards   []place
}

func (ps *places) Code(c *codec.Codec) {
	ps.registry.Code(c)
	codec.List(c, &ps.shards, roster.MaxShards, func(p *place, c *codec.Codec) {
		c.Uint64(&p.pages)
		p.root.Code(c)
		c.Uint64(&p.roster)
		c.Bool(&p.behind)
	})
}

func (ps *places) cursor() Cursor {
	return Cursor(base64.RawURLEncoding.EncodeToString(codec.Append(nil, ps)))
}

func (cur Cursor) decode(into *places) error {
	raw, err := base64.RawURLEncoding.DecodeString(string(cur))
	if err != nil {
		return err
	}
	return codec.Decode(raw, into)
}

// CaughtUp reports whether the Cursor was the end of the ledger when it was returned. In a busy registry every call of Changes brings
// records, so this is how to tell when to pause.
func (cur Cursor) CaughtUp() bool {
	var ps places
	return cur.decode(&ps) == nil && !slices.ContainsFunc(ps.shards, func(p place) bool { return p.behind })
}

// Earlier returns a Cursor that misses nothing which comes after either of two.
func (cur Cursor) Earlier(other Cursor) Cursor {
	var a, b places
	if cur.decode(&a) != nil || other.decode(&b) != nil || a.registry != b.registry || len(a.shards) != len(b.shards) {
		return ""
	}
	for i, p := range b.shards {
		if p.pages < a.shards[i].pages {
			a.shards[i] = p
		}
	}
	return a.cursor()
}

// CursorNow returns the end of the ledger.
func (rd *Reader) CursorNow(ctx context.Context) (Cursor, error) {
	_, now, err := rd.advance(ctx, "", func(r *reads, ctx context.Context, _ place) (step, error) {
		k, err := r.newestCheckpoint(ctx)
		if err != nil {
			return step{}, err
		}
		return step{to: place{pages: k.Pages, root: k.LogRoot, roster: trust.RosterOf(rd.Verifier, k)}}, nil
	})
	if err != nil {
		return "", err
	}
	return now, nil
}

// Changes returns the records that come next in the ledger, up to about a megabyte from each shard, and the Cursor after them.
func (rd *Reader) Changes(ctx context.Context, after Cursor) ([]*record.Record, Cursor, error) {
	return rd.advance(ctx, after, (*reads).changes)
}

// ChangesIn is Changes for one shard. The Cursor keeps its places in the others, which do not count for CaughtUp.
func (rd *Reader) ChangesIn(ctx context.Context, shard int, after Cursor) ([]*record.Record, Cursor, error) {
	if shard < 0 || shard >= len(rd.reads) {
		return nil, after, &fault.RefusedError{Reason: fmt.Errorf("the registry has no shard %d", shard)}
	}
	return rd.advance(ctx, after, func(r *reads, ctx context.Context, from place) (step, error) {
		if r == rd.reads[shard] {
			return r.changes(ctx, from)
		}
		from.behind = false
		return step{to: from}, nil
	})
}

// A step takes one shard's place forwards.
type step struct {
	to      place
	records []*record.Record
}

// advance takes a step in every shard, or else in none.
func (rd *Reader) advance(ctx context.Context, from Cursor, take func(*reads, context.Context, place) (step, error)) (records []*record.Record, _ Cursor, _ error) {
	ps := places{rd.Verifier.ID(), make([]place, len(rd.reads))}
	if from != "" {
		if from.decode(&ps) != nil || ps.registry != rd.Verifier.ID() || len(ps.shards) != len(rd.reads) {
			return nil, from, &fault.RefusedError{Reason: fault.ErrCursorLost}
		}
	}
	steps, err := conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) ([]step, error) {
		steps, errs := make([]step, len(rd.reads)), make([]error, len(rd.reads))
		var shards sync.WaitGroup
		for i, r := range rd.reads {
			shards.Go(func() { steps[i], errs[i] = take(r, ctx, ps.shards[i]) })
		}
		shards.Wait()
		return steps, cmp.Or(errs...)
	})
	if err != nil {
		return nil, from, err
	}
	for i, s := range steps {
		ps.shards[i] = s.to
		for _, r := range s.records {
			records = append(records, detached(r))
		}
	}
	return records, ps.cursor(), nil
}

func (r *reads) changes(ctx context.Context, from place) (step, error) {
	k, err := r.newestCheckpoint(ctx)
	if err != nil {
		return step{}, err
	}
	under, lost := trust.RosterOf(r.Verifier, k), &fault.RefusedError{Reason: fmt.Errorf("%w: shard %d has other pages", fault.ErrCursorLost, r.Number)}
	switch {
	// A checkpoint with fewer pages than the cursor is normal under the same roster: the cursor's server may have been
	// a moment ahead. Under a later roster it means that pages were given up.
	case k.Pages < from.pages && under > from.roster, k.Pages == from.pages && k.LogRoot != from.root:
		return step{}, lost
	case k.Pages <= from.pages:
		from.behind = false
		return step{to: from}, nil
	}
	read, err := fetchWhole(ctx, r, defaultTime, func(ctx context.Context, s *conn.Server) (ledger.Stretch, error) {
		m, err := conn.Exchange[*wire.Pages](ctx, s, func(id uint64) wire.Message {
			return &wire.GetPages{ID: id, First: from.pages, Count: k.Pages - from.pages, Size: k.Pages}
		})
		if err != nil {
			return ledger.Stretch{}, err
		}
		return ledger.ReadPages(&k.Checkpoint, from.pages, m)
	})
	if err != nil {
		return step{}, err
	}
	if read.Before != from.root {
		return step{}, lost
	}
	return step{place{read.End, read.After, under, read.End < k.Pages}, read.Records}, nil
}
