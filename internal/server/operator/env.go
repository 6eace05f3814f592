package operator

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// env is the node's world.
type env struct{ *Operator }

func (e env) Now() time.Duration { return e.clock() }

func (e env) Send(seat int, m wire.Message) {
	if link := e.links[seat][wire.ChannelOf(m)]; link != nil {
		link.Send(m)
	}
}

func (e env) Go(work func() (then func())) { e.workers.Go(func() { e.post(work()) }) }

func (e env) CatchUp(target *cert.CertifiedCheckpoint, then func(error)) {
	e.workers.Go(func() {
		if err := e.reach(target); e.ctx.Err() == nil {
			e.post(func() { then(err) })
		}
	})
}

// reach fetches pages for as long as they keep coming.
func (o *Operator) reach(target *cert.CertifiedCheckpoint) error {
	ctx, giveUp := context.WithCancel(o.ctx)
	defer giveUp()
	o.workers.Go(func() {
		for held := o.ledger.Held(); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-time.After(world.CatchUpPatience):
				before := held
				if held = o.ledger.Held(); held == before {
					giveUp()
				}
			}
		}
	})
	if err := o.fetcher.Load().Reach(ctx, target); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
