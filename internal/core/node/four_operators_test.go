package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A quartet is a registry of four seats, in which every message and all background work take a millisecond. It can start from disks
// whose history the simulator's referee has not seen.
type quartet struct {
	t       *testing.T
	genesis *roster.Genesis
	nodes   []*Node // of the first seats
	now     time.Duration
	events  []func()
}

func quartetKey(seat int) record.PrivateKey { return record.KeyFromSeed([32]byte{2, byte(seat)}) }

// start adds the operator of the next seat.
func (q *quartet) start(fs *faultfs.Memory) {
	seat, v := len(q.nodes), cert.NewOperatorVerifier(q.genesis)
	cfg := Config{Verifier: v, Key: quartetKey(seat), FS: fs, Ledger: must(ledger.Open(fs, v, 0)), Log: slog.New(slog.DiscardHandler), Limits: limits.Default()}
	cfg.Seed = [32]byte{4, byte(seat)}
	cfg.Clock = func() time.Time { return time.Unix(1_900_000_000, 0).Add(q.now) }
	cfg.Intact, cfg.Vouched = func() bool { return true }, func() bool { return true }
	q.nodes = append(q.nodes, must(Open(cfg, quartetEnv{quartet: q, seat: seat})))
	for peer := range seat {
		q.nodes[peer].Connected(seat)
		q.nodes[seat].Connected(peer)
	}
}

func (q *quartet) until(what string, done func() bool) {
	q.t.Helper()
	for deadline := q.now + time.Minute; !done(); q.now += time.Millisecond {
		for _, event := range world.Take(&q.events) {
			event()
		}
		for _, n := range q.nodes {
			if n.Tick(); n.Err() != nil || q.now > deadline {
				q.t.Fatalf("waiting for %s, seat %d has the error %v", what, n.Seat(), n.Err())
			}
		}
	}
}

type quartetEnv struct {
	*quartet
	seat int
}

func (e quartetEnv) Now() time.Duration    { return time.Second + e.now }
func (e quartetEnv) Go(work func() func()) { e.events = append(e.events, work()) }

// No pages ever come, so an operator gets to a checkpoint only by executing the log.
func (e quartetEnv) FetchPages(*cert.Checkpoint, func(error))       {}
func (e quartetEnv) CatchUp(*cert.CertifiedCheckpoint, func(error)) {}

func (e quartetEnv) Send(to roster.Set, m wire.Message) {
	encoded := must(wire.Append(nil, m))
	e.events = append(e.events, func() {
		for seat, n := range e.nodes {
			if !to.Has(seat) {
				continue
			}
			m := must(wire.Decode(encoded))
			if err := n.Verify(m); err != nil {
				e.t.Fatalf("seat %d rejects a %T of seat %d's: %v", seat, m, e.seat, err)
			}
			n.Receive(e.seat, m)
		}
	})
}
