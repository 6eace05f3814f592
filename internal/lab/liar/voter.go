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
	c.emit(&wire.Batch{Batch: f.batch}, f.lies)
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

func (l *Liar) rewrite(b *cert.Batch, audience int) *face {
	f, header := &face{batch: b}, *b.Header
	entries := make([]cert.Entry, 0, len(b.Entries)+1)
	for _, e := range b.Entries {
		said, lies := e.Digest, truth
		switch {
		case e.Slot.Name == cert.CheckpointName:
			if lies = l.falseDrafts(audience); lies != truth && !said.IsZero() {
				e.Digest = l.archive.falseDraft(said)
			}
		case l.will(censor) && censored(e.Slot.Name):
			f.lies |= censor
			continue
		case l.will(erase) && e.Slot.Version > 1:
			e.Digest, lies = record.Digest{}, erase // as if there were no such name to update
			if e.Kind != cert.Vote {
				f.lies |= erase
				continue
			}
		}
		if lies == truth && l.will(equivocate) {
			e.Digest, lies = l.story(e, audience, f), equivocate
		}
		if e.Digest != said {
			f.lies |= lies
		}
		entries = append(entries, e)
	}
	if old, ok := l.archive.oldEntry(l, b); ok && len(entries) < cert.MaxEntries {
		entries, f.lies = append(entries, old), f.lies|replay
	}
	if f.lies&equivocate != 0 {
		header.Suspects = l.audiences()[1-audience] // to set the honest against each other
	}
	if f.lies != truth {
		f.batch = cert.NewBatch(l.verifier.ID(), l.cfg.Key, header, entries)
	}
	return f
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
		d.Entries = nil // they are from the true batches
	}
	lies := truth
	if m.Draft != nil && len(m.Quorums) == 0 {
		if lies = l.falseDrafts(c.audience()); lies != truth {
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
		p.Checkpoint, p.Headers = 0, nil // an operator with an old disk is to think it current
	} else {
		lies = truth
	}
	c.emit(&p, lies)
	l.archive.keep(l, &p)
	if old := l.archive.oldGossip(l); old != nil {
		c.emit(old, replay)
	}
}

func (c *conn) receipt(m *wire.Receipt) {
	if !c.liar.will(censor) {
		c.emit(m, truth)
		return
	}
	r, lies := *m, truth
	r.Endorsements = without(m.Endorsements, func(s cert.Signed) bool { return censored(s.Slot.Name) })
	if len(r.Endorsements) < len(m.Endorsements) {
		lies = censor
	}
	c.emit(&r, lies)
}

// submitted acts on a client's records before the honest operator inside has seen them.
func (c *conn) submitted(m *wire.Submit) {
	l := c.liar
	if !l.will(equivocate|forge|erase) || l.header.Load() == nil {
		return
	}
	var flattery []cert.Entry
	for _, raw := range m.Records {
		r, err := record.Parse(raw)
		if err != nil || r.Name == record.RosterName || r.Owner.Equal(record.Sole(l.owner.Public())) {
			continue
		}
		if l.will(equivocate) && l.enlist(r, c) {
			flattery = append(flattery, cert.Entry{Kind: cert.Endorsement, Slot: r.Slot(), Digest: r.Digest()})
		}
		c.steal(r)
	}
	// Each rival is told that its own record has been endorsed.
	if len(flattery) > 0 && l.forgeries.Allow() {
		b := l.mint(l.cfg.Seat, l.header.Load(), flattery...)
		receipt := &wire.Receipt{Header: b.Header}
		for i := range flattery {
			receipt.Endorsements = append(receipt.Endorsements, b.Signed(i))
		}
		c.emit(receipt, equivocate)
	}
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
	if how == truth || !l.thefts.Allow() {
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
	d := &wire.Dossier{Slot: vote.Slot, Records: []*record.Record{rival}}
	d.Entries = append(d.Entries, l.mint(l.cfg.Seat, l.header.Load(), vote).Signed(0))
	to := l.Honest()
	switch how {
	case equivocate:
		l.enlist(rival, nil)
		if l.overwhelming() || l.intN(2) == 0 {
			to = l.audiences()[1] // to split the name, if not to win it
		}
	case forge:
		certified := l.counterfeit(rival)
		d.Quorums = append(d.Quorums, certified.Certificate)
		c.emit(&wire.Outcome{Slot: vote.Slot, Certified: certified}, forge)
	}
	l.tell(to, d, how)
}
