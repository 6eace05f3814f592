package dns

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// batchSize is how many datagrams one system call reads or writes at most.
	batchSize = 64
	// maxBehind is how many queries may wait for each worker before the goroutines that read datagrams stop reading and
	// help. Reading a query costs much less than answering it, so an overloaded gateway would otherwise take in a
	// second's worth, and answer them all a second late.
	maxBehind = 4096

	// On Windows and macOS a reply's source address cannot be chosen.
	choosesSource = runtime.GOOS != "windows" && runtime.GOOS != "darwin"
)

// A socket reads and writes datagrams in batches, for any number of goroutines.
type socket struct {
	conn *net.UDPConn
	raw  syscall.RawConn
}

func newSocket(conn *net.UDPConn) *socket {
	conn.SetReadBuffer(8 << 20)
	conn.SetWriteBuffer(8 << 20)
	if choosesSource && conn.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// Ask to be told each query's destination, since the reply must come from that address. One of the two calls
		// fails if the socket has only the other family.
		ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &socket{conn, raw}
}

// A returnPath is how a reply gets back over UDP.
type returnPath struct {
	peer    netip.AddrPort
	control []byte // a control message with our own address, or none to leave the choice to the system
}

type datagram struct {
	packet []byte
	returnPath
}

// A batch is one goroutine's room for the datagrams of a system call. The first n are in use.
type batch struct {
	n         int
	datagrams [batchSize]datagram
	headers
}

// newInbox returns a batch to read into.
func newInbox() *batch {
	b := new(batch)
	for i := range b.datagrams {
		b.datagrams[i].packet = make([]byte, maxQuery+1)
		b.datagrams[i].control = append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	}
	return b
}

// sourceFor turns the control message that came with a query into one that sends from the address which was asked.
func sourceFor(control []byte) []byte {
	var v4 ipv4.ControlMessage
	var v6 ipv6.ControlMessage
	v4.Parse(control)
	v6.Parse(control)
	asked := v6.Dst
	if asked == nil {
		asked = v4.Dst
	}
	if asked.To4() != nil {
		return (&ipv4.ControlMessage{Src: asked}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: asked}).Marshal()
}

// An outbox gathers one goroutine's replies over UDP. The goroutine must flush it before it waits for anything.
type outbox struct {
	socket *socket
	batch
	scratch [4 * maxUDP]byte // in which a reply is encoded
}

// add copies the packet.
func (o *outbox) add(packet []byte, path returnPath) {
	d := &o.datagrams[o.n]
	d.packet, d.returnPath = append(d.packet[:0], packet...), path
	if o.n++; o.n == batchSize {
		o.flush()
	}
}

func (o *outbox) flush() {
	if o.n > 0 {
		o.socket.write(&o.batch)
	}
	o.n = 0
}

// spareQueries is a pool of blank queries. Without it, the query would be most of what an answer allocates.
var spareQueries = sync.Pool{New: func() any { return new(query) }}

// readUDP runs once for each core. The readers take turns at the socket, and each works on the queries of its own batch
// until they need a lookup.
func (s *server) readUDP(ctx context.Context) {
	in, out := newInbox(), s.newOutbox()
	var control, source []byte
	for ctx.Err() == nil {
		arrivals, now := s.udp.read(in), time.Now()
		for _, d := range arrivals {
			if !isQuery(d.packet) {
				continue
			}
			if !bytes.Equal(control, d.control) {
				control, source = bytes.Clone(d.control), sourceFor(d.control)
			}
			q := spareQueries.Get().(*query)
			q.from, q.arrived, q.path = origin{overUDP, d.peer.Addr().Unmap().WithZone("")}, now, returnPath{d.peer, source}
			if s.takeIn(q, d.packet, out) {
				s.step(ctx, q, out)
			}
		}
		out.flush()
		for len(s.work) > maxBehind*s.workers && ctx.Err() == nil {
			s.takeWork(ctx, out)
		}
	}
}
