package operator

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/record"
)

// An outbox sends the loop's messages from another goroutine, in the order in which they were added. To encode a reply and wake its
// connection takes several times as long as to decide on it, and a loop that did both would fall behind with its votes whenever it had many
// clients to refuse. A message must not be changed once it has been added.
type outbox struct {
	gathered []letter // only the loop uses it
	batches  chan []letter
	// answerBytes is the weight of the answers that it holds, which their connections do not show yet.
	answerBytes atomic.Int64
}

type letter struct {
	to      front.Sender
	message wire.Message
}

// An outbox holds at most outboxBatches batches of batchLetters letters. When it is full the loop waits, and so takes
// in no more requests than it can answer.
const outboxBatches, batchLetters = 256, 256

// mostAnswerBytes is the weight of answers in an outbox at which every client counts as backed up. It bounds by how
// much a connection's queue can overshoot its room.
const mostAnswerBytes = 4 << 20

// weightOf returns about how large an answer is, or 0 for any other message.
func weightOf(m wire.Message) int64 {
	switch m := m.(type) {
	case *wire.Outcome:
		return int64(m.Weight())
	case *wire.Answer:
		return record.MaxData
	}
	return 0
}

func newOutbox() *outbox { return &outbox{batches: make(chan []letter, outboxBatches)} }

// add queues a message, which may wait until the next flush. Only the loop may call it.
func (b *outbox) add(ctx context.Context, to front.Sender, m wire.Message) {
	if weight := weightOf(m); weight > 0 {
		b.answerBytes.Add(weight)
	}
	if b.gathered = append(b.gathered, letter{to, m}); len(b.gathered) == batchLetters {
		b.flush(ctx)
	}
}

// flush passes on what has been added. Only the loop may call it.
func (b *outbox) flush(ctx context.Context) {
	if len(b.gathered) == 0 {
		return
	}
	select {
	case b.batches <- b.gathered:
	case <-ctx.Done():
	}
	b.gathered = make([]letter, 0, len(b.gathered))
}

// clientsGather is how long replies to clients wait for each other in a rush. Most go to a few relays, which then get one write for many.
const clientsGather = 4 * time.Millisecond

// deliver gives send all the letters that are waiting, and then rests for so long, until ctx ends. No Send waits for the network, so a
// client that does not read holds up nobody else.
func (b *outbox) deliver(ctx context.Context, send func([]letter), rest time.Duration) {
	for {
		var letters []letter
		select {
		case <-ctx.Done():
			return
		case letters = <-b.batches:
		}
		for len(b.batches) > 0 && len(letters) < batchLetters {
			letters = append(letters, <-b.batches...)
		}
		send(letters)
		for _, l := range letters {
			b.answerBytes.Add(-weightOf(l.message))
		}
		if rest > 0 && len(letters) < batchLetters {
			pace.Sleep(ctx, rest)
		}
	}
}

func sendAll(letters []letter) {
	for _, l := range letters {
		l.to.Send(l.message)
	}
}

// A viaOutbox is a client whose replies go through the outbox. The node is given those in place of connections. Only
// the loop may call its Send.
type viaOutbox struct {
	admission.Client
	operator *Operator
}

func (c viaOutbox) Send(m wire.Message) { c.operator.toClients.add(c.operator.ctx, c.Client, m) }

// IsBackedUp implements admission.Outlet.
func (c viaOutbox) IsBackedUp() bool {
	return c.operator.toClients.answerBytes.Load() > mostAnswerBytes || transport.IsBackedUp(c.Client)
}
