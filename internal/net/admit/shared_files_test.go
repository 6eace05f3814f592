//go:build linux

package admit

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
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

// A gate that has no files left cannot make room, so a few addresses could keep everybody out, peers included.
func TestPlacesRunOutBeforeFilesDo(t *testing.T) {
	const files = 4096
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max})
	processes := [][]*Gate{{NewGate(Default())}, {NewGate(Default().Among(2)), NewGate(Default().Among(2))}}
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)

	for _, gates := range processes {
		synctest.Test(t, func(t *testing.T) {
			open := 0
			for _, g := range gates {
				g.Lobby = true
				for i := range files {
					if c := call(g, fmt.Sprintf("192.0.%d.1", i%64)); c != nil {
						defer c.Close()
					}
				}
				if call(g, "198.51.100.1") == nil {
					t.Error("a newcomer is hung up on")
				}
				open += len(g.placed) + len(g.lobby) + g.lingering
			}
			if open < files/2 || open > mostSockets(files)-256 {
				t.Errorf("%d gates have %d connections, in a process with %d files", len(gates), open, files)
			}
		})
	}
}
