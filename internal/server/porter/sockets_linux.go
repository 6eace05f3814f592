package porter

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/net/transport"
)

// Supported reports whether an operator can have a porter on this system.
const Supported = true

// nicer is added to the porter's niceness. It leaves each of its threads a tenth of the weight of a vote's, and a third
// of that of the operator's checks. So a backlog is worked off before more is taken in.
const nicer = 10

// lowerProcess lowers all the threads of a process that has a group to itself. If it is refused, votes are merely slower.
func lowerProcess() {
	const offset = 20 // The kernel returns this less the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && unix.Getpgrp() == os.Getpid() {
		_ = unix.Setpriority(unix.PRIO_PGRP, 0, offset-priority+nicer)
	}
}

// socketPair returns two ends, of which the second is for a child.
func socketPair(ofMessages bool) (*net.UnixConn, *os.File, error) {
	kind := unix.SOCK_STREAM
	if ofMessages {
		kind = unix.SOCK_SEQPACKET
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, err := unixConn(os.NewFile(uintptr(ends[0]), "the porter's socket"))
	if err != nil {
		return nil, nil, errors.Join(err, unix.Close(ends[1]))
	}
	return ours, os.NewFile(uintptr(ends[1]), "the operator's socket"), nil
}

// Peek waits for the first bytes on a socket, and returns them without taking them.
func Peek(socket net.Conn, patience time.Duration) ([]byte, error) {
	raw, err := transport.RawConnOf(socket)
	if err != nil {
		return nil, err
	}
	socket.SetReadDeadline(time.Now().Add(patience))
	defer socket.SetReadDeadline(time.Time{})
	first, count := make([]byte, transport.HelloBytes), 0
	var failed error
	err = raw.Read(func(fd uintptr) bool {
		count, _, failed = unix.Recvfrom(int(fd), first, unix.MSG_PEEK)
		return failed != unix.EAGAIN && failed != unix.EINTR
	})
	if err = errors.Join(err, failed); err == nil && count == 0 {
		err = net.ErrClosed
	}
	return first[:max(count, 0)], err
}

// sendCall sends a socket, with its caller's address. It sends a copy, or nobody could close the socket while this waits for the porter.
func sendCall(calls *net.UnixConn, socket net.Conn) error {
	raw, err := transport.RawConnOf(socket)
	if err != nil {
		return err
	}
	var file int
	var failed error
	err = raw.Control(func(fd uintptr) { file, failed = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, failed); err != nil {
		return err
	}
	defer unix.Close(file)
	_, _, err = calls.WriteMsgUnix([]byte(socket.RemoteAddr().String()), unix.UnixRights(file), nil)
	return err
}

// A callListener accepts what sendCall has sent.
type callListener struct{ *net.UnixConn }

var errNoSocket = errors.New("a call has come without its socket")

func (l callListener) Addr() net.Addr { return l.LocalAddr() }

func (l callListener) Accept() (net.Conn, error) {
	const longestAddress, oneFile = 128, 4
	address, control := make([]byte, longestAddress), make([]byte, unix.CmsgSpace(oneFile))
	n, controlBytes, _, _, err := l.ReadMsgUnix(address, control)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) == 0 { // The porter is out of files.
		return nil, errNoSocket
	}
	files, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(files) == 0 {
		return nil, errNoSocket
	}
	file := os.NewFile(uintptr(files[0]), "a client's socket")
	defer file.Close()
	from, err := netip.ParseAddrPort(string(address[:n]))
	if err != nil {
		return nil, err
	}
	socket, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return call{socket.(*net.TCPConn), net.TCPAddrFromAddrPort(from)}, nil
}

// A call is a connection that the operator has handed over. It keeps the caller's address as the operator saw it, since
// the socket may no longer be able to tell.
type call struct {
	*net.TCPConn
	from net.Addr
}

func (c call) RemoteAddr() net.Addr { return c.from }
