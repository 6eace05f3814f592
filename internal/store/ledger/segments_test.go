package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

const tableFiles = "ledger-table-"

// A segmented is a ledger of small pages, whose segments have four. Its images cover all but the last few.
type segmented struct {
	*imaged
	versions []*record.Record
	oneFile  *faultfs.Memory // the same ledger, as an earlier release has stored it
}

func newSegmented(t *testing.T, pages int) *segmented {
	s := &segmented{imaged: &imaged{Registry: ledgertest.New(t, 1), t: t, disk: faultfs.NewMemory()}}
	s.peer = s.Open(faultfs.NewMemory())
	for range pages {
		added := s.next(4)
		s.versions = append(s.versions, added...)
		s.Commit(s.peer, added...)
	}
	s.oneFile = faultfs.NewMemory()
	s.fill(s.oneFile)
	head, err := disk.ReadFile(s.oneFile, headFile)
	s.Must(err)
	_, rest, _ := strings.Cut(string(head), "\n")
	s.oneFile.Put(headFile, string(disk.Format{Kind: headFile, Version: 2}.Line())+rest)

	fetched := faultfs.NewMemory()
	ledger.UseSmallSegments(t, 2)
	s.peer = s.Open(s.oneFile.Clone())
	s.fill(fetched)
	s.disk = fetched
	return s
}

// fill copies the peer's ledger into a directory, with images of all its pages.
func (s *segmented) fill(fs disk.FS) {
	l := sure(ledger.OpenSmall(fs, s.Verifier, 1))
	s.Must(ledgertest.Copy(l, s.peer, s.peer.Checkpoint()))
	tend(l)
}

// wantAll checks every name, every version and every page.
func (s *segmented) wantAll(l *ledger.Ledger) {
	s.t.Helper()
	s.Must(l.Damage())
	s.imaged.wantAll(l)
	for _, r := range s.versions {
		if history := sure(l.History(r.Slot(), 1)); history[0].Digest() != r.Digest() {
			s.t.Fatalf("a false version %d of %s", r.Version, r.Name)
		}
	}
	k := l.Checkpoint()
	for page := range k.Pages {
		_, err := ledger.Verify(&k.Checkpoint, page, l.Pages(&wire.GetPages{First: page, Count: 1, Size: k.Pages}))
		s.Must(err)
	}
}

func (s *segmented) mend(l *ledger.Ledger) {
	for l.Recheck(); l.CheckPages(); {
	}
	(&damageable{Registry: s.Registry}).mend(l, s.peer)
}

func filesOf(fs disk.FS, prefix string) []string {
	return slices.DeleteFunc(sure(fs.List()), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// allPages returns the files of pages, one after another.
func allPages(fs *faultfs.Memory) (all string) {
	contents := fs.Contents()
	for _, name := range filesOf(fs, pagesFile) {
		all += contents[name]
	}
	return all
}

// A bounded directory ends each file of pages at some size, as ext4 does at 16 TiB. It counts what is read from them.
type bounded struct {
	disk.FS
	most int64
	read atomic.Int64
}

type boundedFile struct {
	disk.File
	dir *bounded
}

func (b *bounded) Open(name string) (disk.File, error) {
	file, err := b.FS.Open(name)
	if !strings.HasPrefix(name, pagesFile) {
		return file, err
	}
	return boundedFile{file, b}, err
}

func (f boundedFile) Append(data []byte) error {
	if f.Size()+int64(len(data)) > f.dir.most {
		return syscall.EFBIG
	}
	return f.File.Append(data)
}

func (f boundedFile) ReadAt(buf []byte, at int64) (int, error) {
	f.dir.read.Add(int64(len(buf)))
	return f.File.ReadAt(buf, at)
}

func TestALedgerGrowsFarBeyondTheLargestFile(t *testing.T) {
	s := newSegmented(t, 10)
	full := s.oneFile.Clone()
	limit := int64(len(allPages(full)))
	servers := map[*faultfs.Memory]*ledger.Ledger{}
	for _, fs := range []*faultfs.Memory{full, s.disk} {
		servers[fs] = s.open(&bounded{FS: fs, most: limit})
	}
	for range 150 { // That is more files than are kept open.
		added := s.next(1)
		s.versions = append(s.versions, added...)
		s.Commit(s.peer, added...)
		for _, l := range servers {
			s.Commit(l, added...)
		}
	}
	for fs, l := range servers {
		s.wantAll(l)
		s.wantAll(s.open(fs.Clone()))
		s.Must(ledger.Replay(fs, s.Verifier, l.Checkpoint(), func(_, _ []*record.Record) error { return nil }))
	}
	if allPages(full) != allPages(s.disk) || int64(len(allPages(full))) < 5*limit {
		t.Error("the files of pages, one after another, are not the same long log")
	}
}

func TestAStartReadsNoPageOfASealedSegment(t *testing.T) {
	s := newSegmented(t, 41)
	dir := &bounded{FS: s.disk}
	l := s.open(dir)
	if read, all := dir.read.Load(), len(allPages(s.disk)); read > int64(all/10) {
		t.Errorf("the start has read %d bytes of %d", read, all)
	}
	s.wantAll(l)
}

func TestDamageToTheLastSegmentCostsNoReadingOfTheOthers(t *testing.T) {
	s := newSegmented(t, 82)
	last := slices.Max(filesOf(s.disk, pagesFile))
	for name, harm := range map[string]func(*faultfs.Memory){
		"a length": func(fs *faultfs.Memory) { fs.Flip(last, 2) },
		"a hash":   func(fs *faultfs.Memory) { fs.Flip(last, 34) },
		"a sector": func(fs *faultfs.Memory) { fs.Put(last, string(make([]byte, 512))+fs.Contents()[last][512:]) },
		"the file": func(fs *faultfs.Memory) { s.Must(fs.Remove(last)) },
	} {
		fs := s.disk.Clone()
		harm(fs)
		dir := &bounded{FS: fs, most: 1 << 20}
		l := s.open(dir)
		if read, all := dir.read.Load(), len(allPages(s.disk)); l.Checkpoint() != nil || read > int64(all/3) {
			t.Errorf("%s: the start has read %d bytes of %d (%v)", name, read, all, l.Damage())
		}
		s.mend(l)
		s.imaged.wantAll(l)
	}
}

// atEachStep has work fail, be killed and lose power at each step that it takes on a copy of a directory. It calls
// then with what is left.
func atEachStep(from *faultfs.Memory, work func(disk.FS) error, then func(fs *faultfs.Memory, done bool)) {
	film := &filmed{Memory: from.Clone()}
	if err := work(film); err != nil {
		panic(err)
	}
	for i, frame := range film.frames {
		then(frame.Clone(), false)
		for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(uint64(i), 0))} {
			fs := frame.Clone()
			fs.Crash(random)
			then(fs, false)
		}
	}
	for step := range film.Steps() {
		for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
			fs := from.Clone()
			fs.FailStep(step+1, how)
			done := work(fs) == nil
			then(fs.Clone(), done)
			fs.Crash(nil)
			then(fs, done)
		}
	}
}

func TestSealingSurvivesAFailureAKillOrAPowerCutAtEachStep(t *testing.T) {
	s := newSegmented(t, 3)
	var steps [][]*record.Record
	for range 2 { // The first fills the segment, and the second begins a file.
		added := s.next(1)
		steps, s.versions = append(steps, added), append(s.versions, added...)
		s.Commit(s.peer, added...)
	}
	k := s.peer.Checkpoint()
	for name, finish := range map[string]func(*ledger.Ledger) error{
		"a catch-up": func(l *ledger.Ledger) error { return ledgertest.Copy(l, s.peer, k) },
		"commits": func(l *ledger.Ledger) (err error) {
			for l.Checkpoint().Number < k.Number && err == nil {
				err = s.TryCommit(l, steps[l.Checkpoint().Number-3]...)
			}
			return err
		},
	} {
		atEachStep(s.disk, func(fs disk.FS) error {
			l, err := ledger.OpenToServe(fs, s.Verifier, 0, nil)
			if err != nil {
				return err
			}
			return finish(l)
		}, func(fs *faultfs.Memory, done bool) {
			l := s.open(fs)
			if s.Must(l.Damage()); done && l.Checkpoint().Number != k.Number {
				t.Fatalf("%s: a stored checkpoint is lost", name)
			}
			s.Must(finish(l))
			fs.Crash(nil)
			s.wantAll(s.open(fs))
			if slices.Contains(aside(fs), "") || len(filesOf(fs, pagesFile)) != 2 || len(filesOf(fs, tableFiles)) != 1 {
				t.Fatalf("%s: the files are %v", name, sure(fs.List()))
			}
		})
	}
}

func TestALedgerOfOneFileOpensWithNoCopyHoweverItsFirstStartEnds(t *testing.T) {
	s := newSegmented(t, 13)
	atEachStep(s.oneFile, func(fs disk.FS) error {
		_, err := ledger.OpenToServe(fs, s.Verifier, 0, nil)
		return err
	}, func(fs *faultfs.Memory, _ bool) {
		s.wantAll(s.open(fs))
		if fs.Contents()[pagesFile] != s.oneFile.Contents()[pagesFile] || len(filesOf(fs, tableFiles)) != 3 {
			t.Fatalf("the files are %v", sure(fs.List()))
		}
	})
}

// The first start stores a table with the wrong end, before it finds the damage.
func TestATableThatWasMadeFromADamagedHeaderMisleadsNoLaterStart(t *testing.T) {
	s := newSegmented(t, 13)
	lastOfSegment := s.peer.Pages(&wire.GetPages{First: 3, Count: 1, Size: 13}).Pages[0]
	damaged := s.oneFile.Clone()
	damaged.Flip(pagesFile, int64(strings.Index(allPages(damaged), string(lastOfSegment))-33))
	atEachStep(damaged, func(fs disk.FS) error {
		_, err := ledger.OpenToServe(fs, s.Verifier, 0, nil)
		return err
	}, func(fs *faultfs.Memory, _ bool) {
		l := s.open(fs)
		if s.mend(l); allPages(fs) != allPages(s.oneFile) || len(aside(fs)) != 1 {
			t.Fatalf("more or less than that page is mended: %v", sure(fs.List()))
		}
		s.imaged.wantAll(l)
	})
}

func TestAnEarlierReleaseRefusesALedgerThatMayHaveSeveralFiles(t *testing.T) {
	_, err := disk.Format{Kind: headFile, Version: 2}.Read(newSegmented(t, 5).disk, codec.Func(func(*codec.Codec) {}))
	if !errors.Is(err, disk.ErrUnknownFormat) || !strings.Contains(err.Error(), "version 3") {
		t.Error(err)
	}
}

func TestNoDamageToATableIsBelievedOrNeedsAPeer(t *testing.T) {
	s := newSegmented(t, 9)
	tables, sound := filesOf(s.disk, tableFiles), s.disk.Contents()
	harms := []func(*faultfs.Memory){
		func(fs *faultfs.Memory) { s.Must(fs.Remove(tables[0])) },
		func(fs *faultfs.Memory) { fs.Put(tables[0], "") },
		func(fs *faultfs.Memory) { fs.Put(tables[0], sound[tables[1]]) },
		func(fs *faultfs.Memory) { s.Must(fs.Rename(tables[0], tables[0][:len(tables[0])-8]+"00000000")) },
		func(fs *faultfs.Memory) { s.Must(fs.Rename(tables[0], strings.Replace(tables[0], "0-", "0-1", 1))) },
	}
	for _, table := range tables {
		parts := strings.Split(table, "-")
		parts[4] = strconv.Itoa(sure(strconv.Atoi(parts[4])) - 7) // its end
		harms = append(harms, func(fs *faultfs.Memory) { s.Must(fs.Rename(table, strings.Join(parts, "-"))) })
	}
	for at := 0; at < len(sound[tables[0]]); at += 3 {
		harms = append(harms, func(fs *faultfs.Memory) { fs.Flip(tables[0], int64(at)) })
	}
	for i, harm := range harms {
		fs := s.disk.Clone()
		harm(fs)
		s.wantAll(s.open(fs))
		if !slices.Equal(filesOf(fs, tableFiles), tables) || len(aside(fs)) > 0 {
			t.Fatalf("after harm %d, the files are %v", i, sure(fs.List()))
		}
	}
}

// A page's time is covered by its hash alone, and not by any record's digest.
func TestAForgedTableVouchesForNoForgedPage(t *testing.T) {
	s := newSegmented(t, 9)
	fs, table := s.disk.Clone(), filesOf(s.disk, tableFiles)[0]
	rows := s.peer.Pages(&wire.GetPages{First: 1, Count: 1, Size: 9}).Pages[0]
	forged := bytes.Clone(rows)
	forged[0]++
	trueHash, falseHash := ledger.PageHash(rows), ledger.PageHash(forged)
	forge := strings.NewReplacer(string(rows), string(forged), string(trueHash[:]), string(falseHash[:]))
	for _, name := range []string{pagesFile, table} {
		fs.Put(name, forge.Replace(fs.Contents()[name]))
	}
	l := s.open(fs)
	err := ledger.Guard(t.Context(), func(context.Context) error {
		_, err := l.Page(1)
		return err
	}, l)
	if !errors.Is(err, ledger.ErrCorrupt) {
		t.Fatal("the forged page is read:", err)
	}
	if l = s.open(fs.Clone()); l.Checkpoint() != nil {
		t.Fatal("the next start has a checkpoint")
	}
	s.Must(errors.Join(l.Borrow(t.Context(), excerptsOf(s.peer)), l.Recover()))
	s.imaged.wantAll(l)
}

func TestAnyDamageToASealedSegmentIsFoundAndMended(t *testing.T) {
	s := newSegmented(t, 13)
	files, tables, sound := filesOf(s.disk, pagesFile), filesOf(s.disk, tableFiles), s.disk.Contents()
	for i, file := range files {
		harms := map[string]func(*faultfs.Memory){
			"a length":  func(fs *faultfs.Memory) { fs.Flip(file, 2) },
			"a hash":    func(fs *faultfs.Memory) { fs.Flip(file, 34) },
			"a row":     func(fs *faultfs.Memory) { fs.Flip(file, 200) },
			"cut short": func(fs *faultfs.Memory) { fs.Put(file, sound[file][:len(sound[file])/2]) },
			"emptied":   func(fs *faultfs.Memory) { fs.Put(file, "") },
			"lost":      func(fs *faultfs.Memory) { s.Must(fs.Remove(file)) },
		}
		for name, harm := range harms {
			for _, tableToo := range []bool{false, true} {
				fs := s.disk.Clone()
				if harm(fs); tableToo && i < len(tables) {
					s.Must(fs.Remove(tables[i]))
				}
				s.mend(s.open(fs))
				if allPages(fs) != allPages(s.disk) {
					t.Fatalf("%s, %s, table lost %v: it is not mended", file, name, tableToo)
				}
				s.wantAll(s.open(fs.Clone()))
			}
		}
	}
}

func TestGivingPagesUpSurvivesEachStepAndKeepsThem(t *testing.T) {
	s := newSegmented(t, 13)
	for _, kept := range []uint64{0, 4, 6} {
		atEachStep(s.disk, func(fs disk.FS) error {
			l, err := ledger.OpenToServe(fs, s.Verifier, 0, nil)
			if err != nil {
				return err
			}
			return l.GiveUp(kept)
		}, func(fs *faultfs.Memory, done bool) {
			size := len(allPages(fs)) + len(strings.Join(aside(fs), ""))
			if !strings.HasPrefix(allPages(s.disk), allPages(fs)) || done && size != len(allPages(s.disk)) {
				t.Fatalf("keeping %d pages leaves %v", kept, sure(fs.List()))
			}
			l := s.open(fs)
			s.Must(ledgertest.Copy(l, s.peer, s.peer.Checkpoint()))
			s.imaged.wantAll(l)
		})
	}
}

func TestOtherPagesTakeThePlaceOfSealedOnesThatWereGivenUp(t *testing.T) {
	s := newSegmented(t, 13)
	rival, fs := s.Open(faultfs.NewMemory()), s.disk.Clone()
	var k *cert.CertifiedCheckpoint
	records := s.Unsigned(100, 114, 9)
	for _, r := range records {
		k = s.Commit(rival, r)
	}
	l := s.open(fs)
	s.Must(errors.Join(l.GiveUp(0), ledgertest.Copy(l, rival, k)))
	wantState(t, s.Registry, l, k, records)
	old := s.disk.Contents()
	maps.DeleteFunc(old, func(name, _ string) bool { return !strings.HasPrefix(name, tableFiles) })
	for name, contents := range old { // as from a backup
		fs.Put(name, contents)
	}
	wantState(t, s.Registry, s.open(fs), k, records)
}

func TestReadersDoNotRaceWithSealing(t *testing.T) {
	s := newSegmented(t, 9)
	dir := sure(disk.OpenDir(t.TempDir()))
	defer dir.Close()
	l, old := s.Open(dir), slices.Clone(s.versions)
	s.Must(ledgertest.Copy(l, s.peer, s.peer.Checkpoint()))
	var readers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	for range 2 {
		readers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if _, err := timeOf(l, old[i%len(old)].Slot()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 12 {
		s.grow(l, 1)
	}
	stop()
	readers.Wait()
}

func TestVersionsOnEitherSideOfTheFarOffsetAreRead(t *testing.T) {
	ledger.UseFarPlacesFrom(t, 3000)
	s := newSegmented(t, 20)
	l := s.open(s.disk)
	s.wantAll(l)
	s.Must(ledger.Replay(s.disk, s.Verifier, l.Checkpoint(), func(_, _ []*record.Record) error { return nil }))
	large := s.Unsigned(900, 901, record.MaxData)[0]
	for _, r := range []*record.Record{large, s.Next(large)} {
		if s.Commit(l, r).Checkpoint != s.Commit(s.peer, r).Checkpoint {
			t.Fatal("a ledger that has started from images makes other pages")
		}
		s.versions = append(s.versions, r)
	}
	s.wantAll(l)
}

func TestASalvageFindsThePagesOfEveryFileAndSkipsWhatALiarLeavesBetweenThem(t *testing.T) {
	s := newSegmented(t, 13)
	path := t.TempDir()
	for _, name := range filesOf(s.disk, pagesFile) {
		s.Must(os.WriteFile(filepath.Join(path, name), []byte(s.disk.Contents()[name]), 0o600))
	}
	s.Must(os.Truncate(filepath.Join(path, pagesFile), 1<<40))
	s.Must(os.WriteFile(filepath.Join(path, pagesFile+"-1000000000000000000"), nil, 0o600))
	found := 0
	s.Must(s.Open(faultfs.NewMemory()).Salvage(disk.ReadOnly(path), func(page []*record.Record) { found += len(page) }))
	if found != len(s.versions) {
		t.Errorf("%d versions of %d are found", found, len(s.versions))
	}
}
