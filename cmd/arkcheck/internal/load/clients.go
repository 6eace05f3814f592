// Package load drives a registry through the public client package, and records every request.
package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// Clients is how many clients make the load, numbered from 0.
	Clients = 4
	// Observer is the client that watches the operators. No fault should cut it off.
	Observer = Clients

	hotNames = 6
	detour   = 10 * time.Millisecond
)

// A Dialer connects one client to an operator.
type Dialer func(ctx context.Context, client int, addr string) (net.Conn, error)

// A Load is a few clients that share their keys and fight over their names.
type Load struct {
	rec     *history.Recorder
	liars   []int
	id      record.Digest
	clients []*client.Client
	owners  *users.Owners
	names   users.Names
	rosters uint64 // how many changes of roster the recording had at the start
	prefix  string // keeps this recording's names apart from any other's

	mu      sync.Mutex
	rng     *rand.Rand
	serial  int
	updates map[record.Digest]*record.Record // for each record that we have signed after one with an owner, that one
}

// New returns a Load that adds to h, through rec.
func New(ctx context.Context, h *history.History, rec *history.Recorder, dial Dialer) (*Load, error) {
	genesis := new(roster.Genesis)
	if err := json.Unmarshal(h.Genesis, genesis); err != nil {
		return nil, err
	}
	l := &Load{rec: rec, liars: h.Liars, id: genesis.ID(), prefix: fmt.Sprintf("check-%08x", rand.Uint32()),
		rng: rand.New(rand.NewPCG(h.Seed, 1)), updates: map[record.Digest]*record.Record{}}
	l.owners = users.NewOwners(l.id, l.intN)
	for _, e := range h.Events {
		if e.Kind == history.Roster {
			l.rosters++
		}
		if e.Name != "" {
			l.names.Use(e.Name)
		}
	}
	for i := range Clients + 1 {
		// Every other client hides a name that may be free, as a Client does by default.
		config := client.Config{Reveal: i%2 == 0, Genesis: genesis, Memory: client.NoMemory, Dial: skewed(genesis, i, dial)}
		c, err := client.Dial(ctx, config)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.clients = append(l.clients, c)
	}
	return l, nil
}

// Close closes the clients.
func (l *Load) Close() {
	for _, c := range l.clients {
		c.Close()
	}
}

// skewed puts even clients far from odd seats and the reverse, so that neighbours hand their rival records to different seats.
func skewed(genesis *roster.Genesis, c int, dial Dialer) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, c, addr)
		seat := slices.IndexFunc(genesis.Roster.Operators, func(o roster.Operator) bool { return slices.Contains(o.Addrs, addr) })
		if err == nil && seat%2 != c%2 {
			conn = farConn{conn}
		}
		return conn, err
	}
}

type farConn struct{ net.Conn }

func (c farConn) Write(b []byte) (int, error) {
	time.Sleep(detour)
	return c.Conn.Write(b)
}

// request records one call. Its clock starts before the call and stops after it, so any error in the times can only
// favour the registry.
func (l *Load) request(ctx context.Context, e history.Event, timeout time.Duration, call func(context.Context, *history.Event) ([]*record.Record, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e.Start, e.Outcome = l.rec.Now(), history.Answered
	got, err := call(ctx, &e)
	if err != nil {
		e.Outcome, e.Error = failure(e.Kind, err), err.Error()
	}
	for _, r := range got {
		e.Got = append(e.Got, r.Bytes())
		e.Digests.Version, e.Digests.Got = r.Version, r.Digest().String()
		if e.Digests.AsSigned = ""; r.AsSigned() != r {
			e.Digests.AsSigned = r.AsSigned().Digest().String()
		}
		if r.Version > 1 {
			e.Digests.Prev = r.Prev.String()
		}
	}
	l.rec.Add(e)
	if len(got) > 0 {
		l.names.Learn(got[len(got)-1])
	}
	return err == nil
}

func failure(kind history.Kind, err error) history.Outcome {
	switch kind {
	case history.Versions:
		return history.Refused
	case history.Write:
		outcome, _ := users.WriteOutcome(nil, err)
		return outcome
	}
	return users.ReadOutcome(err)
}

func (l *Load) submit(ctx context.Context, c int, why string, r *record.Record, timeout time.Duration) bool {
	e := history.Event{Kind: history.Write, Client: c, Name: r.Name, Note: why, Sent: r.Bytes(), Digests: history.Digests{Sent: r.Digest().String()}}
	return l.request(ctx, e, timeout, func(ctx context.Context, e *history.Event) ([]*record.Record, error) {
		e.KnownRoster = l.clients[c].Verifier().Roster().Version()
		outcome, err := l.send(ctx, l.clients[c], r)
		var certified *cert.Certified
		if e.Outcome, certified = users.WriteOutcome(outcome, err); certified == nil {
			return nil, err
		}
		e.Proof, err = certified.MarshalBinary()
		return []*record.Record{certified.Record}, err
	})
}

// send sends a record. For an update it avoids Submit, which would look the name up first. That would keep forks,
// replays and late rivals from the operators, who are the ones being tested.
func (l *Load) send(ctx context.Context, c *client.Client, r *record.Record) (outcome *client.Outcome, err error) {
	prev := l.updated(r)
	if prev == nil {
		return c.Submit(ctx, r)
	}
	deadline, _ := ctx.Deadline()
	done := make(chan struct{})
	c.SubmitAfterAsync(prev, r, deadline, func(o *client.Outcome, e error) {
		outcome, err = o, e
		close(done)
	})
	<-done
	return outcome, err
}

func (l *Load) lookup(ctx context.Context, c int, kind history.Kind, name string) bool {
	ask := l.clients[c].Lookup
	if kind == history.Stale {
		ask = l.clients[c].LookupStale
	}
	return l.request(ctx, history.Event{Kind: kind, Client: c, Name: name}, attempt, func(ctx context.Context, e *history.Event) ([]*record.Record, error) {
		result, err := ask(ctx, name)
		if err != nil {
			return nil, err
		}
		e.Fresh = result.Fresh
		if result.Record == nil {
			return nil, nil
		}
		return []*record.Record{result.Record}, nil
	})
}

func (l *Load) versions(ctx context.Context, name string) bool {
	e := history.Event{Kind: history.Versions, Client: Observer, Name: name, Fresh: true}
	return l.request(ctx, e, attempt, func(ctx context.Context, _ *history.Event) ([]*record.Record, error) {
		return l.clients[Observer].History(ctx, name)
	})
}

func (l *Load) status(ctx context.Context) (operators []history.Operator) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, s := range l.clients[Observer].Status(ctx) {
		o := history.Operator{Seat: s.Seat, Shard: s.Shard, State: s.State, Version: s.Version, Convicted: slices.Collect(s.Convicted.Seats())}
		if s.Checkpoint != nil {
			o.Checkpoint, o.Digest = s.Checkpoint.Number, s.Checkpoint.Digest().String()
		}
		operators = append(operators, o)
	}
	return operators
}
