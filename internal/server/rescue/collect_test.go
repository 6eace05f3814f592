package rescue_test

import (
	"context"
	"net"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
)

// handIn sends some certificates, hangs up once they have been taken, and reports whether the operator has said that it has halted.
func handIn(conn transport.Conn, certificates ...*cert.Certified) (halted bool) {
	defer conn.Close()
	conn.Send(&wire.HandIn{Certificates: certificates})
	for {
		switch must(conn.Recv()).(type) {
		case *wire.Halted:
			halted = true
		case *wire.HandedIn:
			return halted
		}
	}
}

// Every signer of the write has lost its disk or lies.
func TestAHaltedOperatorPutsTheCertificatesThatItIsHandedIntoItsSurvey(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	s.Ledgers = append(s.Ledgers, dir)
	survey, listener := must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0])), must(net.Listen("tcp", "127.0.0.1:0"))
	saved, filed, forged := s.certified(own[1], quorum), s.proven(own[0], dir), s.certified(s.otherUpdate(own[0]), liars)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		conn := must(transport.Dialer{Registry: s.v.ID()}.Dial(ctx, listener.Addr().String(), 0, s.keys[0].Public()))
		if !handIn(conn, filed, forged, saved, saved) {
			t.Error("the client is not told of the halt")
		}
	}()
	if collected := must(rescue.Collect(ctx, listener, dir, s.v.Genesis(), s.keys[0], survey)); collected.Added != 1 {
		t.Errorf("one certificate is news, and %d are kept", collected.Added)
	}
	s.Surveys[0] = must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0]))
	if p := must(s.plan()); !carries(p, own[1]) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}
