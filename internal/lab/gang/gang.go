// Package gang holds the lab's determined liars. They work to an aim, such as delaying or stealing claims, with their
// seats, their mirrors and a mob of anonymous addresses, and with one exception they leave no evidence. journal/third-liars.md says what
// each aim achieves.
//
// An aim is a list of moves, and aims.go has the lists. A move is a liar.Trick, or something that a member of the gang
// does unprompted:
//
//	silence.go  helping with nothing but the gang's own bundles
//	lanes.go    what the gang bundles, and who gets it; tab.go paces that
//	feeds.go    misleading the honest seats' feeds
//	windows.go  keeping the gang's windows wide, and having honest ones narrowed
//	copies.go   filling the honest seats' links with copies, and giving theirs late
//	log.go      leading badly, and burdening the log
//	depose.go   making an honest leader look late
//	dally.go    leading as slowly as the rules allow
//	steal.go    reading claims before their time, and entering races
//	draws.go    keeping honest claims out of a draw, and running up sponsors' bills
//	path.go     the network between a client and the honest
//	reads.go    spoiling lookups
//	mob.go      what anonymous addresses can do
//
// The members need no channel to collude but their seats' own links. Each works out the same targets from the list of
// liars.
package gang

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Config is all that one member of the gang knows. Its Behaviours may mix aims with those of package liar. Seat is -1
// for a standalone mirror, and for a mob without an operator.
type Config struct {
	liar.Config
	// Members is how many share the work in this shard, and Place is this one's number among them, from 0.
	Place, Members int
	// Mob has a dialer for each anonymous address that this member commands.
	Mob []transport.DialFunc
	// Floods, unless it is 0, multiplies the attacks whose size does not follow from the rates of the lanes: the
	// connections that the mob holds, its forgeries, watches and lookups, and the false receipts in the seat's reports.
	Floods float64
	// Stake is how many claims of its own the member enters in each race that it rigs.
	Stake int
	// RoundTrip gives the distance between two seats. It may be nil.
	RoundTrip func(from, to int) time.Duration
	// Victims are the names to freeze, besides the roster.
	Victims []string
	// OnClaim is called with each claim of someone else's name, before the member submits it. It may be nil.
	OnClaim func(*record.Record)
}

// A Member is one process of the gang. It is safe for concurrent use.
type Member struct {
	*liar.Liar
	cfg     Config
	players map[string]*player // by the name of the move
	lane    lane
	serial  atomic.Uint64 // numbers what the member makes up

	mu  sync.Mutex
	end context.CancelFunc // nil until the attack starts
}

// A player is a member of the gang, as one of its moves sees it.
type player struct {
	*Member
	lies  atomic.Uint64
	tasks []func(context.Context) // run from the start of the attack, and must end with it
}

// New returns a member that is honest until Start.
func New(cfg Config) (*Member, error) {
	careless := cfg.Config
	careless.Behaviours = slices.DeleteFunc(slices.Clone(cfg.Behaviours), IsAim)
	l, err := liar.New(careless)
	if err != nil {
		return nil, err
	}
	cfg.Members = max(cfg.Members, 1)
	m := &Member{Liar: l, cfg: cfg, players: map[string]*player{}}
	m.serial.Store(uint64(time.Now().UnixMicro()))
	for _, mv := range moves {
		if Plays(cfg.Behaviours, mv.name) && (cfg.Seat >= 0 || !mv.needsSeat) {
			m.players[mv.name] = &player{Member: m}
			mv.plan(m.players[mv.name])
		}
	}
	return m, nil
}

// Start begins the attack, unless it has begun before.
func (m *Member) Start(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end != nil {
		return
	}
	m.Liar.Start()
	ctx, m.end = context.WithCancel(ctx)
	for _, p := range m.players {
		for _, task := range p.tasks {
			go task(ctx)
		}
	}
}

// Stop ends the attack for good. The mob hangs up, and the seat is honest again.
func (m *Member) Stop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end != nil {
		m.end()
		m.Liar.Stop()
	}
}

// Lies counts, for each behaviour, what the member has really sent or kept back. An aim counts the entries, records and
// messages of all its moves, so a move that two aims share counts for both.
func (m *Member) Lies() map[string]uint64 {
	lies := m.Liar.Lies()
	for _, behaviour := range m.cfg.Behaviours {
		for _, name := range movesOf(behaviour) {
			if p := m.players[name]; p != nil {
				lies[behaviour] += p.lies.Load()
			}
		}
	}
	return lies
}

// repeat has the move do something again and again during the attack.
func (p *player) repeat(period time.Duration, do func()) {
	p.tasks = append(p.tasks, func(ctx context.Context) { every(ctx, period, do) })
}

// every calls do, and then again after each period, until ctx ends.
func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for ctx.Err() == nil {
		do()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (m *Member) roster() *roster.Roster { return m.Verifier().Roster() }

// others returns every seat but the member's own, and fellows those of the other liars.
func (m *Member) others() roster.Set  { return m.roster().Size().All().Without(m.cfg.Seat) }
func (m *Member) fellows() roster.Set { return m.others() &^ m.Honest() }

func (m *Member) leads() bool     { return m.Leader() == m.cfg.Seat }
func (m *Member) gangLeads() bool { return m.Leader() >= 0 && !m.Honest().Has(m.Leader()) }

// nearest returns so many honest operators, those that are nearest to a seat.
func (m *Member) nearest(count, to int) (seats roster.Set) {
	honest := slices.Collect(m.Honest().Seats())
	if distance := m.cfg.RoundTrip; distance != nil && to >= 0 {
		slices.SortStableFunc(honest, func(a, b int) int { return cmp.Compare(distance(to, a), distance(to, b)) })
	}
	for _, seat := range honest[:min(count, len(honest))] {
		seats = seats.With(seat)
	}
	return seats
}

// needed is how many honest operators make a quorum with the members.
func (m *Member) needed() int { return m.roster().Size().Quorum() - m.cfg.Members }

// favoured returns so many honest operators, the same for every member. The gang serves only those. The rest are the
// farthest from the gang's first seat, and must learn everything from their peers.
func (m *Member) favoured(count int) roster.Set {
	for first := range (m.roster().Size().All() &^ m.Honest()).Seats() {
		return m.nearest(count, first)
	}
	return m.nearest(count, -1)
}

// targets returns the fewest honest operators without whom the rest of the honest are no quorum. With four liars that is one.
func (m *Member) targets() roster.Set {
	return m.Honest() &^ m.favoured(m.roster().Size().Quorum()-1)
}

func (m *Member) inShard(name string) bool {
	return record.HashName(name).Shard(m.roster().Shards()) == m.cfg.Shard
}

// victims returns the names to freeze that are in the member's shard.
func (m *Member) victims() []string {
	return slices.DeleteFunc(slices.Clone(m.cfg.Victims), func(name string) bool { return !m.inShard(name) })
}
