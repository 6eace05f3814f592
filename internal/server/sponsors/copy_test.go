package sponsors

import (
	"errors"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// The ledger has a sheet for each of 600 hours, which is more than two volumes, and the copy follows in uneven steps.
func TestTheCopyHasEachSheetOnceAcrossItsVolumes(t *testing.T) {
	g, guard, name := ledgertest.New(t, 1), faultfs.NewMemory(), bills.Name(0, 1)
	l, k := g.Open(faultfs.NewMemory()), NewKeeper(guard, Saved{})
	var sheets []*record.Record
	var newest cert.Leaf
	for hour := range uint64(600) {
		sheet := bills.Sheet{Begins: uint64(midnight.Unix()) + 3600*hour}
		sheet.Seats[0] = []bills.Line{{Won: 1, Units: hour}}
		r := must(sheet.Records(g.Verifier.ID(), name, newest))[0]
		sheets, newest = append(sheets, r), cert.Leaf{Slot: r.Slot(), Digest: r.Digest()}
	}
	g.Commit(l, sheets...)
	var copied uint64
	for _, wanted := range []uint64{1, 255, 256, 257, 600} {
		must(0, k.copyVolumes(l, record.HashName(name), copied, wanted))
		copied = wanted
		must(0, headFormat.Write(guard, &head{versions: copied}))
		s := must(ReadStatement(guard, Query{To: midnight.Add(1000 * time.Hour)}))
		if want := (Line{Name: Public, Won: copied, Units: copied * (copied - 1) / 2}); s.Lines[0] != want {
			t.Errorf("%d sheets come to %+v", copied, s.Lines)
		}
	}
}

// The operator has stayed out of a rescue, and runs on. The rescue has given up claims that its sheet had counted.
func TestTheCopyGivesUpASheetWithTheLedger(t *testing.T) {
	g, guard, name := ledgertest.New(t, 1), faultfs.NewMemory(), bills.Name(0, 1)
	k := NewKeeper(guard, Saved{})
	for step, won := range []uint64{7, 3} {
		sheet := bills.Sheet{Begins: uint64(midnight.Unix())}
		sheet.Seats[0] = []bills.Line{{Won: won}}
		l, now := g.Open(faultfs.NewMemory()), midnight.Add(25*time.Hour+time.Duration(step)*time.Minute)
		u := must(l.PrepareAt(must(sheet.Records(g.Verifier.ID(), name, cert.Leaf{})), uint64(now.UnixMilli())))
		must(0, l.Commit(u, g.Certify(&u.Checkpoint)))
		must(0, k.CopyBills(Source{Name: name, Ledger: l, Snapshot: &wire.Snapshot{Checkpoint: l.Checkpoint()}}))
		if s := must(ReadStatement(guard, thatDay)); len(s.Lines) != 1 || s.Lines[0].Won != won {
			t.Errorf("the ledger has %d claims, and the statement %+v", won, s.Lines)
		}
	}
}

func TestAKeeperMakesUpForAWriteThatFailed(t *testing.T) {
	g, guard, name := ledgertest.New(t, 1), faultfs.NewMemory(), bills.Name(0, 1)
	l, k := g.Open(faultfs.NewMemory()), NewKeeper(guard, Saved{})
	sheet := bills.Sheet{Begins: uint64(midnight.Unix())}
	sheet.Seats[0] = []bills.Line{{Won: 3}}
	g.Commit(l, must(sheet.Records(g.Verifier.ID(), name, cert.Leaf{}))...)
	list := List{Sponsors: []Sponsor{acme}}
	store := func() (quotas, volumes error) {
		return k.StoreQuotas(list, admission.Books{Filled: 99}), k.copyVolumes(l, record.HashName(name), 0, 1)
	}

	guard.SetCapacity(1)
	if quotas, volumes := store(); quotas == nil || volumes == nil {
		t.Fatalf("on a full disk, the quotas get %v and the bills %v", quotas, volumes)
	}
	guard.SetCapacity(1 << 20)
	must(0, errors.Join(store()))
	must(0, headFormat.Write(guard, &head{versions: 1}))
	if s := must(ReadStatement(guard, thatDay)); len(s.Lines) != 1 || s.Lines[0].Won != 3 {
		t.Errorf("the statement has %+v", s.Lines)
	}
	if saved := must(Load(guard)); saved == nil || !saved.List.Equal(list) || saved.Books.Filled != 99 {
		t.Errorf("the quotas have come back as %+v", saved)
	}
}
