// Package gang holds the lab's determined liars: those who work to an aim, with their seats, their mirrors and a mob of
// anonymous addresses, and who leave no evidence. journal/determined-liars.md says what each aim achieves.
//
// The frame should outlast a change of protocol:
//
//	gang.go    a member of the gang: what it knows, when it starts and stops, and the lies that it counts
//	conn.go    its place between the honest code inside and the network
//	voice.go   what its seat says, which is never evidence
//	lane.go    the bundles that its seat signs, and who may read them
//	stream.go  the connections that it makes, from its seat and from the mob
//	junk.go    the records that it makes up
//
// An aim is a list of moves, which must be rewritten with the protocol to stay the strongest known. aims.go has the lists.
//
// The members need no channel to collude but their seats' own links. Each works out the same target from the list of liars,
// and signs the same claims.
package gang

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Config is all that one member knows. Its Behaviours may mix aims with those of package liar. A standalone mirror and a
// mob without an operator both have the Seat -1.
type Config struct {
	liar.Config
	// Members is how many share the work in this shard, and Place is this one's number among them, from 0.
	Place, Members int
	// Dial connects from the seat's own machine. Mob has a dialer for each anonymous address that this member commands.
	Dial transport.DialFunc
	Mob  []transport.DialFunc
	// RoundTrip gives the distance between two seats. It may be nil.
	RoundTrip func(from, to int) time.Duration
	// Victims are the names to freeze, besides the roster.
	Victims []string
	// Friend returns the claim that the gang's friend has signed for a race, or nil if it is in no race for that name.
	Friend func(name string) *record.Record
}

// A move is one thing that a member does. Its methods are called concurrently, and only during the attack.
type move interface {
	// begin starts what the move does unprompted, which must end with ctx.
	begin(ctx context.Context)
	// incoming sees each message that reaches the member, and reports whether to keep it from the honest code inside.
	incoming(from *conn, m wire.Message) (kept bool)
	// submitted sees each record of this shard that a client sends to the seat.
	submitted(r *record.Record, first bool)
	// outgoing returns what is sent in place of a message from the honest code inside, or nil for nothing.
	outgoing(to *conn, m wire.Message) wire.Message
}

// A player is a member as one of its moves sees it. It counts that move's lies, and supplies the methods that the move has no
// use for.
type player struct {
	*Member
	lies atomic.Uint64
}

func (*player) begin(context.Context)                         {}
func (*player) incoming(*conn, wire.Message) bool             { return false }
func (*player) submitted(*record.Record, bool)                {}
func (*player) outgoing(_ *conn, m wire.Message) wire.Message { return m }

// A Member is one process of the gang. It is safe for concurrent use.
type Member struct {
	cfg      Config
	liar     *liar.Liar // stands nearer the network, and hides the gang's headers from the honest code inside
	verifier *cert.Verifier
	honest   roster.Set
	owner    record.PrivateKey

	players map[string]*player // by the name of the move
	moves   []move
	voice   voice
	lane    *lane
	links   [roster.MaxSeats]atomic.Pointer[conn] // on which the seat speaks to its peers
	serial  atomic.Uint64                         // numbers the names that the member makes up

	attacking atomic.Bool
	farewell  atomic.Pointer[cert.Header] // for the honest code inside, in the next pulse that it hears
	mu        sync.Mutex
	end       context.CancelFunc // nil until the attack starts
}

// New returns a member that is honest until Start.
func New(cfg Config) (*Member, error) {
	plain := cfg.Config
	plain.Behaviours = slices.DeleteFunc(slices.Clone(cfg.Behaviours), IsAim)
	l, err := liar.New(plain)
	if err != nil {
		return nil, err
	}
	cfg.Members = max(cfg.Members, 1)
	m := &Member{cfg: cfg, liar: l, verifier: cert.NewVerifier(cfg.Genesis), honest: l.Honest(), owner: liar.OwnerKey(cfg.Genesis)}
	m.serial.Store(uint64(time.Now().UnixMicro()))
	m.players = map[string]*player{}
	for _, known := range moves {
		wanted := slices.ContainsFunc(cfg.Behaviours, func(b string) bool { return slices.Contains(movesOf(b), known.name) })
		if wanted && (m.seated() || !known.needsSeat) {
			m.players[known.name] = &player{Member: m}
			m.moves = append(m.moves, known.plan(m.players[known.name]))
		}
	}
	m.voice.member, m.lane = m, newLane(m)
	return m, nil
}

// Start begins the attack, unless it has begun before.
func (m *Member) Start(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end != nil {
		return
	}
	m.liar.Start()
	ctx, m.end = context.WithCancel(ctx)
	m.attacking.Store(true)
	if m.seated() && len(m.moves) > 0 {
		m.voice.start()
		go every(ctx, packEvery, m.lane.flush)
	}
	for _, mv := range m.moves {
		mv.begin(ctx)
	}
}

// Stop ends the attack for good. The mob hangs up, and the honest code inside rejoins, as it would after a lost disk.
func (m *Member) Stop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end == nil {
		return
	}
	if m.attacking.Load() && m.seated() && len(m.moves) > 0 {
		m.farewell.Store(m.voice.farewell())
	}
	m.attacking.Store(false)
	m.end()
	m.liar.Stop()
}

// Lies counts, for each behaviour, what the member has really sent or kept back. An aim counts the entries, records and
// messages of all its moves, so a move that two aims share counts for both.
func (m *Member) Lies() map[string]uint64 {
	lies := m.liar.Lies()
	for _, behaviour := range m.cfg.Behaviours {
		for _, name := range movesOf(behaviour) {
			if p := m.players[name]; p != nil {
				lies[behaviour] += p.lies.Load()
			}
		}
	}
	return lies
}

// active returns the moves that are under way.
func (m *Member) active() []move {
	if !m.attacking.Load() {
		return nil
	}
	return m.moves
}

func (m *Member) plays(move string) bool { return m.players[move] != nil }
func (m *Member) seated() bool           { return m.cfg.Seat >= 0 }
func (m *Member) rules() roster.Rules    { return m.verifier.Roster().Rules }

// targets returns the fewest honest operators without whom the rest of the honest are no quorum. With four liars that is one.
func (m *Member) targets() (seats roster.Set) {
	for seat := range m.honest.Seats() {
		if (m.honest &^ seats).Len() >= m.verifier.Size().Quorum() {
			seats = seats.With(seat)
		}
	}
	return seats
}

// neighbours returns the honest operators, those nearest to the member's seat first.
func (m *Member) neighbours() []int {
	seats := slices.Collect(m.honest.Seats())
	if distance := m.cfg.RoundTrip; distance != nil && m.seated() {
		slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(distance(m.cfg.Seat, a), distance(m.cfg.Seat, b)) })
	}
	return seats
}

// halves divides the honest operators into the nearer and the farther.
func (m *Member) halves() (halves [2]roster.Set) {
	for i, seat := range m.neighbours() {
		half := &halves[2*i/m.honest.Len()]
		*half = half.With(seat)
	}
	return halves
}

// fellows returns the seats of the other liars.
func (m *Member) fellows() roster.Set {
	return m.verifier.Size().All().Without(m.cfg.Seat) &^ m.honest
}

func (m *Member) inShard(name string) bool {
	return record.HashName(name).Shard(m.verifier.Shards()) == m.cfg.Shard
}

// victims returns the names to freeze that are in the member's shard, the roster's included.
func (m *Member) victims() []string {
	return slices.DeleteFunc(append(slices.Clone(m.cfg.Victims), record.RosterName), func(name string) bool { return !m.inShard(name) })
}

func (m *Member) isVictim(r *record.Record) bool {
	return r.Name == record.RosterName || slices.Contains(m.cfg.Victims, r.Name)
}

// tell sends a message on the seat's links to some operators, as far as those links are there.
func (m *Member) tell(seats roster.Set, message wire.Message) {
	for seat := range seats.Seats() {
		if link := m.links[seat].Load(); link != nil {
			link.Conn.Send(message)
		}
	}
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

// generation is how long at least a memo keeps what it is given. No slot is open for so long.
const generation = 30 * time.Second

// A memo is a map that forgets. Its user guards it.
type memo[K comparable, V any] struct {
	young, old map[K]V
	born       time.Time
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	value, ok = m.young[key]
	if !ok {
		value, ok = m.old[key]
	}
	return value, ok
}

func (m *memo[K, V]) put(key K, value V) {
	if time.Since(m.born) > generation {
		m.young, m.old, m.born = map[K]V{}, m.young, time.Now()
	}
	m.young[key] = value
}
