package export

import (
	"context"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// HasIncrement reports whether Deleted and Added can take a secondary from one snapshot to another. If not, it needs the whole zone.
func (x *Index) HasIncrement(ctx context.Context, from, to Snapshot) (bool, error) {
	if !x.knows(from) {
		return false, nil
	}
	redirects, err := x.redirectsRemovedHost(ctx, from, to)
	return !redirects && err == nil, err
}

// knows reports whether the Index can tell what every name includes in a snapshot. Another primary may have seen an $INCLUDE line while it
// lagged in the manager's shard, at a page from before the manager's timeline begins.
func (x *Index) knows(s Snapshot) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, t := range x.included {
		if s.Pages[t.shard] >= t.knownFrom {
			continue
		}
		for includer := range t.includers {
			if includer.at(s.Pages).includes == t {
				return false
			}
		}
	}
	return x.knowsTenures(s)
}

// redirectsRemovedHost reports whether an increment adds a DNAME above a host that it removes. A Knot that signs the zone checks it while
// its own signatures still stand at that host. It then refuses this and every later increment, and never asks for the whole zone.
func (x *Index) redirectsRemovedHost(ctx context.Context, from, to Snapshot) (found bool, _ error) {
	redirected := map[string]bool{}
	err := Added(ctx, x, from, to, func(records zone.Records) error {
		for _, rr := range records {
			if h := rr.Header(); h.Rrtype == dns.TypeDNAME {
				redirected[h.Name] = true
			}
		}
		return nil
	})
	if err != nil || len(redirected) == 0 {
		return false, err
	}
	err = Deleted(ctx, x, from, to, func(records zone.Records) error {
		for _, rr := range records {
			for above := zone.Parent(rr.Header().Name); above != ""; above = zone.Parent(above) {
				found = found || redirected[above]
			}
		}
		return nil
	})
	return found, err
}
