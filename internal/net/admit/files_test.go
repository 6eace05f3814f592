package admit

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/ark-registry/ark/internal/lab/wan"
)

func TestEvenTrustedClientsLeaveFilesForTheDisk(t *testing.T) {
	limits := Default()
	limits.Trusted = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	g := NewGate(limits)
	g.sockets = mostSockets(4)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go g.Serve(t.Context(), listener, func(c *Conn) {
		c.Write([]byte{1})
		io.Copy(io.Discard, c)
	})
	for i, served := range []bool{true, true, true, false} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); (err == nil) != served {
			t.Errorf("connection %d: %v", i, err)
		}
	}
}

// Tests run dozens of simulated registries in one process, with more connections between them than it may open files.
func TestAConnectionInMemoryNeedsNoFile(t *testing.T) {
	g, network := NewGate(Default()), new(wan.Memory)
	g.allSockets = 0
	listener := network.Listen()
	go g.Serve(t.Context(), listener, func(c *Conn) {
		c.Write([]byte{1})
		io.Copy(io.Discard, c)
	})
	conn, err := network.Dial(t.Context(), netip.MustParseAddr("192.0.2.1"), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Error("it is hung up on for want of a file:", err)
	}
}
