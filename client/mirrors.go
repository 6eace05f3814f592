package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
)

func (c forwarder) CertifiedMirrors(ctx context.Context) ([]forwarding.Mirror, error) {
	return underOneRoster(ctx, c.Client, c.certifiedMirrors)
}

func (c *Client) certifiedMirrors(ctx context.Context) ([]forwarding.Mirror, error) {
	servers := c.allOperators()
	enough := len(servers) - c.verifier.Size().Liars()
	lists, err := poll(ctx, servers, enough, stragglerGrace, func(ctx context.Context, s *server) ([]forwarding.Mirror, error) {
		return s.certifiedMirrors(ctx)
	})
	if len(lists) == 0 {
		return nil, unavailable(err)
	}
	compare := func(a, b forwarding.Mirror) int {
		return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.URL, b.URL))
	}
	mirrors := slices.Concat(lists...)
	slices.SortFunc(mirrors, compare)
	return slices.CompactFunc(mirrors, func(a, b forwarding.Mirror) bool { return compare(a, b) == 0 }), nil
}

func (s *server) certifiedMirrors(ctx context.Context) (mirrors []forwarding.Mirror, err error) {
	m, _, err := callSeat[*wire.Warrants](ctx, s, func(id uint64) wire.Message { return &wire.GetWarrants{ID: id} })
	if err != nil {
		return nil, err
	}
	v := s.shard.verifier
	for _, w := range m.Warrants {
		if w.Operator == v.Roster().Operators[s.seat].Key && w.Verify(v.ID(), time.Now()) == nil {
			mirrors = append(mirrors, forwarding.Mirror{Seat: s.seat, Addr: w.Addr, URL: w.URL, Expires: w.Expiry(), Warrant: codec.Append(nil, w)})
		}
	}
	return mirrors, nil
}
