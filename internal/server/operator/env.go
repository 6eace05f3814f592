package operator

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/catchup"
	"github.com/ark-registry/ark/roster"
)

// env implements world.Env, by which the node reaches the network, the clock and the ledger.
type env struct{ *Operator }

func (e env) Now() time.Duration { return e.clock() }

func (e env) Send(to roster.Set, m wire.Message) {
	channel := wire.ChannelOf(m)
	if isVoting(channel) {
		voters := &voters{watch: &e.stopwatch, since: time.Now()}
		for seat := range to.Seats() {
			voters.conns[seat] = e.links[seat][channel].choose()
		}
		e.toVoters.add(e.ctx, voters, m)
		e.toVoters.flush(e.ctx)
		return
	}
	all := make(broadcast, 0, roster.MaxSeats)
	for seat := range to.Seats() {
		if conn := e.links[seat][channel].choose(); conn != nil {
			all = append(all, conn)
		}
	}
	e.toPeers.add(e.ctx, all, m)
	e.toPeers.flush(e.ctx)
}

// A broadcast is some peers' connections.
type broadcast []transport.Conn

func (b broadcast) Send(m wire.Message) { transport.Broadcast(b, m) }

// voters are the connections on which a vote or a block goes to some peers. It is encoded anew for each of them, which
// would take a twelfth of a leader's loop, so the outbox does that.
type voters struct {
	conns [roster.MaxSeats]transport.Conn // by seat
	watch *stopwatch
	since time.Time
}

func (v *voters) Send(m wire.Message) { sendVotes([]letter{{v, m}}) }

// sendVotes sends one peer all of its messages, and then goes on to the next peer. A batch, its report and the progress
// that follows then leave in one packet. If each message went to every peer before the next, the connections would have
// begun to write in between.
func sendVotes(letters []letter) {
	for seat := range roster.MaxSeats {
		for _, l := range letters {
			if conn := l.to.(*voters).conns[seat]; conn != nil {
				conn.Send(l.message)
			}
		}
	}
	for _, l := range letters {
		v := l.to.(*voters)
		v.watch.add(world.Outbox, time.Since(v.since))
	}
}

// isVoting reports whether a channel carries what must not wait behind bundles.
func isVoting(channel wire.Channel) bool { return channel == wire.Votes || channel == wire.Proposals }

// SendDealt implements world.Dealer.
func (e env) SendDealt(to roster.Set, m *wire.Bundle) {
	for seat := range to.Seats() {
		if conn := e.links[seat][wire.Claims].choose(); conn != nil {
			e.toPeers.add(e.ctx, dealtTo{conn, seat}, m)
		}
	}
}

// A dealtTo is a peer that is sent only its own shares of a bundle.
type dealtTo struct {
	conn transport.Conn
	seat int
}

func (d dealtTo) Send(m wire.Message) { d.conn.Send(m.(*wire.Bundle).CopyFor(d.seat)) }

func (e env) Go(work func() (then func())) {
	e.workers.Go(func() {
		then, done := work(), e.time()
		e.post(func() {
			e.stopwatch.add(world.Return, e.clock()-done)
			then()
		})
	})
}

func (e env) FetchPages(target *cert.Checkpoint, then func(error)) {
	e.download(then, func(ctx context.Context) error { return e.fetcher.Load().FetchAsNewcomer(ctx, target) })
}

func (e env) CatchUp(target *cert.CertifiedCheckpoint, then func(error)) {
	e.download(then, func(ctx context.Context) error { return e.fetcher.Load().Reach(ctx, target) })
}

func (e env) download(then func(error), fetch func(context.Context) error) {
	e.workers.Go(func() {
		if err := e.whilePagesCome(fetch); e.ctx.Err() == nil {
			e.post(func() { then(err) })
		}
	})
}

// catchUpPatience is how long a catch-up may go without a page. Its target may be one that the peers no longer serve.
const catchUpPatience = 10 * time.Second

// repairPatience is how long the node waits for a damaged record that it needs. If no peer has served its page by then, the operator stops.
const repairPatience = 20 * time.Second

// repair mends the ledger until the operator stops. It need not report a failed disk: the ledger's next write fails
// too, and that stops the node. repair has a fetcher of its own, since liars can drag out a catch-up for longer than
// the node waits for a record.
func (o *Operator) repair() {
	fetcher := catchup.New(o.ledger, o.dialPeer, int(o.verifier.Size()), o.node.Seat(), o.cfg.Log)
	defer fetcher.Close()
	o.workers.Go(o.keepHistory)
	if err := fetcher.Repair(o.ctx); err != nil {
		o.cfg.Log.Error("the ledger cannot be mended", "err", err)
	}
}

// keepHistory copies and archives the ledger's old pages until the operator stops. It has a fetcher of its own, since
// one segment can take minutes, and would hold up a catch-up.
func (o *Operator) keepHistory() {
	fetcher := catchup.New(o.ledger, o.dialPeer, int(o.verifier.Size()), o.node.Seat(), o.cfg.Log)
	defer fetcher.Close()
	fetcher.KeepHistory(o.ctx, o.cfg.Limits.CatchUpBytes)
}

// whilePagesCome runs fetch, and cancels it unless pages keep coming from more peers than can lie. Honest peers serve
// no pages of a checkpoint that they have not reached. Liars who alone have a checkpoint could otherwise keep the
// operator waiting while they doled out the whole ledger. The pages that have come are kept.
func (o *Operator) whilePagesCome(fetch func(context.Context) error) error {
	ctx, giveUp := context.WithCancel(o.ctx)
	defer giveUp()
	o.fetcher.Load().Servers() // Those that served an earlier download do not count.
	o.workers.Go(func() {
		for held := o.ledger.Fetched(); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-time.After(catchUpPatience):
				before := held
				if held = o.ledger.Fetched(); held == before || o.fetcher.Load().Servers() < o.verifier.Size().OneHonest() {
					giveUp()
				}
			}
		}
	})
	if err := fetch(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
