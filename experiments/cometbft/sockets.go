package main

import (
	"log"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns the shortest that the kernel has seen on a connection.
func roundTrip(conn net.Conn) (shortest time.Duration) {
	must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		shortest = time.Duration(must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Min_rtt) * time.Microsecond
	})
	return shortest
}

// keepOnBBR does for all of this process's connections what internal/net/transport does for the registry's: it asks for BBR, and
// starts that afresh before it would pause to drain its queue. CometBFT does not show its sockets, so they are found in /proc.
func keepOnBBR() {
	choose := func(fd int, control string) error {
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, control)
	}
	for range time.Tick(4 * time.Second) {
		for _, entry := range must(os.ReadDir("/proc/self/fd")) {
			fd := must(strconv.Atoi(entry.Name()))
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err != nil || info.Notsent_bytes > 0 {
				continue
			}
			if err := choose(fd, "bbr"); err == unix.EPERM || err == unix.ENOENT {
				log.Print("BBR is not allowed here, so the links keep the machine's default")
				return
			}
			choose(fd, "reno")
			choose(fd, "bbr")
		}
	}
}
