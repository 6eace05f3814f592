package read

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
)

// A leaf does not show whether its record is a release, and a server that saw a released name looked up could claim it first. Any version
// but the first may be a release. So such a name is looked up together with all the others of its branch that may be: its cover.

const (
	// maxCover is twice the largest usual branch. Anyone can crowd a branch with names, and must not make its lookups endless.
	maxCover = 512
	// recentWithin is how old a checkpoint may be for a name at version 1 there to pass for unreleased.
	recentWithin = 10 * time.Second
)

// cover returns the hashes to look up for one that is among the leaves of a branch, in ascending order. Each of them has the same cover.
func (ps parts) cover(branch crowd.Branch, hash record.NameHash) []record.NameHash {
	var rewritten []record.NameHash
	for _, p := range ps {
		if !branch.Holds(p.node.First) && !p.node.Holds(branch.First) {
			continue
		}
		for _, leaf := range p.Leaves {
			if leaf.Slot.Version > 1 && branch.Holds(leaf.Slot.Name) {
				rewritten = append(rewritten, leaf.Slot.Name)
			}
		}
	}
	slices.SortFunc(rewritten, compareHashes)
	rewritten = slices.Compact(rewritten)
	i, found := slices.BinarySearchFunc(rewritten, hash, compareHashes)
	if !found {
		return []record.NameHash{hash}
	}
	first := i - i%maxCover
	return rewritten[first:min(first+maxCover, len(rewritten))]
}

func compareHashes(a, b record.NameHash) int { return bytes.Compare(a[:], b[:]) }

// areRecent goes by this machine's clock. A wrong clock costs a lookup or a released name's privacy, and never a right answer.
func (ps parts) areRecent() bool {
	return !slices.ContainsFunc(ps, func(p part) bool { return time.Since(time.UnixMilli(int64(p.checkpoint.Time))) > recentWithin })
}

// lookupAmong looks up a whole cover, and returns the Result for one name in it. It waits for them all, or a server could find the name
// by holding answers back.
func (r *reads) lookupAmong(ctx context.Context, name string, cover []record.NameHash) (*Result, error) {
	hash := record.HashName(name)
	if len(cover) == 1 {
		return r.lookup(ctx, &lookup{name: name, hash: hash})
	}
	var all sync.WaitGroup
	var result *Result
	var err error
	deadline, _ := ctx.Deadline()
	all.Add(len(cover))
	for _, one := range cover {
		r.begin(&lookup{name: name, hash: one, deadline: deadline, done: func(found *Result, failure error) {
			if one == hash {
				result, err = found, failure
			}
			all.Done()
		}})
	}
	if err := waitFor(ctx, &all); err != nil {
		return nil, err
	}
	return result, err
}

// waitFor waits for some lookups, each of which ends by its own deadline.
func waitFor(ctx context.Context, lookups *sync.WaitGroup) error {
	ended := make(chan struct{})
	go func() {
		lookups.Wait()
		close(ended)
	}()
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return fault.Unavailable(ctx.Err())
	}
}
