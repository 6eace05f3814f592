package catchup

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
)

const (
	// maxWindow is how many ranges one peer may owe at once. That keeps 16 MiB/s flowing over a round trip of 250 ms.
	maxWindow = 4
	// congested is a reply time at which more requests would only queue.
	congested = 2 * time.Second

	// A request is late after thrice the usual time, within these bounds. Its range then goes to another peer as well.
	leastPatience, firstPatience, mostPatience = 250 * time.Millisecond, time.Second, 20 * time.Second
	// A connection with an unanswered request is closed after some time within these bounds.
	leastTimeout, mostTimeout = 5 * time.Second, 2 * time.Minute

	// A peer that fails rests, twice as long each time in a row.
	leastRest, mostRest = 20 * time.Millisecond, 2 * time.Second
	// An upstream mirror is expected to lack the newest pages at first, so it is asked again sooner.
	mostUpstreamRest = 60 * time.Millisecond
	// liarRest is long, but ends: the seat may change hands.
	liarRest = time.Minute
)

// A peer is what the Fetcher knows of one server.
type peer struct {
	seat     int
	alone    bool          // the Fetcher has no other
	link     *link         // nil when there is none
	pending  []*request    // oldest first
	window   int           // how many requests may be pending
	took     time.Duration // how long its last request took
	replied  time.Time
	rest     time.Duration
	resting  time.Time // when its rest ends
	mostRest time.Duration
	served   atomic.Bool // it has served pages since Servers was last called
}

// free reports whether p may be sent a request.
func (p *peer) free(now time.Time, patience time.Duration) bool {
	// A slow peer is avoided, since its ranges would be fetched twice. It is still used if there is nobody else to ask.
	slow := !p.alone && p.took > patience && now.Sub(p.replied) < 4*p.took
	return !slow && !now.Before(p.resting) && len(p.pending) < p.window && p.silence(now) < patience
}

// silence returns the age of p's oldest unanswered request.
func (p *peer) silence(now time.Time) time.Duration {
	if len(p.pending) == 0 {
		return 0
	}
	return now.Sub(p.pending[0].sent)
}

// timeout returns how long an unanswered request may keep its connection. That doubles each time it runs out, so that a
// narrow link gets a range through in the end.
func (p *peer) timeout(patience time.Duration) time.Duration {
	return min(max(leastTimeout, 2*p.took, 2*patience), mostTimeout)
}

// wait guesses how long p would take over one more request. A peer not yet tried comes first.
func (p *peer) wait() time.Duration {
	return (p.took + p.rest + 1) * time.Duration(1+len(p.pending))
}

// note learns from a reply on p's link.
func (p *peer) note(r reply, patience time.Duration) {
	p.pending = slices.DeleteFunc(p.pending, func(q *request) bool { return q == r.request })
	switch {
	case r.request == nil:
		p.hangUp(r.at)
		if errors.Is(r.err, cert.ErrInvalid) {
			p.resting = r.at.Add(liarRest)
		}
	case r.err != nil:
		p.took = max(p.took, r.at.Sub(r.request.sent))
		p.fail(r.at, r.retry)
	default:
		p.took, p.replied, p.rest, p.window = r.at.Sub(r.request.sent), r.at, 0, min(p.window+1, maxWindow)
		if p.took > min(patience, congested) {
			p.window = 1
		}
	}
}

func (p *peer) fail(now time.Time, advised time.Duration) {
	if !now.Before(p.resting) { // failures of one window count once
		p.rest = min(max(2*p.rest, leastRest), p.mostRest)
		p.window, p.resting = max(1, p.window/2), now.Add(max(p.rest, min(advised, mostRest)))
	}
}

func (p *peer) hangUp(now time.Time) {
	if len(p.pending) > 0 {
		p.took = max(p.took, p.silence(now))
		p.fail(now, 0)
	}
	p.link.close()
	p.link, p.pending = nil, nil
}

// oneHonest returns how many of the peers are sure to include an honest one. An operator is not among its own peers.
func oneHonest(peers []*peer) int { return len(peers)/3 + 1 }

// patience returns how long a request may take. It goes by the median of the peers' times, which a few slow liars
// cannot raise once most peers have served.
func patience(peers []*peer) time.Duration {
	var times []time.Duration
	for _, p := range peers {
		if p.took > 0 && p.rest == 0 {
			times = append(times, p.took)
		}
	}
	if len(times) == 0 {
		return firstPatience
	}
	slices.Sort(times)
	return min(max(3*times[(len(times)-1)/2], leastPatience), mostPatience)
}
