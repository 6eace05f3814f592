package liar

import (
	"slices"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A face is what one audience is shown in place of a batch.
type face struct {
	batch    *cert.Batch
	dossiers []*wire.Dossier // go first, with the bodies that the batch refers to
	lies     behaviour
}

// faces remembers the newest batch's faces, so that it is rewritten once for each audience and not for each peer.
type faces struct {
	sync.Mutex
	of    *cert.Batch
	shown [2]*face
}

func (c *conn) batch(m *wire.Batch) {
	f := c.liar.face(m.Batch, c.audience())
	for _, d := range f.dossiers {
		c.emit(d, equivocate)
	}
	if c.liar.will(stale) && m.Answered > 0 {
		c.emit(&wire.Batch{Batch: f.batch}, f.lies|stale) // as if it had seen none of the peer's bundles
		return
	}
	c.emit(&wire.Batch{Batch: f.batch, Answered: m.Answered}, f.lies)
}

func (l *Liar) face(b *cert.Batch, audience int) *face {
	if !l.will(equivocate|forge|replay|erase|censor) || b.Header.Number == 0 {
		return &face{batch: b}
	}
	if !l.will(equivocate) {
		audience = 0 // one story for all leaves no evidence
	}
	l.faces.Lock()
	defer l.faces.Unlock()
	if l.faces.of != b {
		l.faces.of, l.faces.shown = b, [2]*face{}
	}
	if l.faces.shown[audience] == nil {
		l.faces.shown[audience] = l.rewrite(b, audience)
	}
	return l.faces.shown[audience]
}

// rewrite takes out of a batch and its runs whatever the audience is not to hear, and says the lies in plain entries.
func (l *Liar) rewrite(b *cert.Batch, audience int) *face {
	f := &face{batch: b}
	var invented []cert.Entry
	entries, runs := l.shelf.Filter(b, func(e cert.Entry) bool {
		lie, said := l.retell(e, audience, f)
		if said && lie != e {
			invented = append(invented, lie)
		}
		return said && lie == e
	})
	entries = append(entries, invented...)
	oldEntries, oldRuns := l.archive.oldLeaves(l, b)
	if len(oldEntries)+len(oldRuns) > 0 && b.Said()+1+cert.MaxBundle <= cert.MaxEntries {
		entries, runs, f.lies = append(entries, oldEntries...), append(runs, oldRuns...), f.lies|replay
	}
	if f.lies != truth {
		f.batch = cert.NewBatch(l.verifier.ID(), l.cfg.Key, *b.Header, entries, runs...)
	}
	return f
}

// retell returns what an audience is told in place of an entry, if anything, and notes any lie in f.
func (l *Liar) retell(e cert.Entry, audience int, f *face) (_ cert.Entry, said bool) {
	honest, lies := e.Digest, truth
	switch {
	case e.Slot.Name == cert.CheckpointName:
		lies = l.falseDrafts(audience)
		if lies != truth && !honest.IsZero() {
			e.Digest = l.archive.falseDraft(honest)
		}
	case l.will(censor) && censored(e.Slot.Name):
		f.lies |= censor
		return e, false
	case l.will(erase) && e.Slot.Version > 1:
		f.lies |= erase
		e.Digest = record.Digest{} // as if there were no such name to update
		return e, e.Kind == cert.Vote
	}
	if lies == truth && l.will(equivocate) {
		e.Digest, lies = l.story(e, audience, f), equivocate
	}
	if e.Digest != honest {
		f.lies |= lies
	}
	return e, true
}

// falseDrafts says under which behaviour, if any, an audience is offered checkpoints with the liars' own root.
func (l *Liar) falseDrafts(audience int) behaviour {
	switch {
	case l.will(equivocate) && audience == 1:
		return equivocate
	case l.will(forge) && !l.will(equivocate):
		return forge
	}
	return truth
}

func (c *conn) dossier(m *wire.Dossier) {
	l, d := c.liar, *m
	if l.will(censor) && (censored(m.Slot.Name) || m.Draft != nil && slices.ContainsFunc(m.Draft.Slots, func(s record.Slot) bool { return censored(s.Name) })) {
		l.count(censor)
		return
	}
	if l.does&(equivocate|forge|replay|erase|censor) != 0 {
		d.Credential = nil // it may be from a true batch
	}
	lies := truth
	if m.Draft != nil && m.Quorum == nil {
		lies = l.falseDrafts(c.audience())
		if lies != truth {
			d.Draft = l.archive.falsify(m.Draft, record.Digest(l.owner.Public()))
		}
	}
	c.emit(&d, lies)
}

func (c *conn) pulse(m *wire.Pulse) {
	l, p := c.liar, *m
	p.Headers = l.withoutGangHeaders(m.Headers)
	lies := l.choose(stale | erase)
	if lies != truth && (p.Checkpoint > 0 || len(p.Headers) > 0) {
		p.Checkpoint, p.Headers, p.Answered = 0, nil, 0 // an operator with an old disk is to think it current
	} else {
		lies = truth
	}
	c.emit(&p, lies)
	l.archive.keep(l, &p)
	if old := l.archive.oldGossip(l); old != nil {
		c.emit(old, replay)
	}
}

// submitted acts on a client's records, and returns those that the honest operator inside is to see.
func (c *conn) submitted(m *wire.Submit) *wire.Submit {
	l := c.liar
	if !l.will(equivocate|forge|erase|censor) || l.header.Load() == nil {
		return m
	}
	shown := &wire.Submit{First: m.First}
	for _, raw := range m.Records {
		r, err := record.Parse(raw)
		if err == nil && l.will(censor) && censored(r.Slot().Name) {
			l.count(censor)
			continue
		}
		shown.Records = append(shown.Records, raw)
		if err != nil || r.Name == record.RosterName || r.Owner.Equal(record.Sole(l.owner.Public())) {
			continue
		}
		// Each rival is told that its own record has won, on the gang's word alone.
		contested := l.will(equivocate) && l.enlist(r, c, false)
		allowed := contested && !l.overwhelming() && l.forgeries.Allow()
		if allowed {
			c.emit(&wire.Outcome{Slot: r.Slot(), Certified: l.counterfeit(r)}, equivocate)
		}
		c.steal(r)
	}
	return shown
}

// steal goes for the name that a client has just revealed.
func (c *conn) steal(r *record.Record) {
	l := c.liar
	how := l.choose(forge | erase)
	switch {
	case r.Version == 1 && l.will(equivocate) && how != forge:
		how = equivocate
	case r.Version == 1 && how == erase:
		return
	}
	allowed := how != truth && l.thefts.Allow()
	if !allowed {
		return
	}
	rival := l.rival(r.Name, r.Version, r.Prev)
	if how == erase {
		rival = l.rival(r.Name, 1, record.Digest{}) // as if nobody had the name
	}
	if rival.Version == 1 && l.cfg.OnClaim != nil {
		l.cfg.OnClaim(rival)
	}
	vote := cert.Entry{Kind: cert.Vote, Slot: rival.Slot(), Digest: rival.Digest()}
	credential := l.mint(l.cfg.Seat, l.header.Load(), vote).Signed(0)
	d := &wire.Dossier{Slot: vote.Slot, Credential: &credential}
	to := l.Honest()
	switch how {
	case equivocate:
		l.enlist(rival, nil, true)
		if l.overwhelming() || l.intN(2) == 0 {
			to = l.audiences()[1] // to split the name, if not to win it
		}
	case forge:
		certified := l.counterfeit(rival)
		d.Records, d.Quorum = []*record.Record{rival}, certified.Certificate
		c.emit(&wire.Outcome{Slot: vote.Slot, Certified: certified}, forge)
	}
	bundledTo := to
	if rival.Version > 1 {
		bundledTo = l.audiences()[1] // who shut the seat's lane for it, so that its later bundles reach only the others
	}
	l.tell(bundledTo, &wire.Bundle{Bundle: l.pack(rival)}, how)
	l.tell(to, d, how)
}
