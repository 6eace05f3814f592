package desk

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/early"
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
	marks := early.New(r.Term, r.Signer, r.desk.parts.Fold, []*signer.Frame{{Marks: []signer.Mark{{Record: b.Updates[0], First: true, Early: endorsed}}}})
	r.desk.parts.Marks, marks.Repairs = marks, nil
	r.desk.Repair(early.Repair{Record: b.Updates[0], Item: lanes.Item{Bundle: b}})

	standing, _ := r.desk.parts.Fold.Epoch()
	standing.Changing = r.Size.All()
	if bundled = r.bundled(); !endorsed {
		if r.desk.wakeOverdue(); len(r.desk.watched) > 0 {
			t.Fatal("the next review would look at it again, though nothing has changed")
		}
	}
	return bundled
}
