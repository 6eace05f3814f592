package survey

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
)

// CertifiedMirrors implements forwarding.Forwarder.
func (sv *Surveyor) CertifiedMirrors(ctx context.Context) ([]forwarding.Mirror, error) {
	return conn.UnderOneRoster(ctx, sv.Pool, sv.certifiedMirrors)
}

func (sv *Surveyor) certifiedMirrors(ctx context.Context) ([]forwarding.Mirror, error) {
	servers := sv.AllOperators()
	enough := len(servers) - sv.Verifier.Size().Liars()
	lists, err := conn.Poll(ctx, servers, enough, limits.StragglerGrace, func(ctx context.Context, s *conn.Server) ([]forwarding.Mirror, error) {
		return mirrorsOf(ctx, s)
	})
	if len(lists) == 0 {
		return nil, fault.Unavailable(err)
	}
	compare := func(a, b forwarding.Mirror) int {
		return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.URL, b.URL))
	}
	mirrors := slices.Concat(lists...)
	slices.SortFunc(mirrors, compare)
	return slices.CompactFunc(mirrors, func(a, b forwarding.Mirror) bool { return compare(a, b) == 0 }), nil
}

func mirrorsOf(ctx context.Context, s *conn.Server) (mirrors []forwarding.Mirror, err error) {
	m, _, err := conn.CallSeat[*wire.Warrants](ctx, s, func(id uint64) wire.Message { return &wire.GetWarrants{ID: id} })
	if err != nil {
		return nil, err
	}
	v := s.Shard.Verifier
	for _, w := range m.Warrants {
		if w.Operator == v.Roster().Operators[s.Seat].Key && w.Verify(v.ID(), time.Now()) == nil {
			mirrors = append(mirrors, forwarding.Mirror{Seat: s.Seat, Addr: w.Addr, URL: w.URL, Expires: w.Expiry(), Warrant: codec.Append(nil, w)})
		}
	}
	return mirrors, nil
}
