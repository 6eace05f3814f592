package wide

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	callPrivate, callAvailable = "LookupPrivately", "Available"

	// telltale is how many bytes of a hash are looked for. Fewer would turn up by chance among the nonces.
	telltale = 6
)

// readPrivately asks about a name in one of the two ways that show it to nobody unless it has been claimed.
func (l *load) readPrivately(c *caller, name string) bool {
	ctx, cancel := context.WithTimeout(l.ctx, 3*lookupLimit)
	defer cancel()
	e := event{Kind: kindRead, Via: c.via, Call: pick([]string{callPrivate, callAvailable}), Name: name, Limit: 3 * lookupLimit, Start: l.rec.Now(), Outcome: answered}
	if e.Call == callAvailable {
		free, errs := c.Available(ctx, []string{name})
		e.Unowned, e.Owned = free[0], !free[0]
		e.endWith(errs[0])
	} else if result, err := c.LookupPrivately(ctx, name); err != nil {
		e.endWith(err)
	} else if result.Record != nil {
		e.Got = [][]byte{result.Record.Bytes()}
	}
	l.rec.add(e)
	return e.Outcome == answered
}

// endWith notes the error of a read, if it has one.
func (e *event) endWith(err error) {
	if err != nil {
		e.Outcome, e.Note = users.ReadOutcome(err), err.Error()
	}
}

// askOverheard has a new client ask privately about a name that nobody has claimed, and searches all that it sends to
// any server for that name's hash. An ordinary lookup follows, in which the hash must be found, or the search would
// prove nothing.
func (l *load) askOverheard() {
	t := &tap{load: l, tcp: dialFrom(l.newSource())}
	c, name := l.dialThrough(viaNew, nil, t.dial), l.names.Use(users.SecretName())
	defer c.Close()
	l.readPrivately(c, name)
	l.readPrivately(c, name)
	l.rec.check(freeNamesStayPrivate, !t.hasHeard(name), 0, "a private lookup has shown %s to a server", name)
	if l.lookup(c, kindRead, name) {
		l.rec.check(freeNamesStayPrivate, t.hasHeard(name), 0, "the check is deaf: it has not overheard an ordinary lookup of %s", name)
	}
}

// A tap stands for all the servers that one client talks to. It has the operators' first keys, so it can read each message before it
// passes it on.
type tap struct {
	load *load
	tcp  dialer

	mu    sync.Mutex
	heard []byte
}

func (t *tap) hasHeard(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	hash := record.HashName(name)
	for i := range len(hash) - telltale + 1 {
		if bytes.Contains(t.heard, hash[i:i+telltale]) {
			return true
		}
	}
	return bytes.Contains(t.heard, []byte(name))
}

func (t *tap) dial(ctx context.Context, addr string) (net.Conn, error) {
	server, err := t.tcp(ctx, addr)
	if err != nil {
		return nil, err
	}
	listener := get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near := get(net.Dial("tcp", listener.Addr().String()))
	go t.pass(get(listener.Accept()), server, addr)
	return near, nil
}

// pass carries messages both ways, until either side hangs up.
func (t *tap) pass(caller, server net.Conn, addr string) {
	defer caller.Close()
	defer server.Close()
	l, key := t.load, record.GenerateKey()
	for seat, o := range l.genesis.Roster.Operators {
		if slices.Contains(o.Addrs, addr) {
			key = l.secrets.OperatorKey(seat)
		}
	}
	var shards []int
	for shard := range l.shards {
		shards = append(shards, shard)
	}
	ctx, cancel := context.WithTimeout(l.ctx, 10*time.Second)
	defer cancel()
	down, err := transport.NewAcceptor(l.id, key, shards, func(transport.Remote) transport.Limits { return transport.Generous }).Accept(ctx, caller)
	if err != nil {
		return
	}
	defer down.Close()
	connected := func(context.Context, string) (net.Conn, error) { return server, nil }
	up, err := transport.Dialer{Registry: l.id, TCP: connected}.Dial(ctx, addr, down.Remote().Shard, record.PublicKey{})
	if err != nil {
		return
	}
	defer up.Close()
	go func() {
		defer down.Close()
		for m, err := up.Recv(); err == nil; m, err = up.Recv() {
			down.Send(m)
		}
	}()
	for m, err := down.Recv(); err == nil; m, err = down.Recv() {
		t.mu.Lock()
		t.heard = get(wire.Append(t.heard, m))
		t.mu.Unlock()
		up.Send(m)
	}
}
