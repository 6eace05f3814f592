package transport

import (
	"context"
	"errors"
	"net"
	"reflect"
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// deaf hears nothing until it is let.
type deaf struct {
	net.Conn
	let <-chan struct{}
}

func (d deaf) Read(p []byte) (int, error) {
	<-d.let
	return d.Conn.Read(p)
}

func TestNoticesArriveBeforeTheHandshakeIsOver(t *testing.T) {
	notices, reply := []record.Digest{{1}, {2}}, &wire.Refusal{Record: record.Digest{2}}
	near, far := net.Pipe()
	let := make(chan struct{})
	go func() {
		defer close(let)
		server, err := NewAcceptor(registry, serverKey, []int{2, 5}, func(Remote) Limits { return Generous }).Accept(t.Context(), far)
		if err != nil {
			t.Error(err)
			return
		}
		if m, err := server.Recv(); !reflect.DeepEqual(m, &wire.Notify{Notices: notices}) || server.Remote().Shard != 5 {
			t.Errorf("shard %d got %v, %v", server.Remote().Shard, m, err)
		}
		server.Send(reply)
	}()
	dialer := Dialer{Registry: registry, Notices: notices, TCP: func(context.Context, string) (net.Conn, error) { return deaf{near, let}, nil }}
	client, err := dialer.Dial(t.Context(), "", 5, serverKey.Public())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if m, err := client.Recv(); !reflect.DeepEqual(m, reply) {
		t.Errorf("the reply is %v, %v", m, err)
	}
}

func TestNoticesDoNotGetAStrangerPastTheHandshake(t *testing.T) {
	for want, dialer := range map[error]Dialer{ErrOtherRegistry: {}, ErrOtherVersion: {Registry: registry, versions: []int{99}}} {
		dialer.Notices = []record.Digest{{1}}
		if _, _, err := connect(t, dialer, 2, serverKey.Public(), Generous); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	// Its key is not proved when its notices are taken, so it never has that key's standing.
	peer := record.GenerateKey()
	client, server, err := connect(t, Dialer{Registry: registry, Key: &peer, Notices: []record.Digest{{1}}}, 2, serverKey.Public(), Generous)
	if err != nil {
		t.Fatal(err)
	}
	client.Send(&wire.GetStatus{})
	server.Recv()
	if _, err := server.Recv(); err != nil || server.Remote().Key != (record.PublicKey{}) {
		t.Errorf("it is known as %v: %v", server.Remote().Key, err)
	}
}
