package export

import (
	"fmt"

	"github.com/ark-registry/ark/record"
)

// tenure returns the tenure that the name target, in which a name server lies, has in a snapshot.
func (x *Index) tenure(target string, s Snapshot) (record.Tenure, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	t := x.timelines[target]
	if t == nil {
		return record.Tenure{}, fmt.Errorf("a delegation into %s is in a page that has not been indexed", target)
	}
	return t.at(s.Pages).tenure, nil
}

// reached returns, once each, the names that have no new version between two snapshots, but whose served records may
// have changed. Those are the names that include a changed name, and the names whose own or included name servers lie
// in a name that has been claimed or released.
func (x *Index) reached(from, to Snapshot) (reached []versioned) {
	seen := map[string]bool{}
	add := func(n versioned) {
		if !seen[n.name] {
			seen[n.name], reached = true, append(reached, n)
		}
	}
	for _, r := range x.ripples(from, to) {
		for _, n := range r.reaches {
			add(n)
		}
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, target := range x.targets {
		// Only a tenure that some name is pinned to matters. So a stranger who claims and releases this name over and
		// over costs the primary no work.
		was, is := target.at(from.Pages).tenure, target.at(to.Pages).tenure
		if was == is || !target.pinned[was] && !target.pinned[is] {
			continue
		}
		for dependant := range target.dependants {
			if now := dependant.at(to.Pages); now.isTied && now == dependant.at(from.Pages) {
				add(versioned{dependant.name, now.version})
			}
			for includer := range dependant.includers {
				if now := includer.at(to.Pages); now.includes == dependant && now == includer.at(from.Pages) {
					add(versioned{includer.name, now.version})
				}
			}
		}
	}
	return reached
}

// knowsTenures is the part of knows that is about name servers. The caller has the lock.
func (x *Index) knowsTenures(s Snapshot) bool {
	for _, target := range x.targets {
		if s.Pages[target.shard] >= target.knownFrom {
			continue
		}
		for dependant := range target.dependants {
			if dependant.at(s.Pages).isTied {
				return false
			}
		}
	}
	return true
}
