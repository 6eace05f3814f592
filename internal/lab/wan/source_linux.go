package wan

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// dialerAt returns a dialer whose connections come from source.
func dialerAt(source netip.Addr) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Control: choosePortLate}
}

// choosePortLate lets the kernel choose a port once it knows the destination. Binding would otherwise search for a port that
// is free for all destinations, which grows slow with many connections.
func choosePortLate(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // a failure costs only time
	})
}
