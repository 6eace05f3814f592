package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"math/big"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

var (
	registry  = record.Digest{1}
	serverKey = record.GenerateKey()
)

// connect dials a server of shards 2 and 5, and returns both ends.
func connect(t *testing.T, d Dialer, shard int, pin record.PublicKey, limits Limits) (client, server Conn, err error) {
	return connectTo(t, NewAcceptor(registry, serverKey, []int{2, 5}, func(Remote) Limits { return limits }), d, shard, pin)
}

func connectTo(t *testing.T, a *Acceptor, d Dialer, shard int, pin record.PublicKey) (client, server Conn, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan Conn, 1)
	go func() {
		defer close(accepted)
		if raw, err := listener.Accept(); err == nil {
			context.AfterFunc(t.Context(), func() { raw.Close() })
			c, _ := a.Accept(t.Context(), raw)
			accepted <- c
		}
	}()
	if client, err = d.Dial(t.Context(), listener.Addr().String(), shard, pin); err != nil {
		return nil, nil, err
	}
	t.Cleanup(func() { client.Close() })
	return client, <-accepted, nil
}

func pair(t *testing.T, limits Limits) (client, server Conn) {
	client, server, err := connect(t, Dialer{Registry: registry}, 2, record.PublicKey{}, limits)
	if err != nil {
		t.Fatal(err)
	}
	return client, server
}

func TestHandshake(t *testing.T) {
	peer := record.GenerateKey()
	_, server, err := connect(t, Dialer{Registry: registry, Key: &peer}, 5, serverKey.Public(), Generous)
	if err != nil || server.Remote().Key != peer.Public() || server.Remote().Shard != 5 {
		t.Fatal("a peer is not known by its key and shard:", err)
	}
	if _, server = pair(t, Generous); server.Remote().Key != (record.PublicKey{}) {
		t.Error("an anonymous client has a key")
	}
	for _, wrong := range []struct {
		registry record.Digest
		shard    int
		pin      record.PublicKey
		want     error
	}{
		{registry, 2, peer.Public(), ErrWrongKey},
		{registry, 0, serverKey.Public(), ErrOtherRegistry},
		{record.Digest{2}, 2, serverKey.Public(), ErrOtherRegistry},
	} {
		if _, _, err := connect(t, Dialer{Registry: wrong.registry}, wrong.shard, wrong.pin, Generous); !errors.Is(err, wrong.want) {
			t.Errorf("got %v, want %v", err, wrong.want)
		}
	}
}

// A certificate is public, so showing one must prove nothing without its private key.
func TestBorrowedCertificate(t *testing.T) {
	thief := record.GenerateKey()
	cfg := config(&thief, nil, protocol(registry, wire.Version, 0))
	cfg.Certificates[0].Certificate = config(&serverKey, nil).Certificates[0].Certificate
	near, far := net.Pipe()
	go func() {
		handshake(t.Context(), near, registry, cfg, tls.Client)
		io.Copy(io.Discard, near)
	}()
	if _, err := NewAcceptor(registry, serverKey, []int{0}, func(Remote) Limits { return Generous }).Accept(t.Context(), far); err == nil {
		t.Fatal("accepted")
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	client, server := pair(t, Generous)
	page := make([]byte, 10_000) // so that the last messages take several steps
	for id := range uint64(100) {
		client.Send(&wire.Pages{ID: id, Pages: slices.Repeat([][]byte{page}, int(id))})
	}
	for id := range uint64(100) {
		m, err := server.Recv()
		if pages, ok := m.(*wire.Pages); !ok || pages.ID != id || len(pages.Pages) != int(id) {
			t.Fatalf("message %d: %T, %v", id, m, err)
		}
	}
}

func TestLimits(t *testing.T) {
	big := &wire.Pages{Pages: slices.Repeat([][]byte{make([]byte, 256<<10)}, 4)}
	client, server := pair(t, Limits{Message: 1 << 20})
	client.Send(big)
	if _, err := server.Recv(); !errors.Is(err, record.ErrTooLarge) {
		t.Error("a large message:", err)
	}

	_, server = pair(t, Limits{Idle: time.Millisecond})
	if _, err := server.Recv(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a silent client:", err)
	}

	_, server = pair(t, Limits{Queue: 1 << 20})
	for range 64 {
		server.Send(big)
	}
	if _, err := server.Recv(); !errors.Is(err, net.ErrClosed) {
		t.Error("a client that does not read:", err)
	}
}

func TestUnwantedMessagesAreSkipped(t *testing.T) {
	submit := func(fill byte, size int) *wire.Submit {
		return &wire.Submit{Updates: [][]byte{slices.Repeat([]byte{fill}, size)}}
	}
	unwanted := func(head []byte) bool { return slices.Contains(head, 0xee) }
	client, server, err := connect(t, Dialer{Registry: registry, Skip: unwanted}, 2, record.PublicKey{}, Generous)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range []*wire.Submit{submit(0xee, 32000), submit(1, 64), submit(0xee, 64), submit(0xee, 32)} {
		server.Send(m)
	}
	for _, want := range []*wire.Submit{submit(1, 64), submit(0xee, 32)} { // the last is too short to be shown
		if m, err := client.Recv(); err != nil || !slices.Equal(m.(*wire.Submit).Updates[0], want.Updates[0]) {
			t.Fatal(m, err)
		}
	}
}

func TestADialledConnectionIsReadAtItsRate(t *testing.T) {
	limits := Generous
	limits.Rate = 256 << 10
	began := time.Now()
	client, server, err := connect(t, Dialer{Registry: registry, Limits: limits}, 2, record.PublicKey{}, Generous)
	if err != nil {
		t.Fatal(err)
	}
	page := make([]byte, 192<<10)
	server.Send(&wire.Pages{Pages: [][]byte{page, page}})
	if _, err := client.Recv(); err != nil || time.Since(began) < 450*time.Millisecond {
		t.Errorf("one and a half seconds' worth, of which one is the burst, came in %v: %v", time.Since(began), err)
	}
}

func TestACallerCannotChooseADearHandshake(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	for what, choose := range map[string]func(*tls.Config){
		"key exchange": func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP521} },
		"signature":    func(c *tls.Config) { c.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}} },
	} {
		names := protocols(registry, spoken, 0)
		caller := config(nil, nil, names...)
		choose(caller)
		near, far := net.Pipe()
		go io.Copy(io.Discard, tls.Client(near, caller))
		if _, err := handshake(t.Context(), far, registry, config(&serverKey, nil, names...), tls.Server); err == nil {
			t.Errorf("a %s on P-521 is accepted", what)
		}
		near.Close()
	}
}

func TestASmallMessageIsNotChargedForALargeOnesBuffer(t *testing.T) {
	pool := NewPool(1 << 30)
	_, server := pair(t, Limits{Message: 1 << 20, Queue: 1 << 20, Pool: pool})
	for range 100 {
		recycle(borrow(chunkBytes))
	}
	c := server.(*conn)
	c.mu.Lock()
	c.writing = true // so that the message stays in the queue
	c.mu.Unlock()
	server.Send(&wire.GetStatus{ID: 1})
	if held := pool.held.Load(); held == 0 || held > 1024 {
		t.Fatalf("a message of a few bytes counts as %d", held)
	}
}

// Five bytes from each of a mob's connections would otherwise take a quarter of a megabyte that no Pool counts.
func TestAReaderThatWaitsForRoomHoldsNoBuffer(t *testing.T) {
	pool := NewPool(1 << 20)
	pool.reserved.Store(2 << 20)
	_, server := pair(t, Limits{Message: 1 << 20, Queue: 1 << 20, Pool: pool})
	c := server.(*conn)
	notify, _ := wire.Append(binary.BigEndian.AppendUint32(nil, chunkBytes), &wire.Submit{})
	c.in = bufio.NewReader(closing{bytes.NewReader(notify), c})

	runtime.GC() // two collections empty the shared buffers
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := server.Recv()
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, net.ErrClosed) || taken >= chunkBytes {
		t.Fatalf("it took %d bytes, and ended with %v", taken, err)
	}
}

// closing closes a connection as it is read from.
type closing struct {
	io.Reader
	conn Conn
}

func (c closing) Read(p []byte) (int, error) {
	c.conn.Close()
	return c.Reader.Read(p)
}
