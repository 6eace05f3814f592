package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/roster"
)

const (
	// Before the run, connectingAtOnce clients connect at a time, and each is waited for no longer than connectPatience.
	connectingAtOnce = 256
	connectPatience  = 10 * time.Second
	// nearMirrors is how many standalone mirrors a long-lived client has been told of.
	nearMirrors = 3
)

// A city holds this generator's long-lived clients in one place. They share nothing: each has its own address,
// connections and verifier.
type city struct {
	number  int
	clients []*client.Client // the busiest first
	shares  workload.Zipf
	rogue   *rogue // nil unless some owners misbehave, or the liars have a friend
}

// A caller is the client that does one operation.
type caller struct {
	city    int
	client  *client.Client // nil for a one-shot caller that has not arrived
	oneShot bool
}

// populate makes this part's long-lived clients, which close when ctx ends.
func (l *Load) populate(ctx context.Context) error {
	total := max(l.Workload.Clients, l.Part.Count)
	if l.OneMirror {
		total = max(total, len(l.Genesis.Mirrors))
	}
	l.hosts.Store(int64(total))
	for number := l.Part.Index; number < total; number += l.Part.Count {
		host := wan.Host{Kind: wan.Client, City: l.places[number*len(l.places)/total], Number: number}
		mirrors := l.mirrorsFor(host.City, number*len(l.Genesis.Mirrors)/total)
		dial := l.dialer(host)
		if l.OneMirror {
			dial = only(mirrors[0], dial)
		}
		c, err := client.Dial(ctx, l.clientConfig(dial, mirrors))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { c.Close() })
		if len(l.cities) == 0 || l.cities[len(l.cities)-1].number != host.City {
			l.cities = append(l.cities, &city{number: host.City})
		}
		home := l.cities[len(l.cities)-1]
		home.clients = append(home.clients, c)
	}
	misbehaves := func(p workload.Phase) bool { return p.AbandonShare+p.DoubleSignShare+p.GarbageShare > 0 }
	for _, c := range l.cities {
		c.shares = workload.NewZipf(len(c.clients), 1)
		if slices.ContainsFunc(l.Workload.Phases, misbehaves) || l.Workload.Players("befriend") != 0 {
			c.rogue = newRogue(ctx, c.clients[0].Verifier(), func() transport.DialFunc { return l.newHost(c.number) })
		}
	}
	return nil
}

// Memory returns how much memory the generator should reserve. Real clients share no garbage collector, but here each
// collection holds up the whole crowd. So there is room for some seconds of their garbage, within an eighth of the
// machine's memory.
func (l *Load) Memory() (bytes int) {
	const seconds, eachResident, eachOneShot = 10, 1 << 20, 400 << 10 // bytes each second, and for the whole visit
	oneShots := 0.0
	for _, p := range l.Workload.Phases {
		writes := p.FreshClaims + p.ContestedClaims + p.Updates + p.Transfers
		oneShots = max(oneShots, writes*p.OneShotWriteShare+p.Lookups*p.OneShotLookupShare)
	}
	garbage := seconds * (oneShots*eachOneShot + float64(max(0, l.Workload.Clients-len(l.places)))*eachResident) / float64(l.Part.Count)
	return min(l.Workload.Memory(50<<10, 4<<10), workload.SharedMemory)/l.Part.Count + int(min(garbage, report.MemoryMiB()*(1<<20)/8))
}

// newHost returns the dialer of an address in a city that no other client has had, in this part or another.
func (l *Load) newHost(city int) transport.DialFunc {
	number := int(l.hosts.Add(1))*l.Part.Count + l.Part.Index
	return l.dialer(wan.Host{Kind: wan.Client, City: city, Number: number})
}

// dialer returns the dialer of a client. In the cities of the thieves it delays claims, since the thieves control those
// clients' paths.
func (l *Load) dialer(host wan.Host) transport.DialFunc {
	dial := l.sockets.counted(l.Network.Dialer(host))
	if !l.Workload.DelayedCities().Has(host.City) {
		return dial
	}
	thief := l.Workload.Liar(host.City)
	return gang.Waylay(dial, func(addr string) bool {
		seat := slices.IndexFunc(l.Genesis.Roster.Operators, func(o roster.Operator) bool {
			return slices.Contains(o.Addrs, addr) || slices.Contains(o.Relays, addr)
		})
		return l.offering.Load() && l.Workload.Liar(seat) == nil && thief.UnderWay(l.now())
	})
}

func only(allowed string, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != allowed {
			return nil, errors.New("not this client's mirror")
		}
		return dial(ctx, addr)
	}
}

// mirrorsFor returns the standalone mirrors nearest to a city. Among equals, first comes first.
func (l *Load) mirrorsFor(city, first int) (addrs []string) {
	var order []int
	for i := range l.Genesis.Mirrors {
		order = append(order, (first+i)%len(l.Genesis.Mirrors))
	}
	distance := func(mirror int) time.Duration { return l.Network.RoundTrip(city, wan.MirrorCity(l.Genesis, mirror)) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	for _, mirror := range order[:min(len(order), nearMirrors)] {
		addrs = append(addrs, l.Genesis.Mirrors[mirror])
	}
	return addrs
}

// Client returns one of the generator's clients, which stays when the crowd disperses.
func (l *Load) Client() *client.Client { return l.cities[0].clients[0] }

// Connect opens the long-lived clients' connections, for writes and lookups in every shard. A registry that has no room for
// some of them is a result of the run, so Connect counts those, and fails only if none gets in.
func (l *Load) Connect(ctx context.Context) error {
	var connected atomic.Int64
	var group errgroup.Group
	group.SetLimit(connectingAtOnce)
	for _, city := range l.cities {
		for _, c := range city.clients {
			group.Go(func() error {
				if err := l.connect(ctx, c); err != nil {
					l.count("clients_not_connected_in_advance")
					return err
				}
				connected.Add(1)
				return nil
			})
		}
	}
	if err := group.Wait(); connected.Load() == 0 {
		return fmt.Errorf("no client could connect: %w", err)
	}
	return nil
}

func (l *Load) connect(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, connectPatience)
	defer cancel()
	if !l.OneMirror {
		if err := c.Connect(ctx); err != nil {
			return err
		}
	}
	// A few lookups let the client find its quickest mirror, as one that has run for a while would have.
	var lookups sync.WaitGroup
	for i := range 8 * l.Genesis.Roster.Shards() {
		lookups.Go(func() { c.Lookup(ctx, workload.Name(absentPrefix, i)) })
	}
	lookups.Wait()
	return nil
}

// Disperse closes all clients but one in each city, so that the checks that end a run do not compete with an idle crowd.
// It must be called when no operation is in flight.
func (l *Load) Disperse() {
	var closing sync.WaitGroup
	for _, city := range l.cities {
		for _, c := range city.clients[1:] {
			closing.Go(func() { c.Close() })
		}
	}
	closing.Wait()
}

// resident draws one of the city's long-lived clients by its share of the load.
func (c *city) resident(random *rand.Rand) caller {
	if len(c.clients) == 1 {
		return caller{city: c.number, client: c.clients[0]}
	}
	return caller{city: c.number, client: c.clients[c.shares.Draw(random)]}
}

// caller draws the client that does an operation: a long-lived one in the city whose turn it is, or else a one-shot
// client. One-shot clients also come from cities that have no long-lived ones.
func (s *sender) caller(turn int, oneShotShare float64) caller {
	home := s.cities[turn%len(s.cities)]
	if oneShotShare == 0 || s.random.Float64() >= oneShotShare {
		return home.resident(s.random)
	}
	if len(s.cities) < len(s.places) {
		return caller{city: s.places[s.random.IntN(len(s.places))], oneShot: true}
	}
	return caller{city: home.number, oneShot: true}
}

// cityNear returns the city of that number if it has residents, and otherwise the first that has.
func (l *Load) cityNear(number int) *city {
	return l.cities[max(0, slices.IndexFunc(l.cities, func(c *city) bool { return c.number == number }))]
}

// ticket returns the ticket of an operation of the caller's.
func (c caller) ticket(class report.Class, phase int, due time.Duration) report.Ticket {
	return report.Ticket{Class: class, Phase: phase, Due: due, City: c.city, OneShot: c.oneShot}
}

// arrive gives a one-shot caller its client, which has only the genesis file and has yet to connect. It reports false
// if the generator has no sockets to spare. It is too slow to be called on a sender's goroutine.
func (l *Load) arrive(c *caller) bool {
	spare := l.sockets.spare()
	if !spare {
		return false
	}
	l.count("one_shot_clients")
	dial := l.newHost(c.city)
	counted := func(ctx context.Context, addr string) (net.Conn, error) {
		l.count("one_shot_dials")
		return dial(ctx, addr)
	}
	made, err := client.Dial(context.Background(), l.clientConfig(counted, nil))
	if err != nil {
		panic(err) // the long-lived clients were made from the same genesis
	}
	c.client = made
	return true
}

// leave closes a one-shot caller's client. It may be called from one of that client's done functions.
func (c caller) leave() {
	if c.oneShot && c.client != nil {
		go c.client.Close()
	}
}
