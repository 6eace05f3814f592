package cert

import (
	"fmt"
	"slices"

	"github.com/ark-registry/ark/record"
)

// claims returns that many, of distinct names in shard 0.
func (w *world) claims(count int) (records []*record.Record) {
	for i := range count {
		records = append(records, w.claim(nameIn(0, fmt.Sprint("n", i, "x")), "bob"))
	}
	return records
}

// endorsing returns the entry that endorses the first list of winners of block 300.
func endorsing(list Winners) Entry {
	return Entry{Kind: KindWinners, Number: 300, Digest: list.Digest()}
}

// placed has seats 0 to 8 say an entry, and presents that as the certificate of the record at a place.
func (w *world) placed(r *record.Record, entry Entry, place *Place) *Certified {
	q := w.quorum(1, entry)
	q.Place = place
	return &Certified{Record: r, Certificate: q}
}

func listOf(records ...*record.Record) Winners { return NewWinners(records) }

// winnerVectors are of the certificates that the executor makes.
func (w *world) winnerVectors() (vectors vectorList) {
	add := func(name, verdict string, c *Certified) *vector {
		return vectors.add("certified", name, verdict, c.Record.Version, c)
	}
	r, others := w.chain[0], w.claims(MaxWinners-1)
	alone, three := listOf(r), listOf(others[0], r, others[1])
	nine, full := listOf(append(slices.Clone(others[:8]), r)...), listOf(append(slices.Clone(others), r)...)
	in := func(list Winners, index int) *Certified { return w.placed(r, endorsing(list), list.Place(index)) }
	moved := func(edit func(*Place)) *Certified {
		c := in(three, 1)
		edit(c.Certificate.Place)
		return c
	}
	said := func(edit func(*Entry)) *Certified {
		entry := endorsing(three)
		edit(&entry)
		return w.placed(r, entry, three.Place(1))
	}
	lastSaid := func(edit func(*Entry)) *Certified {
		c, entry := in(three, 1), endorsing(three)
		edit(&entry)
		c.Certificate.Members[8] = w.say(1, 8, entry).Member
		return c
	}

	add("the only winner of a list", ok, in(alone, 0))
	add("the second of 3 winners", ok, in(three, 1))
	add("the last of 9 winners", ok, in(nine, 8))
	add("the last of 256 winners", ok, in(full, 255))
	add("a winner in a block's third list", ok, said(func(e *Entry) { e.Round = 2 }))
	versions := listOf(w.chain...)
	add("an update among the winners", ok, w.placed(w.chain[1], endorsing(versions), versions.Place(1)))

	add("a rival in the winner's place", invalid, w.placed(w.claim(claimed, "mallory"), endorsing(three), three.Place(1)))
	add("a place in another list", invalid, w.placed(r, endorsing(listOf(others[0])), alone.Place(0)))
	add("a neighbour's place", invalid, moved(func(p *Place) { *p = *three.Place(0) }))
	add("a place in a list of 4, where there were 3", invalid, moved(func(p *Place) { p.Count = 4 }))
	add("a place whose path is too long", invalid, moved(func(p *Place) { p.Path = append(p.Path, record.Digest{}) }))
	add("one member endorses another block", invalid, lastSaid(func(e *Entry) { e.Number++ }))
	add("one member endorses another list of the block", invalid, lastSaid(func(e *Entry) { e.Round++ }))
	add("one member endorses the record early", invalid, lastSaid(func(e *Entry) { *e = FastPathEntry(r) }))
	add("a list's bare root, for its digest", invalid, said(func(e *Entry) { e.Digest = three.tree.Root() }))
	add("the record's own digest, for a list's", invalid, said(func(e *Entry) { e.Digest = r.Digest() }))

	// No honest operator endorses these lists. Each place leads to the digest that is signed, if its faults are overlooked.
	crooked := func(count int, root record.Digest, index int) *Certified {
		return w.placed(r, Entry{Kind: KindWinners, Digest: winnersDigest(count, root)}, &Place{Count: count, Index: index})
	}
	add("a place whose path is too short", invalid, crooked(2, alone.tree.Root(), 0))
	add("a place beyond the end of its list", invalid, crooked(1, alone.tree.Root(), 1))
	add("a place in a list of none", invalid, crooked(0, alone.tree.Root(), 0))
	add("a place in a list of none, whose root is zero", invalid, crooked(0, record.Digest{}, 0))
	for _, slot := range []record.Slot{{Name: record.HashName(unclaimed), Version: 1}, {Name: r.Slot().Name, Version: 2}} {
		add(fmt.Sprintf("a winner with the right digest, in slot %.8x/%d", slot.Name[:], slot.Version), invalid, crooked(1, winnerLeaf(slot, r.Digest()), 0))
	}

	over := func(name string, edit func(*Place)) {
		c := moved(edit)
		c.Certificate.Members = c.Certificate.Members[:1] // to keep the file small
		add(name, malformed, c)
	}
	over("place 256 of a list", func(p *Place) { p.Index = MaxWinners })
	over("a place in a list of 257", func(p *Place) { p.Count = MaxWinners + 1 })
	over("a place with a path of 33", func(p *Place) { p.Path = make([]record.Digest, 33) })
	return vectors
}

// countForgery is the name of a vector that TestForgeriesPassWithoutTheirRule looks for.
const countForgery = "a forgery: the last of three winners, as the second of two"

// forgeryVectors would each pass, if the protocol lacked the one rule that stops it.
func (w *world) forgeryVectors() (vectors vectorList) {
	r := w.chain[0]
	list := listOf(append(w.claims(2), r)...)
	vectors.add("certified", countForgery, invalid, 0, w.placed(r, endorsing(list), &Place{Count: 2, Index: 1, Path: list.Place(2).Path}))
	return vectors
}
