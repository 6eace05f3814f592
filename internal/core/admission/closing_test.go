package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestWhileAnEpochClosesOnlyARepairThatWasEndorsedIsBundledAtOnce(t *testing.T) {
	if closeBesideARepair(t, false) != 0 {
		t.Error("the seat bundled an update that holds nothing up")
	}
	if closeBesideARepair(t, true) != 1 {
		t.Error("the seat left to a peer an update that holds the epoch up")
	}
}

func closeBesideARepair(t *testing.T, endorsed bool) (bundled uint64) {
	r := newRig(t)
	r.lanes.Receive(5, &wire.Bundle{Seat: 5, Updates: []*record.Record{r.Update(r.Claim("example"), "a")}})
	b := r.lanes.Arrived[0]
	r.bundled()
	marks := fastpath.New(r.Session, r.Signer, r.controller.parts.Executor, []*signer.Frame{{Marks: []signer.Mark{{Record: b.Updates[0], First: true, FastPath: endorsed}}}})
	r.controller.parts.Marks, marks.Repairs = marks, nil
	r.controller.Repair(fastpath.Repair{Record: b.Updates[0], Item: lanes.Item{Bundle: b}})

	standing, _ := r.controller.parts.Executor.Epoch()
	standing.Changing = r.Size.All()
	if bundled = r.bundled(); !endorsed {
		if r.controller.wakeOverdue(); len(r.controller.watched) > 0 {
			t.Fatal("the next review would look at it again, though nothing has changed")
		}
	}
	return bundled
}
