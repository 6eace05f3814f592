package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// While four operators give no useful statement, a question needs all the other nine, and a packet lost on the way to
// or from any of them costs a round trip. The mirror then asks the distant operators twice, on two connections. See
// journal/lookup-tail.md.
const (
	// twiceFor is how long the mirror goes on asking twice after a question that needed every operator that replied.
	twiceFor = 5 * time.Second
	// An operator that replies within nearby is not asked twice, since a lost packet costs little on so short a path.
	nearby = 100 * time.Millisecond
	// keepingUp is how many questions an operator may be behind the quorum, and still count as a spare.
	keepingUp = 4
)

// A double is the second connection to an operator. It is made when it is first wanted, and carries only questions.
type double struct {
	conn    atomic.Pointer[transport.Conn]
	until   atomic.Pointer[time.Time] // when it is no longer wanted; nil if it never was
	wanted  chan struct{}
	wanting sync.Once
}

func (d *double) want(now time.Time) {
	d.until.Store(new(now.Add(twiceFor)))
	d.wanting.Do(func() { close(d.wanted) })
}

func (d *double) isWanted(now time.Time) bool {
	until := d.until.Load()
	return until != nil && now.Before(*until)
}

// ask repeats a question, if that is wanted.
func (d *double) ask(m *wire.Question) {
	if conn := d.conn.Load(); conn != nil && d.isWanted(time.Now()) {
		(*conn).Send(m)
	}
}

// runDouble keeps the second connection up while it is wanted. The operator closes it when it has been idle.
func (l *link) runDouble(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-l.double.wanted:
	}
	dial := func(ctx context.Context) (transport.Conn, error) {
		if !l.double.isWanted(time.Now()) {
			return nil, context.DeadlineExceeded
		}
		return l.service.Dial(ctx, l.seat)
	}
	transport.Redial(ctx, dial, func(conn transport.Conn) {
		l.double.conn.Store(&conn)
		defer l.double.conn.Store(nil)
		for l.budget.Wait(ctx) == nil {
			m, err := conn.Recv()
			if err != nil {
				return
			}
			if statement, ok := m.(*wire.Statement); ok {
				l.stated(statement)
			}
		}
	})
}

// review is called when a question's first name can be answered. It decides whether to ask distant operators twice from
// now on. It does so unless an operator that has not replied yet is close behind, and could serve as a spare. A mirror
// whose lookups the operators limit cannot afford to ask twice.
func (q *question) review(now time.Time) {
	if q.Lookups > 0 {
		return
	}
	for seat, l := range q.links {
		if q.took[seat] == 0 && l.current() != nil && l.newest.Load()+keepingUp >= q.message.ID {
			return
		}
	}
	for seat, l := range q.links {
		if q.took[seat] > max(nearby, now.Sub(q.began)/2) {
			l.double.want(now)
		}
	}
}
