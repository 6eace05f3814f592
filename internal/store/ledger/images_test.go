package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

const unsaved = 60

// An imaged is a ledger in which every part has an image, and some versions have come since.
type imaged struct {
	*ledgertest.Registry
	t      *testing.T
	disk   *faultfs.Memory
	early  *faultfs.Memory // the disk half way
	peer   *ledger.Ledger
	newest []*record.Record
}

func newImaged(t *testing.T) *imaged {
	m := &imaged{Registry: ledgertest.New(t, 1), t: t, disk: faultfs.NewMemory()}
	l := m.open(m.disk)
	for i := range 10 {
		m.grow(l, 40)
		if i == 5 {
			m.early = m.disk.Clone()
		}
		tend(l)
	}
	m.peer = m.Open(m.disk.Clone())
	return m
}

func (m *imaged) open(fs disk.FS) *ledger.Ledger {
	m.t.Helper()
	l, err := ledger.OpenSmall(fs, m.Verifier, unsaved)
	m.Must(err)
	return l
}

// next returns so many claims, and an update. The first name never changes.
func (m *imaged) next(claims int) []*record.Record {
	added := m.Unsigned(len(m.newest), len(m.newest)+claims, 5)
	if at := len(m.newest) / 2; at > 0 {
		m.newest[at] = m.Next(m.newest[at])
		added = append(added, m.newest[at])
	}
	m.newest = append(m.newest, added[:claims]...)
	return added
}

func (m *imaged) grow(l *ledger.Ledger, claims int) *cert.CertifiedCheckpoint {
	return m.Commit(l, m.next(claims)...)
}

func (m *imaged) wantAll(l *ledger.Ledger) {
	m.t.Helper()
	wantState(m.t, m.Registry, l, m.peer.Checkpoint(), m.newest)
}

func tend(l *ledger.Ledger) {
	for l.Tend() {
	}
}

func imageOf(r *record.Record) string { return fmt.Sprintf("ledger-names-%02x", r.Slot().Name[0]) }

// entryIn returns where an image has a record's entry, which is 80 bytes and ends in the place.
func entryIn(image string, r *record.Record) int {
	name := r.Slot().Name
	return strings.Index(image, string(name[:]))
}

// forged changes a record's entry, and makes the image's checksum right again.
func forged(image string, r *record.Record, change func(entry []byte)) string {
	return resealed(image, func(data []byte) { change(data[entryIn(image, r):][:80]) })
}

// uses are all the ways to depend on the first name's entry. Each reports whether it got the right answer.
func (m *imaged) uses() map[string]func(*ledger.Ledger) bool {
	r := m.newest[0]
	name, update := r.Slot().Name, []*record.Record{m.Next(r)}
	ahead := m.Open(m.disk.Clone())
	near := m.Commit(ahead, update...)
	m.Commit(ahead, m.Unsigned(5000, 5100, 5)...)
	return map[string]func(*ledger.Ledger) bool{
		"Newest":  func(l *ledger.Ledger) bool { return l.Newest(name).Digest == r.Digest() },
		"Record":  func(l *ledger.Ledger) bool { return sure(l.Record(name)).Digest() == r.Digest() },
		"History": func(l *ledger.Ledger) bool { return sure(l.History(r.Slot(), 1))[0].Digest() == r.Digest() },
		"Prepare": func(l *ledger.Ledger) bool { return sure(l.Prepare(update)).Checkpoint == near.Checkpoint },
		"a step":  func(l *ledger.Ledger) bool { return ledgertest.Copy(l, ahead, near) == nil },
		"strides": func(l *ledger.Ledger) bool { return ledgertest.Copy(l, ahead, ahead.Checkpoint()) == nil },
		"Entries": func(l *ledger.Ledger) bool {
			_, _, records, err := l.Entries([]record.NameHash{name, {}}, func(int, record.Digest) bool { return true })
			return err == nil && records[0].Digest() == r.Digest() && records[1] == nil
		},
		"Prove": func(l *ledger.Ledger) bool {
			_, items, err := prove(m.Registry, l, name)
			return err == nil && items[0].Record.Digest() == r.Digest()
		},
	}
}

func TestAStartReadsOnlyTheLastPagesAndChecksTheRestLater(t *testing.T) {
	m := newImaged(t)
	m.disk.Flip(pagesFile, 200)
	if l := m.Open(m.disk.Clone()); l.Checkpoint() != nil || !errors.Is(l.Damage(), ledger.ErrCorrupt) {
		t.Error("Open has not checked every page")
	}
	l := m.open(m.disk)
	if l.PagesSkipped() < 6 {
		t.Errorf("the images stood in for %d pages of 10", l.PagesSkipped())
	}
	for l.CheckPages() {
	}
	if gaps, _ := l.Gaps(); len(gaps) != 1 || gaps[0].First != 0 {
		t.Fatalf("the gaps are %v", gaps)
	}
	m.fetch(l, 0, 1)
	m.wantAll(l)
}

func (m *imaged) fetch(l *ledger.Ledger, first, count uint64) {
	k := m.peer.Checkpoint()
	m.Must(l.Extend(sure(ledger.Verify(&k.Checkpoint, first, m.peer.Pages(&wire.GetPages{First: first, Count: count, Size: k.Pages})))))
}

func TestNoFalseImageIsBelievedAtAStart(t *testing.T) {
	m := newImaged(t)
	r, file := m.newest[0], imageOf(m.newest[0])
	sound, elsewhere := m.disk.Contents()[file], faultfs.NewMemory()
	other := m.open(elsewhere)
	m.Commit(other, m.Unsigned(0, 400, 6)...)
	tend(other)
	images := map[string]string{
		"empty":            "",
		"half written":     sound[:len(sound)/2],
		"blank":            strings.Repeat("\x00", len(sound)),
		"stale":            m.early.Contents()[file],
		"another ledger's": elsewhere.Contents()[file],
		"another part's":   m.disk.Contents()[imageOf(m.newest[1])],
		"forged name":      forged(sound, r, func(e []byte) { e[31]++ }),
		"forged digest":    forged(sound, r, func(e []byte) { e[32]++ }),
		"forged version":   forged(sound, r, func(e []byte) { e[64]++ }),
		"forged length":    forged(sound, r, func(e []byte) { e[72]++ }),
		"forged offset":    forged(sound, r, func(e []byte) { e[74] ^= 2 }),
		"no place":         forged(sound, r, func(e []byte) { clear(e[72:]) }),
	}
	uses := m.uses()
	for what, image := range images {
		for use, right := range uses {
			fs := m.disk.Clone()
			fs.Put(file, image)
			if !right(m.open(fs)) {
				t.Errorf("%s: %s is wrong", what, use)
			}
		}
	}
	for offset := range int64(len(sound)) {
		fs := m.disk.Clone()
		fs.Flip(file, offset)
		l := m.open(fs)
		if l.PagesSkipped() > 0 || !uses["Prove"](l) {
			t.Fatalf("byte %d was not noticed", offset)
		}
		if offset%32 == 0 {
			tend(l)
			if m.open(fs).PagesSkipped() == 0 {
				t.Fatalf("after byte %d, the image was not written again", offset)
			}
		}
	}
}

func TestImagesThatAreAheadOfARestoredLedgerAreNotUsed(t *testing.T) {
	m := newImaged(t)
	for _, restored := range [][]string{{headFile}, {headFile, pagesFile}} {
		fs := m.disk.Clone()
		for _, file := range restored {
			fs.Put(file, m.early.Contents()[file])
		}
		l := m.open(fs)
		if l.Checkpoint().Number != 6 || l.Newest(m.newest[250].Slot().Name) != (cert.Leaf{}) {
			t.Fatal("the ledger is not that of its checkpoint")
		}
		m.Must(ledgertest.Copy(l, m.peer, m.peer.Checkpoint()))
		m.wantAll(l)
	}
}

func TestRotUnderARunningLedgerGivesNoWrongAnswer(t *testing.T) {
	m := newImaged(t)
	file := imageOf(m.newest[0])
	entry := int64(entryIn(m.disk.Contents()[file], m.newest[0]))
	for use, right := range m.uses() {
		for _, offset := range []int64{0, 31, 32, 64, 72} {
			fs := m.disk.Clone()
			l := m.open(fs)
			fs.Flip(file, entry+offset)
			if !right(l) {
				t.Errorf("%s is wrong after byte %d has changed", use, offset)
			}
		}
	}
}

func TestRotIsNotMergedIntoTheNextImage(t *testing.T) {
	m := newImaged(t)
	l, file := m.open(m.disk), imageOf(m.newest[0])
	added := slices.DeleteFunc(m.Unsigned(1000, 1300, 5), func(r *record.Record) bool { return imageOf(r) == file })
	m.Commit(l, added[1:]...)
	prepared := sure(l.Prepare(added[:1]))
	m.disk.Flip(file, int64(entryIn(m.disk.Contents()[file], m.newest[0])+31))
	tend(l)
	m.Must(l.Commit(prepared, m.Certify(&prepared.Checkpoint))) // It was prepared for the tree that has been replaced.
	wantState(t, m.Registry, l, l.Checkpoint(), append(added, m.newest...))
}

func TestAMappedImageThatIsCutShortOrOverwrittenIsRebuilt(t *testing.T) {
	m := newImaged(t)
	path := t.TempDir()
	for name, contents := range m.disk.Contents() {
		m.Must(os.WriteFile(filepath.Join(path, name), []byte(contents), 0o600))
	}
	l := m.open(disk.ReadOnly(path)) // It cannot even remove them.
	m.Must(os.Truncate(filepath.Join(path, imageOf(m.newest[0])), 0))
	m.wantAll(l)
	m.Must(os.WriteFile(filepath.Join(path, imageOf(m.newest[1])), make([]byte, 8192), 0o600))
	m.wantAll(l)
}

func TestADamagedImageAndADamagedPageTogether(t *testing.T) {
	m := newImaged(t)
	r, file := m.newest[0], imageOf(m.newest[0])
	for _, mended := range []bool{true, false} {
		fs := m.disk.Clone()
		l := m.open(fs)
		l.AwaitRepairsToRebuild(func() (context.Context, context.CancelFunc) {
			if mended {
				m.fetch(l, 1, 1)
			}
			return context.WithTimeout(t.Context(), 0)
		})
		fs.Flip(file, int64(entryIn(fs.Contents()[file], r)+31))
		fs.Flip(pagesFile, int64(strings.Index(fs.Contents()[pagesFile], m.newest[41].Name)))
		func() {
			defer func() {
				if stopped := recover(); (stopped == nil) != mended {
					t.Errorf("mended: %v, and stopped by %v", mended, stopped)
				}
			}()
			if l.Newest(r.Slot().Name).Digest != r.Digest() {
				t.Error("a wrong leaf")
			}
		}()
		l = m.open(fs)
		m.Must(ledgertest.Copy(l, m.peer, m.peer.Checkpoint()))
		m.wantAll(l)
	}
}

// Each rebuild reads the whole ledger, so one for each damaged page would keep a large server away for hours.
func TestARebuildFindsAllTheDamagedPagesAtOnce(t *testing.T) {
	m := newImaged(t)
	r, fs := m.newest[0], m.disk.Clone()
	l, most := m.open(fs), 0
	l.AwaitRepairsToRebuild(func() (context.Context, context.CancelFunc) {
		gaps, _ := l.Gaps()
		most = max(most, len(gaps))
		m.fetch(l, gaps[0].First, 1)
		return context.WithTimeout(t.Context(), 0)
	})
	fs.Flip(imageOf(r), int64(entryIn(fs.Contents()[imageOf(r)], r)+31))
	for page := 1; page <= 5; page++ {
		fs.Flip(pagesFile, int64(strings.Index(fs.Contents()[pagesFile], m.newest[40*page+1].Name)))
	}
	if l.Newest(r.Slot().Name).Digest != r.Digest() || most != 5 {
		t.Errorf("a wrong leaf, or only %d of 5 damaged pages were found in one rebuild", most)
	}
}

// A filmed directory keeps a copy of itself as it was before each step, which is what a kill at that moment leaves.
type filmed struct {
	*faultfs.Memory
	mu     sync.Mutex
	frames []*faultfs.Memory
}

func (f *filmed) shoot() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.frames = append(f.frames, f.Clone())
}

func (f *filmed) Open(name string) (disk.File, error) {
	file, err := f.Memory.Open(name)
	return filmedFile{file, f}, err
}

type filmedFile struct {
	disk.File
	dir *filmed
}

func (f *filmed) Rename(from, to string) error { f.shoot(); return f.Memory.Rename(from, to) }
func (f *filmed) Remove(name string) error     { f.shoot(); return f.Memory.Remove(name) }
func (f filmedFile) Append(data []byte) error  { f.dir.shoot(); return f.File.Append(data) }
func (f filmedFile) Truncate(size int64) error { f.dir.shoot(); return f.File.Truncate(size) }
func (f filmedFile) Sync() error               { f.dir.shoot(); return f.File.Sync() }

func TestImagesSurviveAFailureAKillOrAPowerCutAtEachStep(t *testing.T) {
	m := newImaged(t)
	added, file := m.next(2), imageOf(m.newest[0])
	k := m.Commit(m.peer, added...)
	commit := func(l *ledger.Ledger, _ *faultfs.Memory) error { return m.TryCommit(l, added...) }
	catchUp := func(l *ledger.Ledger, _ *faultfs.Memory) error { return ledgertest.Copy(l, m.peer, k) }
	for name, c := range map[string]struct {
		from    *faultfs.Memory
		unsaved uint64
		work    func(*ledger.Ledger, *faultfs.Memory) error
	}{
		"a merge":    {m.disk, unsaved, commit},
		"a catch-up": {faultfs.NewMemory(), 405, catchUp},
		"a rebuild": {m.disk, 130, func(l *ledger.Ledger, fs *faultfs.Memory) error {
			fs.Flip(file, int64(entryIn(fs.Contents()[file], m.newest[0])))
			l.Newest(m.newest[0].Slot().Name)
			return commit(l, fs)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			open := func(fs disk.FS) *ledger.Ledger { return sure(ledger.OpenSmall(fs, m.Verifier, c.unsaved)) }
			// A start compares the root of all entries with the checkpoint's, so a few names stand for the rest.
			finishes := func(l *ledger.Ledger) {
				m.Must(errors.Join(l.Damage(), catchUp(l, nil)))
				tend(l)
				wantState(t, m.Registry, l, k, append(m.newest[:3:3], added...))
			}
			film := &filmed{Memory: c.from.Clone()}
			l, before := open(film), film.Steps()
			m.Must(c.work(l, film.Memory))
			tend(l)
			if !slices.ContainsFunc(film.frames, func(fs *faultfs.Memory) bool {
				return slices.ContainsFunc(sure(fs.List()), func(name string) bool { return tree.IsImage(name) && strings.HasSuffix(name, ".new") })
			}) {
				t.Fatal("no image was written")
			}
			for i, frame := range film.frames {
				finishes(open(frame.Clone()))
				for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(uint64(i), 0))} {
					fs := frame.Clone()
					fs.Crash(random)
					finishes(open(fs))
				}
			}
			for step := range film.Steps() - before {
				for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
					fs := c.from.Clone()
					l := open(fs)
					fs.FailStep(step+1, how)
					if c.work(l, fs) == nil {
						finishes(l)
						fs.Crash(nil)
						if open(fs.Clone()).Checkpoint().Number != k.Number {
							t.Fatalf("step %d: a stored checkpoint is lost", step)
						}
					}
					finishes(open(fs.Clone()))
				}
			}
		})
	}
}

// cramped is a directory that says how little room it has.
type cramped struct{ *faultfs.Memory }

func (cramped) Room() int64 { return 1 << 29 }

// This is also how a ledger opens that was written before there were images.
func TestALedgerDoesWithoutImagesThatDoNotFit(t *testing.T) {
	m := newImaged(t)
	m.Must(tree.RemoveImages(m.disk))
	before, full := m.disk.Contents(), m.disk.Clone()
	full.SetCapacity(full.Used() + 10)
	for fs, memory := range map[disk.FS]*faultfs.Memory{full: full, cramped{m.disk}: m.disk} {
		l := m.open(fs)
		tend(l)
		m.wantAll(l)
		if !maps.Equal(before, memory.Contents()) {
			t.Error("the disk has changed")
		}
	}
	l := m.open(full)
	full.SetCapacity(0)
	m.grow(l, 20)
	tend(l)
	if m.open(full).PagesSkipped() == 0 {
		t.Error("no images were written once there was room")
	}
}

// A rescue opens strangers' copies in this way. Images are written side by side, which such a view does not allow.
func TestNoImageIsWrittenToAScratchView(t *testing.T) {
	m := newImaged(t)
	file := imageOf(m.newest[0])
	m.disk.Put(file, forged(m.disk.Contents()[file], m.newest[0], func(e []byte) { e[32]++ }))
	view := sure(disk.Scratch(m.disk))
	m.wantAll(m.open(view))
	if slices.ContainsFunc(sure(view.List()), tree.IsImage) {
		t.Error("the view has images")
	}
}

// watched counts what is read from the pages, and can hold up the writing of an image.
type watched struct {
	*faultfs.Memory
	pageBytes atomic.Int64
	renaming  func()
}

type watchedPages struct {
	disk.File
	bytes *atomic.Int64
}

func (w *watched) Open(name string) (disk.File, error) {
	file, err := w.Memory.Open(name)
	if name == pagesFile {
		file = watchedPages{file, &w.pageBytes}
	}
	return file, err
}

func (w *watched) Rename(from, to string) error {
	if tree.IsImage(to) && w.renaming != nil {
		w.renaming()
	}
	return w.Memory.Rename(from, to)
}

func (p watchedPages) ReadAt(buf []byte, at int64) (int, error) {
	p.bytes.Add(int64(len(buf)))
	return p.File.ReadAt(buf, at)
}

func TestCheckpointsAndLookupsGoOnWhileAnImageIsWritten(t *testing.T) {
	m := newImaged(t)
	fs, interruptions := &watched{Memory: m.disk}, 0
	l := m.open(fs)
	fs.renaming = func() {
		interruptions++
		if interruptions <= 5 {
			wantState(t, m.Registry, l, m.grow(l, 30), m.newest)
		}
	}
	m.grow(l, 30)
	tend(l)
	if interruptions < 5 {
		t.Fatalf("%d images were written", interruptions)
	}
	wantState(t, m.Registry, l, l.Checkpoint(), m.newest)
}

func TestImagesDoNotRaceWithReadersWritersOrRot(t *testing.T) {
	m := newImaged(t)
	l, uses, file := m.open(m.disk), m.uses(), imageOf(m.newest[0])
	var done atomic.Bool
	var others sync.WaitGroup
	for _, use := range []func(*ledger.Ledger) bool{uses["Newest"], uses["Prove"], func(l *ledger.Ledger) bool { l.Tend(); return true }} {
		others.Go(func() {
			for !done.Load() {
				if !use(l) {
					t.Error("a wrong answer")
				}
			}
		})
	}
	for range 8 {
		m.grow(l, 40)
		m.disk.Flip(file, 40)
	}
	done.Store(true)
	others.Wait()
	wantState(t, m.Registry, l, l.Checkpoint(), m.newest)
}

func TestACatchUpIsIndexedAsItComesAndThroughAPowerCut(t *testing.T) {
	m := newImaged(t)
	fs, k := &watched{Memory: faultfs.NewMemory()}, m.peer.Checkpoint()
	l := m.open(fs)
	for page := range k.Pages {
		m.fetch(l, page, 1)
		tend(l)
		if page == 7 {
			m.Must(sure(fs.Open(pagesFile)).Sync())
			fs.Crash(nil)
			l = m.open(fs)
			fs.pageBytes.Store(0)
		}
		wantState(t, m.Registry, l, &cert.CertifiedCheckpoint{}, nil)
	}
	resumed := fs.pageBytes.Swap(0)
	m.Must(l.Advance(k))
	if left, all := fs.pageBytes.Load(), int64(len(fs.Contents()[pagesFile])); left > 0 || resumed > all*2/3 {
		t.Errorf("of %d bytes, %d were read after the restart, and %d more at the end", all, resumed, left)
	}
	m.wantAll(l)
}

func TestOldVersionsAreQuickToFindAfterAStartFromImages(t *testing.T) {
	m := newImaged(t)
	l, versions := m.open(m.disk), m.newest[:1:1]
	for len(versions) < 600 {
		versions = append(versions, m.Next(versions[len(versions)-1]))
	}
	for some := range slices.Chunk(versions[1:], 300) {
		m.Commit(l, some...)
		tend(l)
	}
	l = m.open(m.disk)
	for _, r := range []*record.Record{versions[250], versions[506]} {
		if reads := l.HistoryReads(r.Slot(), 1); l.PagesSkipped() != l.Checkpoint().Pages || reads != 6 || sure(l.History(r.Slot(), 1))[0].Digest() != r.Digest() {
			t.Errorf("version %d takes %d reads", r.Version, reads)
		}
	}
}

// The name has more milestones than are read together.
func TestMilestonesAreReadFromTheImageAndChecked(t *testing.T) {
	m := newImaged(t)
	l, versions := m.open(m.disk), m.newest[:1:1]
	for len(versions) < 70*256 {
		versions = append(versions, sure(versions[len(versions)-1].Next().With([]record.OwnerSignature{{}})))
	}
	for some := range slices.Chunk(versions[1:], 6000) {
		m.Commit(l, some...)
		tend(l)
	}
	l = m.open(m.disk)
	for _, rotten := range []bool{false, true} {
		if name := imageOf(versions[0]); rotten {
			m.disk.Flip(name, int64(len(m.disk.Contents()[name])-200))
		}
		for version := 250; version < len(versions); version += 256 {
			slot := versions[version].Slot()
			if sure(l.History(slot, 1))[0].Digest() != versions[version].Digest() || l.HistoryReads(slot, 1) != 6 {
				t.Fatalf("version %d takes %d reads", slot.Version, l.HistoryReads(slot, 1))
			}
		}
	}
}

func TestAnImportLeavesImagesUnlessItIsAbandoned(t *testing.T) {
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	g.Import(faultfs.NewMemory(), 3000)
	records := g.Unsigned(0, 3000, 130)
	im := ledger.NewSmallImport(fs, unsaved)
	if err := im.Add(append(records, records[0])...); !errors.Is(err, record.ErrWrongParent) || im.Abandon() != nil || fs.Used() > 0 {
		t.Fatalf("a name twice gave %v, and left %d bytes", err, fs.Used())
	}
	im = ledger.NewSmallImport(fs, unsaved)
	g.Must(im.Add(records...))
	sure(im.Finish())
	l := sure(ledger.OpenSmall(fs, g.Verifier, unsaved))
	wantState(t, g, l, l.Checkpoint(), records)
	if l.PagesSkipped() == 0 {
		t.Error("the start read every page")
	}
}
