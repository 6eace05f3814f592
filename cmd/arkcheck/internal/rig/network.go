package rig

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
)

// A Party is an operator's seat, or what Client returns.
type Party = int

// Client returns the Party of a client.
func Client(i int) Party { return Seats + i }

// network relays every connection, and holds back the bytes of each direction that is cut.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	cut     func(from, to Party) bool
	conns   map[net.Conn]bool
}

// Cut stalls the bytes from one party to another wherever cut says so; nil heals. Nothing stalled is lost.
func (n *network) Cut(cut func(from, to Party) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
	n.changed.Broadcast()
}

// Reset breaks every connection, and so loses what was stalled or on its way.
func (n *network) Reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for conn := range n.conns {
		conn.Close()
	}
	clear(n.conns)
	n.changed.Broadcast()
}

func (n *network) relay(a, b net.Conn, partyA, partyB Party) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conns[a], n.conns[b] = true, true
	go n.forward(a, b, partyA, partyB)
	go n.forward(b, a, partyB, partyA)
}

func (n *network) forward(src, dst net.Conn, from, to Party) {
	buffer := make([]byte, 16<<10)
	for {
		count, err := src.Read(buffer)
		n.mu.Lock()
		for n.conns[dst] && n.cut != nil && n.cut(from, to) {
			n.changed.Wait()
		}
		n.mu.Unlock()
		if err == nil {
			_, err = dst.Write(buffer[:count])
		}
		if err != nil {
			break
		}
	}
	dst.Close() // which ends the other direction too
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, dst)
}

// Dial connects a client to the operator that the genesis file puts at addr.
func (r *Rig) Dial(ctx context.Context, client int, addr string) (net.Conn, error) {
	seat := slices.IndexFunc(r.listeners, func(l net.Listener) bool { return l.Addr().String() == addr })
	server, err := new(net.Dialer).DialContext(ctx, "tcp", r.backDoor(seat))
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	r.relay(far, server, Client(client), seat)
	return near, nil
}

// serve stands at a seat's address in the genesis file, where its peers call.
func (r *Rig) serve(seat int, listener net.Listener) {
	for {
		peer, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			server, err := net.Dial("tcp", r.backDoor(seat))
			if err != nil {
				peer.Close()
			} else if from, ok := r.caller(peer); ok {
				r.relay(peer, server, from, seat)
			} else {
				peer.Close()
				server.Close()
			}
		}()
	}
}

// caller finds the operator that holds the other end of conn, since TLS hides that from a relay.
func (r *Rig) caller(conn net.Conn) (seat int, ok bool) {
	socket := fmt.Sprintf("socket:[%d]", inode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)))
	for seat := range Seats {
		p := r.operators[seat].process.Load()
		if p == nil {
			continue
		}
		dir := fmt.Sprintf("/proc/%d/fd/", p.Pid())
		fds, _ := os.ReadDir(dir)
		for _, fd := range fds {
			if target, _ := os.Readlink(dir + fd.Name()); target == socket {
				return seat, true
			}
		}
	}
	return 0, false
}

// inode asks the kernel for one socket's inode, or returns 0: see sock_diag(7). Reading /proc/net/tcp is too slow.
func inode(local, remote *net.TCPAddr) uint32 {
	const byFamily, requestSize, inodeOffset = 20, 72, 84
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0
	}
	defer syscall.Close(fd)
	request, _ := binary.Append(nil, binary.NativeEndian, syscall.NlMsghdr{Len: requestSize, Type: byFamily, Flags: syscall.NLM_F_REQUEST})
	request = append(request, syscall.AF_INET, syscall.IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff) // in any state
	request = binary.BigEndian.AppendUint32(request, uint32(local.Port<<16|remote.Port))
	request = slices.Concat(request, local.IP.To4(), make([]byte, 12), remote.IP.To4(), make([]byte, 12),
		make([]byte, 4), bytes.Repeat([]byte{0xff}, 8)) // on any interface, with no cookie
	if _, err := syscall.Write(fd, request); err != nil {
		return 0
	}
	reply := make([]byte, 1024)
	if n, _ := syscall.Read(fd, reply); n < inodeOffset+4 || binary.NativeEndian.Uint16(reply[4:]) != byFamily {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:])
}
