package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Ark's connections are long-distance, mostly idle, and then suddenly busy. TCP's defaults serve that badly in three
// ways, which this file mends as far as the system allows. journal/links.md has the measurements.
//
//   - A congestion control that takes every lost packet for congestion cannot carry a rush of claims across an ocean.
//     So we ask for BBR.
//   - Every ten seconds BBR all but stops for 200 ms and a round trip, to drain a queue that our traffic has not built.
//     So a connection that has nothing waiting restarts BBR before then, which keeps its window.
//   - The congestion window grows only when it is used, and takes several round trips to do so. So a link sends padding
//     to open it before the load comes.
const (
	renewEvery = 5 * time.Second
	warmEvery  = time.Second
	// warmings is how many windows of padding a link may send in a row. After that it may send one a minute, so that a path which
	// is too slow for Limits.Warm is not burdened for ever.
	warmings = 12
	// firstWindow is the ten packets that TCP lets any connection send at once.
	firstWindow = 14_000
	// paddingBytes is the size of one message of padding, which is well within what any server takes.
	paddingBytes = 32 << 10
)

// deadAfter is how long sent bytes may go unacknowledged before the connection is closed. TCP itself would retry for a
// quarter of an hour, at pauses that grow to two minutes. After a partition, an old connection would then stay silent
// for that long, whereas a new one works at once. Acknowledgements come from the peer's kernel, so a process that is
// merely paused or busy keeps its connections, until its buffers have been full for deadAfter.
const deadAfter = 10 * time.Second

// A window is the kernel's account of what a connection may send and has sent. The sizes are in bytes.
type window struct {
	size, inFlight, unsent int
	roundTrip              time.Duration // the shortest
}

// A socket is the kernel's end of a TCP connection. Its methods report false where the system lacks or refuses them.
type socket interface {
	window() (window, bool)
	useBBR() bool
	restartBBR()
	limitUnsent(bytes int)
	giveUpAfter(time.Duration)
	delayAcks()
}

// socketOf returns the socket beneath conn, or nil if there is none that can be tuned.
func socketOf(conn net.Conn) socket {
	if raw, err := RawConnOf(conn); err == nil {
		return systemSocket(raw)
	}
	return nil
}

// RawConnOf returns the system's socket beneath a connection's wrappers.
func RawConnOf(conn net.Conn) (syscall.RawConn, error) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return RawConnOf(conn.NetConn())
	case syscall.Conn:
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// A renewer switches a connection to BBR, and restarts BBR before each of the pauses that it makes every ten seconds.
// It does nothing for a connection that ends within renewEvery.
type renewer struct {
	socket socket // nil once there is nothing to be done
	last   time.Time
}

// renew is called before each write.
func (r *renewer) renew(now time.Time) {
	if r.socket == nil || now.Sub(r.last) < renewEvery {
		return
	}
	allowed := r.socket.useBBR()
	if !allowed {
		r.socket = nil
		return
	}
	// A connection with bytes waiting may well have built a queue, so BBR is left to drain it.
	if w, ok := r.socket.window(); ok && w.unsent == 0 {
		r.socket.restartBBR()
		r.last = now
	}
}

// wanted returns the size at which the window carries a rate with room to spare.
func (w window) wanted(perSecond int) int { return 2 * int(float64(perSecond)*w.roundTrip.Seconds()) }

// padding returns how many bytes to send now, for the window to grow towards the size that is wanted. They
// fit in the window, so a message that follows them waits for a fraction of a round trip at most.
func (w window) padding(perSecond int) int {
	if w.size >= w.wanted(perSecond) || w.unsent > 0 {
		return 0
	}
	return max(0, w.size*3/4-w.inFlight)
}

// keepWarm holds the window open for Limits.Warm, until the connection is closed.
func (c *conn) keepWarm(s socket) {
	hasBBR := s.useBBR()
	if !hasBBR {
		return // Any other congestion control would shrink the window again as soon as it went unused.
	}
	allowed := rate.NewLimiter(rate.Every(time.Minute), warmings)
	for time.Sleep(warmEvery); !c.isClosed(); time.Sleep(warmEvery) {
		w, known := s.window()
		if known && w.wanted(c.limits.Warm) <= firstWindow {
			return // The peer is so near that the first window is enough. Waking up to watch it would be most of what an idle operator does.
		}
		for ; w.padding(c.limits.Warm) > 0 && allowed.Allow(); w, _ = s.window() {
			for bytes := w.padding(c.limits.Warm); bytes > 0; bytes -= paddingBytes {
				c.Send(&wire.Padding{Size: uint16(min(bytes, paddingBytes))})
			}
			time.Sleep(2 * w.roundTrip)
		}
	}
}
