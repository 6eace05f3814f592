package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	// pollPatience is how long the peers have to say which bases they offer.
	pollPatience = 5 * time.Second
	// pollEvery is how often a newcomer asks again while it fetches old pages, or a base that its peers may have dropped.
	pollEvery = 30 * time.Second
)

// FetchAsNewcomer is Fetch for an operator. If its ledger is empty, it takes a base in place of the old pages, provided
// that enough peers offer one. It fetches none of the old pages for a target that is outdated.
func (f *Fetcher) FetchAsNewcomer(ctx context.Context, target *cert.Checkpoint) error {
	for target.Pages > 0 && f.ledger.MayTakeBase() {
		offers := f.poll(ctx)
		offer, found := f.ledger.ChooseBase(offers)
		if !found && f.ledger.IsOutdated(target, offers) {
			return nil
		}
		turn, cancel := context.WithTimeout(ctx, pollEvery)
		var err error
		if found {
			err = f.inTurn(turn, func() error { return f.takeBase(turn, offer) })
		} else {
			err = f.Fetch(turn, target)
		}
		cancel()
		isTurnOver := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ledger.ErrStale)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isTurnOver:
		case err != nil || !found:
			return err
		}
	}
	return f.Fetch(ctx, target)
}

func (f *Fetcher) takeBase(ctx context.Context, offer wire.Base) error {
	base, err := f.ledger.BeginBase(offer)
	if err != nil {
		return err
	}
	f.log.Info("fetching a base in place of the old pages", "cut", offer.Cut, "pages", offer.Pages, "held", base.Lacks())
	f.base.Store(base)
	defer f.base.Store(nil)
	if err := f.downloadInto(ctx, base.Proof(), offer.Cut, base); err != nil {
		return err
	}
	return base.Adopt()
}

// poll returns the bases that the peers offer. It stops waiting once the remaining replies could not change which bases
// have enough offers.
func (f *Fetcher) poll(ctx context.Context) (offers [][]wire.Base) {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	answers := make(chan []wire.Base, len(f.peers))
	for _, p := range f.peers {
		go func() { answers <- f.offersOf(ctx, p.seat) }()
	}
	for waiting := len(f.peers); waiting > 0 && !f.ledger.IsChoiceSettled(offers, waiting); waiting-- {
		offers = append(offers, <-answers)
	}
	return offers
}

func (f *Fetcher) offersOf(ctx context.Context, seat int) []wire.Base {
	conn, err := f.dial(ctx, seat)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for conn.Send(&wire.GetBases{ID: 1}); ; {
		m, err := conn.Recv()
		if _, refused := m.(*wire.Refusal); refused || err != nil {
			return nil
		}
		if m, ok := m.(*wire.Bases); ok {
			return m.Offered
		}
	}
}
