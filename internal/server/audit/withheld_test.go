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

// A withholder shows its checkpoint, and serves no page.
type withholder struct{ *server }

func (w withholder) Send(m wire.Message) {
	if _, asksForPages := m.(*wire.GetPages); !asksForPages {
		w.server.Send(m)
	}
}

// In an outage no checkpoints are made, so the liars may be the only ones who ever have the newest. The registry has four seats.
func TestALiarWhoWithholdsTheNewestPagesCannotStopAnAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		empty, honest, ahead := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory())
		served := g.Commit(ahead, g.Claims(0, 50, 100)...)
		g.Must(ledgertest.Copy(honest, ahead, served))
		withheld := g.Commit(ahead, g.Claims(50, 60, 100)...)
		audit := func(ledgers ...*ledger.Ledger) (Report, error) {
			return Memory(nil).running(t.Context(), g.Verifier, 0, nil, func(ctx context.Context, seat int) (transport.Conn, error) {
				if seat >= len(ledgers) {
					return nil, net.ErrClosed
				}
				s := &server{ledger: ledgers[seat], replies: make(chan wire.Message, 64)}
				if s.closed, s.close = context.WithCancel(ctx); s.ledger == ahead {
					return withholder{s}, nil
				}
				return s, nil
			})
		}
		if report, err := audit(ahead, honest); err != nil || report.Checkpoint.Number != served.Number || report.Withheld != withheld.Number {
			t.Errorf("beside an honest operator: %+v, %v", report, err)
		}
		if _, err := audit(ahead, ahead, honest); !errors.Is(err, ErrUnreachable) {
			t.Errorf("it makes do with an older checkpoint than an honest operator has: %v", err)
		}
		if _, err := audit(ahead, empty); !errors.Is(err, ErrUnreachable) {
			t.Errorf("it makes do with one operator's checkpoint 0: %v", err)
		}
	})
}
