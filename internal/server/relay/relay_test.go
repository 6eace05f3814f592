package relay

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An end is a client, or the operator, as the relay sees it.
type end struct {
	transport.Conn
	says chan wire.Message

	mu     sync.Mutex
	got    []wire.Message
	closed bool
}

func (e *end) Send(m wire.Message) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, ping := m.(*wire.GetStatus); !ping {
		e.got = append(e.got, m)
	}
}

func (e *end) Recv() (wire.Message, error) {
	if m := <-e.says; m != nil {
		return m, nil
	}
	return nil, net.ErrClosed
}

func (e *end) Close() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
	return nil
}

// take returns what has been sent since the last call, once the relay is at rest.
func (e *end) take() (got []wire.Message) {
	synctest.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	got, e.got = e.got, nil
	return got
}

func connected(t *testing.T) (*Relay, *end) { return connectedUnder(t, roster.DefaultRules()) }

func connectedUnder(t *testing.T, rules roster.Rules) (*Relay, *end) {
	r, operator := NewSeat(record.PrivateKey{}, nil, 1).Shards[0], &end{says: make(chan wire.Message, 1)}
	go r.Serve(t.Context(), operator, func() *roster.Roster { return &roster.Roster{Rules: rules} })
	t.Cleanup(func() { operator.says <- nil })
	operator.says <- &wire.Status{State: wire.Live}
	synctest.Wait()
	return r, operator
}

func notices(n int) *wire.Notify { return &wire.Notify{Notices: make([]record.Digest, n)} }

func TestNoNoticeIsDroppedInSilence(t *testing.T) {
	for fate, test := range map[string]struct {
		befall  func(operator *end, sent *wire.Relay)
		refused bool
		closed  bool
	}{
		"taken":             {befall: func(o *end, m *wire.Relay) { o.says <- &wire.Taken{Number: m.Number} }},
		"the operator lags": {befall: func(*end, *wire.Relay) {}, refused: true},
		"the operator refuses": {refused: true, befall: func(o *end, m *wire.Relay) {
			o.says <- &wire.Taken{Number: m.Number}
			o.says <- &wire.Relay{Client: m.Client, Message: &wire.Refusal{}}
		}},
		"the operator takes it and dies": {closed: true, befall: func(o *end, m *wire.Relay) {
			o.says <- &wire.Taken{Number: m.Number}
			o.says <- nil
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, operator := connected(t)
			writer, reader := &end{}, &end{}
			r.Join(reader, admit.Unlimited())
			caller := r.Join(writer, admit.Unlimited())
			caller.Handle(notices(1))
			test.befall(operator, operator.take()[0].(*wire.Relay))
			time.Sleep(NoticePatience + 2*reviewEvery)
			if got := writer.take(); (len(got) == 1) != test.refused || writer.closed != test.closed || reader.closed {
				t.Errorf("%s: the client got %v, and closed is %v", fate, got, writer.closed)
			}
			if test.closed && caller.Taken() {
				t.Errorf("%s: the notice still counts", fate)
			}
		})
	}
}

func TestALongerNoticeGivesTheOperatorLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := connectedUnder(t, roster.Rules{NoticeMS: 5000})
		writer := &end{}
		r.Join(writer, admit.Unlimited()).Handle(notices(1))
		time.Sleep(450 * time.Millisecond)
		early := writer.take()
		time.Sleep(100 * time.Millisecond)
		if due := writer.take(); len(early) != 0 || len(due) != 1 {
			t.Errorf("refused %v early, and %v when due", early, due)
		}
	})
}

func TestWithoutAnOperatorEverythingIsRefusedAtOnce(t *testing.T) {
	client := &end{}
	NewSeat(record.PrivateKey{}, nil, 1).Shards[0].Join(client, admit.Unlimited()).Handle(notices(3))
	if len(client.got) != 3 || client.got[0].(*wire.Refusal).Reason != wire.NotReady {
		t.Fatal(client.got)
	}
}

func TestOneSourceCannotTakeTheWindowOrPassItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, operator := connected(t)
		greedy, limited, modest := &end{}, &end{}, &end{}
		caller := r.Join(greedy, admit.Unlimited())
		for range maxUntaken {
			caller.Handle(notices(1))
		}
		if passed, refused := len(operator.take()), len(greedy.take()); passed > maxUntaken/4 || passed+refused != maxUntaken {
			t.Errorf("%d were passed on, and %d refused", passed, refused)
		}
		limits := admit.Default()
		limits.Claims = 10
		r.Join(limited, admit.NewSource(limits)).Handle(notices(11))
		r.Join(modest, admit.NewSource(limits)).Handle(notices(10))
		if len(limited.take()) != 11 || len(modest.take()) != 0 || len(operator.take()) != 1 {
			t.Error("just the source that is over its budget must be refused")
		}
	})
}

func TestASourceIsFinedForWhatTheOperatorFindsForged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, operator := connected(t)
		source := admit.NewSource(admit.Default())
		r.Join(&end{}, source).Handle(notices(1))
		operator.says <- &wire.Relay{Client: operator.take()[0].(*wire.Relay).Client, Message: &wire.Refusal{Reason: wire.BadSignature}}
		synctest.Wait()
		if source.Updates.Take(int(admit.Default().Updates)) {
			t.Error("its budget is whole")
		}
	})
}
