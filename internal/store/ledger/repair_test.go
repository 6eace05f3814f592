package ledger_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A damageable is a sound ledger of small pages, to be cloned and spoiled.
type damageable struct {
	*ledgertest.Registry
	disk    *faultfs.Memory
	peer    *ledger.Ledger
	records []*record.Record
	ends    []int64 // of each page, in the file
}

func newDamageable(t *testing.T, pages int) *damageable {
	d := &damageable{Registry: ledgertest.New(t, 1), disk: faultfs.NewMemory()}
	d.peer, d.records = d.Open(d.disk), d.Unsigned(0, 2*pages, 5)
	for i := range pages {
		d.Commit(d.peer, d.records[2*i:][:2]...)
		d.ends = append(d.ends, int64(len(d.disk.Contents()[pagesFile])))
	}
	return d
}

// spoil sets some bytes of the file of pages to one value.
func spoil(fs *faultfs.Memory, from, to int64, value byte) {
	data := []byte(fs.Contents()[pagesFile])
	for i := from; i < min(to, int64(len(data))); i++ {
		data[i] = value
	}
	fs.Put(pagesFile, string(data))
}

// tryMend fills l's gaps a page at a time, from the first peer that serves each, and returns how many pages it fetched.
func (d *damageable) tryMend(l *ledger.Ledger, peers ...*ledger.Ledger) (fetched int, _ error) {
	for before := -1; before < fetched; {
		before = fetched
		gaps, _ := l.Gaps()
		for _, gap := range gaps {
			for _, peer := range peers {
				reply := peer.Pages(&wire.GetPages{First: gap.First, Count: 1, Size: gap.Proof.Pages})
				if len(reply.Pages) == 0 {
					continue
				}
				pages, err := ledger.Verify(&gap.Proof, gap.First, reply)
				d.Must(err) // An honest peer that served a false proof would be shut out.
				if err := l.Extend(pages); err != nil {
					return fetched, err
				}
				fetched++
				break
			}
		}
	}
	return fetched, l.Recover()
}

func (d *damageable) mend(l *ledger.Ledger, peers ...*ledger.Ledger) int {
	fetched, err := d.tryMend(l, peers...)
	d.Must(err)
	return fetched
}

func (d *damageable) wantWhole(t *testing.T, fs *faultfs.Memory) {
	t.Helper()
	if fs.Contents()[pagesFile] != d.disk.Contents()[pagesFile] {
		t.Fatal("the file of pages is not as it was")
	}
	wantState(t, d.Registry, d.Open(fs.Clone()), d.peer.Checkpoint(), d.records)
}

// A real file remembers the size that it had, which one in memory does not.
func TestAFileOfPagesThatIsCutShortWhileItIsOpenIsMended(t *testing.T) {
	d := newDamageable(t, 4)
	for _, size := range []int64{0, d.ends[0], d.ends[1] + 50} {
		path := t.TempDir()
		dir, err := disk.OpenDir(path)
		d.Must(err)
		defer dir.Close()
		l, file := d.Open(dir), filepath.Join(path, pagesFile)
		d.Must(ledgertest.Copy(l, d.peer, d.peer.Checkpoint()))
		d.Must(os.Truncate(file, size))
		for _, r := range d.records {
			if _, err := l.Record(r.Slot().Name); err != nil {
				d.mend(l, d.peer)
			}
		}
		if mended, err := os.ReadFile(file); err != nil || string(mended) != d.disk.Contents()[pagesFile] {
			t.Errorf("cut to %d bytes, the file of pages is not as it was: %v", size, err)
		}
	}
}

// The bad byte may be in the first line, or in a page's length, hash or rows. The only peer has a bad byte too, in the last page.
func TestOneBadByteCostsOnePage(t *testing.T) {
	d := newDamageable(t, 4)
	for at := range d.ends[2] {
		fs, peers := d.disk.Clone(), d.disk.Clone()
		fs.Flip(pagesFile, at)
		peers.Flip(pagesFile, d.ends[2]+at%(d.ends[3]-d.ends[2]))
		l, peer := d.Open(fs), d.Open(peers)
		if theirs, own := d.mend(peer, l), d.mend(l, d.Open(peers.Clone())); theirs != 1 || own != 1 {
			t.Fatalf("byte %d: %d pages were fetched, and %d by the peer", at, own, theirs)
		}
		wantState(t, d.Registry, l, d.peer.Checkpoint(), d.records)
		d.wantWhole(t, fs)
		d.wantWhole(t, peers)
	}
}

func TestLostHeadersCostOnlyTheirOwnPages(t *testing.T) {
	d, random := newDamageable(t, 30), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		fs, touched := d.disk.Clone(), map[int]bool{}
		for range 1 + random.IntN(3) {
			from := 64 + random.Int64N(d.ends[29]-64)
			to := from + 1 + random.Int64N(600)
			spoil(fs, from, to, []byte{0, 1, 0xff}[random.IntN(3)])
			for page, end := range d.ends {
				if from < end && (page == 0 || to > d.ends[page-1]) {
					touched[page] = true
				}
			}
		}
		if fetched := d.mend(d.Open(fs), d.peer); fetched > len(touched) {
			t.Fatalf("%d pages were fetched for damage to %d", fetched, len(touched))
		}
		d.wantWhole(t, fs)
	}
}

func excerptsOf(peer *ledger.Ledger) ledger.Excerpts {
	return func(position int64) []byte {
		return bytes.Join(peer.Pages(&wire.GetPages{First: uint64(position), Size: wire.Unproven}).Pages, nil)
	}
}

// Each page has a sound copy. But a ledger that has lost a page's hash along with its rows can prove none of its other pages.
func TestTwoLedgersThatHaveEachLostASectorMendEachOther(t *testing.T) {
	d := newDamageable(t, 20)
	a, b := d.disk.Clone(), d.disk.Clone()
	spoil(a, 1024, 1536, 0)
	spoil(b, 4096, 4608, 0)
	joined := a.Clone()
	first, second := d.Open(a), d.Open(b)
	d.Must(d.Open(joined).MendFrom(b)) // as a rescue does
	d.Must(first.Borrow(t.Context(), excerptsOf(second)))
	d.mend(first)
	d.mend(second, first)
	for _, fs := range []*faultfs.Memory{a, b, joined} {
		d.wantWhole(t, fs)
	}
}

// A page that is written to another's place, header and all, matches that header. So nothing shows which page is the wrong one.
func TestTwoLedgersThatEachHaveAPageInAnotherPlaceMendEachOther(t *testing.T) {
	d := newDamageable(t, 8)
	misplace := func(from, to int) *faultfs.Memory {
		fs, data := d.disk.Clone(), []byte(d.disk.Contents()[pagesFile])
		page, place := data[d.ends[from-1]:d.ends[from]], data[d.ends[to-1]:d.ends[to]]
		if len(page) != len(place) {
			t.Fatal("the pages differ in length")
		}
		copy(place, page)
		fs.Put(pagesFile, string(data))
		return fs
	}
	a, b := misplace(1, 2), misplace(5, 6)
	first, second := d.Open(a), d.Open(b)
	d.Must(first.Borrow(t.Context(), excerptsOf(second)))
	d.Must(second.Borrow(t.Context(), excerptsOf(first)))
	d.mend(first, second)
	d.mend(second, first)
	if first.Adrift() && second.Adrift() {
		t.Fatal("each page has a sound copy, but neither ledger is mended")
	}
	d.wantWhole(t, a)
	d.wantWhole(t, b)
}

// stray writes one page of the sound file, with its header, where another begins.
func (d *damageable) stray(fs *faultfs.Memory, from, to int) {
	data := []byte(fs.Contents()[pagesFile])
	copy(data[d.ends[to-1]:], d.disk.Contents()[pagesFile][d.ends[from-1]:d.ends[from]])
	fs.Put(pagesFile, string(data))
}

// Pages of two lengths are copied, moved or swapped, among the odd fours in one ledger and the even fours in the other. The power may fail.
func TestStrayPagesOfAnyLengthAreMended(t *testing.T) {
	d, random := newDamageable(t, 1), rand.New(rand.NewPCG(3, 3))
	for i := range 24 {
		d.records = append(d.records, d.Unsigned(100+i, 101+i, 5+20*random.IntN(2))...)
		d.Commit(d.peer, d.records[len(d.records)-1])
		d.ends = append(d.ends, int64(len(d.disk.Contents()[pagesFile])))
	}
	for range 200 {
		var disks [2]*faultfs.Memory
		for side := range disks {
			pick := func() int { return 1 + 8*random.IntN(3) + 4*side + random.IntN(3) }
			fs, from, to := d.disk.Clone(), pick(), pick()
			switch d.stray(fs, from, to); random.IntN(3) {
			case 0:
				spoil(fs, d.ends[from-1], d.ends[from], 0)
			case 1:
				d.stray(fs, to, from)
			}
			disks[side] = fs
		}
		fs, peer := disks[0], d.Open(disks[1])
		l := d.Open(fs)
		fs.FailStep(1+random.IntN(12), faultfs.Lost)
		if l.Borrow(t.Context(), excerptsOf(peer)) != nil {
			fs.Crash(random)
		}
		fs = fs.Clone()
		l = d.Open(fs)
		d.Must(l.Borrow(t.Context(), excerptsOf(peer)))
		d.mend(l, d.peer) // Pages whose hashes it still had are fetched with proofs.
		d.wantWhole(t, fs)
	}
}

// A peer is given only a few seconds, which would not do for the whole of a large file.
func TestAPageThatIsThereTwiceIsMendedFromTwoExcerpts(t *testing.T) {
	d := newDamageable(t, 20)
	fs, asked := d.disk.Clone(), map[int64]bool{}
	d.stray(fs, 6, 15)
	d.Must(d.Open(fs).Borrow(t.Context(), func(position int64) []byte {
		asked[position] = true
		return excerptsOf(d.peer)(position)[:d.ends[6]-d.ends[5]]
	}))
	if d.wantWhole(t, fs); len(asked) != 2 {
		t.Errorf("it asked for %d excerpts", len(asked))
	}
}

// Without a bound, each page in which the liar differs would double the work.
func TestALiarWhoseEveryPageDiffersIsGivenUp(t *testing.T) {
	d := newDamageable(t, 50)
	fs, shifted := d.disk.Clone(), d.disk.Clone()
	d.stray(fs, 6, 7)
	for page := 6; page < 49; page++ {
		d.stray(shifted, page+1, page)
	}
	before := fs.Contents()
	d.Must(d.Open(fs).Borrow(t.Context(), excerptsOf(d.Open(shifted))))
	if !maps.Equal(fs.Contents(), before) {
		t.Error("the ledger has been changed")
	}
}

func TestBorrowingMendsAnyDamageThatThePeerDoesNotShare(t *testing.T) {
	d, random := newDamageable(t, 30), rand.New(rand.NewPCG(2, 2))
	for range 300 {
		fs := d.disk.Clone()
		for range 1 + random.IntN(3) {
			from := 64 + random.Int64N(d.ends[29]-64)
			spoil(fs, from, from+1+random.Int64N(600), []byte{0, 1, 0xff}[random.IntN(3)])
		}
		l := d.Open(fs)
		fs.FailStep(1+random.IntN(12), faultfs.Lost)
		if l.Borrow(t.Context(), excerptsOf(d.peer)) != nil {
			fs.Crash(random)
		}
		fs = fs.Clone()
		l = d.Open(fs)
		if d.Must(l.Borrow(t.Context(), excerptsOf(d.peer))); l.Adrift() {
			t.Fatal("it is still adrift")
		}
		d.mend(l, d.peer) // Pages whose hashes it still had are fetched with proofs.
		d.wantWhole(t, fs)
	}
}

// The liar's pages match their headers, and are as long as the true ones.
func TestNothingIsBorrowedFromALiar(t *testing.T) {
	d := newDamageable(t, 20)
	fs, forged := d.disk.Clone(), []byte(d.disk.Contents()[pagesFile])
	spoil(fs, d.ends[2], d.ends[3], 0)
	header, rows := forged[d.ends[2]:][:36], forged[d.ends[2]+36:d.ends[3]]
	rows[len(rows)-1]++
	hash := sha256.Sum256(append([]byte{merkle.LeafPrefix}, rows...))
	copy(header[4:], hash[:])
	l, before := d.Open(fs), fs.Contents()
	d.Must(l.Borrow(t.Context(), func(position int64) []byte { return forged[position:] }))
	if !maps.Equal(fs.Contents(), before) {
		t.Error("the ledger has been changed")
	}
}

func TestAPageIsMendedFromAPeerThatIsBehind(t *testing.T) {
	d := newDamageable(t, 3)
	behind := d.Open(d.disk.Clone())
	d.Commit(d.peer, d.Unsigned(100, 101, 5)...)
	fs := d.disk.Clone()
	fs.Flip(pagesFile, d.ends[1]-1)
	d.mend(d.Open(fs), behind)
	d.wantWhole(t, fs)
}

func TestRepairSurvivesACrashAtEveryStep(t *testing.T) {
	d := newDamageable(t, 8)
	damaged := d.disk.Clone()
	damaged.Flip(pagesFile, d.ends[0]-1)
	spoil(damaged, d.ends[3]-9, d.ends[4]+50, 0xee)
	for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
		for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
			fs := damaged.Clone()
			l := d.Open(fs)
			fs.FailStep(step, how)
			_, err = d.tryMend(l, d.peer)
			fs.Crash(nil)
			d.mend(d.Open(fs), d.peer)
			d.wantWhole(t, fs)
		}
	}
}

func TestEveryReadFindsDamageForRepair(t *testing.T) {
	d := newDamageable(t, 2)
	first := d.Claims(50, 51, 5)[0]
	second := d.Next(first)
	d.Commit(d.peer, first)
	link := int64(len(d.disk.Contents()[pagesFile])) + 4 + 32 + 1 // in the place that the second version's row gives for the first
	d.Commit(d.peer, second)
	for name, test := range map[string]struct {
		at   int64
		read func(*ledger.Ledger)
	}{
		"a proof":   {d.ends[0] - 1, func(l *ledger.Ledger) { l.Prove(namesOf(d.records)) }},
		"a peer":    {d.ends[0] - 1, func(l *ledger.Ledger) { l.Pages(&wire.GetPages{Count: 2, Size: 2}) }},
		"a history": {link, func(l *ledger.Ledger) { l.History(second.Slot(), 2) }},
	} {
		fs := d.disk.Clone()
		l := d.Open(fs)
		fs.Flip(pagesFile, test.at)
		if test.read(l); d.mend(l, d.peer) != 1 {
			t.Errorf("the damage that %s met is not mended", name)
		}
		d.wantWhole(t, fs)
	}
}

// An operator that takes "not ready" for "no such name" would sign a false list of winners, so Record gives the record or fails.
func TestRecordWaitsForARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDamageable(t, 2)
		fs, wanted := d.disk.Clone(), ledgertest.Sorted(d.records[:2])[1]
		l := d.Open(fs)
		l.AwaitRepairs(func() (context.Context, context.CancelFunc) { return context.WithTimeout(t.Context(), time.Minute) })
		fs.Flip(pagesFile, d.ends[0]-1)
		if _, err := l.Record(wanted.Slot().Name); !errors.Is(err, ledger.ErrCorrupt) || errors.Is(err, ledger.ErrNotReady) {
			t.Fatal("with no repair:", err)
		}
		time.AfterFunc(time.Second, func() { d.mend(l, d.peer) })
		if r, err := l.Record(wanted.Slot().Name); err != nil || r.Digest() != wanted.Digest() {
			t.Fatal("with a repair:", err)
		}
	})
}

func TestACatchUpMendsALedgerOnItsWay(t *testing.T) {
	d := newDamageable(t, 20)
	fs := d.disk.Clone()
	fs.Flip(pagesFile, d.ends[1]-1)
	spoil(fs, d.ends[9]-9, d.ends[10]+50, 0)
	target := d.Commit(d.peer, d.Unsigned(100, 101, 5)...)
	d.Must(ledgertest.Copy(d.Open(fs), d.peer, target))
	d.wantWhole(t, fs)
}
