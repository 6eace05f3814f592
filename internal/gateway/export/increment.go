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

// knows reports whether the Index can tell what every name includes in a snapshot. It may not for a snapshot that
// another primary made. That one may have seen an $INCLUDE line while it lagged in the included name's shard, at a page
// before this Index's timeline of that name begins.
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

// redirectsRemovedHost reports whether an increment adds a DNAME above a host that it removes. Such an increment must
// not be sent. A Knot server that signs the zone checks it while its own signatures are still at that host. It then
// refuses this and every later increment, and never asks for the whole zone.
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
