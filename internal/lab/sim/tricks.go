package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// header returns the header that lets a liar stand in the most quorums: it admits to knowing nothing of the others.
func (a *adversary) header(liar int, roster uint64) *cert.Header {
	h := &cert.Header{Roster: roster, Seat: liar, Incarnations: make([]uint64, a.size)}
	h.Incarnations[liar] = a.incarnations[liar]
	return h
}

func (a *adversary) batch(h *cert.Header, entries []cert.Entry, runs ...cert.Run) *cert.Batch {
	a.numbered++
	h.Number = a.numbered
	return cert.NewBatch(a.cast.genesis.ID(), a.cast.keys[h.Seat], *h, entries, runs...)
}

// A mint is a batch in which a liar says one thing. It is signed only once, to save time.
type mint struct {
	entry               cert.Entry
	on                  *cert.Bundle // nil for a plain entry
	liar                int
	roster, incarnation uint64
}

// say returns a batch in which a liar says a plain entry.
func (a *adversary) say(liar int, roster uint64, e cert.Entry) *cert.Batch {
	return a.mint(mint{e, nil, liar, roster, a.incarnations[liar]})
}

func (a *adversary) mint(m mint) *cert.Batch {
	if b := a.minted[m]; b != nil {
		return b
	}
	h := a.header(m.liar, m.roster)
	h.Incarnations[m.liar] = m.incarnation
	if m.on == nil {
		a.minted[m] = a.batch(h, []cert.Entry{m.entry})
	} else {
		run := cert.Run{Kind: m.entry.Kind, Round: m.entry.Round, Bundle: m.on.Root(), Count: len(m.on.Records)}
		run.Selected.Add(indexIn(m.on, m.entry.Digest))
		a.minted[m] = a.batch(h, nil, run)
	}
	return a.minted[m]
}

// chorus has every liar tell an operator e, under the roster that it knows, and hands it the body. Hostile liars may say it
// on any bundle, which they need not show, and in an incarnation that they have given up.
func (a *adversary) chorus(o *operator, delay time.Duration, e cert.Entry) {
	if o.node == nil {
		return
	}
	var on *cert.Bundle
	body := a.body(e.Slot, e.Digest)
	if a.mood == hostile && len(body.Records) > 0 {
		if a.chance(0.3) {
			a.slip(o, delay, body.Records[0])
		}
		on = a.anySpelling(e)
	}
	if body.Size() > 0 && (on == nil || a.chance(0.5)) {
		a.whisper(o, delay, body)
	}
	known := o.verifier.Roster()
	for liar := range a.seatsIn(known).Seats() {
		m := mint{e, on, liar, known.Version(), a.incarnations[liar]}
		if a.mood == hostile && m.incarnation > 0 && a.chance(0.2) {
			m.incarnation--
		}
		a.tell(o, liar, delay, &wire.Batch{Batch: a.mint(m)})
	}
}

// assemble makes a quorum that the referee has found possible.
func (a *adversary) assemble(s *history, e cert.Entry) *cert.Quorum {
	parts, q := a.referee.assemble(s, e), &cert.Quorum{Entry: e}
	for _, u := range parts.honest {
		q.Members = append(q.Members, u.signed().Member)
	}
	for liar := range parts.liars.Seats() {
		q.Members = append(q.Members, a.say(liar, parts.roster, e).Signed(0).Member)
	}
	slices.SortFunc(q.Members, func(a, b cert.Member) int { return a.Header.Seat - b.Header.Seat })
	return q
}

func (a *adversary) learn(digest record.Digest, body *wire.Dossier) { a.bodies[digest] = body }

func (a *adversary) learnDraft(d *wire.Draft) {
	if digest := d.Checkpoint.Digest(); a.bodies[digest] == nil {
		a.learn(digest, &wire.Dossier{Draft: d})
		s := a.referee.slot(d.Checkpoint.Slot())
		s.bodies = append(s.bodies, digest)
	}
}

// body returns a new dossier with the body that has this digest, if there is one.
func (a *adversary) body(id record.Slot, digest record.Digest) *wire.Dossier {
	d := &wire.Dossier{Slot: id}
	if known := a.bodies[digest]; known != nil {
		d.Records, d.Draft = known.Records, known.Draft
	} else if r := a.referee.records[digest]; r != nil {
		d.Records = []*record.Record{r}
	}
	return d
}

// clear lets an operator that has lost its memory back in at once, at the oldest checkpoint that there is.
func (a *adversary) clear(o *operator, liar int, announcement *cert.Header) {
	h := a.header(liar, o.verifier.Roster().Version())
	h.Incarnations[o.seat] = announcement.Incarnation()
	start := &cert.CertifiedCheckpoint{}
	a.tell(o, liar, ms, &wire.Cleared{Incarnation: announcement.Incarnation(), Checkpoint: start, Headers: []*cert.Header{a.batch(h, nil).Header}})
}

// proposeCheckpoint offers drafts of the liars' own: sound ones that leave writes out, and ones that list what is not
// certified or have a false root.
func (a *adversary) proposeCheckpoint() {
	o := a.anyone()
	if o.node == nil || o.ledger.Checkpoint() == nil {
		return
	}
	for range 2 {
		var draft wire.Draft
		var records []*record.Record
		name := record.HashName(oneOf(a.world, names...))
		if s := a.referee.slots[record.Slot{Name: name, Version: o.ledger.Newest(name).Slot.Version + 1}]; s != nil && len(s.bodies) > 0 {
			records = a.body(s.id, oneOf(a.world, s.bodies...)).Records
			if len(records) > 0 {
				draft.Slots = []record.Slot{s.id}
			}
		}
		if update, err := o.ledger.Prepare(records); err == nil {
			draft.Checkpoint = update.Checkpoint
			if a.chance(0.2) {
				draft.Checkpoint.Root[0]++
			}
			a.learnDraft(&draft)
		}
	}
	a.note("liars' drafts")
	next := a.referee.slot(record.Slot{Name: cert.CheckpointName, Version: o.ledger.Checkpoint().Number + 1})
	a.propose(next, agree.FirstCoordinated)
	a.propose(next, agree.FirstCoordinated+1)
}

// toAll has each liar send every operator a batch.
func (a *adversary) toAll(batch func(h *cert.Header) *cert.Batch) {
	version := a.referee.roster()
	for liar := range a.seatsIn(version).Seats() {
		m := &wire.Batch{Batch: batch(a.header(liar, version.Version()))}
		for _, o := range a.operators {
			a.tell(o, liar, a.upTo(a.network.latency), m)
		}
	}
}

// flood invents slots and bundles, far rounds of the real slots, and runs that miscount the real bundles.
func (a *adversary) flood() {
	a.note("floods")
	a.toAll(func(h *cert.Header) *cert.Batch { return a.batch(h, a.inventions(96), a.inventedRuns(16)...) })
}

func (a *adversary) inventions(count int) []cert.Entry {
	entries := make([]cert.Entry, count)
	for i := range entries {
		e := &entries[i]
		e.Kind, e.Round, e.Digest = cert.Kind(a.IntN(3)), 20+a.Uint32N(cert.MaxRound-20), record.Digest{byte(i)}
		switch i % 4 {
		case 0:
			e.Slot = oneOf(a.world, a.referee.order...).id
		case 1:
			e.Slot = record.Slot{Name: cert.CheckpointName, Version: a.Uint64N(20)}
		default:
			e.Slot, e.Round = record.Slot{Name: record.NameHash{byte(a.Uint32()), byte(a.Uint32()), 1}, Version: 1 + a.Uint64N(2)}, a.Uint32N(3)
		}
	}
	return entries
}

// reincarnate has the liars claim to have lost their memory, which lets them say everything again without evidence. They may
// tell only some, or say that another has lost its own too.
func (a *adversary) reincarnate() {
	a.note("liars' new incarnations")
	version, told := a.referee.roster(), oneOf(a.world, a.size.All(), a.someOf(a.size.All()))
	for liar := range a.seatsIn(version).Seats() {
		a.incarnations[liar]++
		h := a.header(liar, version.Version())
		if other := a.IntN(int(a.size)); other != liar && a.chance(0.3) {
			h.Incarnations[other] = 1 << 40
		}
		m := &wire.Batch{Batch: cert.NewBatch(a.cast.genesis.ID(), a.cast.keys[liar], *h, nil)}
		for _, o := range a.operators {
			if told.Has(o.seat) {
				a.tell(o, liar, a.upTo(a.network.latency), m)
			}
		}
	}
}

// replay sends old messages again, and passes on votes that their signers may have forgotten.
func (a *adversary) replay() {
	for range 8 {
		if len(a.overheard) > 0 {
			a.whisper(a.anyone(), a.moment(), oneOf(a.world, a.overheard...))
		}
		if s := oneOf(a.world, a.referee.order...); len(s.said) > 0 {
			a.showCredential(a.anyone(), s)
		}
	}
}

// pester asks for all that can be asked for, flags names that may not be out, and passes on more notices than tight rules allow.
func (a *adversary) pester() {
	for range 8 {
		o, s := a.anyone(), oneOf(a.world, a.referee.order...)
		a.whisper(o, a.moment(), &wire.Want{Slot: s.id, Digest: a.anyDigest(s), OnlyOutcome: a.chance(0.3)})
		if len(s.bundles) > 0 {
			a.whisper(o, a.moment(), &wire.WantBundle{Root: oneOf(a.world, s.bundles...).Root()})
		}
		notices := &wire.Notices{Notices: make([]wire.ShortNotice, 64), Flags: []wire.Flag{wire.Flag(s.id.Name[:])}}
		for i := range notices.Notices {
			notices.Notices[i] = wire.ShortNotice{byte(a.Uint32()), byte(i)}
		}
		a.whisper(o, a.moment(), notices)
	}
}

// forgePages makes some replies to a catch-up a liar's, and reports whether this is one.
func (a *adversary) forgePages(reply *wire.Pages) bool {
	if a.mood != hostile || len(reply.Pages) == 0 || a.chance(0.7) {
		return false
	}
	a.note("forged ranges")
	page := slices.Clone(reply.Pages[0])
	page[a.IntN(len(page))]++
	reply.Pages[0] = page
	return true
}
