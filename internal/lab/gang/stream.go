package gang

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// A stream sends a volley every tick.
	tick = 100 * time.Millisecond
	// usualStay bounds what a stream can have queued on its own side for an operator that reads slowly.
	usualStay = 5 * time.Second
	// perSubmit records of any size that the gang makes fit in a message from a stranger.
	perSubmit = 256
)

// perTick returns one source's part of a rate that so many share.
func perTick(perSecond float64, sources int) int {
	return 1 + int(perSecond/float64(sources)*tick.Seconds())
}

// A source is what an operator gives one budget: a seat, or an address of the mob.
type source = transport.Dialer

// seat returns the member's seat as a source.
func (m *Member) seat() source {
	return source{Registry: m.verifier.ID(), Key: &m.cfg.Key, TCP: m.cfg.Dial}
}

// mob returns the addresses that the member commands.
func (m *Member) mob() (sources []source) {
	for _, dial := range m.cfg.Mob {
		sources = append(sources, source{Registry: m.verifier.ID(), TCP: dial})
	}
	return sources
}

// forgers returns the half of the mob that sends bad signatures, and strangers the half that stays in good standing.
func (m *Member) forgers() []source   { return m.mob()[:(len(m.cfg.Mob)+1)/2] }
func (m *Member) strangers() []source { return m.mob()[len(m.cfg.Mob)/2:] }

// A stream is an endless series of visits from one source to one operator.
type stream struct {
	from source
	to   int
	// volley returns the messages of a visit's next tick. Only one goroutine calls it.
	volley func(ticks int) []wire.Message
	// hear is given what the operator sends back. If it is nil nothing is read, and the replies pile up at the operator.
	hear func(wire.Message)
	// A visit lasts for stay, or else usualStay, and is followed by a rest.
	stay, rest time.Duration
}

// launch runs a stream until ctx ends. Streams begin at different times, so that they do not all rest at once.
func (p *player) launch(ctx context.Context, s stream) {
	if s.stay == 0 {
		s.stay = usualStay
	}
	go func() {
		for pause := rand.N(s.rest + tick); sleep(ctx, pause); {
			pause = s.rest
			connected := p.visit(ctx, s)
			if !connected {
				pause += tick
			}
		}
	}()
}

// visit reports whether it got a connection.
func (p *player) visit(ctx context.Context, s stream) bool {
	c, err := p.dial(ctx, s.from, s.to)
	if err != nil {
		return false
	}
	defer c.Close()
	if s.hear != nil {
		go p.listen(c, s.hear)
	}
	ctx, leave := context.WithTimeout(ctx, s.stay)
	defer leave()
	ticks := 0
	every(ctx, tick, func() {
		for _, message := range s.volley(ticks) {
			c.Send(message)
			p.lies.Add(1)
		}
		ticks++
	})
	return true
}

func (m *Member) dial(ctx context.Context, from source, seat int) (transport.Conn, error) {
	o := m.verifier.Roster().Operators[seat]
	return from.Dial(ctx, o.Addrs[m.cfg.Shard], m.cfg.Shard, o.Key)
}

// listen reads a connection until it ends, and follows any change of roster.
func (m *Member) listen(c transport.Conn, hear func(wire.Message)) {
	for message, err := c.Recv(); err == nil; message, err = c.Recv() {
		if rosters, ok := message.(*wire.Rosters); ok {
			m.verifier.Follow(rosters.Changes...)
		}
		hear(message)
	}
}

// sleep reports false if ctx has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// submit returns the messages in which a client would send records to the seat that it names first.
func submit(records ...*record.Record) (messages []wire.Message) {
	for some := range slices.Chunk(records, perSubmit) {
		m := &wire.Submit{First: true}
		for _, r := range some {
			m.Records = append(m.Records, r.Bytes())
		}
		messages = append(messages, m)
	}
	return messages
}
