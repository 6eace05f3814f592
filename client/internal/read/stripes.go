package read

import (
	"math"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/net/transport"
)

// A stripe is a further connection to a server, for lookups alone. TCP takes several round trips to get up to speed, and after a lost
// packet it holds back all that follows, so a heavy reader of a distant server uses several. A heavy writer uses one, or its
// asks would wait behind its records. See journal/lookup-tail.md.
const (
	// stripeNames is how many answers a new connection can carry in its first round trip.
	stripeNames = 12
	maxStripes  = 8
	// distant is the shortest round trip for which stripes are worth their handshakes.
	distant = 20 * time.Millisecond
	// manyWrites is how many writes under way make a Client a heavy writer.
	manyWrites = 32
	// rateMemory is how far back a Client looks, to judge how fast it is reading.
	rateMemory = 100 * time.Millisecond
)

// A meter estimates a rate, from a count in which the past fades.
type meter struct {
	count float64
	at    time.Time
}

func (m *meter) add(n int, now time.Time) {
	m.count = m.count*math.Exp(-float64(now.Sub(m.at))/float64(rateMemory)) + float64(n)
	m.at = now
}

// in returns how many are expected in a time d, at the present rate.
func (m *meter) in(d time.Duration) int { return int(m.count * float64(d) / float64(rateMemory)) }

// stripesFor returns how many stripes the present load needs to a server.
func (r *reads) stripesFor(c candidate) int {
	if n := r.rate.in(c.roundTrip) / stripeNames; n > 1 && c.roundTrip > distant {
		return min(n, maxStripes)
	}
	if c.Seat != conn.NoSeat && r.writing.Load() >= manyWrites {
		return 1
	}
	return 0
}

// LostStripe has what was asked on a connection asked again.
func (r *reads) LostStripe(link transport.Conn) {
	r.locked(func(*async.Callbacks) {
		for _, a := range r.asks {
			if a.on == link {
				r.backUp(a)
				r.forget(a)
			}
		}
	})
}

// NoteWrites says how many writes are under way in a shard, since a heavy writer's asks need a stripe.
func (rd *Reader) NoteWrites(shard, pending int) { rd.reads[shard].writing.Store(int64(pending)) }
