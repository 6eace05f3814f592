package cert

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// bundle is signed by seat 2, for shard 0.
func (w *world) bundle(records ...*record.Record) *Bundle {
	return NewBundle(w.id(), key(holder(1, 2)), 0, 1, 2, records)
}

// claims returns that many, of distinct names in shard 0.
func (w *world) claims(count int) (records []*record.Record) {
	for i := range count {
		records = append(records, w.claim(nameIn(0, fmt.Sprint("n", i, "x")), "bob"))
	}
	return records
}

// endorsing returns the run that endorses some of a bundle's records in round 0.
func endorsing(b *Bundle, indexes ...int) Run {
	run := Run{Kind: Endorsement, Bundle: b.Root(), Count: len(b.Records)}
	for _, index := range indexes {
		run.Selected.Add(index)
	}
	return run
}

// runner has an operator sign a run, in a batch whose size depends on the seat.
func (w *world) runner(seat int, number uint64, run Run) *Batch {
	header := Header{Roster: 1, Seat: seat, Number: number, Incarnations: make([]uint64, 13)}
	return NewBatch(w.id(), key(holder(1, seat)), header, make([]Entry, seat%2), run)
}

// byRuns has seats 0 to 8 each sign a run, and presents that as the certificate of the record at a place.
func (w *world) byRuns(r *record.Record, run Run, place *Place) *Certified {
	q := &Quorum{Entry: endorsement(r)}
	for seat := range 9 {
		q.Members = append(q.Members, w.runner(seat, 7, run).RunMember(0, place))
	}
	return &Certified{Record: r, Certificate: q}
}

// runVectors are for everyone, since nearly every certificate is made of runs.
func (w *world) runVectors() (vectors vectorList) {
	add := func(name, verdict string, c *Certified) *vector {
		return vectors.add("certified", name, verdict, c.Record.Version, c)
	}
	r, others := w.chain[0], w.claims(MaxBundle-1)
	three, alone := w.bundle(others[0], r, others[1]), w.bundle(r)
	full, nine := w.bundle(append(slices.Clone(others), r)...), w.bundle(append(slices.Clone(others[:8]), r)...)
	edited := func(edit func(members []Member)) *Certified {
		c := w.byRuns(r, endorsing(three, 0, 1), three.Place(1))
		edit(c.Certificate.Members)
		return c
	}
	on := func(seat int, b *Bundle, index int, also ...int) Member {
		return w.runner(seat, 7, endorsing(b, append(also, index)...)).Selected(0, b, index).Member
	}
	moved := func(edit func(*Place)) *Certified { return edited(func(m []Member) { edit(m[0].Place) }) }
	signed := func(edit func(*Run)) *Certified {
		run := endorsing(three, 1)
		edit(&run)
		return w.byRuns(r, run, three.Place(1))
	}

	add("runs on one bundle", ok, edited(func([]Member) {}))
	add("runs on a bundle of one", ok, w.byRuns(r, endorsing(alone, 0), alone.Place(0)))
	add("runs on a bundle of 9", ok, w.byRuns(r, endorsing(nine, 8), nine.Place(8)))
	add("runs on a bundle of 256", ok, w.byRuns(r, endorsing(full, 0, 63, 64, 255), full.Place(255)))
	add("runs with different selections", ok, edited(func(m []Member) { m[3], m[4] = on(3, three, 1), on(4, three, 1, 0, 2) }))
	add("plain entries among the runs", ok, edited(func(m []Member) {
		m[0], m[4] = w.say(1, 0, endorsement(r)).Member, w.say(1, 4, endorsement(r)).Member
	}))
	add("runs on two bundles, in turn", ok, edited(func(m []Member) { m[2], m[4] = on(2, alone, 0), on(4, alone, 0) }))
	// Each of these places differs from the one before it in one part alone.
	add("places that differ only in the path", ok, edited(func(m []Member) { m[8] = on(8, w.bundle(others[2], r, others[1]), 1) }))
	add("places that differ only in the index", ok, edited(func(m []Member) { m[8] = on(8, w.bundle(r, others[0], others[1]), 0) }))
	add("places that differ only in the count", ok, edited(func(m []Member) {
		m[7], m[8] = on(7, w.bundle(others[0], r, others[1], others[2]), 1), on(8, w.bundle(others[0], r, others[1], others[2]), 1)
		run := endorsing(three, 1)
		run.Count = 4 // the last leaf of three stands where the parent of the last two of four would
		m[6] = w.runner(6, 7, run).RunMember(0, &Place{4, 1, three.Place(1).Path})
	}))

	add("a record that the runs do not select", invalid, signed(func(run *Run) { *run = endorsing(three, 0, 2) }))
	add("a record that one run does not select", invalid, edited(func(m []Member) { m[8] = w.runner(8, 7, endorsing(three, 0)).RunMember(0, m[8].Place) }))
	add("a bit added to a selection", invalid, edited(func(m []Member) {
		m[8] = w.runner(8, 7, endorsing(three, 0)).RunMember(0, m[8].Place)
		m[8].Selected.Add(1)
	}))
	add("runs of votes", invalid, signed(func(run *Run) { run.Kind = Vote }))
	add("runs of another round", invalid, signed(func(run *Run) { run.Round = 1 }))
	add("a rival in the winner's place", invalid, w.byRuns(w.claim(claimed, "mallory"), endorsing(three, 1), three.Place(1)))
	add("a neighbour's place", invalid, moved(func(p *Place) { *p = *three.Place(0) }))
	add("a place whose path is too long", invalid, moved(func(p *Place) { p.Path = append(p.Path, record.Digest{}) }))
	add("a place whose path is too short", invalid, w.byRuns(r, Run{Endorsement, 0, alone.Root(), 2, Selection{1}}, &Place{Count: 2}))
	add("a place in a bundle of none", invalid, w.byRuns(r, Run{Kind: Endorsement, Bundle: alone.Root()}, new(Place)))

	one := func(edit func(*Member)) *Certified {
		c := edited(func(m []Member) { edit(&m[0]) })
		c.Certificate.Members = c.Certificate.Members[:1] // to keep the file small
		return c
	}
	add("a selection beyond its bundle", malformed, one(func(m *Member) { m.Selected.Add(3) }))
	add("place 256 of a bundle", malformed, one(func(m *Member) { m.Place.Index = MaxBundle }))
	tooMany := one(func(m *Member) { m.Place.Count = MaxBundle + 1 })
	add("a place in a bundle of 257, with a selection of 32 bytes", malformed, tooMany)
	wider := add("a place in a bundle of 257", malformed, tooMany)
	wider.Bytes = append(wider.Bytes, 0)
	add("a place with a path of 33", malformed, one(func(m *Member) { m.Place.Path = make([]record.Digest, 33) }))

	// The encoder picks each member's form itself, so these spell the last member's by hand. Its selection is one byte.
	respelt := func(name string, c *Certified, cut int, tail ...byte) {
		vec := add(name, malformed, c)
		vec.Bytes = append(vec.Bytes[:len(vec.Bytes)-cut], tail...)
	}
	usual, place := edited(func([]Member) {}), encode(three.Place(1))
	respelt("a member of form 3", usual, 2, 3, 0b11)
	respelt("a place that is spelt again", usual, 2, slices.Concat([]byte{newPlaceForm}, place, []byte{0b11})...)
	respelt("the place before, where there is none", w.certified(r, 1), 1, samePlaceForm)
	return vectors
}

// The names of the vectors that TestForgeriesPassWithoutTheirRule looks for.
const (
	countForgery     = "a forgery: the last of three, as the second of two"
	runTagForgery    = "a forgery: runs, as entries"
	runTagFraming    = "a forgery: two runs, as entries that clash"
	bundleTagForgery = "a forgery: a bundle's leaf, as an entry"
)

// forgeryVectors would each pass, if the protocol lacked the one rule that stops it.
func (w *world) forgeryVectors() (vectors vectorList) {
	// A lying seat bundles two good records and a theft. Nine honest operators endorse the good ones.
	good, theft := w.claims(MaxBundle), w.stolen(w.chain[0])
	b := w.bundle(good[0], good[1], theft)
	both := merkle.Parent(&b.tree[0][0], &b.tree[0][1])
	vectors.add("certified", countForgery, invalid, 0, w.byRuns(theft, endorsing(b, 0, 1), &Place{2, 1, []record.Digest{both}}))

	// A run on a full bundle is laid out just as an entry is: the root for a name, the count for a version, and the selection
	// for a digest. So whoever runs twice on one bundle, as honest operators do, would seem to say two things about one slot.
	full := w.bundle(good...)
	asEntry := func(seat int, number uint64, index int) Signed {
		run := endorsing(full, index)
		raw := encode(&run)
		s := Signed{Member: w.runner(seat, number, run).RunMember(0, nil)}
		s.Selected = Selection{}
		must(0, codec.Decode(raw, &s.Entry))
		return s
	}
	q := &Quorum{Entry: asEntry(0, 7, 0).Entry}
	for seat := range 9 {
		q.Members = append(q.Members, asEntry(seat, 7, 0).Member)
	}
	vectors.add("quorum", runTagForgery, invalid, 0, q)
	vectors.add("evidence", runTagFraming, invalid, 0, &Evidence{asEntry(4, 7, 0), asEntry(4, 8, 1), true})

	// A bundle's leaf reads as an entry if its name starts with a kind and a round, and its version takes three bytes. Only a
	// header whose root is a bundle's could make that count, and no honest operator signs one: this tag is a second fence.
	slot := record.Slot{Name: record.NameHash{byte(Endorsement), 0}, Version: 1 << 14}
	q = new(Quorum)
	must(0, codec.Decode(append(encode(&slot), both[:]...), &q.Entry))
	for seat := range 9 {
		h := &Header{Roster: 1, Seat: seat, Number: 7, Incarnations: make([]uint64, 13), Count: 1, Root: bundleLeaf(slot, both)}
		h.Signature = key(holder(1, seat)).Sign(h.Message(w.id()))
		q.Members = append(q.Members, Member{Header: h})
	}
	vectors.add("quorum", bundleTagForgery, invalid, 0, q)
	return vectors
}

// bundleVectors are for operators, who hear bundles, and runs before they are part of any quorum.
func (w *world) bundleVectors() (vectors vectorList) {
	add := func(name, verdict string, b *Bundle) *vector {
		return vectors.add("bundle", name, verdict, uint64(len(b.Records)), b)
	}
	records := []*record.Record{w.chain[0], w.chain[1], w.claim(unclaimed, "bob")}
	good := w.bundle(records...)
	by := func(signer string, shard int, version uint64, seat int) *Bundle {
		return NewBundle(w.id(), key(signer), shard, version, seat, records)
	}
	add("three records, two of them of one name", ok, good)
	add("a record that its owner did not sign, which is for its slot to judge", ok, w.bundle(w.unsigned()))
	add("no records", invalid, w.bundle())
	add("two records of one slot", invalid, w.bundle(w.chain[0], w.claim(claimed, "mallory")))
	add("a record of another shard", invalid, w.bundle(w.chain[0], w.claim(elsewhere, "bob")))
	add("signed by another key", invalid, by("mallory", 0, 1, 2))
	add("another order", invalid, &Bundle{Roster: 1, Seat: 2, Records: []*record.Record{records[1], records[0], records[2]}, Signature: good.Signature})
	add("under a roster not yet followed", unknownRoster, by(holder(2, 2), 0, 2, 2))
	add("by a key that has since been retired", retired, by(holder(1, 0), 0, 1, 0)).Follow = 1
	add("of shard 64", malformed, by("mallory", 64, 1, 2))
	add("of seat 16", malformed, by("mallory", 0, 1, 16))
	small := must(record.Content{Name: "a.ark", Version: 1, Owner: w.chain[0].Owner}.With(nil))
	add("257 records", malformed, w.bundle(slices.Repeat([]*record.Record{small}, MaxBundle+1)...))

	batch := func(name, verdict string, entries []Entry, runs ...Run) *vector {
		header := Header{Roster: 1, Seat: 2, Number: 1, Incarnations: make([]uint64, 13)}
		b := NewBatch(w.id(), key(holder(1, 2)), header, entries, runs...)
		return vectors.add("batch", name, verdict, uint64(len(entries)+selected(runs)), b)
	}
	all := Run{Count: MaxBundle}
	for index := range MaxBundle {
		all.Selected.Add(index)
	}
	most := slices.Repeat([]Run{all}, MaxEntries/MaxBundle)
	batch("an entry and two runs", ok, []Entry{{}}, endorsing(good, 0, 2), Run{Proposal, MaxRound, good.Root(), 3, Selection{}})
	batch("runs that select 16384 entries", ok, nil, most...)
	batch("runs that select 16384 entries, and a plain one", malformed, []Entry{{}}, most...)
	batch("a run of kind 3", malformed, nil, Run{Kind: Proposal + 1})
	batch("a run of a round above the limit", malformed, nil, Run{Round: MaxRound + 1})
	batch("a run on a bundle of 257", malformed, nil, Run{Count: MaxBundle + 1})
	batch("a run that selects beyond its bundle", malformed, nil, endorsing(good, 3))
	altered := batch("another selection", invalid, nil, endorsing(good, 0))
	altered.Bytes = append(bytes.TrimSuffix(altered.Bytes, []byte{0b001}), 0b011)

	runner := w.runner(2, 1, endorsing(good, 1))
	vectors.add("signed", "an entry that a run selects", ok, 2, new(runner.Selected(0, good, 1)))
	vectors.add("signed", "an entry that the run leaves out", invalid, 0, new(runner.Selected(0, good, 0)))
	return vectors
}

// selected counts bit by bit, so that the value of a vector does not come from the code under test.
func selected(runs []Run) (count int) {
	for _, run := range runs {
		for index := range MaxBundle {
			count += int(run.Selected[index/64] >> (index % 64) & 1)
		}
	}
	return count
}
