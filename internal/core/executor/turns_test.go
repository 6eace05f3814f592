package executor

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A lookup that meets a damaged image waits for the ledger's writer, which may be waiting for a core. If lookups held the cores, neither
// would ever go on. The claim here has lost already, so its lookup is all the work that there is.
func TestAJobLooksItsNamesUpWithoutHoldingACore(t *testing.T) {
	l := newLog(t)
	ex, claims := New(l.Session, l.Signer, nil, l.State), []*record.Record{l.Claim("example")}
	update, err := l.Ledger.Prepare(claims)
	if err != nil || l.Ledger.Commit(update, l.Quorum(update.Checkpoint.Entry())) != nil {
		t.Fatal("the ledger does not take the record")
	}
	var taken sync.WaitGroup
	for range parallel.ModestCores(runtime.GOMAXPROCS(0)) {
		taken.Add(1)
		go parallel.Modestly(1, false, func(int) {
			taken.Done()
			<-t.Context().Done()
		})
	}
	taken.Wait()
	done := make(chan error, 1)
	go func() {
		done <- ex.nominate(&job{height: 1, opening: opening{claims: claims, envelopes: []lanes.Item{inLane(0)}}})
	}()
	select {
	case err := <-done:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the job waits for a core before it reads the ledger")
	}
}
