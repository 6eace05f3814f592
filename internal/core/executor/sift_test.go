package executor

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/record"
)

func TestSiftingKeepsAllThatIsNotSettled(t *testing.T) {
	l := newLog(t)
	saved, open := l.Claim("saved"), l.Claim("open")
	mark := signer.Mark{Record: l.Update(saved, 1), First: true, FastPath: true}
	update, err := l.Ledger.Prepare([]*record.Record{saved})
	if err != nil || l.Ledger.Commit(update, l.Quorum(update.Checkpoint.Entry())) != nil {
		t.Fatal("the ledger does not take the record")
	}
	var frames []*signer.Frame
	for range 500 {
		frames = append(frames, &signer.Frame{Won: []record.Slot{saved.Slot(), open.Slot()}, Marks: []signer.Mark{{Record: saved}, mark}})
	}
	New(l.Session, l.Signer, nil, l.State).Sift(frames)
	for i, f := range frames {
		if !slices.Equal(f.Won, []record.Slot{open.Slot()}) || !slices.Equal(f.Marks, []signer.Mark{mark}) {
			t.Fatalf("frame %d is left with %d winners and %d marks, or with the wrong ones", i, len(f.Won), len(f.Marks))
		}
	}
}
