package transport

import (
	"context"
	"net"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestASponsorsKeyIsShownOnlyToThePinnedServer(t *testing.T) {
	sponsor, operator := record.GenerateKey(), record.GenerateKey()
	for name, test := range map[string]struct {
		server    record.PrivateKey
		pin, want record.PublicKey
	}{
		"its operator": {operator, operator.Public(), sponsor.Public()},
		"an impostor":  {server: record.GenerateKey(), pin: operator.Public()},
		"a mirror":     {server: record.GenerateKey()},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		ctx, hangUp := context.WithCancel(t.Context())
		go func() {
			if conn, err := (Dialer{Sponsor: &sponsor}).Dial(ctx, listener.Addr().String(), 0, test.pin); err == nil {
				<-ctx.Done()
				conn.Close()
			}
		}()
		raw, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn, err := NewAcceptor(record.Digest{}, test.server, []int{0}, func(Remote) Limits { return Generous }).Accept(ctx, raw)
		if err != nil {
			t.Fatal(err)
		}
		if shown := conn.Remote().Key; shown != test.want {
			t.Errorf("%s was shown %v, and should have been shown %v", name, shown, test.want)
		}
		conn.Close()
		hangUp()
	}
}
