package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ark-registry/ark/internal/net/wire"
)

// dropAll has the kernel discard every packet that comes for a connection, as a partition does.
func dropAll(t *testing.T, c Conn) {
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	attached := socketOf(c.(*conn).raw).(linuxSocket).control(func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if !attached {
		t.Skip("this system has no socket filters")
	}
}

// TCP's retries come to be two minutes apart. A connection that is kept through a partition therefore stays silent for up to
// that long after it, where a new one would work at once.
func TestAConnectionThatNothingGetsThroughIsGivenUp(t *testing.T) {
	t.Parallel()
	client, server := pair(t, Generous)
	dropAll(t, client)
	dropAll(t, server)
	ended := make(chan struct{}, 2)
	for _, c := range []Conn{client, server} {
		c.Send(&wire.GetStatus{})
		go func() {
			c.Recv()
			ended <- struct{}{}
		}()
	}
	limit := time.After(writeTimeout)
	for range 2 {
		select {
		case <-ended:
		case <-limit:
			t.Fatalf("the connection is still open, though nothing has been acknowledged for %v", writeTimeout)
		}
	}
}
