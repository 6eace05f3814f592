package admit

import (
	"net"
	"syscall"
)

const unlimitedFiles = 1 << 30

// filesOf returns how many files a connection takes, as it comes from the system's listener or from a simulated network.
func filesOf(raw net.Conn) int64 {
	if _, isSocket := raw.(syscall.Conn); isSocket {
		return 1
	}
	return 0
}

// mostSockets returns how many connections a server may accept, trusted ones included, if it may have so many files open. The
// rest are for its disk and its own links: an operator that cannot open its next file must stop.
func mostSockets(files int) int { return files - min(files/4, 1024) }

// Among returns the limits for one of so many gates of a process, with no more Connections than the process has files for.
//
// A gate that runs out of files can only hang up on whoever comes next, be it a peer. One that runs out of places makes room. So the
// places must run out first, and leave files for the lobby, for dismissed connections and for those that are exempt.
func (l Limits) Among(gates int) Limits {
	sockets := mostSockets(openFiles()) / gates
	exempt := min(sockets/4, 512)
	l.Connections = min(l.Connections, (sockets-exempt)*spareShare/(spareShare+2))
	return l
}
