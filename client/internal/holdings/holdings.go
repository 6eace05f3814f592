// Package holdings finds the names that a key holds. Mirrors list them, and each is proven by a lookup.
package holdings

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// indexesAsked is how many mirrors of each shard NamesOf takes names from, so that one cannot hide a name. Names cost far less than
	// their proofs, and each is proven once.
	indexesAsked = 3
	// roundPages is how many pages are taken from a mirror before their names are proven.
	roundPages = 8
	// maxMisses is by how many a mirror's wrong names may outnumber its right ones, before it is given up. An honest
	// mirror is a few seconds behind, so it has some. Without a bound, a liar could keep a reader looking names up for
	// ever.
	maxMisses = 10_000
	// indexPatience is how long a mirror that is overloaded, or catching up, is asked again for one page.
	indexPatience = 3 * time.Second
)

// A Finder finds the names of keys.
type Finder struct{ reader *read.Reader }

// NewFinder returns a Finder that proves each name with a Reader.
func NewFinder(reader *read.Reader) *Finder { return &Finder{reader} }

// Listing is documented in package client.
type Listing struct {
	Signed    []*record.Record
	Given     []*record.Record
	MoreGiven bool
	Mirrors   int
}

// NamesOf finds the names whose owner includes a key, in the indexes of several mirrors, which learn the key.
func (fd *Finder) NamesOf(ctx context.Context, key record.PublicKey, maxGiven int) (*Listing, error) {
	return conn.UnderOneRoster(ctx, fd.reader.Pool, func(ctx context.Context) (*Listing, error) { return fd.namesOf(ctx, key, maxGiven) })
}

func (fd *Finder) namesOf(ctx context.Context, key record.PublicKey, maxGiven int) (*Listing, error) {
	s := &search{judge: fd.newJudge(key), listing: Listing{Mirrors: indexesAsked}}
	for _, sh := range fd.reader.Shards {
		s.indexes = append(s.indexes, indexes(sh))
	}
	var err error
	// A name moves from the mirror's list of given names to its list of signed names when the key signs for it. If that
	// happened between the readings of the two lists, the name would be missed, so the signed names are read a second
	// time. They are also read first, so that a flood of given names cannot use up the caller's time.
	for _, given := range []bool{false, true, false} {
		for _, sh := range fd.reader.Shards {
			err = cmp.Or(err, s.read(ctx, sh, given, maxGiven))
		}
	}
	for _, f := range s.findings {
		s.listing.add(f)
	}
	byName := func(a, b *record.Record) int { return strings.Compare(a.Name, b.Name) }
	slices.SortFunc(s.listing.Signed, byName)
	slices.SortFunc(s.listing.Given, byName)
	if len(s.listing.Given) > maxGiven {
		s.listing.Given, s.listing.MoreGiven = s.listing.Given[:max(0, maxGiven)], true
	}
	return &s.listing, err
}

// A search is one call of NamesOf.
type search struct {
	*judge
	listing Listing
	indexes [][]*conn.Server // by shard; each list is asked of the same mirrors, since they move a name at different times
	silent  []*conn.Server   // the mirrors that have failed, and are not waited for again
}

// read takes one of the key's two lists from the mirrors of a shard, and proves its names.
func (s *search) read(ctx context.Context, sh *conn.Shard, given bool, maxGiven int) error {
	untried := slices.DeleteFunc(slices.Clone(s.indexes[sh.Number]), func(m *conn.Server) bool { return slices.Contains(s.silent, m) })
	var open []*cursor
	whole, failure := 0, fault.ErrNoIndex
	for {
		for ; whole+len(open) < indexesAsked && len(untried) > 0; untried = untried[1:] {
			open = append(open, &cursor{mirror: untried[0], request: wire.GetNames{Key: s.key, Given: given}})
		}
		if len(open) == 0 {
			break
		}
		var fetching sync.WaitGroup
		for _, cur := range open {
			limit := roundPages * wire.MaxNames
			if given { // One more than is wanted shows whether there are more.
				limit = min(limit-1, max(0, maxGiven-cur.hits)) + 1
			}
			fetching.Go(func() { cur.fetch(ctx, limit) })
		}
		fetching.Wait()
		if err := s.prove(ctx, namesIn(open), !given); err != nil {
			return err
		}
		open = slices.DeleteFunc(open, func(cur *cursor) bool {
			s.score(cur)
			switch {
			case cur.err != nil:
				s.silent, failure = append(s.silent, cur.mirror), cur.blame(failure)
			case cur.ended || given && cur.hits > maxGiven:
				whole++
			default:
				return false
			}
			return true
		})
	}
	s.listing.Mirrors = min(s.listing.Mirrors, whole)
	if whole == 0 {
		return &fault.RefusedError{Reason: failure}
	}
	return nil
}

// blame returns the error to report when no index could be read. It is given the best error from the cursors that
// failed before this one.
func (cur *cursor) blame(known error) error {
	if cur.err == wire.NoIndex.Err() {
		return known
	}
	return fmt.Errorf("mirror %s: %w", cur.mirror.Addr, cur.err)
}

// score counts a mirror's last names for it or against it.
func (s *search) score(cur *cursor) {
	for _, name := range cur.names {
		if f := s.findings[name]; f.signed || f.record != nil && cur.request.Given {
			cur.hits++
		} else {
			cur.misses++
		}
	}
	if cur.misses > cur.hits+maxMisses {
		cur.err = fmt.Errorf("%w: it lists names that the key does not hold", cert.ErrInvalid)
	}
}

// indexes returns the mirrors to ask: those that the caller has named, and then the others, each in a random order.
func indexes(sh *conn.Shard) []*conn.Server {
	var named, spare []*conn.Server
	for _, i := range rand.Perm(len(sh.Mirrors())) {
		if m := sh.Mirrors()[i]; m.Spare {
			spare = append(spare, m)
		} else {
			named = append(named, m)
		}
	}
	all := append(named, spare...)
	return all[:min(len(all), limits.MaxMirrorsTried)]
}

// A cursor is a place in one list at one mirror.
type cursor struct {
	mirror       *conn.Server
	request      wire.GetNames
	names        []string // from the last fetch
	ended        bool
	err          error
	hits, misses int
}

// namesIn returns all that the cursors have just fetched, in order and once each.
func namesIn(cursors []*cursor) (names []string) {
	for _, cur := range cursors {
		names = append(names, cur.names...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// fetch takes up to limit further names.
func (cur *cursor) fetch(ctx context.Context, limit int) {
	for cur.names = nil; len(cur.names) < limit && !cur.ended && cur.err == nil; {
		cur.request.Limit = min(wire.MaxNames, limit-len(cur.names))
		var page []string
		page, cur.err = cur.page(ctx)
		cur.names, cur.ended = append(cur.names, page...), len(page) < cur.request.Limit
	}
}

// page fetches the next page. Its names must be well formed and in order, or a liar could send the same true ones for ever.
func (cur *cursor) page(ctx context.Context) ([]string, error) {
	sh := cur.mirror.Shard
	for began := time.Now(); ; {
		m, err := conn.Call[*wire.Names](ctx, cur.mirror, func(id uint64) wire.Message {
			request := cur.request
			request.ID = id
			return &request
		})
		if passing := err == wire.Overloaded.Err() || err == wire.NotReady.Err(); passing && time.Since(began) < indexPatience && sh.Sleep(ctx, limits.RetrySoon) == nil {
			continue
		}
		if err != nil {
			return nil, err
		}
		for i, name := range m.Names {
			if canonical, err := record.Readable(name); err != nil || canonical != name || name <= cur.request.After || i == cur.request.Limit {
				return nil, fmt.Errorf("%w: its list of names is malformed", cert.ErrInvalid)
			}
			cur.request.After = name
		}
		return m.Names, nil
	}
}

// PageOfNames is NamesOf for a caller that shows a few names at a time.
func (fd *Finder) PageOfNames(ctx context.Context, key record.PublicKey, given bool, after string, limit int) (_ *Listing, next string, _ error) {
	limit = max(1, min(limit, wire.MaxNames))
	var cursors []*cursor
	for _, sh := range fd.reader.Shards {
		cur, err := firstIndex(ctx, sh, wire.GetNames{Key: key, Given: given, After: after}, limit+1)
		if err != nil {
			return nil, "", err
		}
		cursors = append(cursors, cur)
	}
	names, j := namesIn(cursors), fd.newJudge(key)
	if len(names) > limit {
		names, next = names[:limit], names[limit-1]
	}
	if err := j.prove(ctx, names, !given); err != nil {
		return nil, "", err
	}
	listing := &Listing{Mirrors: 1}
	for _, name := range names {
		listing.add(j.findings[name])
	}
	return listing, next, nil
}

// firstIndex returns a cursor with the names of the first mirror that gives any answer.
func firstIndex(ctx context.Context, sh *conn.Shard, request wire.GetNames, limit int) (*cursor, error) {
	if len(request.After) > wire.MaxNameBytes {
		return nil, &fault.RefusedError{Reason: record.ErrBadName}
	}
	failure := fault.ErrNoIndex
	for _, m := range indexes(sh) {
		cur := &cursor{mirror: m, request: request}
		if cur.fetch(ctx, limit); cur.err == nil {
			return cur, nil
		}
		failure = cur.blame(failure)
	}
	return nil, &fault.RefusedError{Reason: failure}
}

func (l *Listing) add(f finding) {
	switch {
	case f.signed:
		l.Signed = append(l.Signed, f.record)
	case f.record != nil:
		l.Given = append(l.Given, f.record)
	}
}
