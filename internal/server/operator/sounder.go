package operator

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// soundFor is for how long a ping's round trip counts. The quickest of that time is taken, since a queue delays
	// every ping, whereas a lost packet or a busy processor delays only some. TCP's own smoothed round trip would take
	// those for a queue too.
	soundFor = 200 * time.Millisecond
	// pingLife is how long a ping is waited for.
	pingLife = 2 * time.Second
	// A path's round trip with no queue is taken to be the least of the last one or two pathAge. If a route grows
	// longer, that passes for a queue until then.
	pathAge = 30 * time.Second
)

// A sounder measures the queues on the way to one peer and back, by how much longer its pings take than the quickest.
// It has a connection of its own, so that no message is ahead of its pings. It is safe for concurrent use.
type sounder struct {
	mu    sync.Mutex
	conn  transport.Conn // nil while there is none
	pings []ping         // oldest first

	least, leastBefore time.Duration // round trips since aged, and in the pathAge before. Each is 0 if there was none.
	aged               time.Time
}

type ping struct {
	id   uint64 // random, so that it cannot be answered early
	sent time.Time
	took time.Duration // 0 until it is answered
}

// sound keeps up a sounder's connection to a seat until the operator stops.
func (o *Operator) sound(s *sounder, seat int) {
	dial := func(ctx context.Context) (transport.Conn, error) {
		return o.wrap(o.dialPeerWith(ctx, seat, transport.Limits{Message: strangerMessageBytes, Queue: 1 << 20, Rate: newsRate}))
	}
	transport.Redial(o.ctx, dial, func(conn transport.Conn) {
		s.use(conn)
		defer s.use(nil)
		s.ping(time.Now(), conn.Remote().Key)
		for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
			if status, ok := m.(*wire.Status); ok {
				s.answered(time.Now(), status.ID)
			}
		}
	})
}

func (s *sounder) use(conn transport.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn, s.pings = conn, nil
}

// ping sends a ping to the peer that has a key. It hangs up on any other, which has left the seat.
func (s *sounder) ping(now time.Time, key record.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pings = slices.DeleteFunc(s.pings, func(p ping) bool { return now.Sub(p.sent) > pingLife })
	switch {
	case s.conn == nil:
	case s.conn.Remote().Key != key:
		s.conn.Close()
	default:
		p := ping{id: 1 + rand.Uint64N(1<<48), sent: now}
		s.pings = append(s.pings, p)
		s.conn.Send(&wire.GetStatus{ID: p.id, Ping: true})
	}
}

func (s *sounder) answered(now time.Time, id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.pings, func(p ping) bool { return p.id == id && p.took == 0 })
	if i < 0 {
		return
	}
	took := max(now.Sub(s.pings[i].sent), 1)
	if now.Sub(s.aged) > pathAge {
		s.least, s.leastBefore, s.aged = took, s.least, now
	}
	s.pings[i].took, s.least = took, min(s.least, took)
}

// queueing returns by how much the round trip has lately been longer than the path's own. If no reply has come lately, the oldest ping
// that awaits one says how long it is at least.
func (s *sounder) queueing(now time.Time) (delay time.Duration, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var quickest, waiting time.Duration
	for _, p := range s.pings {
		if p.took == 0 {
			waiting = max(waiting, now.Sub(p.sent))
		} else if now.Sub(p.sent)-p.took < soundFor {
			quickest = min(cmp.Or(quickest, p.took), p.took)
		}
	}
	path := min(cmp.Or(s.leastBefore, s.least), s.least)
	return cmp.Or(quickest, waiting) - path, quickest > 0 || path > 0 && waiting > path+soundFor
}

// ownQueue estimates the queueing delay on this operator's own link, from the delays to its peers. A queue on its own
// link lengthens the round trip to every peer, and one elsewhere lengthens only some. So it takes the fifth least.
// Liars can make theirs anything, but honest ones lie on both sides of that. While peers are missing it takes no more
// than the median, or in a small registry one stalled connection would pass for a full link.
func ownQueue(delays []time.Duration, size roster.Size) (time.Duration, bool) {
	if len(delays) < size.Quorum()-1 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[min(size.Liars(), (len(delays)-1)/2)], true
}
