package operator

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

const (
	// reviewEvery is how often a peer's link is reviewed, and probeEvery how often the peer is asked for its status. That also shows
	// whether it lacks changes of roster.
	reviewEvery, probeEvery = time.Second, 4 * time.Second
	// probePatience is how long it has to answer. TCP takes many minutes to give up on a path that only drops packets.
	probePatience = 5 * time.Second
	// complainAfter is how long a link must be down before that is logged, and complainEvery how often it is logged
	// again.
	complainAfter, complainEvery = 2 * time.Second, time.Minute
)

// probedLink is the connection that carries the probes. It is the one for shares, which are small, so a probe does not
// wait behind them.
var probedLink = linkID{channel: wire.Unsealing}

var errDialling = errors.New("the first attempt to connect is still under way")

var errSilent = errors.New("it is connected but does not answer: it has stalled, or packets are being dropped")

// health is what an operator knows of its link to one peer. No decision of the core rests on it.
type health struct {
	mu         sync.Mutex
	faults     map[linkID]error // why each connection that is down is so
	isUp       map[linkID]bool
	upUntil    map[linkID]time.Time // when each last went down, if it has ever been up
	probed     transport.Conn       // the connection that probes go on, while it is up
	askedAt    time.Time            // when the probe that awaits its answer was sent, or zero
	owedSince  time.Time            // when a probe was sent that was lost with its connection, until another is answered
	nextProbe  time.Time
	roundTrip  time.Duration // of the last probe, or 0 if there has been none on this connection
	release    string        // the peer's version of the software, by its own word
	downSince  time.Time
	complained time.Time
}

// up notes that a connection has been made.
func (h *health) up(now time.Time, id linkID, conn transport.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if delete(h.faults, id); h.isUp == nil {
		h.isUp = map[linkID]bool{}
	}
	h.isUp[id] = true
	if id == probedLink {
		h.probed = conn
		h.probe(now)
	}
}

// down notes why a connection is down.
func (h *health) down(id linkID, why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.faults == nil {
		h.faults, h.upUntil = map[linkID]error{}, map[linkID]time.Time{}
	}
	if h.isUp[id] {
		h.upUntil[id] = time.Now()
	}
	delete(h.isUp, id)
	h.faults[id] = fmt.Errorf("%v: %w", id.channel, why)
	if id == probedLink {
		h.owedSince = cmp.Or(h.owedSince, h.askedAt)
		h.probed, h.askedAt, h.roundTrip = nil, time.Time{}, 0
	}
}

// probe asks the peer for its status, unless it still owes an answer. The caller holds the lock.
func (h *health) probe(now time.Time) {
	if h.probed != nil && h.askedAt.IsZero() {
		h.askedAt, h.nextProbe = now, now.Add(probeEvery)
		h.probed.Send(&wire.GetStatus{})
	}
}

// answered takes the peer's reply to a probe.
func (h *health) answered(now time.Time, m *wire.Status) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.askedAt.IsZero() {
		h.roundTrip, h.askedAt = max(now.Sub(h.askedAt), time.Microsecond), time.Time{}
		h.owedSince = time.Time{}
		h.release = strings.ToValidUTF8(m.Release, "?") // Prometheus takes no other label.
	}
}

// fault returns what is wrong with the link, or nil. The caller holds the lock.
func (h *health) fault(now time.Time) error {
	if !h.askedAt.IsZero() && now.Sub(h.askedAt) > probePatience {
		return errSilent
	}
	for _, id := range linkIDs {
		if fault := h.faults[id]; fault != nil {
			return fault
		}
	}
	return nil
}

// isUnheard reports whether any connection to the peer has never been up, or has not for some time. Votes alone
// are not enough, since no write is saved without this operator's receipts and shares.
func (h *health) isUnheard(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	asked := cmp.Or(h.owedSince, h.askedAt)
	for id := range h.faults {
		if now.Sub(h.upUntil[id]) > probePatience {
			return true
		}
	}
	return !asked.IsZero() && now.Sub(asked) > probePatience
}

// account returns the link's round trip, which is 0 unless the link is sound, and the release that the peer last named.
func (h *health) account(now time.Time) (roundTrip time.Duration, release string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fault(now) != nil {
		return 0, h.release
	}
	return h.roundTrip, h.release
}

// review sends the next probe if it is due, and logs a fault that has lasted, or its end.
func (h *health) review(now time.Time, log *slog.Logger) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !now.Before(h.nextProbe) {
		h.probe(now)
	}
	fault := h.fault(now)
	if fault == errSilent && h.downSince.IsZero() {
		h.downSince = h.askedAt
	}
	switch {
	case fault == nil:
		if !h.complained.IsZero() {
			log.Info("a peer can be reached again", "after", now.Sub(h.downSince).Round(time.Second))
		}
		h.downSince, h.complained = time.Time{}, time.Time{}
	case h.downSince.IsZero():
		h.downSince = now
	case now.Sub(h.downSince) >= complainAfter && now.Sub(h.complained) >= complainEvery:
		h.complained = now
		log.Warn("cannot reach a peer", "for", now.Sub(h.downSince).Round(time.Second), "why", fault)
	}
}

// watchLinks reviews every peer's link until the operator stops.
func (o *Operator) watchLinks() {
	ticker := time.NewTicker(reviewEvery)
	defer ticker.Stop()
	for {
		select {
		case <-o.ctx.Done():
			return
		case <-ticker.C:
		}
		for seat, peer := range o.node.Roster().Operators {
			o.health[seat].review(time.Now(), o.cfg.Log.With("peer", peer.Name, "addr", peer.Addrs[o.cfg.Shard]))
		}
	}
}

// Rosters returns the operator's verifier, which knows every roster that the operator does.
func (o *Operator) Rosters() *cert.Verifier { return o.verifier }

// Checkpoint returns the newest checkpoint that the ledger holds, or nil. Unlike Status it is never a moment behind.
func (o *Operator) Checkpoint() *cert.CertifiedCheckpoint { return o.ledger.Checkpoint() }
