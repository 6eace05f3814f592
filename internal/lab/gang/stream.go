package gang

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// A stream sends a volley every tick, while the operator has fewer than window of them left to read.
	tick   = 100 * time.Millisecond
	window = 10
	// perSubmit records of any size that the gang makes fit in a message from a stranger.
	perSubmit = 256
)

// A source is what an operator gives one budget: a seat, or an address of the mob.
type source struct {
	dialer transport.Dialer
}

func (s source) isSeat() bool { return s.dialer.Key != nil }

// seat returns the member's seat as a source, if it has one.
func (m *Member) seat() []source {
	if !m.seated() {
		return nil
	}
	return []source{{transport.Dialer{Registry: m.verifier.ID(), Key: &m.cfg.Key, TCP: m.cfg.Dial}}}
}

// mob returns the addresses that the member commands.
func (m *Member) mob() (sources []source) {
	for _, dial := range m.cfg.Mob {
		sources = append(sources, source{transport.Dialer{Registry: m.verifier.ID(), TCP: dial}})
	}
	return sources
}

// redial hands use one connection to an operator after another, until ctx ends.
func (m *Member) redial(ctx context.Context, from source, seat int, use func(transport.Conn)) {
	dial := func(ctx context.Context) (transport.Conn, error) {
		o := m.verifier.Roster().Operators[seat]
		return from.dialer.Dial(ctx, o.Addrs[m.cfg.Shard], m.cfg.Shard, o.Key)
	}
	transport.Redial(ctx, dial, use)
}

// A stream is an endless series of volleys from one source to one operator, on a connection of its own.
type stream struct {
	from source
	to   int
	// volley returns the messages of the next tick. Only one goroutine calls it.
	volley func() []wire.Message
	// hear is given what the operator sends back. It may be nil.
	hear func(wire.Message)
}

// launch runs a stream until ctx ends. Nothing but the operator's own reading holds it back.
func (a *aim) launch(ctx context.Context, s stream) {
	go a.redial(ctx, s.from, s.to, func(c transport.Conn) {
		unread, hungUp := make(chan struct{}, window), make(chan struct{})
		go func() {
			defer close(hungUp)
			a.listen(c, s, unread)
		}()
		ticker := time.NewTicker(tick)
		defer ticker.Stop()
		for {
			select {
			case unread <- struct{}{}:
			case <-hungUp:
				return
			}
			for _, message := range s.volley() {
				c.Send(message)
				a.lies.Add(1)
			}
			// The reply to this shows that the volley has been read, and brings any change of roster.
			c.Send(&wire.GetRosters{ID: 1, After: a.verifier.Roster().Version()})
			select {
			case <-ticker.C:
			case <-hungUp:
				return
			}
		}
	})
}

// listen reads a stream's replies until its connection ends.
func (m *Member) listen(c transport.Conn, s stream, unread <-chan struct{}) {
	for message, err := c.Recv(); err == nil; message, err = c.Recv() {
		if rosters, ok := message.(*wire.Rosters); ok {
			m.verifier.Follow(rosters.Changes...)
			if rosters.ID != 0 && len(unread) > 0 {
				<-unread
			}
		} else if s.hear != nil {
			s.hear(message)
		}
	}
}

// submit returns the messages in which a client would send records.
func submit(records []*record.Record) (messages []wire.Message) {
	for some := range slices.Chunk(records, perSubmit) {
		m := &wire.Submit{}
		for _, r := range some {
			m.Records = append(m.Records, r.Bytes())
		}
		messages = append(messages, m)
	}
	return messages
}
