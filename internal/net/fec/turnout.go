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

// mostLag is how many blocks a peer's prepares may trail a quorum's before the peer counts as late. Within that, about
// 100 ms in a rush, its vote can still stand in for one that has stalled.
const mostLag = 6

// backOffFor is how long BackOff lasts. An operator needs a few tenths of a second to find that its link is full again,
// so the link is full for only a small part of the time.
const backOffFor = 5 * time.Second

// A turnout counts the peers that are silent or late with their votes, to decide whether pieces and spares are worth
// sending.
//
// While all vote promptly, a quorum simply does without a peer whose connection has stalled, and pieces and spares
// would add an eighth to the bytes for next to nothing. So they are sent only when voters become few. The votes are not
// verified here. By sending false ones, liars can at worst switch this package off.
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

// noteClaims notes that claims are flowing. It is called whenever shares are sent, which every operator does for every
// block of claims.
func (t *turnout) noteClaims() {
	if lagging, _ := t.laggards(); t.isLow(lagging) {
		t.needed.Store(true)
	}
}

// isLow reports whether the lagging peers number at least half of the liars that the roster tolerates.
func (t *turnout) isLow(lagging int) bool { return 2*lagging >= t.size.Liars() }

func (t *turnout) needsSpares() bool {
	lagging, affordable := t.laggards()
	return affordable && t.isLow(lagging)
}

// needsPieces reports whether so many peers lag that a quorum needs all the others. Pieces cost more than spares, and
// gain little until then.
func (t *turnout) needsPieces() bool {
	lagging, affordable := t.laggards()
	return affordable && lagging == t.size.Liars()
}

func (t *turnout) laggards() (lagging int, affordable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lagging, !time.Now().Before(t.resumeAt)
}
