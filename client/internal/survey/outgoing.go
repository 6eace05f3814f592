package survey

import (
	"context"
	"slices"
	"sync"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Outgoing is documented in package client.
type Outgoing = struct {
	Operator      roster.Operator
	State, Awaits string
}

// ShowsRoster reports whether an account has a checkpoint that was certified under a version of the roster, or a later one.
func ShowsRoster(account Status, version uint64) bool {
	k := account.Checkpoint
	return k != nil && k.Certificate != nil && k.Certificate.Members[0].Header.Roster >= version
}

// addOutgoing asks the operators whose keys the newest change has replaced, in each shard that has yet to take that change up. Such a
// shard may be unable to end its epoch without them, and nobody else would say that one of them needs a person.
func (sv *Surveyor) addOutgoing(ctx context.Context, accounts []Status) {
	newest := sv.Verifier.Roster()
	before := sv.Verifier.RosterAt(newest.Version() - 1)
	if before == nil || newest.Version() == sv.Verifier.LastRescue() {
		return
	}
	answered := func(a Status) bool { return a.Err == nil }
	takenUp := func(a Status) bool { return ShowsRoster(a, newest.Version()) }
	var calls sync.WaitGroup
	for shard := range slices.Chunk(accounts, len(newest.Operators)) {
		if !slices.ContainsFunc(shard, answered) || slices.ContainsFunc(shard, takenUp) {
			continue
		}
		for seat, was := range before.Operators {
			if a := &shard[seat]; was.Key != newest.Operators[seat].Key {
				calls.Go(func() { a.Outgoing = askOutgoing(ctx, sv.Shards[a.Shard], was) })
			}
		}
	}
	calls.Wait()
}

// askOutgoing returns nil if the operator gives no account. It has no seat, and so gets a connection of its own.
func askOutgoing(ctx context.Context, sh *conn.Shard, operator roster.Operator) *Outgoing {
	ctx, cancel := context.WithTimeout(ctx, limits.CallTimeout)
	defer cancel()
	c, err := transport.Dialer{Registry: sh.Verifier.ID(), TCP: sh.DialTCP}.Dial(ctx, operator.Addrs[sh.Number], sh.Number, operator.Key)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { c.Close() })
	c.Send(&wire.GetStatus{ID: 1})
	reply, _ := c.Recv()
	if m, ok := reply.(*wire.Status); ok {
		return &Outgoing{operator, m.State.String(), m.Awaits.String()}
	}
	return nil
}
