package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/lab/wan"
)

// A way is "quic", the name of a TCP congestion control, or "ark" for the registry's own transport, followed by any of:
//
//	+cold   keep the registry's transport from warming the link
//	+warm   send a megabyte of padding on connecting
//	+twice  send everything on two connections
//	+thin   TCP_THIN_LINEAR_TIMEOUTS, and an RTO of at least 20 ms in place of 200
//	+lowat  TCP_NOTSENT_LOWAT of 16 KiB
//	+apart  a QUIC stream for each message, so that none waits for another
type way string

func (w way) has(option string) bool { return slices.Contains(strings.Split(string(w), "+"), option) }

// A link is a pair of hosts in two cities.
type link struct {
	way      way
	from, to net.IP
	addr     net.Addr
}

func newLink(w way, number int) *link {
	if *roundTrip == 0 {
		return &link{way: w, from: net.IPv4(127, 0, 0, 1), to: net.IPv4(127, 0, 0, 1)}
	}
	in := func(city int) net.IP { return wan.Host{City: city, Number: number}.Addr(wan.PacketNetwork).AsSlice() }
	return &link{way: w, from: in(0), to: in(1)}
}

// Both kinds of connection have the registry's TLS: an Ed25519 key in a bare certificate, P-256, and no tickets.
var tlsConfig = func() *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, InsecureSkipVerify: true, NextProtos: []string{"ark"},
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}()

// quicConfig keeps flow control out of the way.
var quicConfig = &quic.Config{MaxIncomingStreams: 1 << 16, InitialStreamReceiveWindow: 4 << 20, InitialConnectionReceiveWindow: 8 << 20}

// listen hands serve each TCP connection, or each QUIC stream.
func (l *link) listen(serve func(io.ReadWriter)) {
	ctx := context.Background()
	handle := func(rw io.ReadWriteCloser) {
		serve(rw)
		rw.Close()
	}
	if l.way.has("ark") {
		l.listenArk(handle)
		return
	}
	if !l.way.has("quic") {
		listener := must(tls.Listen("tcp", l.to.String()+":0", tlsConfig))
		l.addr = listener.Addr()
		go func() {
			for {
				go handle(must(listener.Accept()))
			}
		}()
		return
	}
	listener := must(quic.ListenAddr(l.to.String()+":0", tlsConfig, quicConfig))
	l.addr = listener.Addr()
	streams := func(conn *quic.Conn) {
		for stream, err := conn.AcceptStream(ctx); err == nil; stream, err = conn.AcceptStream(ctx) {
			go handle(stream)
		}
	}
	go func() {
		for {
			go streams(must(listener.Accept(ctx)))
		}
	}()
}

// dial connects. Each call of open gives a new stream of QUIC, or else the one of TCP.
func (l *link) dial() (open func() io.ReadWriteCloser, hangUp func()) {
	if l.way.has("ark") {
		conn := l.dialArk()
		return func() io.ReadWriteCloser { return conn }, func() { conn.Close() }
	}
	if !l.way.has("quic") {
		conn := must(tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: l.from}, Control: l.setOptions}, "tcp", l.addr.String(), tlsConfig))
		return func() io.ReadWriteCloser { return conn }, func() { conn.Close() }
	}
	socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: l.from}))
	conn := must(quic.Dial(context.Background(), socket, l.addr, tlsConfig, quicConfig))
	return func() io.ReadWriteCloser { return must(conn.OpenStream()) }, func() { conn.CloseWithError(0, ""); socket.Close() }
}

func (l *link) setOptions(_, _ string, socket syscall.RawConn) error {
	const rtoMinMicroseconds = 45 // since Linux 6.15
	return socket.Control(func(fd uintptr) {
		control, _, _ := strings.Cut(string(l.way), "+")
		check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control))
		if l.way.has("thin") {
			check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1))
			check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMinMicroseconds, 20_000))
		}
		if l.way.has("lowat") {
			check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 16<<10))
		}
	})
}
