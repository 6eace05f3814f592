package relay

import (
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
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

func connected(t *testing.T) (*Relay, *end) {
	r, operator := NewSeat(record.PrivateKey{}, nil, 1, 4).Shards[0], &end{says: make(chan wire.Message, 1)}
	go r.Serve(t.Context(), operator)
	t.Cleanup(func() { operator.says <- nil })
	operator.says <- &wire.Status{State: wire.Live}
	if got := operator.take(); !reflect.DeepEqual(got, []wire.Message{&wire.Abridge{}, &wire.GetWarrants{}}) {
		t.Fatalf("the relay began with %#v", got)
	}
	return r, operator
}

var anEnvelope = func() seal.Envelope {
	key := record.GenerateKey()
	claim, _ := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.With(nil)
	seated := &roster.Roster{Record: claim, Operators: slices.Repeat([]roster.Operator{{SealingKey: roster.SealingKeyOf(key), Addrs: []string{""}}}, 4)}
	return seal.NewSealer(record.Digest{}, seated).Seal(claim)
}()

func claims(n int) *wire.Submit {
	return &wire.Submit{Envelopes: slices.Repeat([][]byte{anEnvelope}, n)}
}

func TestNoWriteIsDroppedInSilence(t *testing.T) {
	for fate, test := range map[string]struct {
		befall          func(operator *end, sent *wire.Relay)
		replied, closed bool
	}{
		"taken": {befall: func(o *end, m *wire.Relay) { o.says <- &wire.Taken{Number: m.Number} }},
		"the operator refuses": {replied: true, befall: func(o *end, m *wire.Relay) {
			o.says <- &wire.Taken{Number: m.Number}
			o.says <- &wire.Relay{Client: m.Client, Message: &wire.Refusal{}}
		}},
		"the operator has a new roster": {replied: true, befall: func(o *end, m *wire.Relay) {
			o.says <- &wire.Relay{Client: m.Client, Message: &wire.Rosters{}}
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
			r.Join(writer, admit.Unlimited()).Handle(claims(1))
			sent := operator.take()[0].(*wire.Relay)
			if !reflect.DeepEqual(sent.Message, claims(1)) {
				t.Errorf("the operator got %v", sent.Message)
			}
			test.befall(operator, sent)
			if got := writer.take(); (len(got) == 1) != test.replied || writer.closed != test.closed || reader.closed {
				t.Errorf("%s: the client got %v, and closed is %v", fate, got, writer.closed)
			}
		})
	}
}

func TestWithoutAnOperatorEverythingIsRefusedAtOnce(t *testing.T) {
	client := &end{}
	NewSeat(record.PrivateKey{}, nil, 1, 4).Shards[0].Join(client, admit.Unlimited()).Handle(claims(3))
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
			caller.Handle(claims(1))
		}
		if passed, refused := len(operator.take()), len(greedy.take()); passed > maxUntaken/2/(1+len(anEnvelope)/front.WriteBytes) || passed+refused != maxUntaken {
			t.Errorf("%d were passed on, and %d refused", passed, refused)
		}
		limits := admit.Default()
		limits.Claims = 10
		r.Join(limited, admit.NewSource(limits)).Handle(claims(11))
		r.Join(modest, admit.NewSource(limits)).Handle(claims(10))
		if len(limited.take()) != 1 || len(modest.take()) != 0 || len(operator.take()) != 2 {
			t.Error("just the claim that is over its source's budget must be refused")
		}
	})
}

func TestASourceIsFinedForWhatTheOperatorFindsForged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, operator := connected(t)
		source := admit.NewSource(admit.Default())
		r.Join(&end{}, source).Handle(claims(2))
		operator.says <- &wire.Relay{Client: operator.take()[0].(*wire.Relay).Client, Message: &wire.Refusal{Reason: wire.BadSignature}}
		synctest.Wait()
		if source.Updates.Take(int(admit.Default().Updates)) {
			t.Error("its budget is whole")
		}
	})
}

func TestWhoIsFinedForARefusalThatComesAfterHangingUp(t *testing.T) {
	claim, _ := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(record.GenerateKey().Public())}.With(nil)
	update, _ := claim.Next().With(make([]record.OwnerSignature, 1))
	for who, test := range map[string]struct {
		writes *wire.Submit
		fined  bool
	}{
		"a forger of claims":                 {claims(2), true},
		"a forger of one update":             {&wire.Submit{Updates: [][]byte{update.Bytes()}}, true},
		"a gateway that passes on one claim": {claims(1), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, operator := connected(t)
			client, source := &end{}, admit.NewSource(admit.Default())
			caller := r.Join(client, source)
			caller.Handle(test.writes)
			caller.Leave()
			number, before := operator.take()[0].(*wire.Relay).Client, source.Updates.Left()
			for range len(test.writes.Envelopes) + len(test.writes.Updates) {
				operator.says <- &wire.Relay{Client: number, Message: &wire.Refusal{Reason: wire.BadSignature}}
			}
			if len(client.take()) > 0 || len(r.callers) > 0 {
				t.Errorf("%s is still served or remembered", who)
			}
			if fined := source.Updates.Left() < before; fined != test.fined {
				t.Errorf("%s: fined is %v", who, fined)
			}
		})
	}
}

func TestASourceThatAdmissionHasBarredIsRefusedHereForThatLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, operator := connected(t)
		mob, other := &end{}, &end{}
		caller, waiting := r.Join(mob, admit.NewSource(admit.Default())), claims(3)
		waiting.Holders, waiting.Patient, waiting.Overdue = 0b101, true, true
		caller.Handle(waiting)
		sent := operator.take()[0].(*wire.Relay)
		if !reflect.DeepEqual(sent.Message, waiting) {
			t.Errorf("the operator got %v", sent.Message)
		}
		for range 3 {
			operator.says <- &wire.Relay{Client: sent.Client, Message: &wire.Refusal{BarMS: 500}}
		}
		mob.take()
		time.Sleep(490 * time.Millisecond)
		caller.Handle(claims(1))
		r.Join(other, admit.NewSource(admit.Default())).Handle(claims(1))
		if passed, refused := len(operator.take()), len(mob.take()); passed != 1 || refused != 1 {
			t.Errorf("%d claims were passed on, and %d of the mob's refused", passed, refused)
		}
		time.Sleep(20 * time.Millisecond)
		if caller.Handle(claims(1)); len(operator.take()) != 1 {
			t.Error("the bars have added up")
		}
	})
}
