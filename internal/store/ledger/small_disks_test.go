package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// A smallDisk is a data directory that takes only so many bytes, and says so.
type smallDisk struct {
	*faultfs.Memory
	capacity int64
}

func newSmallDisk(fs *faultfs.Memory, capacity int64) smallDisk {
	fs.SetCapacity(capacity)
	return smallDisk{fs, capacity}
}

func (d smallDisk) Room() int64 { return d.capacity - d.Used() }

// part returns a copy of one of the two directories in fs.
func part(fs *faultfs.Memory, prefix string) *faultfs.Memory {
	own := faultfs.NewMemory()
	for _, name := range sure(half{fs, prefix}.List()) {
		own.Put(name, fs.Contents()[prefix+name])
	}
	return own
}

// download is a catch-up that takes no base, as after a rescue.
func (a *aged) download(l *ledger.Ledger) error {
	k := a.peer.Checkpoint()
	for l.Held() < k.Pages {
		pages := sure(ledger.Verify(&k.Checkpoint, l.Held(), a.peer.Pages(&wire.GetPages{First: l.Held(), Count: 1, Size: k.Pages})))
		if err := l.Extend(pages); err != nil {
			return err
		}
	}
	return l.Advance(k)
}

func TestADownloadWithoutABaseNeedsNoRoomForTheHistoryOnTheDataDisk(t *testing.T) {
	for _, segmentBits := range []int{2, 7} { // The second puts the whole history into one segment.
		a := newAged(t, 60, 100)
		ledger.UseSmallSegments(t, segmentBits)
		a.peer = a.open(oneFileOf(a.disk))
		history := int64(len(allPages(a.disk)))
		stranger := faultfs.NewMemory()
		stranger.Put("ledger-pages", "another's pages")
		for name, far := range map[string]*faultfs.Memory{"empty": faultfs.NewMemory(), "its own": pagesOf(a.disk), "another's": stranger} {
			near := newSmallDisk(faultfs.NewMemory(), history/2)
			l := a.open(sure(ledger.WithArchive(near, far)))
			if err := a.download(l); err != nil {
				t.Fatalf("with an archive that is %s: %v", name, err)
			}
			a.Must(ledgertest.Repeat(func() (bool, error) { return l.Archive(ledgertest.NoPause) }))
			fs := sure(ledger.WithArchive(near, far))
			a.wantWhole(l, fs)
			a.wantWhole(a.open(fs), fs)
			if far.Used() > history+100 || (len(aside(far)) > 0) != (name == "another's") {
				t.Errorf("an archive that was %s has %v", name, sure(far.List()))
			}
		}
	}
}

func pagesOf(fs *faultfs.Memory) *faultfs.Memory {
	return keepOnly(fs.Clone(), func(name string) bool { return strings.HasPrefix(name, pagesFile) })
}

// oneFileOf returns the same ledger with no tables or bases, so that it may be opened with segments of any size.
func oneFileOf(fs *faultfs.Memory) *faultfs.Memory {
	one := faultfs.NewMemory()
	one.Put(pagesFile, allPages(fs))
	one.Put(headFile, fs.Contents()[headFile])
	return one
}

// A crampedPair is archived for a data disk that always says that it is nearly full.
func crampedPair(fs disk.FS) disk.FS {
	return sure(ledger.WithArchive(nearlyFull{half{fs, ""}}, half{fs, farFiles}))
}

type nearlyFull struct{ disk.FS }

func (nearlyFull) Room() int64 { return 1000 }

func TestADownloadIntoTheArchiveSurvivesEachStep(t *testing.T) {
	a := newAged(t, 8, 100)
	work := func(fs disk.FS) error {
		l, err := ledger.OpenSmall(crampedPair(fs), a.Verifier, 1<<20)
		if err != nil {
			return err
		}
		return a.download(l)
	}
	atEachStep(keepOnly(a.withArchive(), isFar), work, func(fs *faultfs.Memory, _ bool) {
		a.Must(work(fs))
		a.wantWhole(a.open(crampedPair(fs)), archived(fs))
	})
}

func TestAnArchiveThatIsNamedLateTakesTheHistory(t *testing.T) {
	a := newAged(t, 30, 100)
	near, far := a.newcomer(), faultfs.NewMemory()
	near.Put("ledger-history.new", "what a kill has left")
	before := len(allPages(near))
	fs := sure(ledger.WithArchive(near, far))
	l := a.open(fs)
	a.Must(a.copyHistory(l))
	if a.wantWhole(l, fs); len(allPages(near)) > before || len(filesOf(near, "ledger-history")) > 0 {
		t.Errorf("the data disk has %v, and the archive %v", sure(near.List()), sure(far.List()))
	}
}

func TestAnArchiveRelievesADiskThatHasNoRoomForABase(t *testing.T) {
	a := newAged(t, 30, 100)
	near, far := &filling{keepOnly(a.disk.Clone(), func(name string) bool { return !strings.HasPrefix(name, baseFiles) }), 450 << 20}, faultfs.NewMemory()
	fs := sure(ledger.WithArchive(near, far))
	l := a.open(fs)
	a.Must(ledgertest.Repeat(func() (bool, error) { return l.Archive(ledgertest.NoPause) }))
	if a.wantWhole(l, fs); len(filesOf(near, pagesFile)) != 1 {
		t.Fatalf("the data disk has %v", filesOf(near, pagesFile))
	}
	near.room = 1 << 40
	a.Must(makeBases(l))
	a.age(a.peer, l)
	a.wantWhole(a.open(fs), fs)
}

// A rescue may give up pages that are in the archive. The next checkpoints must not be written there.
func TestTheLastFileIsNeverInTheArchive(t *testing.T) {
	a := newAged(t, 14, 100)
	for _, kept := range []uint64{0, 2, 4} {
		fs := a.withArchive()
		near, far := part(fs, ""), part(fs, farFiles)
		l := a.open(sure(ledger.WithArchive(near, far)))
		a.Must(l.GiveUp(kept))
		before := len(allPages(far))
		a.Must(a.download(l))
		whole := sure(ledger.WithArchive(near, far))
		if a.wantWhole(a.open(whole), whole); len(allPages(far)) > before {
			t.Errorf("with %d pages kept, the archive has %v", kept, sure(far.List()))
		}
	}
}

// An operator that has begun from a base has a file that begins at that cut, and at none of its later bases'.
func TestALostArchiveCostsNoSoundFile(t *testing.T) {
	a := newAged(t, 14, 100)
	pages, offered := oneFileOf(a.disk), a.peer.Bases()[0]
	ledger.UseSmallSegments(t, 7)
	a.peer = a.open(pages)
	a.Must(makeBases(a.peer))
	near := faultfs.NewMemory()
	l := a.open(sure(ledger.WithArchive(near, faultfs.NewMemory())))
	a.Must(errors.Join(a.join(l), a.copyHistory(l)))
	for l.Bases()[0].Cut <= offered.Cut+2 {
		a.age(a.peer, l)
		a.Must(archiveAll(l))
	}
	a.age(a.peer, l)
	fs := sure(ledger.WithArchive(near, faultfs.NewMemory()))
	l = a.open(fs)
	a.wantLive(l)
	a.Must(a.copyHistory(l))
	if a.wantWhole(l, fs); len(aside(near)) > 0 {
		t.Errorf("it has set aside %v", aside(near))
	}
}
