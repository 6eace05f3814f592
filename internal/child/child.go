// Package child starts, pauses and ends child processes. It is the one way in which "ark dev", arklab and arkcheck do so.
//
// A child is in a process group of its own, so Ctrl-C reaches only the parent, which stops its children in order. On Linux a
// child also dies with its parent, even if the parent is killed while the child is paused.
package child

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// Self returns a command that runs this program again, even if its file has been rebuilt or removed since it started.
func Self(args ...string) *exec.Cmd {
	const running = "/proc/self/exe"
	path, err := os.Executable()
	if image, statErr := os.Stat(running); statErr == nil {
		if file, _ := os.Stat(path); !os.SameFile(image, file) {
			path, err = running, nil
		}
	}
	return &exec.Cmd{Path: path, Args: append([]string{os.Args[0]}, args...), Err: err}
}

// A Process is one life of a child. It is safe for concurrent use.
type Process struct {
	cmd       *exec.Cmd
	dismissed atomic.Bool // by Kill or Stop
	paused    atomic.Bool
	ended     chan struct{}
	crash     error // set before ended is closed
	exit      error
}

// Start starts cmd. Unless log is "", the outputs that cmd has not been given are appended to that file.
func Start(cmd *exec.Cmd, log string) (*Process, error) {
	if log != "" {
		file, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if cmd.Stdout == nil {
			cmd.Stdout = file
		}
		if cmd.Stderr == nil {
			cmd.Stderr = file
		}
	}
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	ownGroup(cmd.SysProcAttr)
	dieWithParent(cmd.SysProcAttr)
	p := &Process{cmd: cmd, ended: make(chan struct{})}
	started := make(chan error)
	go p.live(started)
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// live starts the child and waits for it. It keeps its thread for the child's whole life, because Linux takes the end
// of that thread for the death of the parent, and would kill the child.
func (p *Process) live(started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(p.ended)
	err := p.cmd.Start()
	started <- err
	if err != nil {
		return
	}
	p.exit = p.cmd.Wait()
	if !p.dismissed.Load() {
		p.crash = errors.New(p.cmd.ProcessState.String())
	}
}

// Pid returns the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Wait waits until the process is gone, and returns an error unless its exit status was 0.
func (p *Process) Wait() error {
	<-p.ended
	return p.exit
}

// Crash waits until the process is gone. It returns how the process ended, or nil if Kill or Stop ended it.
func (p *Process) Crash() error {
	<-p.ended
	return p.crash
}

// Paused reports whether the process has been paused and not resumed.
func (p *Process) Paused() bool { return p.paused.Load() }

// Pause freezes processes at one moment, and returns once all their threads stand still.
func Pause(processes ...*Process) {
	for _, p := range processes {
		p.paused.Store(true)
		p.cmd.Process.Signal(pauseSignal) // fails only if it has ended
	}
	for _, p := range processes {
		for still := false; !still; {
			select {
			case <-p.ended:
				still = true
			case <-time.After(time.Millisecond):
				still = !p.Paused() || standsStill(p.Pid())
			}
		}
	}
}

// Resume undoes Pause.
func Resume(processes ...*Process) {
	for _, p := range processes {
		p.paused.Store(false)
		p.cmd.Process.Signal(resumeSignal)
	}
}

// Kill kills processes at one moment, and waits until they are gone.
func Kill(processes ...*Process) {
	dismiss(processes, syscall.SIGKILL)
	for _, p := range processes {
		<-p.ended
	}
}

// Stop asks processes to end, kills those that have not within grace, and waits until all are gone.
func Stop(grace time.Duration, processes ...*Process) {
	dismiss(processes, syscall.SIGTERM)
	Resume(processes...)
	patience := time.AfterFunc(grace, func() { Kill(processes...) })
	defer patience.Stop()
	for _, p := range processes {
		<-p.ended
	}
}

func dismiss(processes []*Process, signal syscall.Signal) {
	for _, p := range processes {
		p.dismissed.Store(true)
		p.cmd.Process.Signal(signal)
	}
}
