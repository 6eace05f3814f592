package porter

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/record"
)

// pollEvery is how often a porter looks whether its operator has answered at the start, or has room for a request that found none.
const pollEvery = 10 * time.Millisecond

// serve accepts the calls that the operator hands over, until ctx ends. It leaves them waiting in their socket until
// the relays are ready, or they would be refused.
func (p *porter) serve(ctx context.Context, settings Settings, calls net.Listener) {
	for ctx.Err() == nil && (p.writes.Operator() == nil || p.reads.Operator() == nil) {
		time.Sleep(pollEvery)
	}
	limits := settings.Clients
	limits.Pool = transport.NewPool(settings.Limits.BufferBytes)
	key, shards := record.KeyFromSeed(settings.Seed), []int{settings.Shard.Number}
	acceptor := transport.NewAcceptor(settings.Registry, key, shards, func(transport.Remote) transport.Limits { return limits })
	acceptor.Staple(func(int) *cert.CertifiedCheckpoint { return p.greeting.Load() })
	p.gate.Serve(ctx, calls, func(gated *admit.Conn) {
		if conn, err := acceptor.Accept(ctx, gated); err == nil {
			p.converse(gated, conn)
		}
	})
}

// converse serves a connection until it ends.
func (p *porter) converse(gated *admit.Conn, conn transport.Conn) {
	ctx := gated.Context()
	defer conn.Close()
	writer := p.writes.Join(conn, gated.Source)
	defer writer.Leave()
	r := &reader{conn: conn, judged: make(chan struct{})}
	r.caller = p.reads.Join(r, gated.Source)
	defer r.leave()
	if conn.Remote().Key != (record.PublicKey{}) && r.introduce(ctx) != nil {
		return
	}
	_ = front.Converse(ctx, gated, conn, func(m wire.Message) error {
		switch m.(type) {
		case *wire.Padding, *wire.Unknown:
			return nil
		}
		if p.strays.IsOneTooMany(m, p.relayed.Load) {
			return front.SendAway(conn, gated.Source)
		}
		if writer.Handle(m) {
			return nil
		}
		body, err := wire.Append(nil, m)
		if err != nil {
			return err
		}
		return r.forward(ctx, &wire.Enclosed{Body: body})
	})
}

// A reader is a client as the relay of enclosed messages sees it.
type reader struct {
	conn   transport.Conn
	caller *relay.Caller
	known  bool // the operator has heard of it

	judged  chan struct{} // is closed when the operator has let it stay, or has not
	judging sync.Once
}

// Send implements relay.Client.
func (r *reader) Send(m wire.Message) {
	switch reply, _ := m.(*wire.Enclosed); {
	case reply == nil:
	case reply.IsEnd():
		r.Close()
	case reply.Caller != nil:
		r.judging.Do(func() { close(r.judged) })
	default:
		transport.SendEncoded(r.conn, reply.Body)
	}
}

// IsBackedUp is for transport.IsBackedUp.
func (r *reader) IsBackedUp() bool { return transport.IsBackedUp(r.conn) }

// Close implements relay.Client.
func (r *reader) Close() error {
	defer r.judging.Do(func() { close(r.judged) })
	return r.conn.Close()
}

// introduce sends the operator the key of a caller that has shown one, and waits for the operator's reply. If the
// caller is a peer or a sponsor, the operator has it hung up on, and serves the next call from that address itself.
// Without the wait, a sponsor's first claims would be charged to the public.
func (r *reader) introduce(ctx context.Context) error {
	remote := r.conn.Remote()
	if err := r.forward(ctx, &wire.Enclosed{Caller: &wire.Caller{Key: remote.Key, Warrant: remote.Warrant}}); err != nil {
		return err
	}
	select {
	case <-r.judged:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

var errNoRoom = errors.New("the operator has had no room for a request")

// forward waits until the operator has room for a message. The connection is not read meanwhile, which holds its sender back.
func (r *reader) forward(ctx context.Context, m *wire.Enclosed) error {
	for began := time.Now(); !r.caller.Forward(m, 1+len(m.Body)/front.WriteBytes); time.Sleep(pollEvery) {
		if ctx.Err() != nil || time.Since(began) > front.WriteLife {
			return errNoRoom
		}
	}
	r.known = true
	return nil
}

// leave has the operator forget the client.
func (r *reader) leave() {
	if r.known {
		r.caller.Forward(&wire.Enclosed{}, 0)
	}
	r.caller.Leave()
}
