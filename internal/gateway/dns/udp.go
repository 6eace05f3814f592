package dns

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// batchSize is how many datagrams one system call reads or writes at most.
	batchSize = 32
	// maxBehind is how many queries may wait for each worker, before the readers of datagrams stop to help. Reading a query costs much less
	// than answering it, so an overloaded gateway would otherwise take in a second's worth, and answer them all that late.
	maxBehind = 4096

	// Only Linux has calls for batches. On Windows and macOS a reply's source address cannot be chosen.
	batching      = runtime.GOOS == "linux"
	choosesSource = runtime.GOOS != "windows" && runtime.GOOS != "darwin"
)

// A socket reads and writes datagrams in batches, for any number of goroutines.
type socket struct {
	conn    *net.UDPConn
	batches *ipv4.PacketConn // serves both families
}

func newSocket(conn *net.UDPConn) *socket {
	conn.SetReadBuffer(8 << 20)
	conn.SetWriteBuffer(8 << 20)
	if choosesSource && conn.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// A reply must come from the address that was asked. One of these fails if the socket has only the other family.
		ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	return &socket{conn, ipv4.NewPacketConn(sharedConn{conn})}
}

// A sharedConn lets every core send at once. Go lets one goroutine at a time write to a descriptor, which datagrams do not need, and
// sending is a quarter of the gateway's work.
type sharedConn struct{ *net.UDPConn }

func (c sharedConn) SyscallConn() (syscall.RawConn, error) {
	raw, err := c.UDPConn.SyscallConn()
	return sharedDescriptor{raw}, err
}

type sharedDescriptor struct{ syscall.RawConn }

// Write takes Go's lock only if it has to wait for room.
func (d sharedDescriptor) Write(try func(fd uintptr) (done bool)) error {
	done := false
	if err := d.Control(func(fd uintptr) { done = try(fd) }); err != nil || done {
		return err
	}
	return d.RawConn.Write(try)
}

// read waits for a datagram, and returns that and any others that have arrived.
func (s *socket) read(batch []ipv4.Message) []ipv4.Message {
	if batching {
		n, _ := s.batches.ReadBatch(batch, 0)
		return batch[:max(n, 0)]
	}
	var err error
	m := &batch[0]
	if m.N, m.NN, _, m.Addr, err = s.conn.ReadMsgUDP(m.Buffers[0], m.OOB); err != nil {
		return nil
	}
	return batch[:1]
}

// write passes over any datagram that the system refuses, such as one to a forged address that has no route.
func (s *socket) write(batch []ipv4.Message) {
	for len(batch) > 0 {
		n := 0
		if batching {
			n, _ = s.batches.WriteBatch(batch, 0)
		} else {
			s.conn.WriteMsgUDP(batch[0].Buffers[0], batch[0].OOB, batch[0].Addr.(*net.UDPAddr))
		}
		batch = batch[max(n, 1):]
	}
}

// A returnPath is how a reply gets back over UDP.
type returnPath struct {
	to     *net.UDPAddr
	source []byte // a control message, or nil to leave the choice to the system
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
	socket  *socket
	n       int
	batch   [batchSize]ipv4.Message
	packets [batchSize][]byte
	scratch [4 * maxUDP]byte // in which a reply is encoded
}

// add copies the packet.
func (o *outbox) add(packet []byte, path returnPath) {
	o.packets[o.n] = append(o.packets[o.n][:0], packet...)
	o.batch[o.n] = ipv4.Message{Buffers: o.packets[o.n : o.n+1], OOB: path.source, Addr: path.to}
	if o.n++; o.n == batchSize {
		o.flush()
	}
}

func (o *outbox) flush() {
	o.socket.write(o.batch[:o.n])
	o.n = 0
}

// readUDP runs once for each core. The readers take turns at the socket, and each takes its own batch as far as the lookups.
func (s *server) readUDP(ctx context.Context) {
	batch, out := make([]ipv4.Message, batchSize), s.newOutbox()
	for i := range batch {
		batch[i].Buffers = [][]byte{make([]byte, maxQuery+1)}
		batch[i].OOB = append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	}
	var control, source []byte
	for ctx.Err() == nil {
		arrivals, now := s.udp.read(batch), time.Now()
		for i := range arrivals {
			m := &arrivals[i]
			from, ok := m.Addr.(*net.UDPAddr)
			if !ok || !isQuery(m.Buffers[0][:m.N]) {
				continue
			}
			if !bytes.Equal(control, m.OOB[:m.NN]) {
				control, source = bytes.Clone(m.OOB[:m.NN]), sourceFor(m.OOB[:m.NN])
			}
			q := &query{from: origin{overUDP, from.AddrPort().Addr().Unmap().WithZone("")}, arrived: now, path: returnPath{from, source}}
			if s.takeIn(q, m.Buffers[0][:m.N], out) {
				s.step(ctx, q, out)
			}
		}
		out.flush()
		for len(s.work) > maxBehind*s.workers && ctx.Err() == nil {
			s.takeWork(ctx, out)
		}
	}
}
