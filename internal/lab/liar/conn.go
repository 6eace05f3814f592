package liar

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	// mood is how long a withholding liar keeps to one kind of silence. By changing, it makes it hard for others to
	// tell whether it is of any use.
	mood = 3 * time.Second
	// maxDelayed bounds what a liar holds back on one connection. It drops the rest.
	maxDelayed = 1 << 12
)

// A Trick is a way to lie that another package supplies. Its functions are called concurrently, and only while the liar
// is lying. Any of them may be nil.
type Trick struct {
	// In rewrites a message that arrives, before the honest code inside the liar hears it. Out rewrites one that this
	// code sends. Either may return nil to drop it. Out must not change its argument, which other connections share.
	In, Out func(c *Conn, m wire.Message) wire.Message
	// Restore rewrites the copies of bundles that arrive. Unlike the others it goes on after Stop, since the seat must
	// then keep the promises of its receipts.
	Restore func(*wire.Copy) *wire.Copy
	// Mute reports whether to keep one of the seat's entries from the honest.
	Mute func(cert.Entry) bool
	// Retell changes the receipts of the seat's next report. All peers are told the same. It is not called while the seat leads,
	// since the true report is then in its blocks.
	Retell func(receipts []wire.Receipt) []wire.Receipt
	// Undrained has the rewritten reports never say that the seat has drained, so that they help nobody to rejoin.
	Undrained bool
}

// Learn adds a trick. It must be called before Wrap.
func (l *Liar) Learn(t Trick) {
	l.tricks = append(l.tricks, t)
	l.voice.disguised = l.voice.disguised || t.Mute != nil || t.Retell != nil
}

func (l *Liar) activeTricks() []Trick {
	if !l.Lying() {
		return nil
	}
	return l.tricks
}

// A Conn is a connection as the honest code inside sees it. What is sent on the embedded connection bypasses the liar.
type Conn struct {
	transport.Conn
	liar    *Liar
	number  uint64
	delayed atomic.Int64

	mu        sync.Mutex
	questions [64]*wire.Question // by ID, while a censor works on its statement
}

// Wrap puts the liar in the middle of a connection. Every connection of the process must be wrapped.
func (l *Liar) Wrap(inner transport.Conn) transport.Conn {
	return &Conn{Conn: inner, liar: l, number: l.conns.Add(1)}
}

// Seat returns the seat of the other end, if that is an operator.
func (c *Conn) Seat() (int, bool) { return c.liar.verifier.Roster().Seat(c.Remote().Key) }

// Among reports whether the other end is the operator in one of these seats.
func (c *Conn) Among(seats roster.Set) bool {
	seat, seated := c.Seat()
	return seated && seats.Has(seat)
}

// Fellow reports whether the other end is one of the gang.
func (c *Conn) Fellow() bool { return c.Among(c.liar.gang) }

// audience says which of the liar's two stories the other end is told.
func (c *Conn) audience() int {
	if _, seated := c.Seat(); !seated {
		return int(c.number % 2)
	}
	if c.Among(c.liar.audiences()[1]) {
		return 1
	}
	return 0
}

// Send sends whatever the liar makes of a true message.
func (c *Conn) Send(m wire.Message) {
	l := c.liar
	switch m.(type) {
	case *wire.WantBlocks, *wire.WantBundle, *wire.WantSnapshot, *wire.Question, *wire.Watch, *wire.Follow, *wire.GetPages, *wire.GetBases, *wire.GetStatus, *wire.GetRosters:
		c.Conn.Send(m) // The honest code needs the replies, to keep up.
		return
	}
	c.noteSent(m)
	m = l.uncomplaining(c.disguise(m))
	for _, t := range l.activeTricks() {
		if m != nil && t.Out != nil {
			m = t.Out(c, m)
		}
	}
	switch {
	case m == nil:
	case !l.Lying() || c.Fellow():
		c.Conn.Send(m)
	default:
		c.lie(m)
		l.archive.keep(l, m)
	}
}

// noteSent learns what it can from the honest code inside.
func (c *Conn) noteSent(m wire.Message) {
	l := c.liar
	switch m := m.(type) {
	case *wire.Rosters:
		l.verifier.Follow(m.Changes...)
	case *wire.Batch:
		l.header.Store(m.Header)
		l.lead.noteVotes(m)
	case *wire.Proposal:
		l.lead.leader.Store(int64(l.cfg.Seat))
		l.lead.noteProposal(m.Block, 0)
	case *wire.NewView:
		l.lead.noteView(m.Complaints)
	case *wire.Heartbeat, *wire.Bundle:
		if seat, seated := c.Seat(); seated {
			l.links[seat][wire.ChannelOf(m)].Store(c)
		}
	}
}

func (c *Conn) lie(m wire.Message) {
	if c.replayInstead(m) || c.revealsFork(m) {
		return
	}
	switch m := m.(type) {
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
	case *wire.Bases:
		c.bases(m)
	case *wire.Leaves:
		c.leaves(m)
	case *wire.Checkpoint:
		checkpoint, lies := c.liar.checkpoint(m.Certified)
		c.emit(&wire.Checkpoint{Certified: checkpoint}, lies)
	case *wire.Heartbeat:
		c.emit(m, truth)
		c.replayGossip()
	default:
		c.emit(c.toOperator(m))
	}
}

// emit sends a message, and counts its lies. Every lie of this package's own leaves through here, so that only those
// which are really sent are counted.
func (c *Conn) emit(m wire.Message, lies behaviour) {
	_, isHeartbeat := m.(*wire.Heartbeat)
	switch l := c.liar; {
	case l.will(withhold) && c.silent(m):
		l.count(withhold)
	case l.will(late):
		c.delay(l.patience(m), m, lies|late)
	case l.will(slow) && !isHeartbeat:
		c.delay(l.patience(m), m, lies|slow)
	default:
		c.Conn.Send(m)
		l.count(lies)
	}
}

// Tell sends an invented message to some of the operators, as far as the seat's links to them are up.
func (l *Liar) Tell(seats roster.Set, m wire.Message) {
	for seat := range seats.Seats() {
		if link := l.link(seat, wire.ChannelOf(m)); link != nil {
			link.Conn.Send(m)
		}
	}
}

// link returns a connection to a peer, or nil. One of another channel will do, since the peer does not mind.
func (l *Liar) link(seat int, channel wire.Channel) *Conn {
	if link := l.links[seat][channel].Load(); link != nil {
		return link
	}
	return l.links[seat][wire.Votes].Load()
}

// silent goes round three moods: silence to all, silence to one audience, and nothing but signs of life.
func (c *Conn) silent(m wire.Message) bool {
	switch time.Since(*c.liar.started.Load()) / mood % 3 {
	case 0:
		return true
	case 1:
		return c.audience() == 1
	}
	switch m.(type) {
	case *wire.Heartbeat, *wire.Status, *wire.Checkpoint:
		return false
	}
	return true
}

// patience is a little less than the time for which the other end waits.
func (l *Liar) patience(m wire.Message) time.Duration {
	switch m := m.(type) {
	case *wire.Proposal:
		return l.Leeway(m.Block)
	case *wire.Bundle, *wire.Copy, *wire.Blocks:
		return 240 * time.Millisecond
	case *wire.Answer, *wire.History, *wire.Outcome:
		return 450 * time.Millisecond
	case *wire.Pages, *wire.Bases:
		return 4500 * time.Millisecond
	}
	return 180 * time.Millisecond
}

// Later sends a message after some time. It holds up nothing else.
func (c *Conn) Later(wait time.Duration, m wire.Message) { c.delay(wait, m, truth) }

func (c *Conn) delay(wait time.Duration, m wire.Message, lies behaviour) {
	if c.delayed.Add(1) > maxDelayed {
		c.delayed.Add(-1)
		return
	}
	time.AfterFunc(wait, func() {
		c.Conn.Send(m)
		c.liar.count(lies)
		c.delayed.Add(-1)
	})
}

// Recv returns the next message that the liar lets the honest code hear.
func (c *Conn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if err != nil {
			if seat, seated := c.Seat(); seated {
				c.liar.links[seat][wire.Claims].CompareAndSwap(c, nil)
			}
			return nil, err
		}
		for _, t := range c.liar.tricks {
			if fetched, ok := m.(*wire.Copy); ok && t.Restore != nil {
				m = t.Restore(fetched)
			}
		}
		for _, t := range c.liar.activeTricks() {
			if m != nil && t.In != nil {
				m = t.In(c, m)
			}
		}
		if m != nil {
			m = c.hear(m)
		}
		if m != nil {
			return m, nil
		}
	}
}

// hear returns what the honest code is to hear of a message, or nil.
func (c *Conn) hear(m wire.Message) wire.Message {
	l := c.liar
	switch m := m.(type) {
	case *wire.Rosters:
		l.verifier.Follow(m.Changes...)
	case *wire.Heartbeat:
		return l.withoutGangHeaders(m)
	case *wire.Evidence:
		return l.withoutGangCases(m)
	case *wire.Batch:
		if c.Among(l.Honest()) {
			l.heard[m.Header.Seat].Store(m.Header)
			c.parrot(m)
		}
		if c.audience() == 1 && l.endangersFork(m) { // Its other votes are for the false blocks.
			return nil
		}
	case *wire.Proposal:
		if seat, seated := c.Seat(); seated {
			l.lead.leader.Store(int64(seat))
		}
	case *wire.Reports:
		return l.lead.withPostponed(l.censorReports(m))
	case *wire.Submit:
		return l.censor(m)
	case *wire.Question:
		if l.will(censor) {
			c.swapQuestion(m.ID, m)
		}
	}
	l.archive.keep(l, m)
	return m
}

func (c *Conn) swapQuestion(id uint64, q *wire.Question) *wire.Question {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := &c.questions[id%uint64(len(c.questions))]
	q, *held = *held, q
	return q
}

// without is slices.DeleteFunc for a list that others share.
func without[T any](list []T, drop func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), drop)
}
