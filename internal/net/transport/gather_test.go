package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

type writeCounter struct{ atomic.Int64 }

func (w *writeCounter) Wrote(time.Duration) { w.Add(1) }

// A busy machine can only make the writes fewer.
func TestAConnectionThatGathersWritesSeldomAndLosesNothing(t *testing.T) {
	const messages, gather = 300, 20 * time.Millisecond
	var writes writeCounter
	limits := Generous
	limits.Gather, limits.Stopwatch = gather, &writes
	client, server := pair(t, limits)
	began := time.Now()
	for i := range uint64(messages) {
		server.Send(&wire.Taken{Number: i})
		time.Sleep(100 * time.Microsecond)
	}
	for i := range uint64(messages) {
		if m, err := client.Recv(); err != nil || m.(*wire.Taken).Number != i {
			t.Fatalf("message %d came as %v, with the error %v", i, m, err)
		}
	}
	if count, most := writes.Load(), 1+int64(time.Since(began)/gather); count > most {
		t.Errorf("it made %d writes where %d were allowed", count, most)
	}
}
