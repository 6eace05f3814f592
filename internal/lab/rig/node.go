// Package rig is the one way in which the labs found a registry, run its processes and harm their disks. The benchmark (package
// cluster), the wide check (package wide) and plain arkcheck each add their own network and their own commands. Package inproc, which
// starts no process, uses only the founding.
package rig

import (
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/child"
)

// A Node is one process through all its lives. Its zero value is dead. A lab embeds it in whatever describes a server.
type Node struct {
	life atomic.Pointer[life] // nil while it is dead
}

type life struct {
	*child.Process
	over chan struct{} // closed once the node counts as dead
}

// A Server is a *Node, or a pointer to anything that embeds a Node.
type Server interface{ node() *Node }

func (n *Node) node() *Node { return n }

// Start starts a dead node's process, and appends its output to a log. It calls watch in a goroutine, which can learn
// from the process's Crash whether that has exited by itself. The node counts as dead only once the process has ended
// and watch has returned, so that one run's last output is never taken for the next one's.
func (n *Node) Start(cmd *exec.Cmd, log string, watch func(*child.Process)) error {
	p, err := child.Start(cmd, log)
	if err != nil {
		return err
	}
	l := &life{p, make(chan struct{})}
	n.life.Store(l)
	go func() {
		defer close(l.over)
		watch(p)
		_ = p.Wait() // It is for watch to say how it has ended.
		n.life.CompareAndSwap(l, nil)
	}()
	return nil
}

// Process returns the node's process, or nil while it is dead.
func (n *Node) Process() *child.Process {
	if l := n.life.Load(); l != nil {
		return l.Process
	}
	return nil
}

// Processes returns the processes of those servers that are not dead.
func Processes[S Server](servers ...S) (processes []*child.Process) {
	for _, s := range servers {
		if p := s.node().Process(); p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}

// Pause freezes servers at one moment, and returns once all their threads stand still.
func Pause[S Server](servers ...S) { child.Pause(Processes(servers...)...) }

// Resume undoes Pause.
func Resume[S Server](servers ...S) { child.Resume(Processes(servers...)...) }

// Kill kills servers at one moment, and waits until they count as dead.
func Kill[S Server](servers ...S) {
	var lives []*life
	var processes []*child.Process
	for _, s := range servers {
		if l := s.node().life.Load(); l != nil {
			lives, processes = append(lives, l), append(processes, l.Process)
		}
	}
	child.Kill(processes...)
	for _, l := range lives {
		<-l.over
	}
}

// Stop ends servers as systemd would, and waits until they count as dead.
func Stop[S Server](servers ...S) {
	child.Stop(30*time.Second, Processes(servers...)...)
	Kill(servers...)
}
