package admission

import (
	"container/heap"
	"maps"
	"time"

	"github.com/ark-registry/ark/seal"
)

// A fairQueue holds the tickets whose writes wait for one of this seat's lanes, in a line for each source (Goyal, Vin
// and Cheng, 1996).
//
// The source that has had least of the lane goes next. If too much waits, the source that would end up with most loses
// a ticket. So a source that asks for less than its share overtakes all that ask for more, and is never refused for
// their sake.
//
// It holds tickets, and not writes, since anyone who has seen a write can bring it too. A write is bundled when any of
// its tickets has its turn, and only that ticket's source is charged.
type fairQueue struct {
	lines   map[Source]*line // an empty line is kept until floor has passed what it has had
	next    ranking[*line, byTurn]
	longest ranking[*line, byEnd]
	cost    int       // the total of the waiting tickets
	hurried []*ticket // the tickets that are not patient, oldest first; some may have left since

	// floor is how much of the lane a new or idle source counts as having had. It stays below the busy sources by the
	// constant savings.
	floor int64
	swept int // the length of lines when those that the floor had passed were last removed
}

// A line is one source's tickets.
type line struct {
	queue   *fairQueue
	tickets ranking[*ticket, byOrder]
	cost    int
	had     int64 // the cost that has been bundled in this source's turns

	run int64 // the part of had since the line was last empty

	// turn and order rank the line, and derive from its first ticket. They are kept here so that comparing lines reads
	// no ticket.
	turn  int64
	order time.Duration

	inNext, inLongest int
}

// A spot says where a ticket waits to be bundled.
type spot struct {
	line   *line         // nil unless it is in a queue
	held   bool          // it is a hedge in Controller.held, and has yet to join a line
	order  time.Duration // the lowest in the line goes first
	inLine int
	rank   int // how many seats are counted on to bundle its write before this one
}

// savings is the burst that an idle source may send ahead of the busy ones. If idle sources saved nothing up, each of a
// mob's many slow addresses would look like a newcomer, and tie with a real one.
const savings = 128 * seal.SignatureCost

// handicap is how far a line is put back for each other seat that was handed its first write earlier. After a stall
// five seats hold the same writes, and each should begin with those that it was handed first. A line is never put back
// by more than it has had since it was last empty, or a mob of many addresses could hold up a newcomer whose first
// seats lie.
const handicap = savings / 8

// mostSources bounds the memory of a queue. Beyond it, the queue forgets what idle sources have had.
const mostSources = 1 << 17

// end returns how much of the lane a line's source will have used once the line is empty.
func (l *line) end() int64 { return l.had + int64(l.cost) }

// endOf is line.end for a source that may have no line.
func (q *fairQueue) endOf(source Source) int64 {
	switch l := q.lines[source]; {
	case l == nil:
		return q.floor
	case l.cost == 0:
		return max(l.had, q.floor)
	default:
		return l.end()
	}
}

// isLong reports whether a line, which may be nil, holds at least as much as the average one.
func (l *line) isLong() bool {
	return l != nil && l.cost > 0 && l.cost*len(l.queue.next) >= l.queue.cost
}

func (q *fairQueue) isEmpty() bool { return q.cost == 0 }

// first returns the ticket whose turn it is. The queue must not be empty.
func (q *fairQueue) first() *ticket { return q.next[0].tickets[0] }

// last returns one of the later tickets of the source that asks for most. The queue must not be empty.
func (q *fairQueue) last() *ticket {
	tickets := q.longest[0].tickets
	return tickets[len(tickets)-1]
}

// push adds a ticket to its source's line. The caller has set t.order.
func (q *fairQueue) push(t *ticket) {
	source := t.client.Source()
	l := q.lines[source]
	if l == nil {
		if q.lines == nil {
			q.lines = map[Source]*line{}
		}
		l = &line{queue: q}
		q.lines[source] = l
	}
	if l.cost == 0 {
		l.had, l.run = max(l.had, q.floor), 0
		heap.Push(&q.next, l)
		heap.Push(&q.longest, l)
	}
	t.line, l.cost, q.cost = l, l.cost+t.cost, q.cost+t.cost
	heap.Push(&l.tickets, t)
	l.rerank()
}

// charge counts a ticket's write against its source, as it is bundled. The ticket must be removed next.
func (l *line) charge(t *ticket) {
	l.had, l.run = l.had+int64(t.cost), l.run+int64(t.cost)
	l.queue.floor = max(l.queue.floor, l.had-savings)
}

func (l *line) remove(t *ticket) {
	q := l.queue
	heap.Remove(&l.tickets, t.inLine)
	if t.line, l.cost, q.cost = nil, l.cost-t.cost, q.cost-t.cost; l.cost > 0 {
		l.rerank()
		return
	}
	heap.Remove(&q.next, l.inNext)
	heap.Remove(&q.longest, l.inLongest)
	q.sweep()
}

func (l *line) rerank() {
	first := l.tickets[0]
	l.turn, l.order = l.had+int64(first.rank)*min(l.run, handicap), first.order
	heap.Fix(&l.queue.next, l.inNext)
	heap.Fix(&l.queue.longest, l.inLongest)
}

// sweep forgets the idle sources that no longer need to be remembered.
func (q *fairQueue) sweep() {
	switch crowded := len(q.lines) > mostSources+len(q.next); {
	case q.isEmpty(): // With nobody waiting, forgetting the past is unfair to no one.
		q.lines, q.swept = nil, 0
	case crowded || len(q.lines) > 2*q.swept:
		maps.DeleteFunc(q.lines, func(_ Source, l *line) bool { return l.cost == 0 && (crowded || l.had <= q.floor) })
		q.swept = len(q.lines)
	}
}

// A ranking is a heap whose members record their own index in it, so that any can be removed without a search.
type ranking[T any, By interface {
	before(a, b T) bool
	place(T) *int
}] []T

func (r ranking[T, By]) Len() int { return len(r) }

func (r ranking[T, By]) Less(i, j int) bool {
	var by By
	return by.before(r[i], r[j])
}

func (r ranking[T, By]) Swap(i, j int) {
	var by By
	r[i], r[j] = r[j], r[i]
	*by.place(r[i]), *by.place(r[j]) = i, j
}

func (r *ranking[T, By]) Push(member any) {
	var by By
	*by.place(member.(T)) = len(*r)
	*r = append(*r, member.(T))
}

func (r *ranking[T, By]) Pop() any {
	last := len(*r) - 1
	clear((*r)[last:])
	*r = (*r)[:last]
	return nil
}

type (
	byTurn  struct{}
	byEnd   struct{}
	byOrder struct{}
)

func (byTurn) before(a, b *line) bool {
	return a.turn < b.turn || a.turn == b.turn && a.order < b.order
}
func (byTurn) place(l *line) *int        { return &l.inNext }
func (byEnd) before(a, b *line) bool     { return a.end() > b.end() }
func (byEnd) place(l *line) *int         { return &l.inLongest }
func (byOrder) before(a, b *ticket) bool { return a.order < b.order }
func (byOrder) place(t *ticket) *int     { return &t.inLine }
