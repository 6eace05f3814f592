// Package front is what operators and mirrors do alike with a client's connection, before any of its requests costs them much:
// turn it away, wind it down, and hold its writes to its source's budgets.
package front

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// The longest that requests take. A connection that has begun one is not closed to make room until then.
const (
	readLife  = 4 * time.Second
	WriteLife = wire.WriteLife
)

// A Sender is the way back to a client.
type Sender interface{ Send(wire.Message) }

// Converse hands a connection's messages to handle, no faster than its source's budget allows, until either fails. If
// the server had no place for the connection, it only tells the client when to return.
func Converse(ctx context.Context, gated *admit.Conn, conn transport.Conn, handle func(wire.Message) error) error {
	if gated.RetryAfter > 0 {
		conn.Send(&wire.Full{RetryMS: int(gated.RetryAfter.Milliseconds())})
		// Hanging up at once would lose the message.
		defer time.AfterFunc(time.Second, func() { conn.Close() }).Stop()
		handle = func(wire.Message) error { return nil }
	}
	for gated.Source.Requests.Wait(ctx) == nil {
		m, err := conn.Recv()
		if err != nil {
			return err
		}
		if life := lifeOf(m); life > 0 {
			begun := gated.Begin(life)
			if !begun {
				Refuse(conn, gated.Source, m, wire.Overloaded)
				continue
			}
		}
		if err := handle(m); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// lifeOf returns how long a request may take, during which its connection is not closed to make room. That is 0 for
// most messages.
func lifeOf(m wire.Message) time.Duration {
	switch m.(type) {
	case *wire.Submit:
		return WriteLife
	case *wire.Ask, *wire.Peek, *wire.Question, *wire.GetHistory, *wire.GetDates, *wire.GetLeaves, *wire.GetPages:
		return readLife
	}
	return 0
}

// Refuse refuses every item of a request. Each refusal is as much work as a message, so the source is charged one
// message for each.
func Refuse(to Sender, source *admit.Source, m wire.Message, reason wire.Reason) {
	var id uint64
	switch m := m.(type) {
	case *wire.Submit:
		for _, raw := range m.Envelopes {
			to.Send(refusal(0, seal.Envelope(raw).Digest(), reason))
		}
		for _, raw := range m.Updates {
			to.Send(refusal(0, record.Sum(raw), reason))
		}
		source.Requests.Charge(len(m.Envelopes) + len(m.Updates))
		return
	case *wire.Ask:
		id = m.ID
	case *wire.Peek:
		id = m.ID
	case *wire.Question:
		id = m.ID
	case *wire.GetHistory:
		id = m.ID
	case *wire.GetDates:
		id = m.ID
	case *wire.GetLeaves:
		id = m.ID
	case *wire.GetPages:
		id = m.ID
	case *wire.GetWarrants:
		id = m.ID
	case *wire.GetEvidence:
		id = m.ID
	}
	to.Send(refusal(id, record.Digest{}, reason))
}

// refusal makes a Refusal with a random time to wait, so that refused clients do not all come back at once.
func refusal(id uint64, digest record.Digest, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{ID: id, Record: digest, Reason: reason}
	if reason.Temporary() {
		m.RetryMS = 400 + rand.IntN(400)
	}
	return m
}

// A Shard says which writes a server takes.
type Shard struct {
	Number, Of int
	Seats      roster.Size // decides the form of an envelope
}

// Screen refuses those of a client's writes that fail the cheap checks, and returns the rest. It returns copies, so
// that keeping one write does not keep the whole message in memory.
func (sh Shard) Screen(to Sender, source *admit.Source, m *wire.Submit) (envelopes []seal.Envelope, updates []*record.Record) {
	refuse := func(digest record.Digest, reason wire.Reason) {
		to.Send(refusal(0, digest, reason))
		source.Requests.Charge(1)
	}
	for _, raw := range m.Envelopes {
		e := seal.Envelope(raw)
		if err := e.Check(sh.Seats); err != nil {
			refuse(e.Digest(), wire.ReasonFor(err))
			continue
		}
		paid := source.Claims.Take(1)
		if paid {
			envelopes = append(envelopes, bytes.Clone(e))
		} else {
			spent := refusal(0, e.Digest(), wire.Overloaded)
			spent.IntervalUS = uint64(min(max(source.Claims.TimeFor(1), 0), time.Hour).Microseconds())
			to.Send(spent)
			source.Requests.Charge(1)
		}
	}
	for _, raw := range m.Updates {
		r, err := record.Parse(bytes.Clone(raw))
		switch {
		case err != nil:
			refuse(record.Sum(raw), wire.ReasonFor(err))
		case r.Slot().Name.Shard(sh.Of) != sh.Number:
			refuse(r.Digest(), wire.WrongShard)
		case r.Version == 1:
			refuse(r.Digest(), wire.Unsealed)
		default:
			paid := source.Updates.Take(1)
			if paid {
				updates = append(updates, r)
			} else {
				refuse(r.Digest(), wire.Overloaded)
			}
		}
	}
	return envelopes, updates
}
