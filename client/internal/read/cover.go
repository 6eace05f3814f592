package read

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
)

// This file hides lookups of released names. A server that saw a released name looked up could claim it first, and a
// leaf of the tree does not show whether its record is a release: any version but the first may be. So such a name is
// looked up together with all the others of its branch that might be released. Those names are its "cover".

const (
	// maxCover is twice the size of the largest usual branch. Anyone can fill a branch with names, and without a limit
	// could make its lookups endless.
	maxCover = 512
	// firstPart is how many names of a cover are looked up first. The largest records take half a second at 256 kbit/s.
	firstPart = 4
	// partTime is how much longer than the quickest part a part of a cover should take. A slower one would be hedged,
	// and its copies would fill the link.
	partTime = 250 * time.Millisecond
)

// cover returns the hashes to look up together with one that is among the leaves of a branch, in ascending order. Each
// of them has the same cover, so the list does not show which is wanted.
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

// lookupCovers is lookupAll for a list that covers have swollen. A lookup has five seconds even while its answer is arriving, and a whole
// cover may take much longer on a slow link. So the list goes in parts, which grow as far as the link allows.
func (rd *Reader) lookupCovers(ctx context.Context, names []record.NameHash, patience time.Duration, wanted func(record.NameHash) bool) (records []*record.Record, errs []error) {
	quickest := time.Hour
	for size := firstPart; len(names) > 0; {
		part, began := names[:min(size, len(names))], time.Now()
		found, failures := rd.lookupAll(ctx, part, patience, wanted)
		names, records, errs = names[len(part):], append(records, found...), append(errs, failures...)
		if !slices.Contains(failures, nil) {
			return append(records, make([]*record.Record, len(names))...), append(errs, slices.Repeat(failures[:1], len(names))...)
		}
		took := time.Since(began)
		quickest = min(quickest, took)
		size = max(1, int(float64(len(part))*min(float64(quickest+partTime)/float64(took), 8)))
		if cmp.Or(failures...) != nil { // A shard may be down, and each further part would wait for it again.
			size = len(names)
		}
	}
	return records, errs
}
