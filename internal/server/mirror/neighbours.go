package mirror

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Every mirror needs every record, and in a landrush the operators' links have no room for a copy to each. So a mirror that was given no
// upstream looks for one among the mirrors of the genesis file and the relays of the roster. It takes one that is near, and that fetches
// from the operators itself, so no chain or loop lasts. Among several it takes the one with the lowest key, so that a city agrees on one.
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
)

// A neighbour is a mirror that could serve as an upstream.
type neighbour struct {
	addr string
	key  record.PublicKey
	near bool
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
		case <-time.After(gap/2 + rand.N(gap)): // Two that chose at the same moment could choose each other.
		}
		current := f.neighbour.Load()
		found, listed := m.survey(ctx, f.Shard)
		found = slices.DeleteFunc(found, func(n *neighbour) bool {
			// A mirror that others can find keeps its place unless they would prefer the other too. A busy link makes an upstream seem far.
			return listed && compareKeys(n.key, m.key) > 0 || time.Now().Before(shunned[n.addr].until) || !n.near && !n.is(current)
		})
		var next *neighbour
		if len(found) > 0 {
			next = slices.MinFunc(found, func(a, b *neighbour) int { return compareKeys(a.key, b.key) })
		}
		if !next.is(current) && f.neighbour.CompareAndSwap(current, next) {
			if gap = firstSurveyGap / 2; next != nil {
				f.Log.Info("fetching new records from a neighbour", "neighbour", next.addr)
			}
		}
	}
}

// is reports whether two neighbours have one address, or are both nil.
func (n *neighbour) is(other *neighbour) bool {
	return n == other || n != nil && other != nil && n.addr == other.addr
}

func compareKeys(a, b record.PublicKey) int { return bytes.Compare(a[:], b[:]) }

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
				found = append(found, &neighbour{addr, key, near})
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

// adoptNeighbour makes the upstream that of the last choice. Only the goroutine that follows the ledger may call it.
func (f *follower) adoptNeighbour() {
	if chosen := f.neighbour.Load(); chosen != f.adopted {
		f.closeUpstream()
		if f.adopted = chosen; chosen != nil {
			f.upstream = f.fetcherFrom([]string{chosen.addr})
		}
	}
}

// leaveNeighbour gives up the adopted neighbour, if there is one.
func (f *follower) leaveNeighbour() {
	if f.adopted != nil && f.neighbour.CompareAndSwap(f.adopted, nil) {
		select {
		case f.letDown <- f.adopted:
		default:
		}
	}
}

func (f *follower) closeUpstream() {
	if f.upstream != nil {
		f.upstream.Close()
	}
	f.upstream, f.adopted = nil, nil
}
