package tree

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A Draft is a new image of one part, which merges the old image with the entries that wait in memory. The caller must
// Write it, have the tree Adopt it, and then Close it.
type Draft struct {
	config Config
	part   int
	trailer
	old               *image
	later, milestones []Entry
	unsaved, versions uint64

	spare *image // the new image until it is adopted, and then the old one
	err   error
}

// Draft begins a new image for the part that needs one most, by copying the entries that wait in memory. The tree must
// hold exactly the entries before the mark now.
func (t *Tree) Draft(now Mark) *Draft { return t.draft(t.byTurn()[0], now) }

func (t *Tree) draft(number int, now Mark) *Draft {
	p := &t.parts[number]
	d := &Draft{config: t.config, part: number, trailer: trailer{Mark: now}, old: p.image, unsaved: p.unsaved, versions: t.versions}
	d.later, d.milestones = p.later(make([]Entry, 0, p.leaves.len), p.root), slices.Collect(maps.Values(p.milestones))
	return d
}

// later appends to buf, in order, the entries of a subtree that are in memory and not yet in the image.
func (p *part) later(buf []Entry, r ref) []Entry {
	if r > 0 {
		return p.later(p.later(buf, p.fork(r)[0]), p.fork(r)[1])
	}
	for ; r != 0; r = p.leaf(r).next {
		buf = append(buf, p.leaf(r).entry())
	}
	return buf
}

// Fits reports whether a part still has the image that a draft of this tree builds on. If not, the draft must not be written.
func (t *Tree) Fits(d *Draft) bool { return t.parts[d.part].image == d.old }

// Write replaces the part's file, all or nothing. Meanwhile the tree may be read, and changes may be applied to it.
func (d *Draft) Write() {
	d.err = d.old.check()
	if d.err != nil {
		return
	}
	names := d.old.len() + len(d.later)
	if disk.Room(d.config.FS)-int64(names)*entrySize < d.config.Reserve {
		d.err = errors.New("the disk is nearly full")
		return
	}
	if d.old != nil {
		if d.milestones, d.err = d.old.milestones(d.milestones, 0, len(d.old.shelves)); d.err != nil {
			return
		}
	}
	slices.SortFunc(d.milestones, bySlot)
	x := newIndex(names)
	if d.err = disk.Replace(d.config.FS, imageName(d.part), func(w io.Writer) error { return d.encode(w, &x) }); d.err != nil {
		return
	}
	d.spare, d.err = openImage(d.config.FS, d.part)
	if d.err == nil {
		x.finish()
		d.spare.trailer, d.spare.index = d.trailer, x
	}
}

// encode writes the image's file. It computes the index's checksums from the bytes in memory, so if the disk stores
// other bytes, the first read of them fails.
func (d *Draft) encode(file io.Writer, x *index) error {
	sum, with := crc32.New(castagnoli), readers.Get().(*reader)
	defer readers.Put(with)
	var err error
	write := func(data []byte) {
		sum.Write(data)
		if err == nil {
			_, err = file.Write(data)
		}
	}
	out := append(make([]byte, 0, min(d.old.len()+len(d.later)+2, 2*chunkBlocks*blockEntries)*entrySize), imageLine...)
	indexed := len(out) // how much of out the index has, or does not need
	add := func(e *packed) {
		d.Names++
		out = append(out, e[:]...)
		if len(out)-indexed == chunkBlocks*blockSize {
			x.add(out[indexed:])
			write(out)
			out, indexed = out[:0], 0
		}
	}
	var next packed
	later := d.later
	for first := 0; first*blockEntries < d.old.len() && err == nil; first += chunkBlocks {
		entries, err := d.old.read(with, first, first+chunkBlocks)
		if err != nil {
			return err
		}
		for raw := range slices.Chunk(entries, entrySize) {
			old, order := (*packed)(raw), 1
			for ; len(later) > 0 && order != 0; later = later[1:] {
				order = compare(&later[0].Slot.Name, old.name())
				if order > 0 {
					break
				}
				next.set(&later[0])
				add(&next)
			}
			if order != 0 {
				add(old)
			}
		}
	}
	for i := range later {
		next.set(&later[i])
		add(&next)
	}
	x.add(out[indexed:])
	for some := range slices.Chunk(d.milestones, shelfEntries) {
		write(out)
		out = out[:0]
		for i := range some {
			next.set(&some[i])
			out = append(out, next[:]...)
		}
		x.shelves = append(x.shelves, newShelf(out))
	}
	d.Milestones = uint32(len(d.milestones))
	out, _ = binary.Append(out, binary.LittleEndian, d.trailer)
	write(binary.BigEndian.AppendUint32(out, crc32.Update(sum.Sum32(), castagnoli, out)))
	return err
}

// Adopt makes a written draft the part's image, and drops from memory the entries that it holds. Others may read the
// tree meanwhile, except during one short step, which Adopt runs inside exclusively. If the draft could not be written,
// the entries stay in memory for a later try.
func (t *Tree) Adopt(d *Draft, exclusively func(func())) error {
	if !t.Fits(d) {
		return nil
	}
	if d.err != nil {
		if t.resting <= t.versions {
			t.config.Log.Warn("an image of the tree of names could not be written, so its names stay in memory", "err", d.err)
		}
		t.resting = t.versions + t.allowance()/8 + 1
		if d.old != nil && d.old.damaged.Load() && errors.Is(d.err, ErrDamaged) {
			return d.err
		}
		return nil
	}
	if d.old.isWorn() {
		t.config.Log.Warn("an image of the tree of names was damaged on disk, and has been mended", "file", imageName(d.part))
	}
	p := &t.parts[d.part]
	next := p.from(d.Mark.Place)
	next.image, next.unsaved, next.savedAt = d.spare, p.unsaved-d.unsaved, d.versions
	exclusively(func() { *p = next })
	d.spare = d.old
	return nil
}

// Close closes whichever of the two images the tree does not use. That is slow, as the system then frees the file's
// space.
func (d *Draft) Close() { d.spare.close() }

// from returns a copy of the part that has the same hashes, and keeps in memory only the entries at or after a place.
func (p *part) from(place uint64) part {
	next := part{root: max(p.root, 0), hash: p.hash, names: p.names, hashes: p.hashes, milestones: maps.Clone(p.milestones)}
	next.outline, next.sinceOutline, next.unproven = p.outline, p.sinceOutline, p.unproven
	maps.DeleteFunc(next.milestones, func(_ record.Slot, e Entry) bool { return e.Place < place })
	for i := range p.forks.len {
		f := p.forks.at(i)
		next.forks.grow()
		*next.forks.at(i) = [2]ref{max(f[0], 0), max(f[1], 0)}
	}
	for i := range p.leaves.len {
		if l := p.leaves.at(i); l.place() >= place {
			bucket, _ := next.find(l.name())
			next.insert(bucket, 0, new(l.entry()))
		}
	}
	return next
}
