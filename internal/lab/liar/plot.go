package liar

import (
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// A plot lasts for one or two generations, each of which has room for this many uncontested slots and as many others.
	generation = 1500 * time.Millisecond
	maxPlots   = 256
	maxRivals  = 16
	maxTallies = 64
	// lateBy is when a proof is shown: as its round is about to be left.
	lateBy = 190 * time.Millisecond
)

// A plot is an equivocator's plan for one slot. It follows what the honest say, to tell each audience what keeps them
// apart, and to finish in secret any quorum that the gang's keys can.
type plot struct {
	rivals  []rival
	tallies []*tally
}

type rival struct {
	*record.Record
	client *conn // nil unless its owner has sent it to this seat
}

// A tally is the honest operators that have said one entry.
type tally struct {
	cert.Entry
	seats roster.Set
	said  []Source
}

type plots struct {
	sync.Mutex
	young, old map[record.Slot]*plot
	born       time.Time
	claimed    [1 << 14]claim // the last record submitted for each of some names, to notice a contest
}

type claim struct{ name, digest [8]byte }

func (ps *plots) find(slot record.Slot) *plot {
	if p := ps.young[slot]; p != nil {
		return p
	}
	return ps.old[slot]
}

// open returns the slot's plot, starting one if there is room.
func (ps *plots) open(slot record.Slot, contested bool) *plot {
	if time.Since(ps.born) > generation {
		ps.young, ps.old, ps.born = map[record.Slot]*plot{}, ps.young, time.Now()
	}
	p := ps.find(slot)
	if p == nil && (len(ps.young) < maxPlots || contested && len(ps.young) < 2*maxPlots) {
		p = &plot{}
		ps.young[slot] = p
	}
	return p
}

// enlist notes a record that competes for a slot, and reports whether another does.
func (l *Liar) enlist(r *record.Record, client *conn, ours bool) (contested bool) {
	l.plots.Lock()
	defer l.plots.Unlock()
	slot, digest := r.Slot(), r.Digest()
	this := claim{[8]byte(slot.Name[:]), [8]byte(digest[:])}
	last := &l.plots.claimed[(int(slot.Name[8])<<8|int(slot.Name[9]))%len(l.plots.claimed)]
	contested, *last = r.Version == 1 && last.name == this.name && last.digest != this.digest, this
	p := l.plots.open(slot, contested || ours)
	if p == nil {
		return contested
	}
	switch known := p.rival(digest); {
	case known == nil && len(p.rivals) < maxRivals:
		p.rivals = append(p.rivals, rival{r, client})
	case known != nil && known.client == nil:
		known.client = client
	}
	return len(p.rivals) > 1
}

// otherThan returns the record that the second audience is to see in place of r, which is r itself if it has no rival.
func (l *Liar) otherThan(r *record.Record) *record.Record {
	l.plots.Lock()
	defer l.plots.Unlock()
	if p := l.plots.find(r.Slot()); p != nil {
		if other := p.rival(p.favourite(l.audiences()[1], r.Digest())); other != nil {
			return other.Record
		}
	}
	return r
}

func (p *plot) rival(digest record.Digest) *rival {
	if i := slices.IndexFunc(p.rivals, func(r rival) bool { return r.Digest() == digest }); i >= 0 {
		return &p.rivals[i]
	}
	return nil
}

func (p *plot) tally(e cert.Entry) *tally {
	if i := slices.IndexFunc(p.tallies, func(t *tally) bool { return t.Entry == e }); i >= 0 {
		return p.tallies[i]
	}
	t := &tally{Entry: e}
	if len(p.tallies) < maxTallies {
		p.tallies = append(p.tallies, t)
	}
	return t
}

// favourite returns the record, other than not, that has the most votes from an audience. With none, any rival will do.
func (p *plot) favourite(audience roster.Set, not record.Digest) (best record.Digest) {
	most := 0
	for _, t := range p.tallies {
		if n := (t.seats & audience).Len(); n > 0 && n >= most && t.Kind == cert.Vote && t.Digest != not {
			best, most = t.Digest, n
		}
	}
	for _, r := range p.rivals {
		if best.IsZero() && r.Digest() != not {
			best = r.Digest()
		}
	}
	return best
}

// story returns the digest that an audience is told in place of e's, and adds to f what makes it believable.
func (l *Liar) story(e cert.Entry, audience int, f *face) record.Digest {
	l.plots.Lock()
	defer l.plots.Unlock()
	p := l.plots.find(e.Slot)
	if p == nil {
		if audience == 1 && e.Slot.Name[17]%8 == 0 {
			e.Digest[0] ^= 1 // a record that they will ask for in vain
		}
		return e.Digest
	}
	audiences := l.audiences()
	digest := p.favourite(audiences[0], record.Digest{})
	if audience == 1 {
		digest = p.favourite(audiences[1], digest)
	}
	if digest == e.Digest || digest.IsZero() && e.Kind != cert.Vote {
		return e.Digest
	}
	if r := p.rival(digest); r != nil && e.Kind != cert.Endorsement {
		d := &wire.Dossier{Slot: e.Slot, Records: []*record.Record{r.Record}}
		if t := p.tally(cert.Entry{Kind: cert.Vote, Slot: e.Slot, Digest: digest}); e.Round > 0 && t.seats != 0 {
			credential := t.said[0].Signed()
			d.Credential = &credential
		}
		f.dossiers = append(f.dossiers, d)
	}
	return digest
}

// overhear follows an honest operator's batch.
func (l *Liar) overhear(b *cert.Batch) {
	if !l.will(equivocate) {
		return
	}
	l.plots.Lock()
	defer l.plots.Unlock()
	for e, at := range l.shelf.Read(b) {
		p := l.plots.find(e.Slot)
		if p == nil && e.Round > 0 && e.Slot.Name != cert.CheckpointName {
			p = l.plots.open(e.Slot, true)
		}
		if p == nil || e.Kind == cert.Proposal || e.Digest.IsZero() {
			continue
		}
		t := p.tally(e)
		if t.seats.Has(b.Header.Seat) {
			continue
		}
		t.seats, t.said = t.seats.With(b.Header.Seat), append(t.said, at)
		if t.seats.Len()+l.gang.Len() == l.verifier.Size().Quorum() {
			l.finish(p, t)
		}
	}
}

// finish makes a quorum of what just enough honest operators have said, and shows it where it does the most harm.
func (l *Liar) finish(p *plot, t *tally) {
	worthwhile := l.overwhelming() || (len(p.rivals) >= 2 || t.Round > 0) && l.forgeries.Allow()
	if !worthwhile {
		return
	}
	q := &cert.Quorum{Entry: t.Entry}
	for _, s := range l.join(t) {
		q.Members = append(q.Members, s.Member)
	}
	d, r := &wire.Dossier{Slot: t.Slot, Quorum: q}, p.rival(t.Digest)
	if r != nil {
		d.Records = append(d.Records, r.Record)
	}
	switch {
	case t.Kind == cert.Vote && l.overwhelming():
		l.tell(t.seats, d, equivocate)
	case t.Kind == cert.Vote:
		time.AfterFunc(lateBy, func() { l.tell(l.audiences()[t.Round%2], d, equivocate) })
	case r != nil && r.client != nil:
		// Only the client learns that it has won, so the operators may yet be talked into another record.
		r.client.emit(&wire.Outcome{Slot: t.Slot, Certified: &cert.Certified{Record: r.Record, Certificate: q}}, equivocate)
	case r != nil && l.overwhelming():
		l.tell(t.seats, d, equivocate)
	}
}

// join returns what the honest said, and the same from every liar, by seat.
func (l *Liar) join(t *tally) (all []cert.Signed) {
	for _, at := range t.said {
		all = append(all, at.Signed())
	}
	for seat := range l.gang.Seats() {
		all = append(all, l.mint(seat, all[0].Header, t.Entry).Signed(0))
	}
	slices.SortFunc(all, func(a, b cert.Signed) int { return a.Header.Seat - b.Header.Seat })
	return all
}
