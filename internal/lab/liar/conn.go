package liar

import (
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

const (
	// mood is how long a withholder keeps to one kind of silence. Changing makes it hard to rule in or out.
	mood = 3 * time.Second
	// maxDelayed bounds what a slow liar holds back on one connection. It drops the rest.
	maxDelayed = 1 << 12
)

type conn struct {
	transport.Conn
	liar   *Liar
	number uint64

	mu        sync.Mutex
	delayed   []delayed
	questions [64]*wire.Question // by ID, while a censor works on its statement
}

type delayed struct {
	due     time.Time
	message wire.Message
	lies    behaviour
}

// Wrap puts the liar in the middle of a connection. Every connection of the process must be wrapped.
func (l *Liar) Wrap(inner transport.Conn) transport.Conn {
	return &conn{Conn: inner, liar: l, number: l.conns.Add(1)}
}

// seat returns the operator at the other end, if it is one.
func (c *conn) seat() (int, bool) { return c.liar.verifier.Roster().Seat(c.Remote().Key) }

// audience says which of the liar's two stories the other end is told.
func (c *conn) audience() int {
	seat, ok := c.seat()
	switch {
	case !ok:
		return int(c.number % 2)
	case c.liar.audiences()[1].Has(seat):
		return 1
	}
	return 0
}

func (c *conn) Send(m wire.Message) {
	l := c.liar
	seat, peer := c.seat()
	switch m := m.(type) {
	case *wire.WantBlocks, *wire.WantBundle, *wire.WantSnapshot, *wire.Question, *wire.Watch, *wire.Follow, *wire.GetPages, *wire.GetStatus, *wire.GetRosters:
		c.Conn.Send(m) // the honest code needs the replies, to keep up
		return
	case *wire.Rosters:
		l.verifier.Follow(m.Changes...)
	case *wire.Batch:
		l.header.Store(m.Header)
	}
	if l.started.Load() == nil || peer && l.gang.Has(seat) {
		c.Conn.Send(m)
		return
	}
	c.lie(m)
	if _, betrays := m.(*wire.Pulse); !betrays { // it holds the headers that the gang shows only to itself
		l.archive.keep(l, m)
	}
}

// lie sends whatever the liar makes of a true message.
func (c *conn) lie(m wire.Message) {
	replayed := c.replayInstead(m)
	if replayed {
		return
	}
	switch m := m.(type) {
	case *wire.Evidence:
		c.emit(c.liar.withoutGang(m), truth)
	case *wire.Outcome:
		c.outcome(m)
	case *wire.Statement:
		c.statement(m)
	case *wire.Answer:
		c.answer(m)
	case *wire.History:
		c.history(m)
	case *wire.Pages:
		c.pages(m)
	case *wire.Checkpoint:
		checkpoint, lies := c.liar.checkpoint(m.Certified)
		c.emit(&wire.Checkpoint{Certified: checkpoint}, lies)
	default:
		c.emit(m, truth)
	}
}

// emit is the way out for every message, so that a lie counts only if it leaves.
func (c *conn) emit(m wire.Message, lies behaviour) {
	_, isPulse := m.(*wire.Pulse)
	switch l := c.liar; {
	case l.will(withhold) && c.silent(m):
		l.count(withhold)
	case l.will(late):
		c.delay(delayed{time.Now().Add(patience(m)), m, lies | late})
	case l.will(slow) && isPulse:
		c.delay(delayed{time.Now(), m, lies | slow})
	case l.will(slow):
		c.delay(delayed{time.Now().Add(patience(m)), m, lies | slow})
	default:
		c.Conn.Send(m)
		l.count(lies)
	}
}

// silent goes round three moods: silence to all, silence to one audience, and nothing but signs of life.
func (c *conn) silent(m wire.Message) bool {
	switch time.Since(*c.liar.started.Load()) / mood % 3 {
	case 0:
		return true
	case 1:
		return c.audience() == 1
	}
	switch m.(type) {
	case *wire.Pulse, *wire.Status, *wire.Checkpoint:
		return false
	}
	return true
}

// patience is a little less than the time for which the other end waits.
func patience(m wire.Message) time.Duration {
	switch m.(type) {
	case *wire.Proposal:
		return 550 * time.Millisecond
	case *wire.Bundle:
		return 130 * time.Millisecond
	case *wire.Answer, *wire.History, *wire.Outcome:
		return 450 * time.Millisecond
	case *wire.Pages:
		return 4500 * time.Millisecond
	}
	return 180 * time.Millisecond
}

func (c *conn) delay(d delayed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.delayed) < maxDelayed {
		c.delayed = append(c.delayed, d)
		if len(c.delayed) == 1 {
			time.AfterFunc(time.Until(d.due), c.release)
		}
	}
}

// release sends what is due, in order.
func (c *conn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.delayed) > 0; c.delayed = c.delayed[1:] {
		d := c.delayed[0]
		if wait := time.Until(d.due); wait > 0 {
			time.AfterFunc(wait, c.release)
			return
		}
		c.Conn.Send(d.message)
		c.liar.count(d.lies)
		c.delayed[0] = delayed{}
	}
}

func (c *conn) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if err != nil {
		return nil, err
	}
	l := c.liar
	switch m := m.(type) {
	case *wire.Rosters:
		l.verifier.Follow(m.Changes...)
	case *wire.Pulse:
		m.Headers = l.withoutGangHeaders(m.Headers)
	case *wire.Evidence:
		return l.withoutGang(m), nil
	case *wire.Batch:
		if seat, ok := c.seat(); ok && seat == m.Header.Seat && !l.gang.Has(seat) {
			l.heard[seat].Store(m.Header)
			l.archive.keep(l, m)
		}
	case *wire.Question:
		if l.will(censor) {
			c.swapQuestion(m.ID, m)
		}
	}
	return m, nil
}

func (c *conn) swapQuestion(id uint64, q *wire.Question) *wire.Question {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := &c.questions[id%uint64(len(c.questions))]
	q, *held = *held, q
	return q
}

// withoutGangHeaders drops the headers that could convict a liar, or tell it that it has forgotten something it signed.
// Those that only announce an incarnation are never forged.
func (l *Liar) withoutGangHeaders(headers []*cert.Header) []*cert.Header {
	return without(headers, func(h *cert.Header) bool { return l.gang.Has(h.Seat) && h.Number > 0 })
}

func (l *Liar) withoutGang(m *wire.Evidence) *wire.Evidence {
	return &wire.Evidence{ID: m.ID, Cases: without(m.Cases, func(e *cert.Evidence) bool { return l.gang.Has(e.Seat()) })}
}

// without is slices.DeleteFunc for a list that others share.
func without[T any](list []T, drop func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), drop)
}
