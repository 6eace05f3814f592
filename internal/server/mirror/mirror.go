package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/catchup"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ReaderQueue holds the answers to all the names that one reader may have under way. With less, a reader that catches up
// after a stall is cut off, asks for them all again, and is cut off again.
const ReaderQueue = 128 << 20

// Config describes a standalone mirror.
type Config struct {
	Genesis *roster.Genesis
	Shards  []int                   // nil for all
	FS      func(shard int) disk.FS // all that is kept there can be fetched again
	// Listener serves every shard. Run closes it.
	Listener net.Listener
	Limits   admit.Limits

	// The rest may be nil.
	Dial    transport.DialFunc
	Wrap    func(transport.Conn) transport.Conn // is given every connection, accepted or dialled
	Log     *slog.Logger
	Metrics prometheus.Registerer
	Ready   func() // is called once, when every shard has caught up and can answer lookups
}

// A standalone is a mirror that is not part of an operator.
type standalone struct {
	Config
	verifier  *cert.Verifier
	followers map[int]*follower // by shard
}

// A follower keeps one shard's ledger at the newest checkpoint that any operator has announced.
type follower struct {
	*Service
	fs      disk.FS
	fetcher *catchup.Fetcher
	wake    chan struct{}

	targetMu sync.Mutex
	target   *cert.CertifiedCheckpoint
}

// Run is a standalone mirror. It returns nil when ctx ends, or an error if its disk fails.
func Run(ctx context.Context, cfg Config) error {
	defer cfg.Listener.Close()
	m := &standalone{Config: cfg, verifier: cert.NewVerifier(cfg.Genesis), followers: map[int]*follower{}}
	m.fillDefaults()
	for _, shard := range m.Shards {
		f, err := m.open(shard)
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		defer f.Ledger.Close()
		defer f.fetcher.Close()
		m.followers[shard] = f
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range m.followers {
		group.Go(func() error { f.Run(ctx); return nil })
		group.Go(func() error { return f.follow(ctx) })
	}
	group.Go(func() error { m.awaitReady(ctx); return nil })
	// A message has room for the largest ask.
	readerLimits := transport.Limits{Message: 256 << 10, Queue: ReaderQueue, Idle: time.Minute, Pool: transport.NewPool(m.Limits.BufferBytes)}
	// Nobody pins a mirror's key: it is there only because TLS needs one.
	acceptor := transport.NewAcceptor(m.Genesis.ID(), record.GenerateKey(), m.Shards, func(transport.Remote) transport.Limits { return readerLimits })
	admit.NewGate(m.Limits).Serve(ctx, m.Listener, func(raw net.Conn, source *admit.Source) {
		if conn, err := acceptor.Accept(ctx, raw); err == nil {
			m.followers[conn.Remote().Shard].serve(ctx, m.Wrap(conn), source)
		}
	})
	return group.Wait()
}

func (m *standalone) fillDefaults() {
	if len(m.Shards) == 0 {
		for shard := range m.verifier.Shards() {
			m.Shards = append(m.Shards, shard)
		}
	}
	m.Shards = slices.Compact(slices.Sorted(slices.Values(m.Shards)))
	if m.Wrap == nil {
		m.Wrap = func(conn transport.Conn) transport.Conn { return conn }
	}
	if m.Log == nil {
		m.Log = slog.New(slog.DiscardHandler)
	}
}

func (m *standalone) open(shard int) (*follower, error) {
	if shard < 0 || shard >= m.verifier.Shards() {
		return nil, fmt.Errorf("the registry has %d shards, numbered from 0", m.verifier.Shards())
	}
	fs, log := m.FS(shard), m.Log.With("shard", shard)
	// The stored rosters tell a restarted mirror whom to dial, and whom no longer to believe.
	if err := members.LoadRosters(fs, m.verifier); err != nil {
		return nil, err
	}
	l, err := ledger.Open(fs, m.verifier, shard)
	if err != nil {
		return nil, err
	}
	disk.WarnOfAside(fs, log)
	dialer := transport.Dialer{Registry: m.Genesis.ID(), TCP: m.Dial, Log: log}
	dial := func(ctx context.Context, seat int) (transport.Conn, error) {
		o := m.verifier.Roster().Operators[seat]
		conn, err := dialer.Dial(ctx, o.Addrs[shard], shard, o.Key)
		if err != nil {
			return nil, err
		}
		return m.Wrap(conn), nil
	}
	f := &follower{
		Service: NewService(ServiceConfig{m.verifier, shard, l, dial, m.Limits.CatchUpBytes, log}),
		fetcher: catchup.New(l, dial, int(m.verifier.Size()), -1, log),
		fs:      fs, wake: make(chan struct{}, 1),
	}
	f.announced = f.aim
	if m.Metrics != nil {
		prometheus.WrapRegistererWith(prometheus.Labels{"shard": strconv.Itoa(shard)}, m.Metrics).MustRegister(f.Collectors()...)
	}
	return f, nil
}

func (m *standalone) awaitReady(ctx context.Context) {
	for _, f := range m.followers {
		for f.state() != wire.Live {
			select {
			case <-ctx.Done():
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	if m.Log.Info("the mirror is ready", "addr", m.Listener.Addr()); m.Ready != nil {
		m.Ready()
	}
}

func (f *follower) newest() *cert.CertifiedCheckpoint {
	f.targetMu.Lock()
	defer f.targetMu.Unlock()
	return f.target
}

// aim makes an announced checkpoint the target, if it is newer and verifies.
func (f *follower) aim(k *cert.CertifiedCheckpoint) {
	f.targetMu.Lock()
	defer f.targetMu.Unlock()
	if (f.target == nil || k.Number > f.target.Number) && f.Verifier.Checkpoint(k, f.Shard) == nil {
		f.target = k
		select {
		case f.wake <- struct{}{}:
		default:
		}
	}
}

func (f *follower) follow(ctx context.Context) (err error) {
	for stored := uint64(1); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-f.wake:
		}
		if version := f.Verifier.Roster().Version(); version > stored {
			stored, err = version, members.SaveRosters(f.fs, f.Verifier.Changes(1))
		}
		err = errors.Join(err, f.fetcher.Reach(ctx, f.newest()))
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("shard %d: %w", f.Shard, err)
}

// maxLag is how many checkpoints a live mirror may be behind.
const maxLag = 3

func (f *follower) state() wire.State {
	have, target := f.Ledger.Checkpoint(), f.newest()
	switch {
	case target != nil && (have == nil || have.Number+maxLag < target.Number):
		return wire.Recovering
	case target == nil || !f.ready():
		return wire.Starting
	}
	return wire.Live
}

func (f *follower) serve(ctx context.Context, conn transport.Conn, source *admit.Source) {
	defer f.Forget(conn)
	defer conn.Close()
	for source.Requests.Wait(ctx) == nil {
		m, err := conn.Recv()
		if err != nil {
			return
		}
		switch m := m.(type) {
		case *wire.GetStatus:
			status := &wire.Status{ID: m.ID, State: f.state(), Roster: f.Verifier.Roster().Version(), Checkpoint: f.Ledger.Checkpoint()}
			status.PagesHave, status.PagesWant, status.BytesFetched = f.fetcher.Progress()
			conn.Send(status)
		case *wire.Unknown:
		default:
			if !f.Handle(conn, source, m) {
				return
			}
		}
	}
}
