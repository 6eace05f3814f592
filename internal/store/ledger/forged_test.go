package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// commitAt adds a checkpoint of any number, which the newest roster certifies.
func commitAt(g *ledgertest.Registry, l *ledger.Ledger, number uint64, records ...*record.Record) *cert.CertifiedCheckpoint {
	u := sure(l.Prepare(ledgertest.Sorted(records)))
	u.Checkpoint.Number = number
	q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
	for seat, key := range g.Keys[:g.Size().Quorum()] {
		q.Members = append(q.Members, cert.NewBatch(g.ID(), key, cert.Header{Roster: g.Roster().Version(), Seat: seat}, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	g.Must(l.Commit(u, q))
	return l.Checkpoint()
}

// These two ways retire the keys of the first roster. Each returns a checkpoint of the second, numbered 100.
var retirements = map[string]func(*ledgertest.Registry, *ledger.Ledger) *cert.CertifiedCheckpoint{
	"a change of key": func(g *ledgertest.Registry, l *ledger.Ledger) *cert.CertifiedCheckpoint {
		first, key := g.Roster(), record.GenerateKey()
		seat := first.Operators[0]
		seat.Key, seat.SealingKey = key.Public(), roster.SealingKeyOf(key)
		change := sure(sure(first.Replace(0, seat)).Sign(g.ID(), first.Record, g.OfflineKeys...))
		k := commitAt(g, l, 99, change)
		_, items, err := l.Prove(namesOf([]*record.Record{change}))
		g.Must(errors.Join(err, g.Follow(&cert.Certified{Record: change, Checkpoint: k, Path: items[0].Path})))
		g.Keys[0] = key
		return commitAt(g, l, 100)
	},
	"a rescue": func(g *ledgertest.Registry, l *ledger.Ledger) *cert.CertifiedCheckpoint {
		next, base := sure(g.Roster().Rescue(slices.Clone(g.Roster().Operators))), l.Checkpoint()
		u := sure(l.Prepare([]*record.Record{next.Record}))
		u.Checkpoint.Number = 100
		rescue := &cert.Rescue{Restarts: []cert.Restart{{From: base.Number, Kept: base.Pages, Checkpoint: u.Checkpoint}}}
		for seat, key := range g.OfflineKeys[:g.Size().Quorum()] {
			rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: seat, Signature: key.Sign(rescue.Message(g.ID(), next.Record))})
		}
		g.Must(errors.Join(l.Commit(u, nil), g.Follow(&cert.Certified{Record: next.Record, Rescue: rescue})))
		return l.Checkpoint()
	},
}

// reach is ledgertest.Copy that fails, where that would go round for ever.
func reach(l, from *ledger.Ledger, target *cert.CertifiedCheckpoint) error {
	err := l.Advance(target)
	for round := 0; errors.Is(err, ledger.ErrIncomplete) && round < 4; round++ {
		if first := l.Held(); first < target.Pages {
			if err := l.Extend(sure(ledger.Verify(&target.Checkpoint, first, from.Pages(&wire.GetPages{First: first, Count: 99, Size: target.Pages})))); err != nil {
				return err
			}
		}
		err = l.Advance(target)
	}
	return err
}

func TestALedgerThatRetiredKeysForgedIsGivenUp(t *testing.T) {
	for how, retire := range retirements {
		for _, number := range []uint64{50, 100, 1000} {
			for pages := range 6 {
				for _, damaged := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s, checkpoint %d, %d pages, damaged %v", how, number, pages+1, damaged), func(t *testing.T) {
						g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
						forged, genuine, records := g.Open(fs), g.Open(faultfs.NewMemory()), g.Unsigned(0, 3, 5)
						for page := range pages + 1 {
							commitAt(g, forged, number-uint64(pages-page), g.Unsigned(page, page+1, 6)...)
						}
						for _, r := range records {
							g.Commit(genuine, r)
						}
						target := retire(g, genuine)
						if damaged {
							fs.Flip(pagesFile, 100)
						}
						l := g.Open(fs)
						g.Must(reach(l, genuine, target))
						wantState(t, g, l, target, records)
						wantState(t, g, g.Open(fs.Clone()), target, records)
					})
				}
			}
		}
	}
}

// A checkpoint that was signed under a rival of the second roster has that rival's scope. On the true chain it is not retired, but invalid.
func TestALedgerThatWasForgedUnderARivalChangeIsGivenUp(t *testing.T) {
	for _, number := range []uint64{50, 100, 1000} {
		t.Run(fmt.Sprint("checkpoint ", number), func(t *testing.T) {
			g, rivalScope := ledgertest.New(t, 1), record.Digest{1}
			forged, genuine, records := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Unsigned(0, 3, 5)
			u := sure(forged.Prepare(g.Unsigned(0, 1, 6)))
			u.Checkpoint.Number = number
			q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
			for seat, key := range g.Keys[:g.Size().Quorum()] {
				q.Members = append(q.Members, cert.NewBatch(rivalScope, key, cert.Header{Roster: 2, Seat: seat}, []cert.Entry{q.Entry}).Signed(0).Member)
			}
			g.Must(forged.Commit(u, q))

			g.Commit(genuine, records...)
			retirements["a change of key"](g, genuine)
			target := retirements["a change of key"](g, genuine)
			g.Must(reach(forged, genuine, target))
			wantState(t, g, forged, target, records)
		})
	}
}

// Pages beyond the checkpoint may be a forger's, or ones that a rescue gave up. They say nothing against the rest.
func TestATrueLedgerOutlivesItsSignersAndFalsePagesBeyondIt(t *testing.T) {
	for how, retire := range retirements {
		g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
		l, records := g.Open(fs), g.Unsigned(0, 30, 5)
		g.Commit(l, records...)
		sound, genuine, forger := len(fs.Contents()[pagesFile]), g.Open(fs.Clone()), g.Open(fs.Clone())
		forged := g.Commit(forger, g.Unsigned(40, 41, 5)...)
		g.Must(l.Extend(sure(ledger.Verify(&forged.Checkpoint, 1, forger.Pages(&wire.GetPages{First: 1, Count: 1, Size: 2})))))
		target := retire(g, genuine)
		g.Must(reach(l, genuine, target))
		wantState(t, g, l, target, records)
		if kept := aside(fs); len(kept) != 1 || len(kept[0]) >= sound {
			t.Errorf("after %s, more than the false page is set aside", how)
		}
	}
}

func TestACheckpointThatALaterRosterSignsAgainIsNoForgery(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, again, records := g.Open(fs), g.Open(faultfs.NewMemory()), g.Unsigned(0, 3, 5)
	g.Commit(l, records...)
	retirements["a change of key"](g, g.Open(fs.Clone()))
	if err := l.Advance(commitAt(g, again, 1, records...)); err != nil || len(aside(fs)) > 0 {
		t.Error("the ledger is given up:", err)
	}
}

// Until the changes of roster have come, nothing shows which of two certified ledgers is forged. To store the other's pages and set them
// aside, again and again, would fill the disk.
func TestPagesThatDoNotFollowFromTheCheckpointAreNotStored(t *testing.T) {
	g := ledgertest.New(t, 1)
	ownDisk, other := faultfs.NewMemory(), g.Open(faultfs.NewMemory())
	own, follower := g.Open(ownDisk), g.Open(faultfs.NewMemory())
	g.Commit(other, g.Unsigned(100, 101, 5)...)
	for page := range 20 {
		sound := g.Commit(own, g.Unsigned(page, page+1, 5)...)
		g.Must(reach(follower, own, sound))

		before := ownDisk.Contents()
		if err := reach(own, other, g.Commit(other, g.Unsigned(page, page+1, 5)...)); !errors.Is(err, ledger.ErrExcluded) {
			t.Fatalf("with %d pages, a longer ledger that begins with another gives %v", sound.Pages, err)
		}
		if !maps.Equal(before, ownDisk.Contents()) {
			t.Fatalf("with %d pages, the ledger's files have changed", sound.Pages)
		}
	}
}
