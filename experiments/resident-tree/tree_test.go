package tree

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/merkle"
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

// change makes the next version of each name.
func (m model) change(names []record.NameHash) (entries []Entry) {
	for _, name := range names {
		e := Entry{cert.Leaf{Slot: record.Slot{Name: name, Version: m[name].Slot.Version + 1}}, uint64(len(m)) + 1}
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
	for _, name := range slices.AppendSeq(others, maps.Keys(m)) {
		siblings, end := tree.Path(nil, name)
		path := cert.Path{Siblings: siblings}
		if end != (Entry{}) {
			path.End = &end.Leaf
		}
		if leaf, err := path.Check(want, name); err != nil || leaf != m[name].Leaf || tree.Get(name) != m[name] {
			t.Fatalf("%x: proved %v (%v), got %v, want %v", name, leaf, err, tree.Get(name), m[name])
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
		var tree Tree
		m, names := model{}, rapid.SliceOfN(crowded, 0, 24)
		t.Repeat(map[string]func(*rapid.T){
			"load": func(t *rapid.T) {
				tree.Load(m.change(names.Draw(t, "names"))...)
				tree.Rehash()
			},
			"apply":        func(t *rapid.T) { tree.Apply(tree.Prepare(m.change(names.Draw(t, "names")))) },
			"only prepare": func(t *rapid.T) { tree.Prepare(maps.Clone(m).change(names.Draw(t, "names"))) },
			"":             func(t *rapid.T) { m.check(t, &tree, names.Draw(t, "others")) },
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
	var tree Tree
	m := model{}
	tree.Load(m.change(slices.Concat(spread(0, 30_000), spread(0, 100)))...)
	tree.Rehash()
	tree.Apply(tree.Prepare(m.change(spread(25_000, 50_000))))
	m.check(t, &tree, spread(50_000, 51_000))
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
		tree.Load(Entry{Leaf: cert.Leaf{Slot: record.Slot{Name: name}}})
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
		if tree.Get(nameOf(i)).Slot.Version != 1 {
			t.Fatalf("name %d is lost", i)
		}
		if tree.MayHave(nameOf(names + i)) {
			mistaken++
		}
	}
	if mistaken > names/20 {
		t.Errorf("%d of %d free names need a walk", mistaken, names)
	}
}
