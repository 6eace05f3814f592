package read

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

const (
	// datesTimeout bounds Dates. It is short, since the dates only add to an answer that is complete without them.
	datesTimeout = 4 * time.Second
	// datedTogether is how many pages a server is asked for at once. It queues no more than 16 for a connection.
	datedTogether = 8
)

// Dates is documented in package client.
type Dates struct {
	Claimed time.Time
	Changed time.Time
}

// Dates returns when a version was saved, and when the claim that it goes back to was.
func (rd *Reader) Dates(ctx context.Context, of record.Slot) (Dates, error) {
	ctx, cancel := context.WithTimeout(ctx, datesTimeout)
	defer cancel()
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (Dates, error) { return rd.dates(ctx, of) })
}

func (rd *Reader) dates(ctx context.Context, of record.Slot) (dates Dates, _ error) {
	c, err := rd.calendarOf(ctx, of.Name)
	top := min(of.Version, c.filed)
	// The version itself may be too new for the checkpoint. But one in between could be a release, or a new claim.
	if err != nil || top == 0 || top+1 < of.Version {
		return Dates{}, err
	}
	dated, err := c.prove(ctx, top, 1)
	if err != nil {
		return Dates{}, err
	}
	newest := dated[0]
	if top < of.Version && newest.Released() {
		return Dates{}, nil
	}
	claim, err := rd.claimOf(ctx, newest.Record)
	if err != nil {
		return Dates{}, err
	}
	if top == of.Version && claim != top {
		dates.Changed = newest.at
	}
	if claim == 0 {
		return dates, nil
	}
	if claim != top {
		if dated, err = c.prove(ctx, claim, 1); err != nil {
			return dates, err
		}
	}
	dates.Claimed = dated[0].at
	return dates, nil
}

// claimOf returns the version of the claim that a certified record goes back to, or 0 if that is too far back. An owner
// can make a history as long as it likes, and a gateway dates any name that a stranger picks.
func (rd *Reader) claimOf(ctx context.Context, r *record.Record) (uint64, error) {
	if r.Name == record.RosterName { // Its first version is in no ledger.
		return 0, nil
	}
	newest := r.Version
	for w := BeginWalk(ctx); r.Version > 1; {
		if newest-r.Version >= wire.MaxHistory {
			return 0, nil
		}
		older, err := rd.Page(ctx, w, record.Slot{Name: r.Slot().Name, Version: r.Version - 1}, r.Prev)
		if err != nil {
			return 0, err
		}
		for _, r = range older {
			if r.Released() {
				return r.Version + 1, nil
			}
		}
	}
	return 1, nil
}

// VersionDates returns the dates of so many versions, from one downwards. With an error it returns those that it has.
func (rd *Reader) VersionDates(ctx context.Context, from record.Slot, count int) (map[uint64]time.Time, error) {
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (map[uint64]time.Time, error) {
		all, below := map[uint64]time.Time{}, from.Version-min(from.Version, uint64(max(0, count)))
		c, err := rd.calendarOf(ctx, from.Name)
		if from.Name == record.HashName(record.RosterName) {
			below = max(below, 1) // The first roster is in no ledger.
		}
		for next := min(from.Version, c.filed); next > below && err == nil; {
			var dated []datedRecord
			dated, err = c.prove(ctx, next, int(min(next-below, datedTogether)))
			for _, r := range dated {
				if !r.at.IsZero() {
					all[r.Version] = r.at
				}
			}
			next -= uint64(len(dated))
		}
		return all, err
	})
}

// A calendar dates one name's versions by the pages of one fresh checkpoint.
type calendar struct {
	reads      *reads
	name       record.NameHash
	checkpoint *cert.Checkpoint
	certified  *cert.CertifiedCheckpoint
	path       cert.Path
	filed      uint64 // the newest version that the checkpoint has, so no server can deny one
}

type datedRecord struct {
	*record.Record
	at time.Time // zero if its page has no date

	page  uint64
	reply *wire.Pages // with that page
}

func (rd *Reader) calendarOf(ctx context.Context, name record.NameHash) (calendar, error) {
	c := calendar{reads: rd.readsOf(name), name: name}
	result, err := c.reads.lookup(ctx, &lookup{hash: name})
	if err != nil {
		return c, err
	}
	c.certified, c.checkpoint, c.path = result.answer.Checkpoint, &result.answer.Checkpoint.Checkpoint, result.item.Path
	if leaf := result.item.Path.End; leaf != nil && leaf.Slot.Name == name {
		c.filed = leaf.Slot.Version
	}
	return c, nil
}

// prove returns the dates of count versions that the checkpoint has, from newest downwards.
func (c calendar) prove(ctx context.Context, newest uint64, count int) ([]datedRecord, error) {
	return fetchWhole(ctx, c.reads, stalledAfter, func(ctx context.Context, s *conn.Server) ([]datedRecord, error) {
		m, err := conn.Exchange[*wire.Dates](ctx, s, func(id uint64) wire.Message {
			return &wire.GetDates{ID: id, Slot: record.Slot{Name: c.name, Version: newest}, Count: count}
		})
		if err != nil {
			return nil, err
		}
		newestFirst := func(a, b uint64) int { return cmp.Compare(b, a) }
		if len(m.Pages) != count || !slices.IsSortedFunc(m.Pages, newestFirst) {
			return nil, fmt.Errorf("the server does not give the pages of %d versions, in order", count)
		}
		dated := make([]datedRecord, count)
		var proving errgroup.Group
		for _, page := range slices.Compact(slices.Clone(m.Pages)) { // A page may hold several versions.
			first := slices.Index(m.Pages, page)
			proving.Go(func() error {
				reply, err := c.fetchPage(ctx, s, page)
				for i := first; i < count && m.Pages[i] == page && err == nil; i++ {
					slot := record.Slot{Name: c.name, Version: newest - uint64(i)}
					dated[i].page, dated[i].reply = page, reply
					dated[i].Record, dated[i].at, err = ledger.ReadDate(c.checkpoint, page, reply, slot)
				}
				return err
			})
		}
		return dated, proving.Wait()
	})
}

func (c calendar) fetchPage(ctx context.Context, s *conn.Server, page uint64) (*wire.Pages, error) {
	reply, err := conn.Exchange[*wire.Pages](ctx, s, func(id uint64) wire.Message {
		return &wire.GetPages{ID: id, First: page, Count: 1, Size: c.checkpoint.Pages}
	})
	if err == nil && len(reply.Pages) != 1 { // More pages would verify too, but by a proof of another shape.
		return nil, fmt.Errorf("%w: %d pages in place of one", cert.ErrInvalid, len(reply.Pages))
	}
	return reply, err
}
