package ledger_test

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

func TestUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	m := newMove(t)
	for file, other := range map[string]string{pagesFile: headFile, headFile: pagesFile} {
		for _, start := range []string{string(disk.Format{Kind: file, Version: 99}.Line()), "ark/v2\n\n"} {
			fs := m.disk.Clone()
			fs.Put(file, start+fs.Contents()[file])
			fs.Flip(other, 100) // not even damage to the other file is repaired
			before := fs.Contents()
			_, err := ledger.Open(fs, m.Verifier, 0)
			if !errors.Is(err, disk.ErrUnknownFormat) || ledger.NewImport(fs, 0).Add() == nil || !maps.Equal(fs.Contents(), before) {
				t.Errorf("%s begins with %q: %v", file, start, err)
			}
		}
	}
}

func TestALedgerOfProtocol1IsRefusedAndLeftAlone(t *testing.T) {
	m := newMove(t)
	for _, files := range [][]string{{pagesFile, headFile}, {pagesFile}, {headFile}} {
		fs := faultfs.NewMemory()
		for _, file := range files {
			line := string(disk.Format{Kind: file, Version: 1}.Line())
			fs.Put(file, line+m.disk.Contents()[file][len(line):])
		}
		before := fs.Contents()
		_, err := ledger.Open(fs, m.Verifier, 0)
		if !errors.Is(err, disk.ErrUnknownFormat) || !maps.Equal(fs.Contents(), before) {
			t.Errorf("%v: %v", files, err)
		}
	}
}

// An idle registry certifies a checkpoint each second, for years.
func TestIdleCheckpointsTakeNoRoom(t *testing.T) {
	g, own, mirrored := ledgertest.New(t, 1), faultfs.NewMemory(), faultfs.NewMemory()
	l, mirror, records := g.Open(own), g.Open(mirrored), g.Claims(0, 3, 10)
	first := g.Commit(l, records...)
	g.Must(ledgertest.Copy(mirror, l, first))
	before := own.Contents()
	for range 100 { // The checkpoint's number takes one byte throughout.
		g.Must(mirror.Advance(g.Commit(l)))
	}
	for _, fs := range []*faultfs.Memory{own, mirrored} {
		after := fs.Contents()
		if len(after) != len(before) || after[pagesFile] != before[pagesFile] || len(after[headFile]) != len(before[headFile]) {
			t.Errorf("%d files, with %d bytes of pages and a head of %d", len(after), len(after[pagesFile]), len(after[headFile]))
		}
		wantState(t, g, g.Open(fs.Clone()), l.Checkpoint(), records)
	}
}

// aside returns the contents of the files that have been set aside.
func aside(fs *faultfs.Memory) (files []string) {
	for name, contents := range fs.Contents() {
		if strings.HasPrefix(name, "damaged-") {
			files = append(files, contents)
		}
	}
	return files
}

func TestRepairSetsEveryDamagedByteAside(t *testing.T) {
	g, good := ledgertest.New(t, 1), faultfs.NewMemory()
	peer := g.Open(good)
	g.Commit(peer, g.Claims(0, 1, 5)...)
	k := g.Commit(peer, g.Claims(1, 2, 5)...)
	for file, contents := range good.Contents() {
		for at := range len(contents) {
			fs := good.Clone()
			fs.Flip(file, int64(at))
			damaged := fs.Contents()[file]
			g.Must(ledgertest.Copy(g.Open(fs), peer, k))
			kept, from := aside(fs), 0
			if len(kept) == 1 {
				from = strings.Index(damaged, kept[0])
			}
			if len(kept) != 1 || from < 0 || at < from || at >= from+len(kept[0]) || fs.Contents()[file] != contents {
				t.Fatalf("%s, byte %d: %d files are set aside", file, at, len(kept))
			}
		}
	}
}

func TestPageThatACrashCutShortIsNotDamage(t *testing.T) {
	g := ledgertest.New(t, 1)
	fs := faultfs.NewMemory()
	l := g.Open(fs)
	for i := range 2 { // The first page comes with the file's first line.
		before := fs.Clone()
		g.Commit(l, g.Claims(i, i+1, 5)...)
		pages := fs.Contents()[pagesFile]
		for size := len(before.Contents()[pagesFile]); size < len(pages); size++ {
			crashed := before.Clone()
			crashed.Put(pagesFile, pages[:size])
			if damage := g.Open(crashed).Damage(); damage != nil || !maps.Equal(crashed.Contents(), before.Contents()) {
				t.Fatalf("cut at byte %d: %d files are set aside, %v", size, len(aside(crashed)), damage)
			}
		}
	}
}

// This test builds the log as docs/protocol.md describes it, knowing nothing of the file that holds it.
func TestAgreedPagesOweNothingToTheFile(t *testing.T) {
	g := ledgertest.New(t, 1)
	l, records := g.Open(faultfs.NewMemory()), ledgertest.Sorted(g.Claims(0, 3, 10))
	var want []byte
	places := map[record.NameHash]uint64{}
	for range 4 {
		g.Commit(l, records...)
		for i, r := range records {
			offset := len(want)
			want = binary.AppendUvarint(want, places[r.Slot().Name])
			want = binary.AppendUvarint(want, uint64(len(r.Bytes())))
			want = append(want, r.Bytes()...)
			places[r.Slot().Name] = uint64(offset<<17 + len(want) - offset)
			records[i] = g.Next(r)
		}
	}
	if pages := l.Pages(&wire.GetPages{Count: 4, Size: 4}).Pages; !slices.Equal(slices.Concat(pages...), want) {
		t.Fatal("the pages differ")
	}
}
