package operator

import (
	"context"
	"sync"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
)

const (
	// questionRequests is how many requests a question counts as, for its signature.
	questionRequests = 5
	// signatureNames is how many names take as long as that signature.
	signatureNames = 100
	// maxQueuedNames bounds the questions that wait, to some tenths of a second of work.
	maxQueuedNames = 1 << 20
)

// question answers or refuses a mirror's question, without using the loop. Peers and certified mirrors have budgets
// that nobody else can spend, so their questions are answered in their own goroutines, as the wicket allows. Anyone can
// be a stranger many times over, so all strangers share one goroutine.
func (o *Operator) question(s *session, q *wire.Question) {
	s.Requests.Charge(questionRequests - 1)
	switch {
	case !s.Lookups.Take(q.Names()):
		front.Refuse(s, s.allowance, q, wire.Overloaded)
	case !s.stranger():
		o.answer(s, q)
	case !o.questions.push(s, q):
		front.Refuse(s, s.allowance, q, wire.Overloaded)
	}
}

func (o *Operator) answer(s *session, q *wire.Question) {
	var sender any // which is nil for all strangers together
	if !s.stranger() {
		sender = s.allowance
	}
	o.wicket.enter(sender, costOf(q))
	defer o.wicket.leave()
	statement := o.node.Statement(&q.Question)
	if statement == nil {
		front.Refuse(s, s.allowance, q, wire.NotReady)
		return
	}
	o.asked.Add(uint64(q.Names()))
	s.Send(&wire.Statement{ID: q.ID, Statement: *statement, Behind: o.node.NamesBehind(statement, &q.Question)})
}

// costOf returns the work of answering a question, in names.
func costOf(q *wire.Question) int { return signatureNames + q.Names() + len(q.Asks) }

// questions is the queue of strangers' questions. Sources take turns by the work that they ask for, so a mob slows down
// only the mirrors that ask for more than each of its own addresses does.
type questions struct {
	arrived chan struct{}

	mu     sync.Mutex
	queue  fair[*admit.Source, asked]
	shares map[*admit.Source]int // the cost that each source has queued
	cost   int
}

type asked struct {
	session  *session
	question *wire.Question
	cost     int
}

func newQuestions() *questions {
	return &questions{arrived: make(chan struct{}, 1), shares: map[*admit.Source]int{}}
}

// push queues a question, and reports whether there was room. No source may have more queued than the room that is left
// for all the others.
func (qs *questions) push(s *session, q *wire.Question) bool {
	cost := costOf(q)
	qs.mu.Lock()
	defer qs.mu.Unlock()
	own := qs.shares[s.allowance] + cost
	if qs.cost+cost+own > maxQueuedNames {
		return false
	}
	qs.shares[s.allowance], qs.cost = own, qs.cost+cost
	qs.queue.Push(s.allowance, asked{s, q, cost}, cost)
	select {
	case qs.arrived <- struct{}{}:
	default:
	}
	return true
}

func (qs *questions) pop() (_ asked, found bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.queue.Len() == 0 {
		return asked{}, false
	}
	source, next := qs.queue.Pop()
	qs.cost -= next.cost
	qs.shares[source] -= next.cost
	if qs.shares[source] == 0 {
		delete(qs.shares, source)
	}
	return next, true
}

// serve answers the questions in turn, until ctx ends.
func (qs *questions) serve(ctx context.Context, answer func(*session, *wire.Question)) {
	for ctx.Err() == nil {
		if next, found := qs.pop(); found {
			answer(next.session, next.question)
			continue
		}
		select {
		case <-ctx.Done():
		case <-qs.arrived:
		}
	}
}
