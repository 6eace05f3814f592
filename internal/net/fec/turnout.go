package fec

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// mostLag is by how many blocks a peer's prepares may trail a quorum's, and still come in time to stand in for one that has stalled. In a
// rush that is about 100 ms.
const mostLag = 6

// backOffFor is long beside the few tenths of a second in which an operator finds that its link is full again.
const backOffFor = 5 * time.Second

// A turnout tells how many peers are silent or late with their votes.
//
// While all vote promptly, a quorum simply does without the one whose connection has stalled, and pieces and spares would cost an eighth more
// bytes for next to nothing. So they are sent only as the voters become few. The votes are not verified here: liars who send false ones
// can have a stall cost what it would without this package, and no more.
type turnout struct {
	size   roster.Size
	self   int
	needed atomic.Bool // as Set.Needed reports

	mu       sync.Mutex
	prepared [roster.MaxSeats]position // each peer's last block
	lagging  int
	resumeAt time.Time // after backing off
}

// hear notes the prepares in a peer's batch.
func (t *turnout) hear(seat int, batch *wire.Batch) {
	for _, e := range slices.Backward(batch.Entries) {
		if e.Kind == cert.KindPrepare {
			t.count(seat, position{batch.Header.Epoch, e.Round, e.Number})
			return
		}
	}
}

func (t *turnout) count(seat int, prepared position) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.prepared[seat] = prepared
	all := t.prepared
	peers := slices.Delete(all[:t.size], t.self, t.self+1)
	slices.SortFunc(peers, position.compare)
	last, quorum := peers[:t.size.Liars()], peers[t.size.Liars()]
	t.lagging = 0
	for _, at := range last {
		if at.number += mostLag; at.compare(quorum) < 0 {
			t.lagging++
		}
	}
}

func (t *turnout) backOff() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.resumeAt = time.Now().Add(backOffFor)
}

// noteClaims is called as shares are sent, which every operator does for every block of claims.
func (t *turnout) noteClaims() {
	if lagging, _ := t.laggards(); t.isLow(lagging) {
		t.needed.Store(true)
	}
}

// isLow reports whether half as many peers lag as may lie.
func (t *turnout) isLow(lagging int) bool { return 2*lagging >= t.size.Liars() }

func (t *turnout) needsSpares() bool {
	lagging, affordable := t.laggards()
	return affordable && t.isLow(lagging)
}

// needsPieces reports whether a quorum has no voter to spare. Pieces cost more than spares, and gain little until then.
func (t *turnout) needsPieces() bool {
	lagging, affordable := t.laggards()
	return affordable && lagging == t.size.Liars()
}

func (t *turnout) laggards() (lagging int, affordable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lagging, !time.Now().Before(t.resumeAt)
}
