package porter

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
)

const (
	// mostUnanswered is how many briefings a porter is sent beyond the last that it has answered. Their pipe has room for those, so the
	// operator never waits.
	mostUnanswered = 4
	// hungAfter is how many briefings a porter may miss before it counts as hung. They are counted and not timed, so
	// that a pause of the whole machine is not blamed on the porter.
	hungAfter = 100
)

// A Process is one run of a porter, as the operator sees it. It is safe for concurrent use.
type Process struct {
	// Uplinks bring its clients' requests. Whoever has started the porter must serve them, and must Kill it when one ends.
	Uplinks []transport.Conn

	child      *child.Process
	orders     io.Writer
	replied    atomic.Int64
	unanswered atomic.Int64

	handing sync.Mutex // A socket takes a second file descriptor while it is being handed over, and an operator has few to spare.
	calls   *net.UnixConn
}

// Start runs a command that calls Run, and returns once that has connected.
func Start(ctx context.Context, cmd *exec.Cmd, settings Settings, first Briefing) (_ *Process, err error) {
	var ours []*net.UnixConn
	defer func() {
		for i := 0; err != nil && i < len(ours); i++ {
			ours[i].Close()
			cmd.ExtraFiles[i].Close()
		}
	}()
	for file := callsFile; file <= readsFile; file++ {
		socket, theirs, err := socketPair(file == callsFile)
		if err != nil {
			return nil, err
		}
		ours, cmd.ExtraFiles = append(ours, socket), append(cmd.ExtraFiles, theirs)
	}
	p := &Process{calls: ours[0]}
	if err := p.start(cmd); err != nil {
		return nil, err
	}
	for _, theirs := range cmd.ExtraFiles { // Otherwise the sockets would not show the porter's death.
		theirs.Close()
	}
	err = errors.Join(json.NewEncoder(p.orders).Encode(settings), json.NewEncoder(p.orders).Encode(first))
	limits := func(transport.Remote) transport.Limits { return uplinkLimits }
	acceptor := transport.NewAcceptor(settings.Registry, record.KeyFromSeed(settings.Seed), []int{settings.Shard.Number}, limits)
	for _, socket := range ours[1:] {
		var uplink transport.Conn
		if err == nil {
			uplink, err = acceptor.Accept(ctx, socket)
		}
		p.Uplinks = append(p.Uplinks, uplink)
	}
	if err != nil {
		child.Kill(p.child)
		return nil, err
	}
	return p, nil
}

func (p *Process) start(cmd *exec.Cmd) (err error) {
	p.orders, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = os.Stderr
	p.child, err = child.Start(cmd, "")
	if err != nil {
		return err
	}
	go func() {
		var bytes int64
		for decoder := json.NewDecoder(answers); decoder.Decode(&bytes) == nil; p.unanswered.Store(0) {
			p.replied.Add(bytes)
		}
	}()
	return nil
}

// Hand gives the porter a socket of which nothing has been read. The caller must close its own.
func (p *Process) Hand(socket net.Conn) error {
	p.handing.Lock()
	defer p.handing.Unlock()
	return sendCall(p.calls, socket)
}

// Brief tells the porter how things stand, and returns the bytes that it has lately sent its clients. It kills a porter that hangs.
// Only one goroutine may call it.
func (p *Process) Brief(b Briefing) (replied int64) {
	switch behind := p.unanswered.Add(1); {
	case behind > hungAfter:
		p.Kill()
	case behind <= mostUnanswered:
		_ = json.NewEncoder(p.orders).Encode(b) // It fails only if the porter has died, which its uplinks show.
	}
	return p.replied.Swap(0)
}

// Pid returns the process's id.
func (p *Process) Pid() int { return p.child.Pid() }

// Kill ends the porter and its clients' connections. It stores nothing, so nothing is lost.
func (p *Process) Kill() {
	child.Kill(p.child)
	p.calls.Close()
	for _, uplink := range p.Uplinks {
		uplink.Close()
	}
}
