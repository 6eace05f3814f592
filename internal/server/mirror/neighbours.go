package mirror

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/catchup"
	"github.com/ark-registry/ark/record"
)

// Every mirror needs every record, and in a landrush the operators' links have no room for a copy to each. So a mirror that was given no
// upstream looks for one among the mirrors of the genesis file and the relays of the roster. It takes one that is near, and that fetches
// from the operators itself, so no chain or loop lasts. Among several it takes the one with the lowest key, so that a city agrees on one.
// A relay that finds none takes its own operator. If it tried all the operators, a far one would hold up the whole city when a rush begins.
//
// A neighbour's word decides only who is asked first. Pages are verified, and the operators are asked if they do not come.

const (
	// acrossCity is the longest round trip within a city.
	acrossCity = 15 * time.Millisecond
	// The time between two surveys doubles from the first of these to the second, for as long as nothing changes.
	firstSurveyGap, longestSurveyGap = 2 * time.Second, time.Minute
	surveyTimeout                    = 2 * time.Second
	// A neighbour that has let this mirror fall behind is passed over for firstShun, and each time after that for twice as long.
	firstShun, longestShun = time.Minute, time.Hour
	// A neighbour is usually late because the operators' links are full, and if its city turned to the operators, they
	// would have even more to send. So a neighbour that has sent pages within fedLately is forgiven for being late:
	// lapses times at once, and then once in each lapseEvery.
	fedLately, lapses, lapseEvery = 10 * time.Second, 4, 30 * time.Second
)

// A neighbour is a mirror that could serve as an upstream, or a relay's own operator.
type neighbour struct {
	addr   string
	key    record.PublicKey
	near   bool
	seated bool // it is the operator
}

type shun struct {
	length time.Duration
	until  time.Time
}

// chooseNeighbours keeps choosing a shard's upstream, unless the mirror has been given some.
func (m *standalone) chooseNeighbours(ctx context.Context, f *follower) {
	if len(m.Upstreams) > 0 {
		return
	}
	shunned := map[string]shun{}
	for gap := firstSurveyGap; ; gap = min(2*gap, longestSurveyGap) {
		select {
		case <-ctx.Done():
			return
		case failed := <-f.letDown:
			length := min(max(firstShun, 2*shunned[failed.addr].length), longestShun)
			shunned[failed.addr], gap = shun{length, time.Now().Add(length)}, firstSurveyGap/2
			f.Log.Info("the mirror has fallen behind, so it leaves its neighbour for the operators", "neighbour", failed.addr)
			continue
		case <-time.After(gap/2 + rand.N(gap)): // The pause is random, since two mirrors that chose at the same moment could choose each other.
		}
		current := f.neighbour.Load()
		found, listed := m.recentSurvey(ctx, gap/2)
		found = slices.DeleteFunc(found, func(n *neighbour) bool {
			// Pass a neighbour over if this mirror is listed and has the lower key, since others will then choose this
			// one. Pass over one that is shunned too, and a far one unless it is the present upstream, which a busy
			// link can make seem far.
			return listed && compareKeys(n.key, m.key) > 0 || time.Now().Before(shunned[n.addr].until) || !n.near && !n.is(current)
		})
		var next *neighbour
		if len(found) > 0 {
			next = slices.MinFunc(found, func(a, b *neighbour) int { return compareKeys(a.key, b.key) })
		} else if own := m.ownOperator(f.Shard); own != nil && !time.Now().Before(shunned[own.addr].until) {
			next = own
		}
		if !next.is(current) && f.neighbour.CompareAndSwap(current, next) {
			if gap = firstSurveyGap / 2; next != nil {
				f.Log.Info("fetching new records from a neighbour", "neighbour", next.addr)
			}
		}
	}
}

// ownOperator returns the operator that has certified this mirror, or nil if no seated one has.
func (m *standalone) ownOperator(shard int) *neighbour {
	if m.Seat == nil {
		return nil
	}
	current := m.verifier.Roster()
	key := m.Seat.Warrant().Operator
	seat, seated := current.Seat(key)
	if !seated {
		return nil
	}
	return &neighbour{addr: current.Operators[seat].Addrs[shard], key: key, seated: true}
}

// fetcherFromNeighbour shows the relay's warrant to its operator, which gives strangers too little of the ledger for a rush.
func (m *standalone) fetcherFromNeighbour(f *follower, n *neighbour) *catchup.Fetcher {
	if !n.seated {
		return f.fetcherFrom([]string{n.addr})
	}
	dialSeat := m.dialer(f.Shard, transport.Generous)
	dial := func(ctx context.Context, _ int) (transport.Conn, error) {
		seat, seated := m.verifier.Roster().Seat(n.key)
		if !seated {
			return nil, errUnseated
		}
		return dialSeat(ctx, seat)
	}
	return catchup.NewUpstream(f.Ledger, dial, 1, f.Log.With("upstream", true))
}

// is reports whether two neighbours have one address, or are both nil.
func (n *neighbour) is(other *neighbour) bool {
	return n == other || n != nil && other != nil && n.addr == other.addr
}

func compareKeys(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// A census is the last survey. Each shard chooses its own neighbour, but all choose from one survey, since it dials every listed mirror.
type census struct {
	turn   chan struct{} // holds a token while the rest is in use, which can be for as long as a survey takes
	ended  time.Time
	found  []*neighbour
	listed bool
}

// recentSurvey returns the last survey, or a new one if that is too old. A new one is made in a shard that this mirror
// can follow, since in a shard that is down every neighbour would seem useless. If a neighbour lacks some other shard,
// that shard's follower finds out and leaves it, like any neighbour that fails.
func (m *standalone) recentSurvey(ctx context.Context, oldest time.Duration) (found []*neighbour, listed bool) {
	c := &m.census
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if time.Since(c.ended) >= oldest {
		live := slices.IndexFunc(m.Shards, func(shard int) bool { return m.followers[shard].state() == wire.Live })
		c.found, c.listed = m.survey(ctx, m.Shards[max(live, 0)])
		c.ended = time.Now()
	}
	return slices.Clone(c.found), c.listed
}

// survey returns the other mirrors that are live and fetch from the operators, and whether this one is among those that are listed.
func (m *standalone) survey(ctx context.Context, shard int) (found []*neighbour, listed bool) {
	addrs := slices.Clone(m.Genesis.Mirrors)
	for _, o := range m.verifier.Roster().Operators {
		addrs = append(addrs, o.Relays...)
	}
	slices.Sort(addrs)
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range slices.Compact(addrs) {
		calls.Go(func() {
			conn, err := m.dialMirror(ctx, addr, shard)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			status, near := askStatus(conn)
			mu.Lock()
			defer mu.Unlock()
			if key := conn.Remote().Key; key == m.key {
				listed = true
			} else if status != nil && status.State == wire.Live && !status.HasUpstream {
				found = append(found, &neighbour{addr: addr, key: key, near: near})
			}
		})
	}
	calls.Wait()
	return found, listed
}

// askStatus returns a server's status, or nil. It asks a few times, since any one round trip may meet a queue.
func askStatus(conn transport.Conn) (status *wire.Status, near bool) {
	for try := 0; try < 3 && !near; try++ {
		began := time.Now()
		conn.Send(&wire.GetStatus{ID: 1, Ping: true})
		reply, _ := conn.Recv()
		if status, _ = reply.(*wire.Status); status == nil {
			return nil, false
		}
		near = time.Since(began) <= acrossCity
	}
	return status, near
}

// adoptNeighbour starts to fetch from the neighbour that was last chosen. Only the goroutine that follows the ledger
// may call it.
func (f *follower) adoptNeighbour() {
	if chosen := f.neighbour.Load(); chosen != f.adopted {
		f.closeUpstream()
		if f.adopted = chosen; chosen != nil {
			f.upstream, f.lapses = f.connectTo(chosen), rate.NewLimiter(rate.Every(lapseEvery), lapses)
		}
	}
}

// leaveNeighbour gives up the adopted neighbour, unless there is none or its lapse is forgiven.
func (f *follower) leaveNeighbour() {
	if f.adopted == nil || f.forgivesLapse() {
		return
	}
	if f.neighbour.CompareAndSwap(f.adopted, nil) {
		select {
		case f.letDown <- f.adopted:
		default:
		}
	}
}

func (f *follower) forgivesLapse() bool { return time.Since(f.fedAt) < fedLately && f.lapses.Allow() }

// noteFed is called after a fetch from the upstream, and notes whether that has brought pages. The ledger had held
// pages before it.
func (f *follower) noteFed(held uint64) {
	if f.Ledger.Held() > held {
		f.fedAt = time.Now()
	}
}

func (f *follower) closeUpstream() {
	if f.upstream != nil {
		f.upstream.Close()
	}
	f.upstream, f.adopted = nil, nil
}
