package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A CertifiedMirror takes writes for a seat, by that seat's signed word.
type CertifiedMirror struct {
	Seat    int
	Addr    string // where native clients reach it, or empty
	URL     string // of its HTTP API, or empty
	Expires time.Time
	Warrant []byte // the signed word, encoded
}

// CertifiedMirrors asks each operator which of its mirrors are running, and returns those whose warrants verify, by seat.
func (c *Client) CertifiedMirrors(ctx context.Context) ([]CertifiedMirror, error) {
	return underOneRoster(ctx, c, c.certifiedMirrors)
}

func (c *Client) certifiedMirrors(ctx context.Context) ([]CertifiedMirror, error) {
	servers := c.allOperators()
	enough := len(servers) - c.verifier.Size().Liars()
	lists, err := poll(ctx, servers, enough, stragglerGrace, func(ctx context.Context, s *server) ([]CertifiedMirror, error) {
		return s.certifiedMirrors(ctx)
	})
	if len(lists) == 0 {
		return nil, unavailable(err)
	}
	compare := func(a, b CertifiedMirror) int {
		return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.URL, b.URL))
	}
	mirrors := slices.Concat(lists...)
	slices.SortFunc(mirrors, compare)
	return slices.CompactFunc(mirrors, func(a, b CertifiedMirror) bool { return compare(a, b) == 0 }), nil
}

func (s *server) certifiedMirrors(ctx context.Context) (mirrors []CertifiedMirror, err error) {
	m, _, err := callSeat[*wire.Warrants](ctx, s, func(id uint64) wire.Message { return &wire.GetWarrants{ID: id} })
	if err != nil {
		return nil, err
	}
	v := s.shard.verifier
	for _, w := range m.Warrants {
		if w.Operator == v.Roster().Operators[s.seat].Key && w.Verify(v.ID(), time.Now()) == nil {
			mirrors = append(mirrors, CertifiedMirror{s.seat, w.Addr, w.URL, w.Expiry(), codec.Append(nil, w)})
		}
	}
	return mirrors, nil
}
