package ledger_test

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

const crowdedImage, crowdedOutline = "ledger-names-00", "ledger-names-00.outline"

// newCrowded returns a ledger whose names are all in one part, so that its image has an outline and a parity. Some versions have come
// between the image and the outline, and a claim and an update since.
func newCrowded(t *testing.T) *imaged {
	m := &imaged{Registry: ledgertest.New(t, 1), t: t, disk: faultfs.NewMemory()}
	for i := 10_000; len(m.newest) < 441; i++ {
		if record.HashName(ledgertest.Name(i))[0] == 0 {
			m.newest = append(m.newest, m.Unsigned(i, i+1, 5)...)
		}
	}
	slices.SortFunc(m.newest, func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
	l := m.open(m.disk)
	for some := range slices.Chunk(m.newest[:440], 200) {
		m.Commit(l, some...)
		if tend(l); m.early == nil {
			m.early = m.disk.Clone()
		}
	}
	m.newest[300] = m.Next(m.newest[300])
	m.Commit(l, m.newest[300], m.newest[440])
	m.peer = m.Open(m.disk.Clone())
	return m
}

// resealed changes a file that ends in its checksum, and makes that right again.
func resealed(file string, change func(data []byte)) string {
	data := []byte(file[:len(file)-4])
	change(data)
	return string(binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
}

func TestAStartFromAnOutlineIsRightBeforeAndAfterItsEntriesAreHashed(t *testing.T) {
	m := newCrowded(t)
	l := m.open(m.disk)
	if !l.Unproven() || m.peer.Unproven() {
		t.Fatal("a server should start from the outline, and nobody else")
	}
	m.wantAll(l)
	if tend(l); l.Unproven() {
		t.Error("some entries are never hashed")
	}
	m.wantAll(l)
}

func TestNoFalseImageIsBelievedUnderATrueOutline(t *testing.T) {
	m := newCrowded(t)
	for use, right := range m.uses() {
		for _, offset := range []int{25, 31, 32, 64, 72} { // The first takes the name out of the sieve too.
			for _, tended := range []bool{false, true} {
				fs := m.disk.Clone()
				fs.Put(crowdedImage, forged(fs.Contents()[crowdedImage], m.newest[0], func(e []byte) { e[offset]++ }))
				l := m.open(fs)
				if !l.Unproven() {
					t.Fatal("the start has hashed the forged entry")
				}
				if tended {
					tend(l)
				}
				if !right(l) {
					t.Errorf("%s is wrong after byte %d has been forged (tended: %t)", use, offset, tended)
				}
			}
		}
	}
}

func TestAFalseOutlineCostsNoImage(t *testing.T) {
	m := newCrowded(t)
	sound := m.disk.Contents()[crowdedOutline]
	outlines := []string{"", sound[:len(sound)/2], m.early.Contents()[crowdedOutline], resealed(sound, func(data []byte) {
		for i := 100; i < len(data); i++ {
			data[i] = 1 // forks without end
		}
	})}
	for offset := range 200 {
		forgery := resealed(sound, func(data []byte) { data[offset] ^= 1 })
		outlines = append(outlines, forgery, forgery[:len(sound)-4]+sound[len(sound)-4:])
	}
	for i, outline := range outlines {
		fs := m.disk.Clone()
		fs.Put(crowdedOutline, outline)
		l := m.open(fs)
		wantState(t, m.Registry, l, m.peer.Checkpoint(), []*record.Record{m.newest[0], m.newest[300], m.newest[440]})
		if l.PagesSkipped() == 0 {
			t.Fatalf("outline %d: every page was read", i)
		}
	}
}

func TestOutlinesDoNotRaceWithReadersOrWriters(t *testing.T) {
	m := newCrowded(t)
	l, uses := m.open(m.disk), m.uses()
	var all sync.WaitGroup
	all.Go(func() { tend(l) })
	all.Go(func() {
		for l.Confirm() {
		}
	})
	all.Go(func() {
		for range 200 {
			if !uses["Newest"](l) || !uses["Prove"](l) {
				t.Error("a wrong answer")
			}
		}
	})
	for i := 1; i < 400; i += 20 {
		m.newest[i] = m.Next(m.newest[i])
		m.Commit(l, m.newest[i])
	}
	all.Wait()
	before := m.peer.Checkpoint()
	if tend(l); !m.open(m.disk).Unproven() {
		t.Errorf("no outline is of use, %d checkpoints later", l.Checkpoint().Number-before.Number)
	}
	wantState(t, m.Registry, m.open(m.disk), l.Checkpoint(), m.newest)
}

func TestRotInAnImageIsMendedWithoutThePages(t *testing.T) {
	m := newCrowded(t)
	sound := m.disk.Contents()[crowdedImage]
	for _, rotten := range [][]*record.Record{m.newest[:1], m.newest[100:116], m.newest[399:400]} {
		fs := &watched{Memory: m.disk.Clone()}
		l := m.open(fs)
		tend(l)
		for _, r := range rotten {
			fs.Flip(crowdedImage, int64(entryIn(sound, r)+31))
		}
		fs.pageBytes.Store(0)
		for _, r := range m.newest {
			if l.Newest(r.Slot().Name).Digest != r.Digest() {
				t.Fatal("a wrong leaf")
			}
		}
		tend(l)
		if read := fs.pageBytes.Load(); read > 0 || m.open(fs).PagesSkipped() == 0 {
			t.Errorf("%d bytes of pages were read, or the image was not written again", read)
		}
	}
}

func TestAServerThatCanGiveNoSafeAnswerEndsWithAnError(t *testing.T) {
	m := newImaged(t)
	l, r := m.open(m.disk), m.newest[0]
	m.disk.Flip(imageOf(r), int64(entryIn(m.disk.Contents()[imageOf(r)], r)+31))
	m.disk.Flip(pagesFile, int64(strings.Index(m.disk.Contents()[pagesFile], m.newest[41].Name)))
	var serving context.Context
	err := ledger.Guard(t.Context(), func(ctx context.Context) error {
		serving = ctx
		l.Newest(r.Slot().Name)
		return nil
	}, l)
	if !errors.Is(err, ledger.ErrCorrupt) || serving.Err() == nil || l.Close() != nil {
		t.Errorf("the server ended with %v, and its context with %v", err, serving.Err())
	}
}

// counted counts the reads of its pages.
type counted struct {
	disk.FS
	reads int
}

type countedFile struct {
	disk.File
	dir *counted
}

func (c *counted) Open(name string) (disk.File, error) {
	file, err := c.FS.Open(name)
	if name == pagesFile {
		file = countedFile{file, c}
	}
	return file, err
}

func (f countedFile) ReadAt(buf []byte, at int64) (int, error) {
	f.dir.reads++
	return f.File.ReadAt(buf, at)
}

func TestAStartDoesNotReadEachSmallPageByItself(t *testing.T) {
	m := newImaged(t)
	l := m.open(m.disk)
	for range 200 {
		m.grow(l, 1)
	}
	tend(l)
	fs := &counted{FS: m.disk}
	if k := m.open(fs).Checkpoint(); k.Pages != 210 || fs.reads > 70 {
		t.Errorf("%d reads for %d pages", fs.reads, k.Pages)
	}
}
