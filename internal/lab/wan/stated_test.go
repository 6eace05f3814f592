package wan

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// outOfFiles is a listener whose first Accept fails as it does when a mob has taken all of a process's files.
type outOfFiles struct {
	net.Listener
	over bool
}

func (l *outOfFiles) Accept() (net.Conn, error) {
	if !l.over {
		l.over = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAServerAcceptsAgainAfterItWasOutOfFiles(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := believe(&outOfFiles{Listener: inner})
	defer listener.Close()
	if _, err := listener.Accept(); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("the first Accept: %v", err)
	}
	conn, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := state(conn, Host{Kind: Mob, City: 12}); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatalf("the next Accept: %v", err)
	}
	accepted.Close()
	listener.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("once closed: %v", err)
	}
}
