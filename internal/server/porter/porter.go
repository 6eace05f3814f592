// Package porter is the second process of an operator, which holds its clients' connections.
//
// Go's scheduler and collector know no priorities, so in one process thousands of connections delay every vote. The kernel does know
// them. So the operator passes each stranger's socket to its porter, which runs at a lower priority. The porter shakes hands, holds
// each source to its budgets, and queues the replies. It is a relay with no ledger: writes go through package relay, and every other
// request is enclosed for the operator to answer. journal/the-porter.md has the measurements.
//
// process.go is the operator's end, and the other files are the porter's.
package porter

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/record"
)

// A porter finds these sockets among its files. Reads have an uplink of their own, so that no outcome waits behind pages.
const (
	callsFile = 3 + iota
	writesFile
	readsFile
)

// uplinkLimits are those of both ends of an uplink. Neither times out, since a socket tells when the process at its other end has died.
var uplinkLimits = transport.Limits{Message: wire.MaxMessage, Queue: 256 << 20}

var errUplinkLost = errors.New("the porter has lost its operator")

// Settings are the first thing that a porter reads on its standard input.
type Settings struct {
	Registry record.Digest
	Seed     [32]byte // of the operator's key, which clients expect in the handshake
	Shard    front.Shard
	Limits   admit.Limits
	Clients  transport.Limits // all but its Pool
}

// A Briefing is what changes while a porter runs. It reads one several times a second, and answers each with the bytes that it has sent since the last.
type Briefing struct {
	Greeting               []byte  // the checkpoint to show in handshakes, encoded, if there is one
	ReplyBytes, ReplyBurst float64 // what all clients together may be sent in a second, and at once
	Relayed                bool    // a relay of the seat's is connected, and clients should use that
}

type porter struct {
	writes, reads *relay.Relay
	gate          *admit.Gate
	strays        front.Strays
	greeting      atomic.Pointer[cert.CertifiedCheckpoint]
	relayed       atomic.Bool
}

// Run is the whole life of a process that Start has started. It returns when the operator has gone.
func Run(ctx context.Context) error {
	lowerProcess()
	headroom.Tune()
	orders := json.NewDecoder(os.Stdin)
	var settings Settings
	if err := orders.Decode(&settings); err != nil {
		return errors.Join(errors.New("only an operator can start its porter"), err)
	}
	calls, err := inherited(callsFile)
	if err != nil {
		return err
	}
	p := &porter{writes: relay.New(settings.Shard), reads: relay.New(settings.Shard), gate: admit.NewGate(settings.Limits), strays: front.NewStrays()}
	p.gate.Lobby, p.gate.Replies = true, admit.NewBudget(0)
	if err := p.takeBriefing(orders); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return keepUplink(ctx, settings, writesFile, p.writes) })
	group.Go(func() error { return keepUplink(ctx, settings, readsFile, p.reads) })
	group.Go(func() error { p.serve(ctx, settings, callListener{calls}); return nil })
	go func() { // Nothing can interrupt a read of standard input, so Run does not wait for this.
		for p.takeBriefing(orders) == nil {
		}
	}()
	if err := group.Wait(); !errors.Is(err, errUplinkLost) {
		return err
	}
	return nil
}

func (p *porter) takeBriefing(orders *json.Decoder) error {
	var b Briefing
	if err := orders.Decode(&b); err != nil {
		return err
	}
	greeting := new(cert.CertifiedCheckpoint)
	if codec.Decode(b.Greeting, greeting) != nil {
		greeting = nil
	}
	p.greeting.Store(greeting)
	p.relayed.Store(b.Relayed)
	p.gate.Replies.SetRate(b.ReplyBytes, b.ReplyBurst)
	return json.NewEncoder(os.Stdout).Encode(p.gate.Replied.Swap(0))
}

// keepUplink relays over one of the inherited sockets, for as long as that lasts.
func keepUplink(ctx context.Context, settings Settings, file uintptr, r *relay.Relay) error {
	socket := func(context.Context, string) (net.Conn, error) { return inherited(file) }
	dialer := transport.Dialer{Registry: settings.Registry, TCP: socket, Limits: uplinkLimits}
	uplink, err := dialer.Dial(ctx, "the operator", settings.Shard.Number, record.PublicKey{})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { uplink.Close() })()
	r.Serve(ctx, uplink)
	return errUplinkLost
}

// inherited returns one of the sockets that the operator has given its porter.
func inherited(file uintptr) (*net.UnixConn, error) {
	return unixConn(os.NewFile(file, "the operator's socket"))
}

// unixConn turns a file into a connection, and closes the file.
func unixConn(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	if unix, isUnix := conn.(*net.UnixConn); isUnix {
		return unix, nil
	}
	return nil, errors.Join(errors.ErrUnsupported, conn.Close())
}
