package admit

import (
	"net"
	"syscall"
)

const unlimitedFiles = 1 << 30

// filesOf returns how many file descriptors a connection takes. One from a simulated network takes none.
func filesOf(raw net.Conn) int64 {
	if _, isSocket := raw.(syscall.Conn); isSocket {
		return 1
	}
	return 0
}

// mostSockets returns how many connections a server may accept, trusted ones included, given its limit on open files.
// Some files are held back for its disk and its own links, because an operator that cannot open its next file must
// stop.
func mostSockets(files int) int { return files - min(files/4, 1024) }

// Among returns the limits for each of a process's gates, with Connections lowered to what the process has file
// descriptors for.
//
// A gate that runs out of descriptors must hang up on whoever comes next, even a peer. One that runs out of places can
// dismiss a stranger instead. So the places must run out first, and leave descriptors for the lobby, for dismissed
// connections and for exempt ones.
func (l Limits) Among(gates int) Limits {
	sockets := mostSockets(openFiles()) / gates
	exempt := min(sockets/4, 512)
	l.Connections = min(l.Connections, (sockets-exempt)*spareShare/(spareShare+2))
	return l
}
