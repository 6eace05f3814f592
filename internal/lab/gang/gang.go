// Package gang holds the lab's determined liars: those who work to an aim, with their seats, their mirrors and a mob of
// anonymous addresses, and who leave no evidence. journal/determined-liars.md says what each aim achieves.
//
// The frame should outlast a change of protocol:
//
//	gang.go    a member of the gang: what it knows, when it starts and stops, and the lies that it counts
//	conn.go    its place between the honest code inside and the network
//	voice.go   what its seat says, which never contradicts itself
//	stream.go  the connections that it makes, from its seat and from the mob
//
// The tactics must be rewritten with the protocol, to stay the strongest known. There is one file for each aim, and
// junk.go for what several of them share.
//
// The members need no channel to collude. Each works out the same targets from the list of liars, and signs the same claims.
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

// aims lists the tactics. Where two of them want the same slot, the earlier has it.
var aims = []struct {
	name string
	plan func(*aim) tactic
}{
	{"freeze", newFreeze},
	{"rig", newRig},
	{"steal", newSteal},
	{"delay", newDelay},
	{"exhaust", newExhaust},
}

// MobAims are the aims that a mob can have without a lying operator. It sees no claims, so it can neither steal nor rig.
var MobAims = []string{"delay", "freeze", "exhaust"}

// Behaviours returns every way to lie: those of package liar, and then the aims.
func Behaviours() []string {
	names := slices.Clone(liar.Behaviours)
	for _, a := range aims {
		names = append(names, a.name)
	}
	return names
}

// IsAim reports whether a behaviour is one of this package's.
func IsAim(behaviour string) bool {
	return !slices.Contains(liar.Behaviours, behaviour) && slices.Contains(Behaviours(), behaviour)
}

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

// A tactic is one member's way to an aim. Its methods are called concurrently, and only during the attack.
type tactic interface {
	// begin starts what the tactic does unprompted, which must end with ctx.
	begin(ctx context.Context)
	// meet is shown a slot in which the seat has not spoken yet, and returns the part that the gang plays there, or nil.
	meet(sighting) *part
	// submitted sees each record that a client sends to the seat.
	submitted(*record.Record)
	// outgoing returns what is sent in place of a message from the honest code inside, or nil for nothing.
	outgoing(to transport.Conn, m wire.Message) wire.Message
}

// A sighting is a record that contends for a slot. The record itself is nil if only a peer's entry has shown it.
type sighting struct {
	slot   record.Slot
	digest record.Digest
	record *record.Record
}

// An aim is a member as one of its tactics sees it. It counts that tactic's lies, and supplies the methods that the tactic
// has no use for.
type aim struct {
	*Member
	lies atomic.Uint64
}

func (*aim) begin(context.Context)                                  {}
func (*aim) meet(sighting) *part                                    { return nil }
func (*aim) submitted(*record.Record)                               {}
func (*aim) outgoing(_ transport.Conn, m wire.Message) wire.Message { return m }

// A Member is one process of the gang. It is safe for concurrent use.
type Member struct {
	cfg      Config
	liar     *liar.Liar // stands nearer the network, and hides the gang's headers from the honest code inside
	verifier *cert.Verifier
	honest   roster.Set
	owner    record.PrivateKey

	aims    map[string]*aim
	tactics []tactic
	voice   *voice
	junk    junk
	links   [roster.MaxSeats]atomic.Pointer[conn] // on which the seat speaks to its peers

	attacking atomic.Bool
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
	m := &Member{cfg: cfg, liar: l, verifier: cert.NewVerifier(cfg.Genesis), owner: liar.OwnerKey(cfg.Genesis), aims: map[string]*aim{}}
	m.honest, m.voice = l.Honest(), newVoice(m)
	for _, a := range aims {
		if slices.Contains(cfg.Behaviours, a.name) {
			m.aims[a.name] = &aim{Member: m}
			m.tactics = append(m.tactics, a.plan(m.aims[a.name]))
		}
	}
	return m, nil
}

// Start begins the attack, unless it has begun before. The context is the life of the process: a seat needs its voice even
// after Stop.
func (m *Member) Start(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end != nil {
		return
	}
	m.liar.Start()
	if m.seated() && len(m.tactics) > 0 {
		m.voice.start(ctx)
	}
	ctx, m.end = context.WithCancel(ctx)
	m.attacking.Store(true)
	for _, t := range m.tactics {
		t.begin(ctx)
	}
}

// Stop ends the attack for good. The mob hangs up, and the seat is honest in every slot that it has not lied in.
func (m *Member) Stop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end == nil {
		return
	}
	m.attacking.Store(false)
	m.end()
	m.liar.Stop()
	m.voice.complain(0)
}

// Lies counts, for each behaviour, what the member has really sent or kept back. An aim counts entries and messages.
func (m *Member) Lies() map[string]uint64 {
	lies := m.liar.Lies()
	for name, a := range m.aims {
		lies[name] = a.lies.Load()
	}
	return lies
}

// active returns the tactics that are under way.
func (m *Member) active() []tactic {
	if !m.attacking.Load() {
		return nil
	}
	return m.tactics
}

func (m *Member) seated() bool { return m.cfg.Seat >= 0 }

// targets returns the fewest honest operators without whom the rest of the honest are no quorum. A mob with no lying
// operator must go for all of them: one that takes a client's record passes it on to the rest.
func (m *Member) targets() (seats roster.Set) {
	if m.honest == m.verifier.Size().All() {
		return m.honest
	}
	for seat := range m.honest.Seats() {
		if (m.honest &^ seats).Len() >= m.verifier.Size().Quorum() {
			seats = seats.With(seat)
		}
	}
	return seats
}

// outcasts returns as many honest operators as the gang has seats: those farthest from the first target. The rest are then
// close together, and seldom find each other late.
func (m *Member) outcasts() (seats roster.Set) {
	honest := slices.Collect(m.honest.Seats())
	if m.cfg.RoundTrip != nil && len(honest) > 0 {
		target := honest[0]
		slices.SortStableFunc(honest, func(a, b int) int { return cmp.Compare(m.cfg.RoundTrip(target, a), m.cfg.RoundTrip(target, b)) })
	}
	for _, seat := range slices.Backward(honest) {
		if seats.Len() < int(m.verifier.Size())-len(honest) {
			seats = seats.With(seat)
		}
	}
	return seats
}

func (m *Member) inShard(name string) bool {
	return record.HashName(name).Shard(m.verifier.Shards()) == m.cfg.Shard
}

// claim returns the gang's claim to a name, which is the same whichever member signs it. It is nil if the name is not valid.
func (m *Member) claim(name string) *record.Record {
	content := record.Content{Name: name, Version: 1, Owner: record.Sole(m.owner.Public()), Data: []byte("; ours now")}
	r, _ := content.Sign(m.verifier.ID(), nil, m.owner)
	return r
}

// declare tells the run's history of a valid record that the gang is about to submit.
func (m *Member) declare(r *record.Record) {
	if m.cfg.OnClaim != nil {
		m.cfg.OnClaim(r)
	}
}

// hand gives a record to some operators, as one peer to another.
func (a *aim) hand(seats roster.Set, r *record.Record) {
	a.lies.Add(a.tell(seats, &wire.Dossier{Slot: r.Slot(), Records: []*record.Record{r}}))
}

// tell sends a message on the seat's links to some operators, and returns how many of those links were there.
func (m *Member) tell(seats roster.Set, message wire.Message) (sent uint64) {
	for seat := range seats.Seats() {
		if link := m.links[seat].Load(); link != nil {
			link.Conn.Send(message)
			sent++
		}
	}
	return sent
}
