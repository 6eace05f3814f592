package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

type watcher struct{ outcomes int }

func (w *watcher) Source() Source    { return w }
func (w *watcher) Send(wire.Message) { w.outcomes++ }

// A stranger can watch the next version of its own name 32,768 times at every operator, and then write that version. An outcome is up
// to 7 kB, and is encoded in the node's turn. If one turn sent them all, no operator would vote for a third of a second.
func TestOneTurnAnswersOnlySoManyWatches(t *testing.T) {
	for _, way := range []string{"early", "from the ledger"} {
		r, w := newRig(t), new(watcher)
		claim := r.Claim("example")
		update := r.Update(claim, 1)
		for range r.Watches {
			r.controller.Watch(w, update.Slot())
		}
		watches := r.controller.Waiting()

		if way == "early" {
			r.endorseOnFastPath(update)
		} else {
			records := []*record.Record{claim, update}
			next, err := r.Ledger.Prepare(records)
			if err != nil || r.Ledger.Commit(next, r.Quorum(next.Checkpoint.Entry())) != nil {
				t.Fatal("the ledger does not take the records")
			}
			r.controller.Land([]record.Slot{claim.Slot(), update.Slot()})
		}
		const most = 2048
		for before, turns := 0, 0; before < watches; before, turns = w.outcomes, turns+1 {
			r.Pass(time.Millisecond)
			if r.tell(); w.outcomes-before > most || turns > 1000 {
				t.Errorf("%s: turn %d sent %d outcomes of %d", way, turns, w.outcomes-before, watches)
				break
			}
		}
	}
}

// Further copies of a write need no room, so twenty addresses can have one outcome sent as often as there are places.
func TestOneTurnAnswersOnlySoManyCopiesOfAWrite(t *testing.T) {
	r := newRig(t)
	update := r.Update(r.Claim("example"), 1)
	for range 20 {
		r.controller.Submit(new(watcher), nil, slices.Repeat([]*record.Record{update}, 250), true)
	}
	copies := r.controller.Waiting()
	r.endorseOnFastPath(update)
	if r.tell(); copies-r.controller.Waiting() > 2048 {
		t.Errorf("one turn sent %d outcomes", copies-r.controller.Waiting())
	}
	for range 20 {
		before := r.controller.Waiting()
		r.Pass(time.Millisecond)
		if r.tell(); before-r.controller.Waiting() > 2048 {
			t.Errorf("a later turn sent %d outcomes", before-r.controller.Waiting())
		}
	}
	if r.controller.Waiting() > 0 {
		t.Errorf("%d of %d copies have no outcome", r.controller.Waiting(), copies)
	}
}

// Copies that come after the certificate are never attached to a write, and one turn can take many messages of them.
func TestOneTurnAnswersOnlySoManyLateCopiesOfAWrite(t *testing.T) {
	r := newRig(t)
	update := r.Update(r.Claim("example"), 1)
	r.endorseOnFastPath(update)
	for range 20 {
		r.controller.Submit(new(watcher), nil, slices.Repeat([]*record.Record{update}, 250), true)
	}
	r.tell()
	if sent := 5000 - r.controller.Waiting() - int(r.Counters.Refused); sent > 2048 {
		t.Errorf("one turn sent %d outcomes", sent)
	}
	for range 20 {
		r.Pass(time.Millisecond)
		r.tell()
	}
	if r.controller.Waiting() > 0 {
		t.Errorf("%d copies have no outcome", r.controller.Waiting())
	}
}
