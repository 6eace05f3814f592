package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

const farFiles = "far/"

// A half is one of two directories in one, so that a test can fail each step of both.
type half struct {
	disk.FS
	prefix string
}

func (h half) Open(name string) (disk.File, error) { return h.FS.Open(h.prefix + name) }
func (h half) Rename(from, to string) error        { return h.FS.Rename(h.prefix+from, h.prefix+to) }
func (h half) Remove(name string) error            { return h.FS.Remove(h.prefix + name) }

func (h half) List() (own []string, _ error) {
	names, err := h.FS.List()
	for _, name := range names {
		if strings.HasPrefix(name, farFiles) == (h.prefix == farFiles) {
			own = append(own, strings.TrimPrefix(name, farFiles))
		}
	}
	return own, err
}

func archived(fs disk.FS) disk.FS { return sure(ledger.WithArchive(half{fs, ""}, half{fs, farFiles})) }

func archiveAll(l *ledger.Ledger) error {
	if err := makeBases(l); err != nil {
		return err
	}
	return ledgertest.Repeat(func() (bool, error) { return l.Archive(ledgertest.NoPause) })
}

// withArchive returns a copy of the peer's directory whose old segments have moved.
func (a *aged) withArchive() *faultfs.Memory {
	fs := a.disk.Clone()
	a.Must(archiveAll(a.open(archived(fs))))
	return fs
}

func keepOnly(fs *faultfs.Memory, isKept func(name string) bool) *faultfs.Memory {
	for _, name := range slices.DeleteFunc(sure(fs.List()), isKept) {
		_ = fs.Remove(name)
	}
	return fs
}

func isFar(name string) bool { return strings.HasPrefix(name, farFiles) }

func TestMovingSegmentsToTheArchiveSurvivesEachStep(t *testing.T) {
	a := newAged(t, 14, 100)
	a.Must(makeBases(a.peer))
	work := func(fs disk.FS) error {
		l, err := ledger.OpenSmall(archived(fs), a.Verifier, 1<<20)
		if err != nil {
			return err
		}
		return archiveAll(l)
	}
	atEachStep(a.disk, work, func(fs *faultfs.Memory, _ bool) {
		a.wantWhole(a.open(archived(fs)), archived(fs))
		a.Must(work(fs))
		if far, near := filesOf(fs, farFiles), filesOf(fs, "ledger-pages"); len(far) < 3 || len(near) > 2 {
			t.Fatal(far, near)
		}
		a.wantWhole(a.open(archived(fs)), archived(fs))
	})
}

func TestVotesNeedNothingInTheArchive(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := a.withArchive()
	for _, name := range filesOf(fs, farFiles) {
		fs.Put(name, fs.Contents()[name][:30])
	}
	l := a.open(archived(fs))
	a.Must(makeBases(l))
	a.age(a.peer, l)
	wantState(t, a.Registry, l, a.peer.Checkpoint(), a.newest)
}

func TestVotesNeedNothingInTheArchiveFromTheStart(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := a.withArchive()
	for _, name := range filesOf(fs, farFiles) {
		fs.Put(name, fs.Contents()[name][:30])
	}
	wantState(t, a.Registry, a.open(archived(fs)), a.peer.Checkpoint(), a.newest)
}

func TestALedgerThatHasLostAFileOfItsArchiveOffersNoBase(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := a.withArchive()
	whole := a.open(archived(fs))
	if whole.CheckFiles(); len(whole.Bases()) == 0 {
		t.Fatal("the whole ledger offers none")
	}
	a.Must(fs.Remove(filesOf(fs, farFiles)[1]))
	l := a.open(archived(fs))
	for l.CheckPages() {
	}
	if len(l.Bases()) > 0 {
		t.Error("it vouches for a history that it lacks")
	}
}

func TestALostFileOfTheArchiveIsFoundWithOneReadOfEachFileBeforeIt(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := a.withArchive()
	files := filesOf(fs, farFiles)
	lost := files[len(files)-1]
	size := int64(len(fs.Contents()[lost]))
	a.Must(fs.Remove(lost))
	l := a.open(archived(fs))
	_, lacking := l.Size()
	for lacking == 0 && l.CheckPages() {
		_, lacking = l.Size()
	}
	if lacking < size*9/10 || lacking > size || l.PagesChecked() > 0 {
		t.Errorf("it lacks %d bytes of a file of %d, after checking %d pages", lacking, size, l.PagesChecked())
	}
}

func TestALedgerIsNotServedOrAuditedWithoutItsArchive(t *testing.T) {
	a := newAged(t, 14, 100)
	near := half{a.withArchive(), ""}
	if _, err := ledger.OpenSmall(near, a.Verifier, 1); err != ledger.ErrArchived || a.audit(near) != ledger.ErrArchived {
		t.Fatal(err, a.audit(near))
	}
}

func TestALostArchiveIsFilledAgainWhileTheLedgerGoesOn(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := keepOnly(a.withArchive(), func(name string) bool { return !isFar(name) })
	l := a.open(archived(fs))
	if a.age(a.peer, l); a.wantLive(l) == 0 {
		t.Fatal("it refuses nothing")
	}
	sure(ledgertest.CopySegment(l, a.peer))
	l = a.open(archived(fs))
	a.Must(a.copyHistory(l))
	if a.wantWhole(l, archived(fs)); len(filesOf(fs, farFiles)) < 3 {
		t.Fatal(sure(fs.List()))
	}
}

func TestANewcomerFetchesOnlyWhatItsSeedLacks(t *testing.T) {
	a := newAged(t, 22, 100)
	seed := keepOnly(a.withArchive(), isFar)
	files := sure(seed.List())
	stranger := newAged(t, 60, 90)
	for name, c := range map[string]struct {
		harm    func(*faultfs.Memory)
		fetches int
	}{
		"sound":     {func(*faultfs.Memory) {}, 0},
		"rotten":    {func(fs *faultfs.Memory) { fs.Flip(files[1], 200) }, 1},
		"no line":   {func(fs *faultfs.Memory) { fs.Flip(files[0], 3) }, 1},
		"cut short": {func(fs *faultfs.Memory) { fs.Put(files[2], fs.Contents()[files[2]][:500]) }, 1},
		"a gap":     {func(fs *faultfs.Memory) { _ = fs.Remove(files[1]) }, 1},
		"swapped":   {func(fs *faultfs.Memory) { fs.Put(files[2], fs.Contents()[files[3]]) }, 1},
		"another's": {func(fs *faultfs.Memory) {
			keepOnly(fs, func(string) bool { return false })
			for name, contents := range keepOnly(stranger.withArchive(), isFar).Contents() {
				fs.Put(name, contents)
			}
		}, len(files)},
	} {
		fs := seed.Clone()
		c.harm(fs)
		l := a.open(archived(fs))
		a.Must(a.join(l))
		l, fetches := a.open(archived(fs)), 0
		a.wantLive(l)
		sure(ledgertest.CopySegment(l, a.peer)) // The seed ends before the segment of the cut.
		for lacking(l) > 0 {
			if _, err := l.CopyHistory(func(*cert.Checkpoint, ledger.Sink) error { return errors.ErrUnsupported }, ledgertest.NoPause); err != nil {
				fetches++
				sure(ledgertest.CopySegment(l, a.peer))
			}
		}
		if fetches != c.fetches {
			t.Errorf("%s: it fetched %d segments", name, fetches)
		}
		a.age(a.peer, l)
		a.wantWhole(l, archived(fs))
		a.wantWhole(a.open(archived(fs)), archived(fs))
	}
}

func TestJoiningWithASeedSurvivesEachStep(t *testing.T) {
	a := newAged(t, 10, 100)
	seed := keepOnly(a.withArchive(), isFar)
	seed.Flip(farFiles+"ledger-pages", 200)
	work := func(fs disk.FS) error {
		l, err := ledger.OpenSmall(archived(fs), a.Verifier, 1<<20)
		if err != nil {
			return err
		}
		return errors.Join(a.join(l), a.copyHistory(l))
	}
	atEachStep(seed, work, func(fs *faultfs.Memory, _ bool) {
		a.Must(work(fs))
		a.wantWhole(a.open(archived(fs)), archived(fs))
	})
}
