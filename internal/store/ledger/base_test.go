package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

const (
	baseFiles  = "ledger-base-"
	smallWaste = 2000
)

// An aged is a ledger with many versions of few names, in segments of four pages, and with a base. Its first name has
// only one version.
type aged struct {
	*ledgertest.Registry
	t                *testing.T
	disk             *faultfs.Memory
	peer             *ledger.Ledger
	newest, versions []*record.Record
	early            *cert.CertifiedCheckpoint
}

func newAged(t *testing.T, checkpoints, dataBytes int) *aged {
	ledger.UseSmallSegments(t, 2)
	a := &aged{Registry: ledgertest.New(t, 1), t: t, disk: faultfs.NewMemory()}
	a.peer = a.open(a.disk)
	a.newest = a.Claims(0, max(10, dataBytes/12), dataBytes)
	a.versions, a.early = slices.Clone(a.newest), a.Commit(a.peer, a.newest...)
	for range checkpoints {
		a.age(a.peer)
	}
	a.Must(makeBases(a.peer))
	a.age(a.peer)
	return a
}

func (a *aged) open(fs disk.FS) *ledger.Ledger {
	a.t.Helper()
	l, err := ledger.OpenSmall(fs, a.Verifier, 1<<20)
	a.Must(err)
	return l
}

// age updates a third of the names in some ledgers, which must all come to the same checkpoint.
func (a *aged) age(ledgers ...*ledger.Ledger) {
	a.t.Helper()
	var added []*record.Record
	for i := 1 + int(a.peer.Checkpoint().Number%3); i < len(a.newest); i += 3 {
		a.newest[i] = a.Next(a.newest[i])
		added = append(added, a.newest[i])
	}
	a.versions = append(a.versions, added...)
	for _, l := range ledgers {
		if a.Commit(l, added...).Checkpoint != ledgers[0].Checkpoint().Checkpoint {
			a.t.Fatal("two ledgers have made different pages")
		}
	}
}

func makeBases(l *ledger.Ledger) error {
	return ledgertest.Repeat(l.BaseMaker(smallWaste, ledgertest.NoPause).Make)
}

// join brings a newcomer to the peer's checkpoint.
func (a *aged) join(l *ledger.Ledger) error {
	if err := ledgertest.TakeBase(l, a.peer); err != nil {
		return err
	}
	return ledgertest.Copy(l, a.peer, a.peer.Checkpoint())
}

func (a *aged) copyHistory(l *ledger.Ledger) error {
	return ledgertest.Repeat(func() (bool, error) { return ledgertest.CopySegment(l, a.peer) })
}

// newcomer returns a directory that has joined from the base, and has no history.
func (a *aged) newcomer() *faultfs.Memory {
	fs := faultfs.NewMemory()
	a.Must(a.join(a.open(fs)))
	return fs
}

func lacking(l *ledger.Ledger) int64 {
	_, bytes := l.Size()
	return bytes
}

// wantLive checks every name, and that each version is either right or refused. It returns how many are refused.
func (a *aged) wantLive(l *ledger.Ledger) (refused int) {
	a.t.Helper()
	wantState(a.t, a.Registry, l, a.peer.Checkpoint(), a.newest)
	for _, r := range a.versions {
		history, err := l.History(r.Slot(), 1)
		if errors.Is(err, ledger.ErrNoHistory) && errors.Is(err, ledger.ErrNotReady) && lacking(l) > 0 {
			refused++
		} else if err != nil || history[0].Digest() != r.Digest() {
			a.t.Fatalf("version %d of %s: %v", r.Version, r.Name, err)
		}
		if pages, err := l.PagesOf(r.Slot(), 1); err == nil && pages[0] != sure(a.peer.PagesOf(r.Slot(), 1))[0] {
			a.t.Fatalf("a false page for version %d of %s", r.Version, r.Name)
		}
	}
	k := l.Checkpoint()
	for page := range k.Pages {
		reply := l.Pages(&wire.GetPages{First: page, Count: 1, Size: k.Pages})
		if _, err := ledger.Verify(&k.Checkpoint, page, reply); err != nil && (len(reply.Pages) > 0 || lacking(l) == 0) {
			a.t.Fatalf("page %d: %v", page, err)
		}
	}
	return refused
}

// wantWhole checks that a ledger has all its history, and that an audit of its directory passes.
func (a *aged) wantWhole(l *ledger.Ledger, fs disk.FS) {
	a.t.Helper()
	if a.wantLive(l); lacking(l) > 0 {
		a.t.Fatalf("%d bytes of history are missing", lacking(l))
	}
	a.Must(a.audit(fs))
}

func (a *aged) audit(fs disk.FS) error {
	return ledger.Replay(fs, a.Verifier, a.peer.Checkpoint(), func(_, _ []*record.Record) error { return nil })
}

func TestANewcomerGoesOnFromABaseAndCopiesTheHistoryAfterwards(t *testing.T) {
	for checkpoints := 12; checkpoints < 20; checkpoints++ { // The cut falls on each page of a segment.
		a := newAged(t, checkpoints, 100)
		fs := a.newcomer()
		l := a.open(fs)
		if refused := a.wantLive(l); refused < len(a.versions)/3 || len(l.Bases()) > 0 {
			t.Fatalf("it refuses %d of %d versions, and offers %v", refused, len(a.versions), l.Bases())
		}
		if _, err := l.ReadAfter(ledger.Mark{}, nil); !errors.Is(err, ledger.ErrNotReady) || !errors.Is(a.audit(fs), ledger.ErrNoHistory) {
			t.Fatalf("a reader of the whole log is told %v, and an audit %v", err, a.audit(fs))
		}
		for copied := true; copied; copied = sure(ledgertest.CopySegment(l, a.peer)) {
			a.age(a.peer, l)
			a.wantLive(l)
			a.wantLive(a.open(fs.Clone()))
			a.wantLive(a.Open(fs.Clone()))
		}
		a.wantWhole(l, fs)
		a.wantWhole(a.open(fs.Clone()), fs)
		a.Must(errors.Join(makeBases(l), makeBases(a.peer)))
		if allPages(fs) != allPages(a.disk) || l.Bases()[0] != a.peer.Bases()[0] || len(filesOf(fs, "damaged")) > 0 {
			t.Fatalf("its pages or its base are not the peer's: %v", sure(fs.List()))
		}
	}
}

func TestBasesDependOnlyOnTheLog(t *testing.T) {
	a := newAged(t, 0, 100)
	late, fs := a.open(a.disk.Clone()), a.disk.Clone()
	maker, cuts := a.peer.BaseMaker(smallWaste, ledgertest.NoPause), map[uint64]bool{}
	for range 30 {
		restarted := a.open(fs)
		a.age(a.peer, late, restarted)
		a.Must(errors.Join(ledgertest.Repeat(maker.Make), makeBases(restarted)))
		if offered := a.peer.Bases(); len(offered) > 0 {
			if cuts[offered[0].Cut] = true; offered[0] != restarted.Bases()[0] || len(offered) != min(len(cuts), 2) {
				t.Fatalf("%+v, and after a restart %+v", offered, restarted.Bases())
			}
		}
	}
	if a.Must(makeBases(late)); len(cuts) < 5 || late.Bases()[0] != a.peer.Bases()[0] {
		t.Errorf("%d bases; %+v, and made in one step %+v", len(cuts), a.peer.Bases(), late.Bases())
	}
	if heads := slices.DeleteFunc(filesOf(a.disk, baseFiles), func(name string) bool { return !strings.HasSuffix(name, "-head") }); len(heads) != 2 {
		t.Errorf("it keeps %v", heads)
	}
}

func TestALedgerOfClaimsAloneMakesNoBase(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l := g.Open(fs)
	g.Commit(l, g.Unsigned(0, 1000, 100)...)
	if g.Must(makeBases(l)); len(filesOf(fs, baseFiles)) > 0 {
		t.Error(filesOf(fs, baseFiles))
	}
}

func TestOldVersionsAreQuickToFindAfterABase(t *testing.T) {
	a := newAged(t, 0, 10)
	for range 6 {
		var added []*record.Record
		for range 100 {
			a.newest[1] = a.Next(a.newest[1])
			added = append(added, a.newest[1])
		}
		a.Commit(a.peer, added...)
	}
	a.Must(makeBases(a.peer))
	fs := a.newcomer()
	l := a.open(fs)
	a.Must(a.copyHistory(l))
	if reads := l.HistoryReads(record.Slot{Name: a.newest[1].Slot().Name, Version: 250}, 1); reads != 7 {
		t.Errorf("it takes %d reads", reads)
	}
}

// The base has several pages here, so images are written on the way through it.
func TestATreeIsBuiltFromTheBaseAndFromNoOldPage(t *testing.T) {
	a := newAged(t, 6, 4000)
	imaged := func(fs disk.FS) *ledger.Ledger { return sure(ledger.OpenSmall(fs, a.Verifier, 30)) }
	fs := faultfs.NewMemory()
	l := imaged(fs)
	if a.Must(ledgertest.TakeBase(l, a.peer)); len(filesOf(fs, "ledger-names-")) == 0 {
		t.Fatal("the base was not indexed as it came")
	}
	a.Must(a.join(imaged(fs)))
	a.wantLive(imaged(fs))
	a.Must(fs.Remove(imageOf(a.newest[0])))
	a.wantLive(imaged(fs))

	own := a.disk.Clone()
	for _, name := range filesOf(own, "ledger-pages")[:2] {
		own.Flip(name, 100)
	}
	if l := imaged(own); l.Checkpoint() == nil || l.PagesSkipped() < a.peer.Bases()[0].Cut {
		t.Errorf("a start has read the old pages: %v", l.Damage())
	}
}

func TestMakingABaseSurvivesEachStep(t *testing.T) {
	a := newAged(t, 8, 100)
	for range 6 {
		a.age(a.peer)
	}
	before := a.disk.Clone()
	a.Must(makeBases(a.peer))
	work := func(fs disk.FS) error {
		l, err := ledger.OpenSmall(fs, a.Verifier, 1<<20)
		if err != nil {
			return err
		}
		return makeBases(l)
	}
	atEachStep(before, work, func(fs *faultfs.Memory, _ bool) {
		l := a.open(fs)
		if a.Must(makeBases(l)); l.Bases()[0] != a.peer.Bases()[0] {
			t.Fatalf("it offers %+v", l.Bases())
		}
		a.wantWhole(a.open(fs), fs)
	})
}

func TestJoiningFromABaseSurvivesEachStep(t *testing.T) {
	a := newAged(t, 9, 100)
	work := func(fs disk.FS) error {
		l, err := ledger.OpenSmall(fs, a.Verifier, 1<<20)
		if err != nil {
			return err
		}
		if err := a.join(l); err != nil {
			return err
		}
		return a.copyHistory(l)
	}
	atEachStep(faultfs.NewMemory(), work, func(fs *faultfs.Memory, done bool) {
		if l := a.open(fs.Clone()); done || l.Checkpoint() != nil && l.Checkpoint().Number > 0 {
			a.wantLive(l)
		}
		a.Must(work(fs))
		a.wantWhole(a.open(fs), fs)
	})
}

func TestABaseThatHidesANameIsRefusedByTheCheckpoint(t *testing.T) {
	a := newAged(t, 12, 100)
	fs := a.disk.Clone()
	for _, name := range filesOf(fs, baseFiles) {
		a.Must(fs.Remove(name))
	}
	liar := a.open(fs)
	a.Must(liar.BaseMaker(smallWaste, ledgertest.NoPause).MakeWithout(a.newest[0].Slot().Name))
	fs = faultfs.NewMemory()
	l := a.open(fs)
	a.Must(ledgertest.TakeBase(l, liar))
	if err := a.join(l); !errors.Is(err, cert.ErrInvalid) || l.Checkpoint().Number != 0 {
		t.Fatal(err)
	}
	l = a.open(fs)
	a.Must(a.join(l))
	a.wantLive(l)
}

func TestAnOldCheckpointDoesNotTakeTheBaseAway(t *testing.T) {
	a := newAged(t, 12, 100)
	l := a.open(faultfs.NewMemory())
	first := sure(l.Prepare(ledgertest.Sorted(a.versions[:len(a.newest)])))
	a.Must(errors.Join(ledgertest.TakeBase(l, a.peer), l.Advance(a.early)))
	if err := l.Commit(first, a.early.Certificate); err != ledger.ErrStale || l.Checkpoint().Number != 0 || lacking(l) == 0 {
		t.Fatal(err)
	}
	a.Must(a.join(l))
	a.wantLive(l)
}

func TestABaseNeedsMoreHonestOffersThanThereAreLiars(t *testing.T) {
	a := newAged(t, 12, 100)
	l, truth := a.open(faultfs.NewMemory()), a.peer.Bases()[:1]
	newer := slices.Repeat(truth, 2)
	newer[0].Cut, newer[1].Cut = truth[0].Cut+1, truth[0].Cut+1
	if _, found := l.ChooseBase([][]wire.Base{newer, truth, truth}); found {
		t.Error("two offers of three were enough")
	}
	if chosen, _ := l.ChooseBase([][]wire.Base{{newer[0], truth[0]}, truth, truth}); chosen != truth[0] {
		t.Errorf("it chose %+v", chosen)
	}
}

func TestADamagedBaseGivesNoWrongAnswerAndIsReplaced(t *testing.T) {
	a := newAged(t, 12, 100)
	newcomer := a.newcomer()
	for _, name := range filesOf(newcomer, baseFiles) {
		size := len(newcomer.Contents()[name])
		for at := 30; at < size; at += size / 23 {
			for _, whileRunning := range []bool{false, true} {
				fs := newcomer.Clone()
				l := a.open(fs)
				if fs.Flip(name, int64(at)); !whileRunning {
					l = a.open(fs)
				}
				for _, want := range a.newest {
					r, err := l.Record(want.Slot().Name)
					if err == nil && r.Digest() != want.Digest() || errors.Is(err, ledger.ErrNotReady) && l.Checkpoint() != nil {
						t.Fatalf("%s at %d: %v, %v", name, at, r, err)
					}
				}
				l = a.open(fs)
				a.Must(errors.Join(a.join(l), a.copyHistory(l), makeBases(l)))
				a.wantWhole(l, fs)
			}
		}
	}
}

func TestACopiedSegmentThatLosesItsTableAndItsHeadersIsCopiedAgain(t *testing.T) {
	a := newAged(t, 22, 100)
	fs := a.newcomer()
	l := a.open(fs)
	for range 3 {
		sure(ledgertest.CopySegment(l, a.peer))
	}
	floor := l.Floor()
	a.Must(fs.Remove(filesOf(fs, tableFiles)[0]))
	fs.Flip(filesOf(fs, "ledger-pages-")[0], 10)
	a.wantLive(a.Open(sure(disk.Scratch(fs))))
	if l = a.open(fs); l.Floor() != floor+4 {
		t.Fatalf("the floor was %d, and is %d", floor, l.Floor())
	}
	a.Must(a.copyHistory(l))
	a.wantWhole(a.open(fs), fs)
}

func TestAnOperatorMakesItsDamagedBaseAgain(t *testing.T) {
	a := newAged(t, 12, 100)
	a.Must(makeBases(a.peer))
	for _, whileRunning := range []bool{false, true} {
		fs := a.disk.Clone()
		l, pages := a.open(fs), filesOf(fs, baseFiles)
		if fs.Flip(pages[len(pages)-1], 200); !whileRunning {
			l = a.open(fs)
		}
		for l.Recheck(); l.CheckPages(); {
		}
		if a.wantWhole(l, fs); len(l.Bases()) > 0 {
			t.Fatal("it offers a damaged base")
		}
		a.Must(makeBases(l))
		second := a.open(faultfs.NewMemory())
		a.Must(errors.Join(ledgertest.TakeBase(second, l), a.join(second)))
		a.wantLive(second)
	}
}

func TestGivingUpPagesBeforeTheCutGivesUpTheBase(t *testing.T) {
	a := newAged(t, 12, 100)
	for _, from := range []*faultfs.Memory{a.disk, a.newcomer()} {
		work := func(fs disk.FS) error {
			l, err := ledger.OpenSmall(fs, a.Verifier, 1<<20)
			if err != nil {
				return err
			}
			return l.GiveUp(2)
		}
		atEachStep(from, work, func(fs *faultfs.Memory, done bool) {
			l := a.open(fs)
			if done && (lacking(l) > 0 || len(l.Bases()) > 0) {
				t.Fatal(sure(fs.List()))
			}
			a.Must(errors.Join(ledgertest.Copy(l, a.peer, a.peer.Checkpoint()), a.copyHistory(l)))
			a.wantWhole(l, fs)
		})
	}
}

// A filling directory has little room from some moment on.
type filling struct {
	*faultfs.Memory
	room int64
}

func (f *filling) Room() int64 { return f.room }

func TestBasesGiveWayOnADiskThatIsNearlyFull(t *testing.T) {
	a := newAged(t, 12, 100)
	fs := &filling{a.disk.Clone(), 1 << 40}
	l := a.open(fs)
	a.Must(makeBases(l))
	fs.room = 1 << 20
	if err := makeBases(l); err == nil || len(filesOf(fs, baseFiles)) > 0 {
		t.Fatal(err, filesOf(fs, baseFiles))
	}
	a.wantWhole(l, fs)
}

func TestWorkOnTheHistoryDoesNotRaceWithReadersOrCheckpoints(t *testing.T) {
	a := newAged(t, 30, 100)
	fs := archived(faultfs.NewMemory())
	l, versions, done := a.open(fs), slices.Clone(a.versions), make(chan struct{})
	a.Must(a.join(l))
	var others sync.WaitGroup
	repeat := func(do func() error) {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					if err := do(); err != nil {
						t.Error(err)
						return
					}
				}
			}
		})
	}
	repeat(func() error { return errors.Join(a.copyHistory(l), archiveAll(l)) })
	repeat(func() error {
		for l.Recheck(); l.CheckPages() || l.Tend(); {
		}
		for _, base := range l.Bases() {
			l.Pages(&wire.GetPages{Count: base.Pages, Size: base.Pages, Base: base.Cut})
		}
		return nil
	})
	repeat(func() (failure error) {
		for _, r := range versions {
			_, err := l.Record(r.Slot().Name)
			if _, old := l.History(r.Slot(), 1); !errors.Is(old, ledger.ErrNoHistory) {
				err = errors.Join(err, old)
			}
			failure = errors.Join(failure, err)
		}
		return failure
	})
	for range 150 {
		a.age(a.peer, l)
	}
	close(done)
	others.Wait()
	a.Must(a.copyHistory(l))
	if gaps, _ := l.Gaps(); len(gaps) > 0 {
		t.Error("sound pages have passed for damaged:", gaps)
	}
	a.wantWhole(l, fs)
}
