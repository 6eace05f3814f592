package fec

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

const (
	// mostWaiting is how many spares may wait for a bundle or a share to travel with. While no claims flow there is
	// none, and the oldest spares are dropped.
	mostWaiting = 8
	// spareRate bounds the bytes of spares that go to one peer in a second. A leader needs about 500,000 when all lanes
	// are busy. Liars can make blocks three times as large, and the limit keeps all of that from being sent twice.
	spareRate, spareBurst = 600_000, 60_000
	// bundleGap is a little more than the time between a busy seat's bundles.
	bundleGap = 24 * time.Millisecond
)

// A series is a kind of message that a sender numbers.
type series int

const (
	batches series = iota
	blocks
	allSeries
)

// A position orders the messages of one series.
type position struct{ epoch, view, number uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.view, other.view), cmp.Compare(p.number, other.number))
}

// positionOf reports false for a message that is never sent as a spare.
func positionOf(m wire.Message) (_ series, _ position, ok bool) {
	switch m := m.(type) {
	case *wire.Batch:
		return batches, position{m.Header.Epoch, 0, m.Header.Number}, true
	case *wire.Proposal:
		return blocks, position{m.Block.Epoch, m.Block.View, m.Block.Height}, true
	}
	return 0, position{}, false
}

// spares holds the second copies of votes and blocks between this operator and one seat.
//
// The first copy of a message always reaches the core, in order. A spare is delivered only if it has overtaken the
// first copy. The core then just sees a message twice, and loses nothing if a spare is dropped.
type spares struct {
	mu      sync.Mutex
	waiting []wire.Message
	since   time.Time // when they began to wait
	budget  *rate.Limiter
	heard   [allSeries]position // of the last first copies
}

// keep queues a spare of a message that has just been sent.
func (s *spares) keep(m wire.Message) {
	if _, _, ok := positionOf(m); !ok {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.since = time.Now()
	}
	s.waiting = append(s.waiting[max(len(s.waiting)+1-mostWaiting, 0):], m)
}

// take returns the spares that are waiting, as many as the budget allows. It returns none if the oldest has waited for
// less than after.
func (s *spares) take(after time.Duration) (taken []*wire.Spare) {
	for _, m := range s.takeWaiting(after) {
		if encoded, err := wire.Append(nil, m); err == nil && s.budget.AllowN(time.Now(), len(encoded)) {
			taken = append(taken, &wire.Spare{Message: encoded})
		}
	}
	return taken
}

func (s *spares) takeWaiting(after time.Duration) (waiting []wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) >= after {
		waiting, s.waiting = s.waiting, nil
	}
	return waiting
}

// hear notes that a message's first copy has arrived, so that its spare will be ignored.
func (s *spares) hear(m wire.Message) {
	if kind, at, ok := positionOf(m); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.heard[kind] = at
	}
}

// open returns the message in a spare, unless its first copy has come.
func (s *spares) open(spare *wire.Spare) (wire.Message, error) {
	m, err := wire.Decode(spare.Message)
	if err != nil {
		return nil, err
	}
	kind, at, ok := positionOf(m)
	if !ok {
		return nil, fmt.Errorf("%w: a spare of %T", codec.ErrMalformed, m)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at.compare(s.heard[kind]) <= 0 {
		return nil, nil
	}
	return m, nil
}
