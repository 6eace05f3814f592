package operator

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// pipe returns both ends of a connection that holds no bytes in between.
func pipe(t *testing.T) (dialled, accepted transport.Conn) {
	near, far := net.Pipe()
	generous := func(transport.Remote) transport.Limits { return transport.Generous }
	go func() {
		accepted, _ = transport.NewAcceptor(record.Digest{}, record.GenerateKey(), []int{0}, generous).Accept(t.Context(), far)
	}()
	dialer := transport.Dialer{TCP: func(context.Context, string) (net.Conn, error) { return near, nil }}
	dialled, err := dialer.Dial(t.Context(), "", 0, record.PublicKey{})
	if synctest.Wait(); err != nil || accepted == nil {
		t.Fatal("there is no connection: ", err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return dialled, accepted
}

func TestAVisitorsRequestWaitsWhileThePorterIsBehindWithReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		porter, uplink := pipe(t)
		d := &door{Operator: &Operator{ctx: t.Context()}, gate: admit.NewGate(admit.Default())}
		d.snapshot.Store(new(snapshot))
		v := d.newVisitor(&session{Conn: uplink, socket: uplink}, &wire.Relay{Client: 1}, nil)
		replies := 0
		for ; transport.Backlog(uplink) <= mostBacklog; replies++ {
			v.Send(&wire.Padding{Size: 60_000})
			synctest.Wait()
		}
		ping, _ := wire.Append(nil, &wire.GetStatus{Ping: true})
		before := transport.Backlog(uplink)
		d.enqueue(v, &wire.Relay{Number: 7, Message: &wire.Enclosed{Body: ping}})
		if time.Sleep(time.Second); transport.Backlog(uplink) != before {
			t.Error("the request has added to the backlog")
		}
		for range replies + 1 {
			porter.Recv()
		}
		if m, _ := porter.Recv(); m == nil || *m.(*wire.Taken) != (wire.Taken{Number: 7}) {
			t.Errorf("after the replies comes %v", m)
		}
	})
}
