package fold

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Operators open a block at different moments, and must all give the same verdicts.
func TestAForgeryLosesToAWinnerWheneverThatHasLanded(t *testing.T) {
	for _, rival := range []string{"none", "recent", "landed before the lookup", "landed after the lookup"} {
		l := newLog(t)
		f, good := New(l.Term, l.Signer, nil, l.State), l.Claim("example")
		forged, err := good.Sign(record.Digest{1}, nil, l.Owner)
		if err != nil {
			t.Fatal(err)
		}
		land := func(when string) {
			if when != rival {
				return
			}
			update, err := l.Ledger.Prepare([]*record.Record{good})
			if err != nil || l.Ledger.Commit(update, l.Quorum(update.Checkpoint.Entry())) != nil {
				t.Fatal("the ledger does not take the record")
			}
			f.land(f.filings[0])
		}
		want := record.ErrBadSignature
		if rival != "none" {
			want, f.filings = nil, []*filing{{number: 1, winners: []*winner{f.award(newWinner(good))}}}
		}
		via := lanes.Item{Bundle: &lanes.Bundle{Bundle: &wire.Bundle{Updates: []*record.Record{forged}}}}
		j := &job{height: 1, items: 1, opening: opening{claims: []*record.Record{forged}, envelopes: []lanes.Item{via}}}
		land("landed before the lookup")
		if err := f.nominate(j); err != nil {
			t.Fatal(err)
		}
		land("landed after the lookup")
		if f.draw(j); len(f.Verdicts) != 1 || !errors.Is(f.Verdicts[0].Err, want) || f.Verdicts[0].Slot != good.Slot() {
			t.Errorf("with the rival %q the verdicts are %v, want %v", rival, f.Verdicts, want)
		}
	}
}
