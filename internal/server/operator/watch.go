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
		o.visit(seat, shard, listen)
	}
}

// watchHandover listens to the other seats of the operator's own shard while it is leaving. Those that have entered the next epoch
// are no longer its peers, and may have hung up before it had their signatures for the last checkpoint.
func (o *Operator) watchHandover() {
	for seat := o.node.Seat(); o.ctx.Err() == nil; seat = (seat + 1) % int(o.verifier.Size()) {
		if o.isLeaving() && seat != o.node.Seat() {
			o.visit(seat, o.cfg.Shard, func(conn transport.Conn) { o.followShard(conn, o.cfg.Shard) })
		}
		select {
		case <-o.ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// isLeaving reports whether the operator's key has left the roster, and it has yet to see its last epoch end.
func (o *Operator) isLeaving() bool {
	_, seated := o.verifier.Roster().Seat(o.cfg.Key.Public())
	return !seated && o.snapshot.Load().status.State != wire.Retired
}

// visit listens to one seat for a while, as a stranger.
func (o *Operator) visit(seat, shard int, listen func(transport.Conn)) {
	turn, cancel := context.WithTimeout(o.ctx, watchFor)
	defer cancel()
	transport.Redial(turn, func(ctx context.Context) (transport.Conn, error) { return o.dialAsStranger(ctx, seat, shard) }, listen)
}

// followShard shows the node a shard's checkpoints, until the connection ends. The node puts off a change of roster until those
// prove that the shard has taken up the last, and retires when they prove that its own has gone on without its key.
func (o *Operator) followShard(conn transport.Conn, shard int) {
	conn.Send(&wire.Follow{})
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		k, ok := m.(*wire.Checkpoint)
		if ok && (o.Stats().TakenUp < o.verifier.Roster().Version() || o.isLeaving()) && o.verifier.Checkpoint(k.Certified, shard) == nil {
			o.post(func() { o.node.SeeShard(k.Certified) })
		}
	}
}

// dialAsStranger connects to a shard without this operator's key, which that shard might take for its own peer's.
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
