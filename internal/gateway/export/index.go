// Package export works the whole zone out from audited copies of the ledgers, for the zone's file and for its primary.
//
// The zone is never in memory. A Snapshot of it is a number of pages in each shard's log, and its names are read from those pages on every
// core. Only the names that take part in an $INCLUDE, or in a delegation into another .ark name, are indexed, since their records depend
// on each other.
package export

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// A Shard is an audited copy of one shard's log. It is an *audit.Follower.
type Shard interface {
	// Page returns the records of a page, oldest first.
	Page(page uint64) ([]*record.Record, error)
	// Select returns those of them whose encodings pass a test.
	Select(page uint64, test func(encoded []byte) bool) ([]*record.Record, error)
	// History returns some versions of a name, from one downwards.
	History(from record.Slot, limit int) ([]*record.Record, error)
	// Record returns a name's newest record in all of the copy's Pages, or nil.
	Record(name record.NameHash) (*record.Record, error)
	// Pages returns how many pages the copy has. After a download that has failed, some are not audited yet.
	Pages() uint64
}

// An Index records which names include which, as of every page that it has read. Only one goroutine may call Extend,
// and the other methods are safe to call meanwhile. An Index must be discarded once a shard has given up pages.
type Index struct {
	shards    []Shard
	histories *zone.Histories
	pages     []uint64 // by shard: how many have been read
	behind    []bool   // by shard: see Behind

	mu        sync.RWMutex
	timelines map[string]*timeline     // of each name that has ever referred to another, or been referred to
	hashes    map[record.NameHash]bool // of the same names
	included  []*timeline              // those that have been included
	targets   []*timeline              // those that have had another name's servers
}

// A timeline says which version of a name was the newest at each page, from the time at which it first took part in a reference.
type timeline struct {
	name       string
	shard      int
	steps      []step
	knownFrom  uint64                 // with fewer pages than this in its shard, the name may have had an earlier version than its first step's
	includers  map[*timeline]bool     // all the names that have ever included this one
	dependants map[*timeline]bool     // all the names that have ever had a name server in this one
	pinned     map[record.Tenure]bool // this name's tenures to which those name servers were pinned
}

type step struct {
	pages    uint64 // the version is the newest once the shard has so many
	version  uint64
	includes *timeline // nil if the version includes nothing
	since    uint64    // the version that its line names
	tenure   record.Tenure
	isTied   bool // the version has a pinned name server
}

// NewIndex returns an Index that has read no page yet.
func NewIndex[S Shard](shards []S) *Index {
	x := &Index{pages: make([]uint64, len(shards)), timelines: map[string]*timeline{}, hashes: map[record.NameHash]bool{}}
	for _, shard := range shards {
		x.shards = append(x.shards, shard)
	}
	x.histories = zone.NewHistories(x)
	return x
}

// Versions makes an Index a zone.Historian.
func (x *Index) Versions(_ context.Context, name string, version uint64, _ record.Digest) ([]*record.Record, error) {
	return x.history(name, version, 256)
}

func (x *Index) shardOf(name string) int { return record.HashName(name).Shard(len(x.shards)) }

// history returns at least one version.
func (x *Index) history(name string, version uint64, limit int) ([]*record.Record, error) {
	versions, err := x.shards[x.shardOf(name)].History(record.Slot{Name: record.HashName(name), Version: version}, limit)
	if err == nil && len(versions) == 0 {
		err = fmt.Errorf("the copy of the ledger has no version %d of %s", version, name)
	}
	return versions, err
}

func (x *Index) record(name string, version uint64) (*record.Record, error) {
	versions, err := x.history(name, version, 1)
	if err != nil {
		return nil, err
	}
	return versions[0], nil
}

// Extend reads each shard's log up to so many pages. The shards must not advance meanwhile. After an error the Index is of no more use.
func (x *Index) Extend(ctx context.Context, pages []uint64) error {
	// Two passes are needed. A name may be included from a later page than its own, or from another shard. So the first
	// pass finds the names, and the second their versions.
	var fresh []*timeline
	referring := map[string]sighting{} // by name, the last of its new versions that refers to another
	timelineOf := func(name string) *timeline {
		if x.timelines[name] == nil {
			x.timelines[name] = &timeline{name: name, shard: x.shardOf(name)}
			fresh, x.hashes[record.HashName(name)] = append(fresh, x.timelines[name]), true
		}
		return x.timelines[name]
	}
	mayRefer := func(encoded []byte) bool { return zonetext.MayName(encoded, 2) } // The first ".ark" is in the record's own name.
	err := x.scan(ctx, pages, mayRefer, func(s sighting) {
		if len(x.shards) > 1 && (len(s.ties) > 0 || s.include.Name != "") {
			referring[s.name] = s
		}
		for _, tie := range s.ties {
			target := timelineOf(tie.Target)
			if target.dependants == nil {
				target.dependants, target.pinned = map[*timeline]bool{}, map[record.Tenure]bool{}
				x.targets = append(x.targets, target)
			}
			target.dependants[timelineOf(s.name)], target.pinned[tie.Tenure] = true, true
		}
		if s.include.Name == "" {
			return
		}
		included := timelineOf(s.include.Name)
		if included.includers == nil {
			included.includers, x.included = map[*timeline]bool{}, append(x.included, included)
		}
		included.includers[timelineOf(s.name)] = true
	})
	if err == nil && len(x.timelines) > 0 {
		err = x.scan(ctx, pages, x.hasTimeline, func(s sighting) {
			t := x.timelines[s.name]
			t.steps = append(t.steps, step{s.pages, s.version, x.timelines[s.include.Name], s.include.Since, s.tenure, len(s.ties) > 0})
		})
	}
	if err == nil {
		err = x.findStarts(ctx, fresh, pages)
	}
	x.pages = slices.Clone(pages)
	x.findBehind(referring)
	return err
}

func (x *Index) hasTimeline(encoded []byte) bool {
	slot, _ := record.SlotOf(encoded) // The audit has parsed it.
	return x.hashes[slot.Name]
}

// A sighting is what the Index needs of a record.
type sighting struct {
	name           string
	include        zone.Include
	version, pages uint64
	tenure         record.Tenure
	ties           []zonetext.Tie
}

// scan reads the pages that the Index has not read yet, and calls note for each wanted record, in order and under the
// lock.
func (x *Index) scan(ctx context.Context, pages []uint64, wanted func(encoded []byte) bool, note func(sighting)) error {
	return inOrder(ctx, places(x.pages, pages, forwards), func(at place) (found []sighting, _ error) {
		records, err := x.shards[at.shard].Select(at.page, wanted)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", at.shard, err)
		}
		for _, r := range records {
			include, _ := zone.IncludeOf(r.Name, r.Data)
			found = append(found, sighting{r.Name, include, r.Version, at.page + 1, r.HeldUnder(), zonetext.Ties(r, nil)})
		}
		return found, nil
	}, func(found []sighting) error {
		x.mu.Lock()
		defer x.mu.Unlock()
		for _, s := range found {
			note(s)
		}
		return nil
	})
}

// findStarts begins each new timeline with the version that its name had before the pages that have just been read.
func (x *Index) findStarts(ctx context.Context, fresh []*timeline, pages []uint64) error {
	starts, sought, reread := map[string]uint64{}, map[string]bool{}, make([]uint64, len(pages))
	for _, t := range fresh {
		switch shard := x.shards[t.shard]; {
		case len(t.steps) > 0:
			starts[t.name] = t.steps[0].version - 1
		case shard.Pages() != pages[t.shard]: // The copy's newest record may be in a later page, so only the earlier pages can tell.
			sought[t.name], reread[t.shard] = true, x.pages[t.shard]
		default:
			if r, err := shard.Record(record.HashName(t.name)); err != nil {
				return err
			} else if r != nil {
				starts[t.name] = r.Version
			}
		}
	}
	err := inOrder(ctx, places(make([]uint64, len(pages)), reread, forwards), x.page, func(records []*record.Record) error {
		for _, r := range records {
			if sought[r.Name] {
				starts[r.Name] = r.Version
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, t := range fresh {
		if starts[t.name] == 0 {
			continue
		}
		r, err := x.record(t.name, starts[t.name])
		if err != nil {
			return err
		}
		x.mu.Lock()
		t.steps, t.knownFrom = slices.Insert(t.steps, 0, step{version: r.Version, tenure: r.HeldUnder()}), x.pages[t.shard]
		x.mu.Unlock()
	}
	return nil
}

// at returns what a name was when the shards had so many pages. Its version is 0 if it had not been claimed. The caller has the lock.
func (t *timeline) at(pages []uint64) step {
	after, _ := slices.BinarySearchFunc(t.steps, pages[t.shard]+1, func(s step, pages uint64) int { return cmp.Compare(s.pages, pages) })
	if after == 0 {
		return step{}
	}
	return t.steps[after-1]
}

// A Snapshot is the zone at one time. The Index must have read its pages.
type Snapshot struct {
	Pages []uint64 // by shard
	// Held has the included names whose includers are given an earlier version than the newest, and that version. See Pacer.
	Held map[string]uint64
}

// lent returns the version of a name that its includers are given in a snapshot, which is an older one while the Pacer
// holds it back. The caller has the lock.
func (t *timeline) lent(s Snapshot) uint64 {
	return min(t.at(s.Pages).version, cmp.Or(s.Held[t.name], math.MaxUint64))
}

// given is like lent, for an includer whose $INCLUDE line names the version since. It never returns an older version
// than that, since a held version from before it may have had another owner.
func (t *timeline) given(s Snapshot, since uint64) uint64 {
	if since > t.at(s.Pages).version {
		return 0
	}
	return max(t.lent(s), since)
}

// includedBy returns the record that another includes in a snapshot, or nil.
func (x *Index) includedBy(ctx context.Context, r *record.Record, s Snapshot) (*record.Record, error) {
	include, ok := zone.IncludeIn(r)
	if !ok {
		return nil, nil
	}
	x.mu.RLock()
	t, version := x.timelines[include.Name], uint64(0)
	if t != nil {
		version = t.given(s, include.Since)
	}
	x.mu.RUnlock()
	if t == nil {
		return nil, fmt.Errorf("%s is in a page that has not been indexed", r.Name)
	} else if version == 0 {
		return nil, nil
	}
	included, err := x.record(include.Name, version)
	if err != nil {
		return nil, err
	}
	if inForce, err := x.histories.InForce(ctx, include, included); !inForce {
		return nil, err
	}
	return included, nil
}

// A ripple is a change of an included name between two snapshots, with the other names whose records it alters.
type ripple struct {
	name    string
	reaches []versioned // the names that include it, and have not changed themselves
}

type versioned struct {
	name    string
	version uint64
}

// ripples returns each change that may alter what other names serve.
func (x *Index) ripples(from, to Snapshot) (ripples []ripple) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, t := range x.included {
		if t.lent(from) == t.lent(to) && t.at(from.Pages) == t.at(to.Pages) {
			continue
		}
		r := ripple{name: t.name}
		for includer := range t.includers {
			if now := includer.at(to.Pages); now.includes == t && now == includer.at(from.Pages) && t.given(from, now.since) != t.given(to, now.since) {
				r.reaches = append(r.reaches, versioned{includer.name, now.version})
			}
		}
		ripples = append(ripples, r)
	}
	return ripples
}
