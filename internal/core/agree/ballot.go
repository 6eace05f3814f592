package agree

import (
	"slices"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Source is where verified entries came from: a batch's plain entries, one of its runs, or one entry passed on with its path.
type Source struct {
	header *cert.Header
	batch  *cert.Batch
	run    int
	bundle *cert.Bundle // that of the run
	single *cert.Signed

	once   sync.Once
	member *cert.Member // of the run, without a place; made for the first quorum that needs it
}

// FromBatch returns the source of b's plain entries. An entry's index is its place among those.
func FromBatch(b *cert.Batch) *Source { return &Source{header: b.Header, batch: b} }

// FromRun returns the source of the entries that one of b's runs selects. An entry's index is its place in the bundle.
func FromRun(b *cert.Batch, run int, bundle *cert.Bundle) *Source {
	return &Source{header: b.Header, batch: b, run: run, bundle: bundle}
}

func (s *Source) signed(index int) cert.Signed {
	switch {
	case s.single != nil:
		return *s.single
	case s.bundle != nil:
		return s.batch.Selected(s.run, s.bundle, index)
	}
	return s.batch.Signed(index)
}

// runMember shows that the source's run is about the record at a place. All the run's slots share its path in the batch.
func (s *Source) runMember(place *cert.Place) cert.Member {
	s.once.Do(func() { s.member = new(s.batch.RunMember(s.run, nil)) })
	member := *s.member
	member.Place = place
	return member
}

// A tally is the operators that named one digest.
type tally struct {
	digest record.Digest
	seats  roster.Set
}

// A ballot holds the entries of one kind in one round: the first from each operator. Paths are made only on demand.
type ballot struct {
	tallies []tally
	inline  [1]tally // room for the usual case, in which all agree
	heard   roster.Set
	index   [roster.MaxSeats]uint16
	source  [roster.MaxSeats]*Source
}

// Warm reads, and returns a sum of, the memory that hearing a seat's entry of round 0 will need. The slots of a run are seldom
// in the processor's cache. Warmed in one quick pass, they wait for memory together and not one after another.
func (s *Slot) Warm(kind cert.Kind, seat int) (sum int) {
	b := &s.zero.votes
	if kind == cert.Endorsement {
		b = &s.zero.endorsements
	}
	if b.source[seat] != nil || s.zero.voted {
		sum++
	}
	return sum + int(s.current) + len(s.valid) + len(b.tallies) + int(b.heard) + int(b.index[seat])
}

// add counts an entry, and returns the operators that have named its digest.
func (b *ballot) add(digest record.Digest, from *Source, index int) roster.Set {
	seat := from.header.Seat
	if b.heard.Has(seat) {
		b.remove(seat)
	}
	b.heard, b.source[seat], b.index[seat] = b.heard.With(seat), from, uint16(index)
	t := b.find(digest)
	if t == nil {
		if b.tallies == nil {
			b.tallies = b.inline[:0]
		}
		b.tallies = append(b.tallies, tally{digest: digest})
		t = &b.tallies[len(b.tallies)-1]
	}
	t.seats = t.seats.With(seat)
	return t.seats
}

func (b *ballot) remove(seat int) {
	b.heard, b.source[seat] = b.heard.Without(seat), nil
	for i := range b.tallies {
		b.tallies[i].seats = b.tallies[i].seats.Without(seat)
	}
	// Or a liar could add a tally with each new incarnation that it claims.
	b.tallies = slices.DeleteFunc(b.tallies, func(t tally) bool { return t.seats == 0 })
}

func (b *ballot) find(digest record.Digest) *tally {
	for i := range b.tallies {
		if b.tallies[i].digest == digest {
			return &b.tallies[i]
		}
	}
	return nil
}

// of returns what seat named, or zero.
func (b *ballot) of(seat int) record.Digest {
	if i := slices.IndexFunc(b.tallies, func(t tally) bool { return t.seats.Has(seat) }); i >= 0 {
		return b.tallies[i].digest
	}
	return record.Digest{}
}

// naming returns the operators that named a digest.
func (b *ballot) naming(digest record.Digest) roster.Set {
	if t := b.find(digest); t != nil {
		return t.seats
	}
	return 0
}

// most returns how many operators, apart from some, have named the record that most have.
func (b *ballot) most(apart roster.Set) (count int) {
	for i := range b.tallies {
		if t := &b.tallies[i]; !t.digest.IsZero() {
			count = max(count, (t.seats &^ apart).Len())
		}
	}
	return count
}

func (b *ballot) signed(seat int) cert.Signed { return b.source[seat].signed(int(b.index[seat])) }

// quorum returns a quorum among some operators that have said an entry, or nil.
func (b *ballot) quorum(view *View, e *cert.Entry, among roster.Set) *quorum {
	if e.Digest.IsZero() {
		return nil
	}
	var sources [roster.MaxSeats]*Source
	for seat := range among.Seats() {
		sources[seat] = b.source[seat]
	}
	seats := view.assembly.choose(view.Size, among, &sources)
	if seats == 0 {
		return nil
	}
	return &quorum{Entry: *e, seats: seats, index: b.index, source: b.source}
}

// An assembly remembers the last quorum that was picked. The slots of one run mostly have the very same sources.
type assembly struct {
	sources [roster.MaxSeats]*Source
	chosen  roster.Set
}

func (a *assembly) choose(size roster.Size, candidates roster.Set, sources *[roster.MaxSeats]*Source) roster.Set {
	if *sources != a.sources {
		var headers [roster.MaxSeats]*cert.Header
		for seat := range candidates.Seats() {
			headers[seat] = sources[seat].header
		}
		a.sources, a.chosen = *sources, cert.Assemble(size, candidates, &headers)
	}
	return a.chosen
}

// A quorum is a proof or a certificate, which is put into its portable form only if someone needs that.
type quorum struct {
	cert.Entry
	seats    roster.Set
	index    [roster.MaxSeats]uint16
	source   [roster.MaxSeats]*Source
	once     sync.Once
	portable *cert.Quorum
}

// export is safe for concurrent use.
func (q *quorum) export() *cert.Quorum {
	if q == nil {
		return nil
	}
	q.once.Do(q.makePortable)
	return q.portable
}

func (q *quorum) makePortable() {
	if q.portable != nil {
		return // it came whole
	}
	q.portable = &cert.Quorum{Entry: q.Entry, Members: make([]cert.Member, 0, q.seats.Len())}
	var last *Source // most members have run on the same bundle, and so share the record's place in it
	var place *cert.Place
	for seat := range q.seats.Seats() {
		from, index := q.source[seat], int(q.index[seat])
		if from.bundle == nil {
			q.portable.Members = append(q.portable.Members, from.signed(index).Member)
			continue
		}
		if last == nil || last.bundle != from.bundle {
			last, place = from, from.bundle.Place(index)
		}
		q.portable.Members = append(q.portable.Members, from.runMember(place))
	}
}
