package read

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"golang.org/x/sync/errgroup"
)

const (
	// branchesAtOnce is how many branches of a long list are taken from one server, which is about 200 kB.
	branchesAtOnce = 16
	// fetchesAtOnce is how many such requests are under way in a shard.
	fetchesAtOnce = 8
)

var errBehindHorizon = errors.New("the server's checkpoint may lack a saved claim")

// LookupPrivately is Lookup for a name that you may want to claim.
func (rd *Reader) LookupPrivately(ctx context.Context, name string) (*Result, error) {
	if absence, err := rd.proveAbsent(ctx, name); absence != nil || err != nil {
		return absence, err
	}
	return rd.Lookup(ctx, name)
}

// WasClaimed reports whether a name has ever been claimed.
func (rd *Reader) WasClaimed(ctx context.Context, name string) (bool, error) {
	absence, err := rd.proveAbsent(ctx, name)
	return absence == nil && err == nil, err
}

// proveAbsent returns the Result for a name that has never been claimed, and nil for any other.
func (rd *Reader) proveAbsent(ctx context.Context, name string) (*Result, error) {
	name, err := record.Readable(name)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	if name == record.RosterName { // Its first version is in the genesis file, and in no tree.
		return nil, nil
	}
	hash := record.HashName(name)
	r := rd.readsOf(hash)
	if r.sights.isClaimed(hash) {
		return nil, nil
	}
	absence, err := conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*Result, error) {
		// Any checkpoint can show that the name has been claimed, so most lookups need not wait for a fresh one.
		s, err := r.glance(ctx, hash)
		if err != nil || s.has(hash) {
			return nil, err
		}
		horizon, err := r.horizon(ctx)
		if err != nil {
			return nil, err
		}
		if !s.isSince(horizon.answer.Checkpoint.Number) {
			if s, err = r.since(ctx, hash, horizon.answer.Checkpoint); err != nil || s.has(hash) {
				return nil, err
			}
		}
		absence := s.absence(name)
		absence.Fresh, absence.Vouchers = true, horizon.Vouchers
		return absence, nil
	})
	if absence == nil && err == nil {
		rd.NoteClaimed(hash)
	}
	return absence, err
}

// absence returns the Result, which is not fresh, for a name that the branch lacks.
func (s *sight) absence(name string) *Result {
	hash := record.HashName(name)
	p := s.parts.of(hash)
	ask, item := &cert.Ask{Names: []record.NameHash{hash}}, &cert.Item{Path: p.Path(hash)}
	return &Result{Name: name, ask: ask, answer: &cert.Answer{Checkpoint: p.checkpoint}, item: item}
}

// Available reports for each name whether it can be claimed, or why that is not known.
func (rd *Reader) Available(ctx context.Context, names []string) (free []bool, errs []error) {
	records, errs := rd.LookupAllPrivately(ctx, names, 0)
	free = make([]bool, len(names))
	for i, r := range records {
		if errs[i] != nil || !r.Free() {
			continue
		}
		switch name, err := record.Canonical(names[i]); {
		case err != nil:
			errs[i] = &fault.RefusedError{Reason: err}
		case name != record.RosterName:
			free[i] = true
		}
	}
	return free, errs
}

// LookupAllPrivately is LookupAll, with the privacy of LookupPrivately.
func (rd *Reader) LookupAllPrivately(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error) {
	return rd.readList(ctx, names, func(ctx context.Context, hashes []record.NameHash) ([]*record.Record, []error) {
		return rd.lookupClaimed(ctx, hashes, patience, true)
	})
}

// LookupAllClaimed is LookupAll, but sends no hash of a name that has never been claimed.
func (rd *Reader) LookupAllClaimed(
	ctx context.Context, names []string, patience time.Duration,
) ([]*record.Record, []error) {
	return rd.readList(ctx, names, func(ctx context.Context, hashes []record.NameHash) ([]*record.Record, []error) {
		return rd.lookupClaimed(ctx, hashes, patience, false)
	})
}

// lookupClaimed looks up those of some names that are in the tree, perhaps each with its cover.
func (rd *Reader) lookupClaimed(
	ctx context.Context, hashes []record.NameHash, patience time.Duration, covered bool,
) ([]*record.Record, []error) {
	var shown []record.NameHash
	byShard, rosters := make([][]record.NameHash, len(rd.reads)), record.HashName(record.RosterName)
	for _, hash := range hashes {
		if shard := rd.ShardOf(hash).Number; hash == rosters {
			shown = append(shown, hash)
		} else {
			byShard[shard] = append(byShard[shard], hash)
		}
	}
	var shards sync.WaitGroup
	unread := make([]error, len(byShard))
	for shard, list := range byShard {
		if len(list) > 0 {
			shards.Go(func() { byShard[shard], unread[shard] = rd.reads[shard].seekAll(ctx, list, patience) })
		}
	}
	shards.Wait()
	shown = append(shown, slices.Concat(byShard...)...)
	slices.SortFunc(shown, compareHashes)
	shown = slices.Compact(shown)

	wanted := make(map[record.NameHash]bool, len(hashes))
	for _, hash := range hashes {
		wanted[hash] = true
	}
	if !covered {
		shown = slices.DeleteFunc(shown, func(hash record.NameHash) bool { return !wanted[hash] })
	}
	lookupAll := rd.lookupAll
	if slices.ContainsFunc(shown, func(hash record.NameHash) bool { return !wanted[hash] }) {
		lookupAll = rd.lookupCovers
	}
	found, failures := lookupAll(ctx, shown, patience, func(hash record.NameHash) bool { return wanted[hash] })
	records, errs := make([]*record.Record, len(hashes)), make([]error, len(hashes))
	for i, hash := range hashes {
		if j, ok := slices.BinarySearchFunc(shown, hash, compareHashes); ok {
			records[i], errs[i] = found[j], failures[j]
		} else {
			errs[i] = unread[rd.ShardOf(hash).Number]
		}
	}
	return records, errs
}

// seekAll sorts a list of hashes, and returns those whose names have ever been claimed, with their covers.
func (r *reads) seekAll(ctx context.Context, list []record.NameHash, patience time.Duration) ([]record.NameHash, error) {
	brief := ctx
	if patience > 0 {
		var cancel context.CancelFunc
		brief, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	horizon, err := r.horizon(brief)
	if err != nil {
		return nil, err
	}
	floor, depth := horizon.answer.Checkpoint.Number, crowd.Depth(horizon.answer.Checkpoint.Names)
	slices.SortFunc(list, compareHashes)
	var mu sync.Mutex
	shown := map[record.NameHash]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	for len(list) > 0 {
		var branches []crowd.Branch
		n := 0
		for ; n < len(list); n++ {
			if b := crowd.BranchOf(list[n], depth); n == 0 || b != branches[len(branches)-1] {
				if len(branches) == branchesAtOnce {
					break
				}
				branches = append(branches, b)
			}
		}
		some := list[:n]
		list = list[n:]
		group.Go(func() error {
			parts, err := r.branches(ctx, branches, floor)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, hash := range some {
				if shown[hash] || !parts.of(hash).Has(hash) {
					continue
				}
				for _, other := range parts.cover(crowd.BranchOf(hash, depth), hash) {
					shown[other] = true
				}
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.Collect(maps.Keys(shown)), err
}

// horizon looks up crowd.Horizon. The checkpoint of its answer has every name whose first claim was saved before the call.
func (r *reads) horizon(ctx context.Context) (*Result, error) {
	return r.lookup(ctx, &lookup{hash: crowd.Horizon(r.Number)})
}

// lately returns the number of a checkpoint that honest servers should have reached, judging by those that this Client
// has seen. Branches are asked for from there on. A liar could otherwise answer with the first checkpoint, which has no
// names, and during an outage no fresh lookup could show that up.
func (r *reads) lately() (number uint64) {
	const usualLag = 3
	r.locked(func(*async.Callbacks) {
		for _, s := range r.sources {
			if k := r.standing(s).checkpoint; k != nil && k.Number > usualLag {
				number = max(number, k.Number-usualLag)
			}
		}
	})
	return number
}

// A part is a subtree that has been verified.
type part struct {
	crowd.Subtree
	node       crowd.Branch
	checkpoint *cert.CertifiedCheckpoint
}

// parts together cover some branches.
type parts []part

// of returns the part that holds a hash, which must be in one of the branches.
func (ps parts) of(hash record.NameHash) *part {
	return &ps[slices.IndexFunc(ps, func(p part) bool { return p.node.Holds(hash) })]
}

// branches fetches the whole of some branches, as of checkpoints from floor on.
//
// It is not told which names are sought, and waits for every part. A server could otherwise find out which part has the
// name, by holding some back.
func (r *reads) branches(ctx context.Context, branches []crowd.Branch, floor uint64) (parts, error) {
	return fetchWhole(ctx, r, time.Duration(max(1, len(branches)))*stalledAfter, func(ctx context.Context, s *conn.Server) (parts, error) {
		return branchesAt(ctx, s, r.Verifier, branches, floor)
	})
}

func branchesAt(
	ctx context.Context, s *conn.Server, v *cert.Verifier, open []crowd.Branch, floor uint64,
) (all parts, _ error) {
	for len(open) > 0 {
		asked := open[:min(len(open), wire.MaxBranches)]
		some, err := subtreesAt(ctx, s, v, asked, floor)
		if err != nil {
			return nil, err
		}
		all, open = append(all, some...), slices.Clip(open[len(some):])
		for i, p := range some {
			open = append(open, asked[i].After(p.Depth())...)
		}
	}
	return all, nil
}

// subtreesAt returns the first part of each of the first branches. If there is no branch, it returns one part with a checkpoint alone.
func subtreesAt(
	ctx context.Context, s *conn.Server, v *cert.Verifier, asked []crowd.Branch, floor uint64,
) (ps parts, _ error) {
	m, err := conn.Exchange[*wire.Leaves](ctx, s, func(id uint64) wire.Message { return &wire.GetLeaves{ID: id, From: floor, Branches: asked} })
	if err != nil {
		return nil, err
	}
	if m.Checkpoint.Number < floor {
		return nil, errBehindHorizon
	}
	if err := s.Verify(ctx, func() error { return v.Checkpoint(m.Checkpoint, s.Shard.Number) }); err != nil {
		return nil, err
	}
	if len(asked) == 0 {
		return parts{{checkpoint: m.Checkpoint}}, nil
	}
	if len(m.Subtrees) == 0 || len(m.Subtrees) > len(asked) {
		return nil, fmt.Errorf("%w: %d subtrees for %d branches", cert.ErrInvalid, len(m.Subtrees), len(asked))
	}
	for i, subtree := range m.Subtrees {
		if err := subtree.Check(m.Checkpoint.Root, asked[i]); err != nil {
			return nil, err
		}
		ps = append(ps, part{subtree, crowd.BranchOf(asked[i].First, subtree.Depth()), m.Checkpoint})
	}
	return ps, nil
}
