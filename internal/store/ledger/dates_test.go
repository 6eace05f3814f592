package ledger_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

const noon = 1_800_000_000_000

func commitTimed(g *ledgertest.Registry, l *ledger.Ledger, time uint64, records ...*record.Record) {
	u := sure(l.PrepareAt(ledgertest.Sorted(records), time))
	g.Must(l.Commit(u, g.Certify(&u.Checkpoint)))
}

// timeOf has a ledger prove a version's time to a reader.
func timeOf(l *ledger.Ledger, slot record.Slot) (uint64, error) {
	pages, err := l.PagesOf(slot, 1)
	if len(pages) == 0 {
		return 0, err
	}
	k := &l.Checkpoint().Checkpoint
	_, at, err := ledger.ReadDate(k, pages[0], l.Pages(&wire.GetPages{First: pages[0], Count: 1, Size: k.Pages}), slot)
	if at.IsZero() {
		return 0, err
	}
	return uint64(at.UnixMilli()), err
}

func TestEachVersionHasTheTimeOfItsCheckpoint(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, want := g.Open(fs), map[record.Slot]uint64{}
	records := g.Claims(0, 150, 4000) // three pages
	for _, time := range []uint64{0, noon, 0, noon + 1000} {
		commitTimed(g, l, time, records...)
		for i, r := range records {
			want[r.Slot()], records[i] = time, g.Next(r)
		}
	}
	want[records[0].Slot()] = 0 // It is in no checkpoint.
	copied := g.Open(faultfs.NewMemory())
	g.Must(ledgertest.Copy(copied, l, l.Checkpoint()))
	for _, l := range []*ledger.Ledger{l, copied, g.Open(fs.Clone())} {
		for slot, time := range want {
			if got, err := timeOf(l, slot); got != time || err != nil {
				t.Fatalf("version %d has the time %d (%v), want %d", slot.Version, got, err, time)
			}
		}
	}
	replayed := 0
	g.Must(ledger.Replay(fs, g.Verifier, l.Checkpoint(), func(page, _ []*record.Record) error { replayed += len(page); return nil }))
	if replayed != 600 {
		t.Errorf("an audit sees %d records", replayed)
	}
}

func TestPagesHaveTheBytesThatTheProtocolGives(t *testing.T) {
	g := ledgertest.New(t, 1)
	claim := g.Claims(0, 1, 1)[0]
	row := append(binary.AppendUvarint([]byte{0}, uint64(len(claim.Bytes()))), claim.Bytes()...)
	for time, stamp := range map[uint64][]byte{0: nil, noon: {0x80, 0xa0, 0xf1, 0xc2, 0xb1, 0x34, 0}} {
		l := g.Open(faultfs.NewMemory())
		commitTimed(g, l, time, claim)
		reply := l.Pages(&wire.GetPages{Count: 1, Size: 1})
		sure(ledger.Verify(&l.Checkpoint().Checkpoint, 0, reply))
		records, got, err := ledger.ParsePage(reply.Pages[0])
		if !bytes.Equal(reply.Pages[0], append(stamp, row...)) || len(records) != 1 || got != time || l.Checkpoint().Time != time || err != nil {
			t.Errorf("at %d the page is %x, with the time %d (%v)", time, reply.Pages[0], got, err)
		}
	}
}

func TestADamagedStampGivesNoTime(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, claim := g.Open(fs), g.Claims(0, 1, 1)[0]
	commitTimed(g, l, noon, claim)
	fs.Flip(pagesFile, int64(strings.Index(fs.Contents()[pagesFile], string(binary.AppendUvarint(nil, noon)))))
	if time, err := timeOf(l, claim.Slot()); time != 0 || err == nil {
		t.Errorf("a reader is shown the time %d (%v)", time, err)
	}
	if time, err := l.PageTime(0); time != 0 || !errors.Is(err, ledger.ErrCorrupt) {
		t.Errorf("the time is %d (%v)", time, err)
	}
	if gaps, _ := l.Gaps(); len(gaps) != 1 {
		t.Errorf("the gaps are %v", gaps)
	}
}
