package operator

import (
	"context"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// watchFor is how long an operator listens to one seat of the roster's shard, before it turns to the next.
const watchFor = 5 * time.Second

// watchRoster follows the roster from the shard that decides it, so that a change reaches this shard even if whoever
// submitted it never says so. Each operator starts at its own seat and goes round, so liars cannot keep the news from
// any of them for long, and the first to hear tells its peers. The shard that decides watches the others instead.
func (o *Operator) watchRoster() {
	decides := record.HashName(record.RosterName).Shard(o.verifier.Shards())
	if decides != o.cfg.Shard {
		o.goRound(decides, func(conn transport.Conn) { o.askRosters(conn, func() {}) })
		return
	}
	for shard := range o.verifier.Shards() {
		if shard != decides {
			o.workers.Go(func() { o.goRound(shard, func(conn transport.Conn) { o.followShard(conn, shard) }) })
		}
	}
}

// goRound listens to one seat of another shard after another, until the operator stops.
func (o *Operator) goRound(shard int, listen func(transport.Conn)) {
	for seat := o.node.Seat(); o.ctx.Err() == nil; seat = (seat + 1) % int(o.verifier.Size()) {
		turn, cancel := context.WithTimeout(o.ctx, watchFor)
		transport.Redial(turn, func(ctx context.Context) (transport.Conn, error) { return o.dialAsStranger(ctx, seat, shard) }, listen)
		cancel()
	}
}

// followShard shows the node another shard's checkpoints, until the connection ends. The node puts off a change of roster until
// those prove that the shard has taken up the last.
func (o *Operator) followShard(conn transport.Conn, shard int) {
	conn.Send(&wire.Follow{})
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		k, ok := m.(*wire.Checkpoint)
		if ok && o.Stats().TakenUp < o.verifier.Roster().Version() && o.verifier.Checkpoint(k.Certified, shard) == nil {
			o.post(func() { o.node.SeeShard(k.Certified) })
		}
	}
}

// dialAsStranger connects to another shard without this operator's key, which that shard would take for its own peer's.
func (o *Operator) dialAsStranger(ctx context.Context, seat, shard int) (transport.Conn, error) {
	peer := o.verifier.Roster().Operators[seat]
	limits := transport.Generous
	limits.Rate = newsRate
	conn, err := transport.Dialer{Limits: limits, Registry: o.verifier.ID(), TCP: o.cfg.Dial}.Dial(ctx, peer.Addrs[shard], shard, peer.Key)
	if err != nil {
		return nil, err
	}
	return o.cfg.Wrap(conn), nil
}

// askRosters follows the changes that an operator knows of, and those that it announces later, until the connection ends.
// It calls heard after each reply that verifies.
func (o *Operator) askRosters(conn transport.Conn, heard func()) {
	conn.Send(&wire.GetRosters{After: o.verifier.Roster().Version()})
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		rosters, ok := m.(*wire.Rosters)
		if !ok {
			continue
		}
		if err := o.verifier.Follow(rosters.Changes...); err != nil {
			return
		}
		heard()
	}
}
