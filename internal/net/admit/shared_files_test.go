//go:build linux

package admit

import (
	"io"
	"net"
	"syscall"
	"testing"
)

// A mirror has a gate for its own protocol and one for HTTP. If each may take all but the reserve of the process's files, the two
// together leave none for the disk, and the mirror stops at its next checkpoint.
func TestTwoGatesOfOneProcessTogetherLeaveFilesForTheDisk(t *testing.T) {
	const files = 128
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max})
	gates := []*Gate{NewGate(Default()), NewGate(Default())}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) // The test needs files for its own ends too.

	held := 0
	for _, g := range gates {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go g.Serve(t.Context(), listener, func(c *Conn) {
			c.Write([]byte{1})
			io.Copy(io.Discard, c)
		})
		for range files * 2 / 3 {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				held++
			}
		}
	}
	if held == 0 || held > mostSockets(files) {
		t.Errorf("a process that may open %d files has let in %d connections", files, held)
	}
}
