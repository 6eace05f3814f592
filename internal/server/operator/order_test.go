package operator_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A stall holds the operators' loops still, as heavy load would, and tells when a record has joined their queues.
type stall struct {
	mu             sync.Mutex
	until          chan struct{} // nil unless they are held
	held, enqueued chan struct{}
}

type stalled struct {
	transport.Conn
	*stall
	hadRecord bool
}

func (s *stall) current() chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.until
}

func (s *stall) set(until chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = until
}

func (c *stalled) Send(m wire.Message) {
	if _, fromLoop := m.(*wire.Pulse); fromLoop {
		if until := c.current(); until != nil {
			c.held <- struct{}{}
			<-until
		}
	}
	c.Conn.Send(m)
}

func (c *stalled) Recv() (wire.Message, error) {
	if c.hadRecord {
		c.enqueued <- struct{}{}
	}
	m, err := c.Conn.Recv()
	_, submitted := m.(*wire.Submit)
	d, relayed := m.(*wire.Dossier)
	c.hadRecord = c.current() != nil && (submitted || relayed && len(d.Records) > 0)
	return m, err
}

func TestARelayedRivalDoesNotOvertakeAClaim(t *testing.T) {
	const honest, liar = 3, 3
	s := &stall{held: make(chan struct{}, 64), enqueued: make(chan struct{}, 64)}
	c := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return &stalled{Conn: conn, stall: s} }
	}})
	c.Stop(liar)
	tellAll := func(key *record.PrivateKey, m wire.Message) {
		for _, o := range c.Genesis.Roster.Operators[:honest] {
			conn, err := transport.Dialer{Registry: c.Genesis.ID(), Key: key}.Dial(t.Context(), o.Addrs[0], 0, o.Key)
			if err != nil {
				t.Fatal(err)
			}
			context.AfterFunc(t.Context(), func() { conn.Close() })
			conn.Send(m)
			<-s.enqueued
		}
	}
	for i := range 4 {
		var claims [2]*record.Record
		for j := range claims {
			key := record.GenerateKey()
			claims[j], _ = record.Content{Name: fmt.Sprintf("n%d.ark", i), Version: 1, Owner: record.Sole(key.Public())}.Sign(c.Genesis.ID(), nil, key)
		}
		resume := make(chan struct{})
		s.set(resume)
		for range honest {
			<-s.held
		}
		tellAll(nil, &wire.Submit{Records: [][]byte{claims[0].Bytes()}})
		tellAll(&c.Keys[liar], &wire.Dossier{Slot: claims[1].Slot(), Records: claims[1:]})
		s.set(nil)
		close(resume)
		if _, err := c.Client().Submit(t.Context(), claims[0]); err != nil {
			t.Fatal("a claim that every honest operator had first was lost:", err)
		}
	}
}
