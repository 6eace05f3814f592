package export

import (
	"slices"
	"time"
)

// Each shard's checkpoint is taken at another moment. So a name's newest version may refer to a version of its manager,
// or a claim of its server's name, that the other shard's pages do not have yet. Its line would then pass for lapsed, and
// the zone would lack hosts that were served all along.

// CatchUpTime is how long to wait before a shard that is Behind is read again. A saved write takes about that long to
// reach a checkpoint.
const CatchUpTime = time.Second

// Behind reports, by shard, whether the pages that the last Extend has read refer to something that this shard lacks.
// That may also never come, since an owner can sign any line. So read such a shard again only once.
func (x *Index) Behind() []bool { return x.behind }

func (x *Index) findBehind(referring map[string]sighting) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	x.behind = make([]bool, len(x.shards))
	for name, s := range referring {
		own := x.timelines[name]
		if own.at(x.pages).version != s.version {
			continue
		}
		if t := x.timelines[s.include.Name]; t != nil && t.shard != own.shard && t.at(x.pages).version < s.include.Since {
			x.behind[t.shard] = true
		}
		for _, tie := range s.ties {
			t := x.timelines[tie.Target]
			if t.shard != own.shard && !slices.ContainsFunc(t.steps, func(s step) bool { return s.tenure == tie.Tenure }) {
				x.behind[t.shard] = true
			}
		}
	}
}
