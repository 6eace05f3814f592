package dns

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Package x/net/ipv4 has these calls too, but tells Go's scheduler that they may block. They never do, yet a full batch takes so long that
// the scheduler would hand the processor to another thread each time. See journal/dns-speed.md.

// An mmsghdr is the structure of that name in recvmmsg(2).
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// headers describe a batch to the system.
type headers struct {
	messages [batchSize]mmsghdr
	buffers  [batchSize]unix.Iovec
	peers    [batchSize]sockaddr
}

func (h *headers) describe(i int, packet, control []byte, peerSize uint32) {
	h.buffers[i].Base = unsafe.SliceData(packet)
	h.buffers[i].SetLen(len(packet))
	h.messages[i].Msghdr = unix.Msghdr{Name: &h.peers[i][0], Namelen: peerSize, Iov: &h.buffers[i], Iovlen: 1, Control: unsafe.SliceData(control)}
	h.messages[i].SetControllen(len(control))
}

// transfer makes one of the two calls. It returns how many datagrams that took, or false if the socket is not ready.
func transfer(call, fd uintptr, messages []mmsghdr) (n int, ready bool) {
	for {
		count, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), true
		} else if errno != unix.EINTR {
			return 0, errno != unix.EAGAIN
		}
	}
}

// read waits for a datagram, and returns it with any others that have arrived.
func (s *socket) read(b *batch) []datagram {
	for i := range b.datagrams {
		if d := &b.datagrams[i]; i < b.n || b.messages[i].Name == nil { // The other headers were not used last time, and need no resetting.
			b.describe(i, d.packet[:cap(d.packet)], d.control[:cap(d.control)], unix.SizeofSockaddrInet6)
		}
	}
	b.n = 0
	s.raw.Read(func(fd uintptr) (ready bool) {
		b.n, ready = transfer(unix.SYS_RECVMMSG, fd, b.messages[:])
		return ready
	})
	for i := range b.n {
		d, m := &b.datagrams[i], &b.messages[i]
		d.packet, d.control, d.peer = d.packet[:m.length], d.control[:m.Controllen], b.peers[i].get()
	}
	return b.datagrams[:b.n]
}

// write passes over any datagram that the system refuses, such as one to a forged address that has no route.
func (s *socket) write(b *batch) {
	for i := range b.n {
		d := &b.datagrams[i]
		b.describe(i, d.packet, d.control, b.peers[i].set(d.peer))
	}
	unsent := b.messages[:b.n]
	send := func(fd uintptr) (done bool) {
		for len(unsent) > 0 {
			n, ready := transfer(unix.SYS_SENDMMSG, fd, unsent)
			if !ready {
				return false
			}
			unsent = unsent[max(n, 1):]
		}
		return true
	}
	// RawConn.Write lets only one goroutine at a time use the descriptor, which datagrams do not need. So send
	// directly, and call Write only to wait for room.
	if s.raw.Control(func(fd uintptr) { send(fd) }); len(unsent) > 0 {
		s.raw.Write(send)
	}
}

// A sockaddr is a sockaddr_in or a sockaddr_in6, as ip(7) and ipv6(7) lay them out.
type sockaddr [unix.SizeofSockaddrInet6]byte

func (a *sockaddr) get() netip.AddrPort {
	addr := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		addr = netip.AddrFrom16([16]byte(a[8:]))
		if scope := binary.NativeEndian.Uint32(a[24:]); scope != 0 {
			addr = addr.WithZone(strconv.Itoa(int(scope)))
		}
	}
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(a[2:]))
}

func (a *sockaddr) set(peer netip.AddrPort) (size uint32) {
	addr, scope := peer.Addr(), 0
	clear(a[:])
	binary.BigEndian.PutUint16(a[2:], peer.Port())
	if addr.Is4() {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = addr.As4()
		return unix.SizeofSockaddrInet4
	}
	if addr.Zone() != "" {
		scope, _ = strconv.Atoi(addr.Zone())
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:]) = addr.As16()
	binary.NativeEndian.PutUint32(a[24:], uint32(scope))
	return unix.SizeofSockaddrInet6
}
