package operator

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/net/wire"
)

type recipient chan wire.Message

func (r recipient) Send(m wire.Message) { r <- m }

// A relay restores an abridged certificate from the one before it, so no reply may be lost or overtake another.
func TestAFullOutboxHoldsUpTheLoopAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const letters = (outboxBatches+2)*batchLetters + 1
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		b, to, added := newOutbox(), make(recipient), make(chan bool, 1)
		go b.deliver(ctx, sendAll, clientsGather)
		go func() {
			for number := range uint64(letters) {
				b.add(ctx, to, &wire.Taken{Number: number})
			}
			b.flush(ctx)
			added <- true
		}()
		if synctest.Wait(); len(added) > 0 {
			t.Error("the outbox has taken more than its bound")
		}
		for want := range uint64(letters) {
			if got := (<-to).(*wire.Taken).Number; got != want {
				t.Fatalf("message %d came in the place of %d", got, want)
			}
		}
	})
}
