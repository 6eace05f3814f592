package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ErrCursorLost means that the ledger does not begin with what a Cursor has passed. A rescue has given some of that up, or retired keys
// had forged it, or the text is no cursor of this registry. Take CursorNow, and then look up again the names that matter.
var ErrCursorLost = errors.New("the cursor is no place in this registry's ledger")

// A Cursor is a place in the registry's ledger, as text that can be stored. It holds at every server. The empty one is the beginning.
type Cursor string

// A place is a Cursor's part for one shard.
type place struct {
	pages  uint64        // how many have been read
	root   record.Digest // of those
	roster uint64        // the version of the one that vouched for them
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

// CursorNow returns the end of the ledger. Every write that is made after the call comes after it, and so may an update that was saved in
// the last few seconds. To follow some names, take it first, and then look them up.
func (c *Client) CursorNow(ctx context.Context) (Cursor, error) {
	_, now, err := c.advance(ctx, "", func(sh *shard, ctx context.Context, _ place) (step, error) {
		horizon, err := sh.horizon(ctx)
		if err != nil {
			return step{}, err
		}
		k := horizon.answer.Checkpoint
		return step{to: place{pages: k.Pages, root: k.LogRoot, roster: trust.RosterOf(c.verifier, k)}}, nil
	})
	if err != nil {
		return "", err
	}
	return now, nil
}

// Changes returns the records that come next in the ledger, up to about a megabyte from each shard, and the Cursor after them. From one
// call to the next every version of every name comes once, and a name's versions come in order. They are proven against certified
// checkpoints, so no server can leave one out. No server learns which of them you care for, and the cost is the same for any number of
// names: about 250 bytes for each write in the registry.
//
// Changes does not wait for a write. If it returns no record, nine operators have said that their ledgers had no more when the call began.
// A saved update reaches those within a second or two, unless the operators are replacing their leader. With an error, it returns no
// record and the Cursor that it was given.
func (c *Client) Changes(ctx context.Context, after Cursor) ([]*record.Record, Cursor, error) {
	return c.advance(ctx, after, (*shard).changes)
}

// A step takes one shard's place forwards.
type step struct {
	to      place
	records []*record.Record
}

// advance takes a step in every shard, or else in none.
func (c *Client) advance(ctx context.Context, from Cursor, take func(*shard, context.Context, place) (step, error)) (records []*record.Record, _ Cursor, _ error) {
	ps := places{c.verifier.ID(), make([]place, len(c.shards))}
	if from != "" {
		if from.decode(&ps) != nil || ps.registry != c.verifier.ID() || len(ps.shards) != len(c.shards) {
			return nil, from, &RefusedError{Reason: ErrCursorLost}
		}
	}
	steps, errs := make([]step, len(c.shards)), make([]error, len(c.shards))
	var shards sync.WaitGroup
	for i, sh := range c.shards {
		shards.Go(func() {
			steps[i], errs[i] = underOneRoster(ctx, c, func(ctx context.Context) (step, error) { return take(sh, ctx, ps.shards[i]) })
		})
	}
	shards.Wait()
	for i, s := range steps {
		if errs[i] != nil {
			return nil, from, errs[i]
		}
		ps.shards[i] = s.to
		for _, r := range s.records {
			records = append(records, detached(r))
		}
	}
	return records, Cursor(base64.RawURLEncoding.EncodeToString(codec.Append(nil, &ps))), nil
}

func (sh *shard) changes(ctx context.Context, from place) (step, error) {
	horizon, err := sh.horizon(ctx)
	if err != nil {
		return step{}, err
	}
	k := horizon.answer.Checkpoint
	under, lost := trust.RosterOf(sh.verifier, k), &RefusedError{Reason: fmt.Errorf("%w: shard %d has other pages", ErrCursorLost, sh.number)}
	switch {
	// Another server may have been a moment ahead of this one. But a later roster has fewer pages only if some were given up.
	case k.Pages < from.pages && under > from.roster, k.Pages == from.pages && k.LogRoot != from.root:
		return step{}, lost
	case k.Pages <= from.pages:
		from.behind = false
		return step{to: from}, nil
	}
	read, err := fetchWhole(ctx, sh, defaultTime, func(ctx context.Context, s *server) (ledger.Stretch, error) {
		m, err := exchange[*wire.Pages](ctx, s, func(id uint64) wire.Message {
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
