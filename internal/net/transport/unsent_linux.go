package transport

import (
	"net"
	"syscall"
)

// limitUnsent keeps the kernel from taking megabytes for a client that does not read, which no Pool would see. What is in
// flight does not count, so a long path loses no speed.
func limitUnsent(conn net.Conn) {
	const tcpNotSentLowat = 25
	if metered, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = metered.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpNotSentLowat, step) })
		}
	}
}
