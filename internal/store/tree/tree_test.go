package tree

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// naiveRoot is the comment on cert.Leaf, word for word.
func naiveRoot(entries []Entry, depth int) record.Digest {
	switch len(entries) {
	case 0:
		return record.Digest{}
	case 1:
		return entries[0].Hash()
	}
	var sides [2][]Entry
	for _, e := range entries {
		side := e.Slot.Name[depth/8] >> (7 - depth%8) & 1
		sides[side] = append(sides[side], e)
	}
	left, right := naiveRoot(sides[0], depth+1), naiveRoot(sides[1], depth+1)
	return merkle.Parent(&left, &right)
}

type model map[record.NameHash]Entry

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func unshared(change func()) { change() }

// now returns the mark after the model's last entry.
func (m model) now() (mark Mark) {
	for _, e := range m {
		mark.Place = max(mark.Place, e.Place)
	}
	mark.Place++
	return mark
}

// change makes the next version of each name.
func (m model) change(names []record.NameHash) (entries []Entry) {
	place := m.now().Place
	for i, name := range names {
		e := Entry{cert.Leaf{Slot: record.Slot{Name: name, Version: m[name].Slot.Version + 1}}, place + uint64(i)}
		e.Digest = e.Hash()
		m[name], entries = e, append(entries, e)
	}
	return entries
}

func (m model) check(t rapid.TB, tree *Tree, others []record.NameHash) {
	want := naiveRoot(slices.Collect(maps.Values(m)), 0)
	if root, names := tree.Root(); root != want || names != uint64(len(m)) {
		t.Fatalf("root %v of %d names, want %v of %d", root, names, want, len(m))
	}
	all := slices.AppendSeq(others, maps.Keys(m))
	entries := make([]Entry, len(all))
	must(0, tree.GetAll(entries, all))
	for i, name := range all {
		if entries[i] != m[name] {
			t.Fatalf("%x: among many, got %v, want %v", name, entries[i], m[name])
		}
		siblings, end, err := tree.Path(name)
		got := must(tree.Get(must(name, err)))
		path := cert.Path{Siblings: siblings}
		if end != (Entry{}) {
			path.End = &end.Leaf
		}
		if leaf, err := path.Check(want, name); err != nil || leaf != m[name].Leaf || got != m[name] {
			t.Fatalf("%x: proved %v (%v), got %v, want %v", name, leaf, err, got, m[name])
		}
	}
}

// crowded names repeat, and share prefixes of up to 255 bits, as if they had been ground to.
var crowded = rapid.Custom(func(t *rapid.T) (name record.NameHash) {
	name[0] = rapid.SampledFrom([]byte{0, 0, 0, 1, 0x08, 0x10, 0x80, 0xff}).Draw(t, "first")
	name[rapid.SampledFrom([]int{0, 0, 0, 1, 1, 1, 2, 2, 3, 31}).Draw(t, "at")] ^= rapid.Byte().Draw(t, "byte")
	return name
})

func TestAgreesWithTheDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := Config{FS: faultfs.NewMemory(), Unsaved: 1, Quick: true}
		tree, m, names := New(config), model{}, rapid.SliceOfN(crowded, 0, 24)
		var log []Entry
		change := func(t *rapid.T) []Entry {
			entries := m.change(names.Draw(t, "names"))
			log = append(log, entries...)
			return entries
		}
		t.Repeat(map[string]func(*rapid.T){
			"load": func(t *rapid.T) {
				tree.Load(change(t)...)
				must(0, tree.Rehash())
			},
			"apply":        func(t *rapid.T) { tree.Apply(must(tree.Prepare(change(t)))) },
			"only prepare": func(t *rapid.T) { must(tree.Prepare(maps.Clone(m).change(names.Draw(t, "names")))) },
			"write an image between changes": func(t *rapid.T) {
				d := tree.draft(int(crowded.Draw(t, "part")[0]), m.now())
				tree.Apply(must(tree.Prepare(change(t))))
				d.Write()
				prepared := must(tree.Prepare(change(t)))
				must(0, cmp.Or(d.err, tree.Adopt(d, unshared)))
				d.Close()
				tree.Apply(prepared)
			},
			"write an outline": func(*rapid.T) {
				if outline := tree.Outline(m.now()); outline != nil {
					outline.Write()
				}
			},
			"confirm": func(t *rapid.T) {
				for range rapid.IntRange(1, pieces).Draw(t, "pieces") {
					must(tree.Confirm())
				}
			},
			"list a branch": func(t *rapid.T) {
				name, depth := crowded.Draw(t, "name"), rapid.SampledFrom([]int{0, 3, 8, 9, 17, 255, 256}).Draw(t, "depth")
				want := slices.SortedFunc(maps.Values(m), bySlot)
				for i := range depth {
					want = slices.DeleteFunc(want, func(e Entry) bool { return bit(&e.Slot.Name, i) != bit(&name, i) })
				}
				if got := must(tree.Under(name, depth, 10)); !slices.Equal(got, want[:min(10, len(want))]) {
					t.Fatalf("got %v, want the first of %v", got, want)
				}
			},
			"open again": func(t *rapid.T) {
				tree, _ = Open(config, func(Mark, int64) bool { return true })
				tree.Load(log...)
				must(0, tree.Rehash())
			},
			"": func(t *rapid.T) { m.check(t, tree, names.Draw(t, "others")) },
		})
	})
}

func spread(first, end int) (names []record.NameHash) {
	for i := first; i < end; i++ {
		names = append(names, sha256.Sum256(binary.AppendUvarint(nil, uint64(i))))
	}
	return names
}

func TestLargeChanges(t *testing.T) {
	for shared, count := range map[int]int{0: 51_000, 3: 6000, 5: 1500} { // by how many bytes at their start are the same
		names := spread(0, count)
		for i := range names {
			clear(names[i][:shared])
		}
		tree, m, n := New(Config{FS: faultfs.NewMemory(), Unsaved: 200}), model{}, len(names)-1000
		tree.Load(m.change(slices.Concat(names[:n*3/5], names[:100]))...)
		must(0, cmp.Or(tree.Save(m.now(), unshared), tree.Rehash()))
		tree.Apply(must(tree.Prepare(m.change(names[n/2 : n]))))
		if !tree.HasImages() {
			t.Fatal("no image was written")
		}
		m.check(t, tree, names[n:])
	}
}

// The roster is the one name whose first version in a ledger is its second.
func TestAnOutlineCountsTheRosterAsANewName(t *testing.T) {
	config, m, names := Config{FS: faultfs.NewMemory(), Unsaved: 1, Quick: true}, model{}, spread(0, 40)
	for i := range names {
		names[i][0] = rosterName[0]
	}
	tree := New(config)
	tree.Queue(m.change(names))
	must(0, cmp.Or(tree.Save(m.now(), unshared), tree.Rehash()))
	tree.Outline(m.now()).Write()
	m[rosterName] = Entry{Leaf: cert.Leaf{Slot: record.Slot{Version: 1}}}
	tree, _ = Open(config, func(Mark, int64) bool { return true })
	tree.Queue(m.change([]record.NameHash{rosterName, rosterName}))
	if must(0, tree.Rehash()); !tree.Unproven() {
		t.Error("the outline was not used")
	}
	m.check(t, tree, nil)
}

// metered counts the bytes that are written to a directory.
type metered struct {
	disk.FS
	bytes atomic.Int64
}

func (m *metered) Rename(from, to string) error {
	m.bytes.Add(must(m.Open(from)).Size())
	return m.FS.Rename(from, to)
}

func TestWritingAndMemoryAreBounded(t *testing.T) {
	const names, batch = 150_000, 250
	for _, onePart := range []bool{false, true} {
		fs := &metered{FS: faultfs.NewMemory()}
		tree := New(Config{FS: fs, Unsaved: 2000})
		for i, name := range spread(0, names) {
			if onePart {
				name[0] = 7
			}
			if tree.Load(Entry{cert.Leaf{Slot: record.Slot{Name: name, Version: 1}}, uint64(i + 1)}); i%batch == 0 {
				must(0, tree.Save(Mark{Place: uint64(i + 2)}, unshared))
			}
		}
		if times, waiting := fs.bytes.Load()/(names*entrySize), names-tree.stored(); times > 17 || !onePart && times > 9 || waiting > names/16+batch {
			t.Errorf("each entry was written %d times, and %d are in memory", times, waiting)
		}
	}
}

func TestMemory(t *testing.T) {
	const names = 1_000_000
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, tree := live(), new(Tree)
	for _, name := range spread(0, names) {
		tree.Load(Entry{Leaf: cert.Leaf{Slot: record.Slot{Name: name, Version: 1}}})
	}
	if each := (live() - before) / names; each > 105 {
		t.Errorf("%d bytes a name", each)
	}
	runtime.KeepAlive(tree)
}

func TestTheSieveHasEveryNameAndFewOthers(t *testing.T) {
	const names = 20_000
	var tree Tree
	nameOf := func(i int) record.NameHash { return record.HashName(strconv.Itoa(i)) }
	for i := range names {
		tree.Load(Entry{Leaf: cert.Leaf{Slot: record.Slot{Name: nameOf(i), Version: 1}}})
	}
	mistaken := 0
	for i := range names {
		if must(tree.Get(nameOf(i))).Slot.Version != 1 {
			t.Fatalf("name %d is lost", i)
		}
		if free := nameOf(names + i); tree.partOf(&free).taken.mayHave(&free) {
			mistaken++
		}
	}
	if mistaken > names/20 {
		t.Errorf("%d of %d free names need a walk", mistaken, names)
	}
}
