package sim

import (
	"slices"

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

func (a *adversary) batch(h *cert.Header, entries []cert.Entry) *cert.Batch {
	a.numbered++
	h.Number = a.numbered
	return cert.NewBatch(a.cast.genesis.ID(), a.cast.keys[h.Seat], *h, entries)
}

// mintRounds is how many rounds of everything that a liar could say about one digest go under one signature, to save time.
const mintRounds = 4

type mint struct {
	first               cert.Entry
	liar                int
	roster, incarnation uint64
}

func (a *adversary) say(liar int, roster uint64, e cert.Entry) cert.Signed {
	const kinds = 3
	key := mint{cert.Entry{Round: e.Round - e.Round%mintRounds, Slot: e.Slot, Digest: e.Digest}, liar, roster, a.incarnations[liar]}
	if a.minted[key] == nil {
		entries := make([]cert.Entry, kinds*mintRounds)
		for i := range entries {
			entries[i] = cert.Entry{Kind: cert.Kind(i % kinds), Round: key.first.Round + uint32(i/kinds), Slot: e.Slot, Digest: e.Digest}
		}
		a.minted[key] = a.batch(a.header(liar, roster), entries)
	}
	return a.minted[key].Signed(int(e.Round%mintRounds)*kinds + int(e.Kind))
}

// chorus returns a dossier in which every liar says e, under the roster that an operator knows.
func (a *adversary) chorus(o *operator, e cert.Entry) *wire.Dossier {
	d := a.body(e.Slot, e.Digest)
	if o.node != nil {
		known := o.verifier.Roster()
		for liar := range a.seatsIn(known).Seats() {
			d.Entries = append(d.Entries, a.say(liar, known.Version(), e))
		}
	}
	return d
}

// assemble makes a quorum that the referee has found possible.
func (a *adversary) assemble(s *history, e cert.Entry) *cert.Quorum {
	parts, q := a.referee.assemble(s, e), &cert.Quorum{Entry: e}
	for _, u := range parts.honest {
		q.Members = append(q.Members, u.batch.Signed(u.index).Member)
	}
	for liar := range parts.liars.Seats() {
		q.Members = append(q.Members, a.say(liar, parts.roster, e).Member)
	}
	slices.SortFunc(q.Members, func(a, b cert.Member) int { return a.Header.Seat - b.Header.Seat })
	return q
}

func (a *adversary) learn(digest record.Digest, body *wire.Dossier) {
	if a.bodies == nil {
		a.bodies = map[record.Digest]*wire.Dossier{}
	}
	a.bodies[digest] = body
}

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
			if records = a.body(s.id, oneOf(a.world, s.bodies...)).Records; len(records) > 0 {
				draft.Slots = []record.Slot{s.id}
			}
		}
		if update, err := o.ledger.Prepare(records); err == nil {
			if draft.Checkpoint = update.Checkpoint; a.chance(0.2) {
				draft.Checkpoint.Root[0]++
			}
			a.learnDraft(&draft)
		}
	}
	a.note("liars' drafts")
	a.propose(a.referee.slot(record.Slot{Name: cert.CheckpointName, Version: o.ledger.Checkpoint().Number + 1}), agree.FirstCoordinated)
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

// flood invents more slots than an operator will hold, and far rounds of the real ones.
func (a *adversary) flood() {
	a.note("floods")
	a.toAll(func(h *cert.Header) *cert.Batch { return a.batch(h, a.inventions(3*openSlots)) })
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

// slander complains about honest operators, to tilt the panel.
func (a *adversary) slander() {
	a.toAll(func(h *cert.Header) *cert.Batch {
		h.Suspects = a.someOf(a.size.All() &^ a.seats)
		return a.batch(h, nil)
	})
}

// reincarnate has the liars claim to have lost their memory, which lets them say everything again without evidence.
func (a *adversary) reincarnate() {
	a.toAll(func(h *cert.Header) *cert.Batch {
		a.incarnations[h.Seat]++
		h.Incarnations[h.Seat]++
		return cert.NewBatch(a.cast.genesis.ID(), a.cast.keys[h.Seat], *h, nil)
	})
}

// replay sends old messages again, and passes on entries that their signers may have forgotten.
func (a *adversary) replay() {
	for range 8 {
		if len(a.overheard) > 0 {
			a.whisper(a.anyone(), a.moment(), oneOf(a.world, a.overheard...))
		}
		if s := oneOf(a.world, a.referee.order...); len(s.said) > 0 {
			u := oneOf(a.world, s.said...)
			d := a.body(s.id, u.Digest)
			d.Entries = []cert.Signed{u.batch.Signed(u.index)}
			a.whisper(a.anyone(), a.moment(), d)
		}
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
