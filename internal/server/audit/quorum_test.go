package audit

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// A restored server says that it has yet to rejoin.
type restored struct{ *server }

func (r restored) Send(m wire.Message) {
	if asked, ok := m.(*wire.GetStatus); ok {
		r.replies <- &wire.Status{ID: asked.ID, State: wire.Recovering, Unproven: true}
	} else {
		r.server.Send(m)
	}
}

// Of four seats, one is down, one lags, and one lies with an old ledger. The test decides what the last one does.
func TestAnOldLedgerPassesOnlyIfAQuorumThatRemembersHasNoNewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		old, current := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory())
		g.Must(ledgertest.Copy(old, current, g.Commit(current, g.Claims(0, 5, 100)...)))
		g.Commit(current, g.Claims(5, 6, 100)...)
		audited := g.Commit(current, g.Claims(6, 7, 100)...)
		for _, c := range []struct {
			name   string
			ledger *ledger.Ledger
			wrap   func(*server) transport.Conn
			isFork bool
		}{
			{"has been restored", old, func(s *server) transport.Conn { return restored{s} }, false},
			{"cannot send its pages", current, func(s *server) transport.Conn { return withholder{s} }, false},
			{"has gone back too", old, func(s *server) transport.Conn { return s }, true},
		} {
			dial := func(ctx context.Context, seat int) (transport.Conn, error) {
				s := &server{ledger: old, replies: make(chan wire.Message, 64)}
				switch s.closed, s.close = context.WithCancel(ctx); seat {
				case 0:
					s.ledger = c.ledger
					return c.wrap(s), nil
				case 1:
					return nil, net.ErrClosed
				}
				return s, nil
			}
			_, err := Memory{0: audited}.running(t.Context(), g.Verifier, 0, nil, dial)
			if _, isFork := errors.AsType[*Fork](err); isFork != c.isFork || !isFork && !errors.Is(err, ErrUnreachable) {
				t.Errorf("if it %s, an audit gives %v", c.name, err)
			}
			f, err := Follow(faultfs.NewMemory(), g.Verifier, 0)
			g.Must(err)
			if _, err := f.advance(t.Context(), dial, nil); errors.Is(err, ErrUnreachable) == c.isFork {
				t.Errorf("if it %s, a follower gives %v", c.name, err)
			}
			g.Must(f.Close())
		}
	})
}
