package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

const roundTrip = 50 * time.Millisecond

// dial connects a client in city 0 to a server in city 1.
func dial(t *testing.T) (n *Network, client, server net.Conn) {
	return dialAcross(t, &Matrix{ClientRTT: 10, RTT: [][]float64{{0, 40}, {40, 0}}}, roundTrip)
}

func dialAcross(t *testing.T, matrix *Matrix, atLeast time.Duration) (n *Network, client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	addr := listener.Addr().String()
	genesis := &roster.Genesis{Roster: &roster.Roster{Operators: []roster.Operator{{}, {Addrs: []string{addr}}}}}
	n = New(matrix, genesis)
	began := time.Now()
	if client, err = n.Dialer(Host{Kind: Client})(context.Background(), addr); err != nil || time.Since(began) < atLeast {
		t.Fatalf("dialled in %v: %v", time.Since(began), err)
	}
	if server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return n, client, server
}

func TestEachDirectionIsDelayed(t *testing.T) {
	_, client, server := dial(t)
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		began := time.Now()
		ends[0].Write([]byte{1})
		if _, err := ends[1].Read(make([]byte, 1)); err != nil || time.Since(began) < roundTrip/2 {
			t.Errorf("a byte crossed in %v: %v", time.Since(began), err)
		}
	}
}

func TestMoreThanAWindowArrivesIntact(t *testing.T) {
	n, client, server := dial(t)
	sent, got := make([]byte, 3*window), make([]byte, 3*window)
	rand.Read(sent)
	go io.Copy(server, server)
	go func() {
		for part := range slices.Chunk(sent, 7001) {
			client.Write(part)
		}
	}()
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(sent, got) || n.Bytes() != 6*window {
		t.Errorf("%d bytes crossed: %v", n.Bytes(), err)
	}
}

func TestCloseDeliversWhatWasWritten(t *testing.T) {
	_, client, server := dial(t)
	client.Write([]byte("last words"))
	client.Close()
	if got, err := io.ReadAll(server); err != nil || string(got) != "last words" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestACutStallsBothWaysUntilHealed(t *testing.T) {
	n, client, server := dial(t)
	n.Cut(roster.Set(0).With(1))
	client.Write([]byte{1})
	server.Write([]byte{1})
	for _, end := range []net.Conn{client, server} {
		end.SetReadDeadline(time.Now().Add(3 * roundTrip))
		if _, err := end.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read across the cut gave %v", err)
		}
	}
	n.Cut(0)
	for _, end := range []net.Conn{client, server} {
		end.SetReadDeadline(time.Time{})
		if _, err := end.Read(make([]byte, 1)); err != nil {
			t.Error(err)
		}
	}
}

func TestAReadAcrossACutTimesOutWithoutDelaysToo(t *testing.T) {
	n, client, server := dialAcross(t, nil, 0)
	n.Cut(roster.Set(0).With(1))
	server.Write([]byte("kept"))
	server.Close()
	client.SetReadDeadline(time.Now().Add(roundTrip))
	if _, err := client.Read(make([]byte, 3)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the cut gave %v", err)
	}
	n.Cut(0)
	client.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(client); err != nil || string(got) != "kept" {
		t.Errorf("after the cut it read %q, %v", got, err)
	}
}
