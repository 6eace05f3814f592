package operator

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
)

// watchFor is how long an operator listens to one seat of the roster's shard, before it turns to the next.
const watchFor = 5 * time.Second

// watchRoster follows the roster from the shard that decides it, so that a change reaches this shard even if its
// submitter never announces it here. Each operator asks the seats of that shard in turn, starting with its own, so
// liars cannot hide the news for long. The first operator to hear tells its peers. An operator of the deciding shard
// watches the other shards instead.
func (o *Operator) watchRoster() {
	decides := record.HashName(record.RosterName).Shard(o.verifier.Shards())
	if decides != o.cfg.Shard {
		o.goRound(decides, func(conn transport.Conn) { follow.Of(o.verifier).Listen(conn, func() {}) })
		return
	}
	for shard := range o.verifier.Shards() {
		if shard != decides {
			o.workers.Go(func() {
				o.goRound(shard, func(conn transport.Conn) { o.followShard(conn, shard, func(*cert.CertifiedCheckpoint) {}) })
			})
		}
	}
}

// goRound listens to the seats of another shard, one after another, until the operator stops.
func (o *Operator) goRound(shard int, listen func(transport.Conn)) {
	for seat := o.node.Seat(); o.ctx.Err() == nil; seat = (seat + 1) % int(o.verifier.Size()) {
		o.visit(seat, shard, listen)
	}
}

// watchHandover listens to the other seats of the operator's own shard while it is leaving. Those that have entered the next epoch
// are no longer its peers, and may have hung up before it had their signatures for the last checkpoint.
func (o *Operator) watchHandover() {
	for o.ctx.Err() == nil {
		if o.isLeaving() {
			var visits sync.WaitGroup
			for seat := range o.verifier.Size().All().Without(o.node.Seat()).Seats() {
				visits.Go(func() {
					o.visit(seat, o.cfg.Shard, func(conn transport.Conn) {
						o.followShard(conn, o.cfg.Shard, func(k *cert.CertifiedCheckpoint) { o.noteHeld(seat, k) })
					})
				})
			}
			visits.Wait()
		}
		select {
		case <-o.ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// noteHeld takes an unverified checkpoint that a seat of the operator's own shard has shown.
func (o *Operator) noteHeld(seat int, k *cert.CertifiedCheckpoint) {
	if o.shown[seat].Store(k); o.verifier.Credible(k, o.cfg.Shard) == nil {
		o.post(func() { o.node.SeeHeld(seat, k) })
	}
}

// nodeStatus returns the node's Status, but says "retired" only once the operator may be stopped. It can be the only
// one with the certificate of its last checkpoint, and peers that are still in that epoch take it from no other key. So
// it waits until five seats have shown that checkpoint or a later one. One of those is honest, and will hand it on.
func (o *Operator) nodeStatus() wire.Status {
	status := o.node.Status()
	if status.State == wire.Live && o.node.Trails() {
		status.State = wire.Recovering
	}
	if status.State != wire.Retired {
		return status
	}
	var holders int
	for seat := range o.shown {
		if k := o.shown[seat].Load(); k != nil && (status.Checkpoint == nil || !trust.Precedes(k, status.Checkpoint)) {
			holders++
		}
	}
	if holders < o.verifier.Size().OneHonest() {
		status.State = wire.Starting
	} else if o.snapshot.Load().status.State != wire.Retired {
		o.cfg.Log.Info("this operator may be stopped: its last epoch has ended, and its peers have all that it has")
	}
	return status
}

// isLeaving reports whether the operator's key has left the roster, and it is not yet retired.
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

// followShard passes a shard's checkpoints to the node, until the connection ends, and each to shown too, unverified.
// The node needs them for two things. It puts off a change of roster until every shard runs under the last one. And it
// retires once its own shard has gone on without its key.
func (o *Operator) followShard(conn transport.Conn, shard int, shown func(*cert.CertifiedCheckpoint)) {
	conn.Send(&wire.Follow{})
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		k, ok := m.(*wire.Checkpoint)
		if ok {
			shown(k.Certified)
		}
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
