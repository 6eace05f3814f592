// Package load offers a workload's traffic to a registry, open loop, through the public client, and passes every outcome to
// the recorder, the checker and the history.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// A client gives up this long after its operation was scheduled, or sooner if it is told of overload.
	writePatience    = 30 * time.Second
	lookupPatience   = 10 * time.Second
	overloadPatience = 2 * time.Second
	// maxInFlight bounds memory. An operation beyond it is offered but never sent, and so is unresolved.
	maxInFlight = 1 << 21
	// tick is the shortest sleep. What falls due meanwhile goes out together, and its latency includes the wait.
	tick = time.Millisecond
	// An operation sent this late is counted, to show when the generator is itself the bottleneck.
	late = 50 * time.Millisecond
)

// A Part is one of several load generators that share a workload.
type Part struct{ Index, Count int }

// owns reports whether the part does the i-th of something.
func (p Part) owns(i int) bool { return i%p.Count == p.Index }

// Config describes one load generator.
type Config struct {
	Workload *workload.Workload
	Genesis  *roster.Genesis
	Network  *wan.Network
	Part     Part
	// Tag goes into the names that are claimed, to keep runs against one registry apart.
	Tag string
	// Shared means that the registry has had other writers, so a preloaded name may have moved on.
	Shared bool
	// OneMirror lets each client reach one standalone mirror and nothing else, so that no lookup spills over to an operator.
	OneMirror bool
	Checker   *check.Checker
	History   *check.History
}

// A Load is a load generator.
type Load struct {
	Config
	Recorder *report.Recorder

	id        record.Digest
	clients   []*client.Client
	rogue     *rogue
	names     names
	start     time.Time
	presigned map[claimant]presigned

	inFlight atomic.Int64
	late     atomic.Uint64
	mu       sync.Mutex
	counts   report.Counts
}

// New returns a generator with its clients, one for each of its cities, or for each mirror if there are more. They close
// when ctx ends.
func New(ctx context.Context, cfg Config) (*Load, error) {
	l := &Load{Config: cfg, id: cfg.Genesis.ID(), counts: report.Counts{}, start: time.Now()}
	l.Recorder = report.NewRecorder(len(cfg.Workload.Phases), cfg.Workload.Duration()+2*writePatience)
	l.names.owners = map[int]*owner{}
	cities := int(cfg.Genesis.Roster.Size())
	places := max(cities, len(cfg.Genesis.Mirrors), cfg.Part.Count)
	for place := cfg.Part.Index; place < places; place += cfg.Part.Count {
		city, genesis := place*cities/places, *cfg.Genesis
		genesis.Mirrors = nil
		mirrors, dial := l.mirrorsFor(city, place*len(cfg.Genesis.Mirrors)/places), l.Network.Dialer(wan.Host{Kind: wan.Client, City: city, Number: 1 + place})
		if cfg.OneMirror {
			dial = only(mirrors[0], dial)
		}
		c, err := client.Dial(ctx, client.Config{Genesis: &genesis, Mirrors: mirrors, Dial: dial})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { c.Close() })
		l.clients = append(l.clients, c)
	}
	if slices.ContainsFunc(cfg.Workload.Phases, func(p workload.Phase) bool { return p.AbandonShare+p.DoubleSignShare+p.GarbageShare > 0 }) {
		l.rogue = newRogue(ctx, cfg.Genesis, l.Network.Dialer(wan.Host{Kind: wan.Client, City: cfg.Part.Index * cities / places}))
	}
	return l, nil
}

func only(allowed string, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != allowed {
			return nil, errors.New("not this client's mirror")
		}
		return dial(ctx, addr)
	}
}

// mirrorsFor returns the three standalone mirrors nearest to a city. Among equals, first comes first.
func (l *Load) mirrorsFor(city, first int) (addrs []string) {
	var order []int
	for i := range l.Genesis.Mirrors {
		order = append(order, (first+i)%len(l.Genesis.Mirrors))
	}
	distance := func(mirror int) time.Duration { return l.Network.RoundTrip(city, wan.MirrorCity(l.Genesis, mirror)) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	for _, mirror := range order[:min(len(order), 3)] {
		addrs = append(addrs, l.Genesis.Mirrors[mirror])
	}
	return addrs
}

// Client returns one of the generator's clients.
func (l *Load) Client() *client.Client { return l.clients[0] }

// Connect opens the connections for writes and lookups in every shard, as an owner does before revealing a name.
func (l *Load) Connect(ctx context.Context) error {
	var group errgroup.Group
	for _, c := range l.clients {
		group.Go(func() (err error) {
			if !l.OneMirror {
				err = c.Connect(ctx)
			}
			var lookups sync.WaitGroup
			for i := range 8 * l.Genesis.Roster.Shards() {
				lookups.Go(func() { c.Lookup(ctx, workload.Name(absentPrefix, i)) })
			}
			lookups.Wait()
			return err
		})
	}
	return group.Wait()
}

func (l *Load) now() time.Duration { return max(1, time.Since(l.start)) }

func (l *Load) count(what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[what]++
}

// Counts returns how often the things outside the classes happened.
func (l *Load) Counts() (counts report.Counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts.Add(l.counts)
	counts["sent_50_ms_late"] = l.late.Load()
	return counts
}

// A sender is one goroutine's share of a stream of operations.
type sender struct {
	*Load
	ctx    context.Context
	index  int // among the stream's senders
	phase  int
	rates  *workload.Phase
	random *rand.Rand
	zipf   workload.Zipf
	due    time.Duration // of the operation at hand
}

// wait returns when the operation at hand is due. What comes before it is done ahead of time.
func (s *sender) wait() {
	early := s.due - time.Since(s.start)
	for ; early > 0 && s.ctx.Err() == nil; early = s.due - time.Since(s.start) {
		time.Sleep(min(max(early, tick), 100*tick))
	}
	if early < -late {
		s.late.Add(1)
	}
}

func (s *sender) ticket(class report.Class) report.Ticket {
	return report.Ticket{Class: class, Phase: s.phase, Due: s.due}
}

func (s *sender) anyClient() int { return s.random.IntN(len(s.clients)) }

// A stream is one kind of operation, evenly spaced over each phase.
type stream struct {
	senders int
	count   func(*workload.Phase) int
	send    func(s *sender, i int)
	shared  bool // every part does some of every operation
}

func during(p *workload.Phase, rate float64) int { return int(math.Round(rate * float64(p.Seconds))) }

// Run offers every phase, the first at start, and returns when the last operation has been sent.
func (l *Load) Run(ctx context.Context, start time.Time) {
	l.start = start
	some := min(max(runtime.GOMAXPROCS(0)/4, 2), 6)
	var senders sync.WaitGroup
	for kind, st := range []stream{
		// A sender of lookups keeps to one client, so that a client that is busy holds up no other city.
		{len(l.clients) * (1 + some/(len(l.clients)+1)), func(p *workload.Phase) int { return during(p, p.Lookups) }, (*sender).lookup, false},
		{some, func(p *workload.Phase) int { return during(p, p.FreshClaims) }, (*sender).claim, false},
		{2 * some, races, (*sender).race, true},
		{1, func(p *workload.Phase) int { return during(p, p.Updates) }, (*sender).update, false},
		{1, func(p *workload.Phase) int { return during(p, p.Transfers) }, (*sender).transfer, false},
	} {
		for index := range st.senders {
			seed := rand.NewPCG(uint64(l.Workload.Seed), uint64(l.Part.Index<<16|kind<<12|index))
			senders.Go(func() { (&sender{Load: l, ctx: ctx, index: index, random: rand.New(seed)}).run(st) })
		}
	}
	senders.Wait()
	(&sender{Load: l, ctx: ctx, due: l.Workload.Duration()}).wait()
}

func (s *sender) run(st stream) {
	first, step := s.index*s.Part.Count+s.Part.Index, st.senders*s.Part.Count
	if st.shared {
		first, step = s.index, st.senders
	}
	var began time.Duration
	for s.phase = range s.Workload.Phases {
		s.rates, s.zipf = &s.Workload.Phases[s.phase], workload.Zipf{}
		length, count := s.rates.Seconds.Duration(), st.count(s.rates)
		for i := first; i < count && s.ctx.Err() == nil; i += step {
			s.due = began + time.Duration(float64(length)*float64(i)/float64(count))
			st.send(s, i)
		}
		began += length
	}
}

// Drain waits for the operations in flight. Each ends by itself when its patience runs out.
func (l *Load) Drain(ctx context.Context) error {
	for limit := time.Now().Add(3 * writePatience); l.inFlight.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(limit) {
			return fmt.Errorf("the client library never ended %d operations", l.inFlight.Load())
		}
	}
	return nil
}

// admit makes room for an operation, if there is any.
func (l *Load) admit() bool {
	if l.inFlight.Add(1) <= maxInFlight {
		return true
	}
	l.inFlight.Add(-1)
	l.count("never_sent")
	return false
}

// retry calls again after a pause, if an owner or a reader would. It reports whether it will.
func (l *Load) retry(err error, tries int, due, patience time.Duration, again func()) bool {
	switch {
	case errors.Is(err, client.ErrClosed):
		return false
	case errors.Is(err, client.ErrOverloaded):
		patience = min(patience, overloadPatience)
	case client.RetryAfter(err) == 0 && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOutcomeUnknown):
		return false
	}
	pause := max(client.RetryAfter(err), 50*time.Millisecond<<min(tries, 4))
	if pause += rand.N(pause / 2); l.now()+pause > due+patience {
		return false
	}
	l.count("retries")
	time.AfterFunc(pause, again)
	return true
}

// failed counts why an operation got no outcome.
func (l *Load) failed(what string, err error) {
	why := "other"
	switch {
	case errors.Is(err, client.ErrOverloaded):
		why = "overloaded"
	case errors.Is(err, client.ErrUnavailable):
		why = "unavailable"
	case errors.Is(err, client.ErrOutcomeUnknown):
		why = "unknown"
	}
	l.count(what + "_failed_" + why)
}
