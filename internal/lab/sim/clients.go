package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// sign makes a valid record of a name, with an owner drawn at random, to follow prev.
func (w *world) sign(name string, prev *record.Record) *record.Record {
	return w.signPadded(name, prev, 0)
}

// bulk is the padding of a record of which a few spend a tight budget.
const bulk = 4000

// coin makes a bulky claim of a name that nobody else will want.
func (w *world) coin() *record.Record {
	w.coined++
	return w.signPadded(fmt.Sprintf("coined-%d.ark", w.coined), nil, bulk)
}

func (w *world) signPadded(name string, prev *record.Record, padding int) *record.Record {
	content := record.Content{Name: name, Version: 1}
	if prev != nil {
		content = prev.Next()
	}
	content.Owner, content.Data = record.Sole(oneOf(w, w.cast.owners...).Public()), fmt.Append(make([]byte, padding), w.Uint32())
	if prev != nil && !prev.Owner.IsNobody() && w.chance(0.1) {
		content.Owner, content.Data = record.Owner{}, nil
	}
	r := must(content.Sign(w.cast.genesis.ID(), prev, w.cast.owners...))
	w.referee.meet(r, true)
	return r
}

// forge makes a record that would follow prev, but for who signed it.
func (w *world) forge(name string, prev *record.Record) *record.Record {
	content := record.Content{Name: name, Version: 1}
	if prev != nil {
		content = prev.Next()
	}
	content.Owner = record.Sole(w.cast.owners[0].Public())
	r := must(content.With([]record.Share{{Signature: w.cast.keys[0].Sign(content.Message(w.cast.genesis.ID()))}}))
	w.referee.meet(r, false)
	return r
}

// write has one or more clients race for a name's next version. Some go by the book, some name every seat first or give no
// notice, and some die before they have reached the seats that they meant to.
func (w *world) write(name string) {
	prev := w.referee.newest(name)
	rivals := oneOf(w, 1, 1, 2, 2, 2, 3, 4)
	w.note("writes", name, rivals)
	for range rivals {
		r := w.sign(name, prev)
		switch seats, spread := w.Perm(int(w.size)), oneOf(w, 0, 20*ms, 20*ms, 300*ms); w.IntN(5) {
		case 0, 1:
			w.send(r, setOf(seats[:w.size.OneHonest()]...), seats[0])
		case 2:
			w.submit(r, w.size.All(), spread)
		case 3:
			w.submit(r, w.someOf(w.size.All()), spread)
		default:
			w.newClient(r).reveal(w.someOf(w.size.All()), w.someOf(w.someOf(w.size.All())), spread)
		}
	}
	if w.chance(0.1) {
		w.submit(w.forge(name, prev), w.size.All(), 0)
	}
}

// rush sends one seat, and its backups, more claims at once than tight rules have room for.
func (w *world) rush() {
	w.note("rushes")
	seats := w.Perm(int(w.size))
	for range 2 + w.IntN(7) {
		w.send(w.coin(), setOf(seats[:w.size.OneHonest()]...), seats[0])
	}
}

// look has a client peek at a name, and watch its next version.
func (w *world) look(name string) {
	c, o := w.newClient(nil), w.anyone()
	next := record.Slot{Name: record.HashName(name), Version: 1}
	if newest := w.referee.newest(name); newest != nil {
		next.Version = newest.Version + w.Uint64N(2)
	}
	o.turn(0, func() {
		o.node.Desk().Peek(c, &wire.Peek{Name: next.Name})
		o.node.Desk().Watch(c, next)
	})
}

func setOf(seats ...int) (set roster.Set) {
	for _, seat := range seats {
		set = set.With(seat)
	}
	return set
}

// A client submits a record once, and never again. It is a desk.Client.
type client struct {
	*world
	record  *record.Record // nil if it only looks
	refused int            // times that its record was
	winner  record.Digest  // once it holds a certificate
}

func (w *world) newClient(r *record.Record) *client { return &client{world: w, record: r} }

// send writes by the book: a claim's notice goes to some seats, and the record follows when that is old enough.
func (w *world) send(r *record.Record, to roster.Set, first int) *client {
	c, wait := w.newClient(r), w.referee.roster().Rules.Wait()
	if r.Version > 1 || wait == 0 {
		c.reveal(to, setOf(first), w.network.latency)
		return c
	}
	w.note("notices")
	c.reach(to, w.network.latency, func(o *operator) { o.node.Desk().Notify(c, r.Notice()) })
	w.after(wait, func() { c.reveal(to, setOf(first), w.network.latency) })
	return c
}

// submit sends a record to some seats, each within spread, with no notice. It names them all first.
func (w *world) submit(r *record.Record, to roster.Set, spread time.Duration) *client {
	c := w.newClient(r)
	c.reveal(to, to, spread)
	return c
}

func (c *client) reveal(to, first roster.Set, spread time.Duration) {
	c.reach(to, spread, func(o *operator) { o.node.Desk().Submit(c, c.record, first.Has(o.seat)) })
	c.adversary.glimpse(c.record, to)
}

func (c *client) reach(to roster.Set, spread time.Duration, do func(*operator)) {
	for _, o := range c.operators {
		if to.Has(o.seat) {
			o.turn(c.upTo(spread), func() { do(o) })
		}
	}
}

func (c *client) Source() desk.Source { return c }

func (c *client) Forged() {
	if c.referee.records[c.record.Digest()] != nil {
		c.violate("a valid record of %s is taken for a forgery", c.record.Name)
	}
}

func (c *client) Send(m wire.Message) {
	switch m := m.(type) {
	case *wire.Outcome:
		c.saved(m)
	case *wire.Answer:
		if r := m.Items[0].Record; r != nil {
			c.mustHaveWon(r)
		}
	case *wire.Refusal:
		c.note("refusals: " + m.Reason.Err().Error())
		if c.record != nil && m.Record == c.record.Digest() {
			c.refused++
		}
		if !m.Reason.Temporary() && c.referee.records[c.record.Digest()] != nil {
			c.violate("a valid record of %s is refused for good: %v", c.record.Name, m.Reason.Err())
		}
	}
}

func (c *client) saved(m *wire.Outcome) {
	r := m.Certified.Record
	c.mustHaveWon(r)
	if r.Slot().Name != m.Slot.Name || r.Version < m.Slot.Version || c.record != nil && m.Slot != c.record.Slot() {
		c.violate("a client is told of %v as the outcome of %v", r.Slot(), m.Slot)
	}
	if c.verifier != nil && c.winner.IsZero() {
		if err := c.verifier.Certified(m.Certified); err != nil {
			c.violate("a client cannot verify the outcome of %v: %v", m.Slot, err)
		}
	}
	c.winner = r.Digest()
}

func (c *client) mustHaveWon(r *record.Record) {
	if winner := c.referee.winner(r.Slot()); winner == nil || winner.Digest() != r.Digest() {
		c.violate("a client is told of a winner of %v that is not certified", r.Slot())
	}
}

// A read is one fresh lookup, and the honest statements gathered for it.
type read struct {
	*world
	question   cert.Question
	statements []*cert.Statement
}

func (w *world) ask(name string, checkpoint uint64) *read {
	ask := cert.Ask{Nonce: [16]byte{byte(w.Uint32())}, Names: []record.NameHash{record.HashName(name)}}
	return &read{world: w, question: cert.Question{Checkpoint: checkpoint, Asks: []cert.Ask{ask}}}
}

func (r *read) put(o *operator) {
	if o.node != nil {
		if s := o.node.Statement(&r.question); s != nil {
			r.statements = append(r.statements, s)
		}
	}
}

// read looks a name up through a mirror that is the adversary's. It asks each operator when it likes, across any
// partition, and then tries to pass off the version before the newest that was certified when the read began.
func (w *world) read(name string) {
	position, floor := slices.Index(names, name), w.referee.newest(name)
	if position < 0 || floor == nil || !w.stormy {
		return
	}
	w.note("reads", name, floor.Version)
	var old past // the last checkpoint without it: any before satisfies fewer statements
	for _, p := range w.referee.past {
		if p.items[position].Version() < floor.Version {
			old = p
		}
	}
	r, spread := w.ask(name, oneOf(w, 0, old.checkpoint.Number, old.checkpoint.Number+1)), oneOf(w, 0, 0, 2*time.Second)
	for _, o := range w.operators {
		w.after(w.upTo(spread), func() { r.put(o) })
	}
	w.after(spread, func() {
		for _, version := range w.referee.rosters {
			r.deceive(old.checkpoint, old.items[position], floor.Version-1, version)
		}
	})
}

// deceive shows an old version to a reader that knows the roster up to some version.
func (r *read) deceive(k *cert.CertifiedCheckpoint, item cert.Item, stale uint64, known *roster.Roster) {
	answer, liars := &cert.Answer{Checkpoint: k}, r.adversary.seatsIn(known)
	for _, s := range r.statements {
		if s.Roster == known.Version() {
			answer.Statements = append(answer.Statements, s)
		}
	}
	// Signatures are dear, so the reader's rule is put to the test only by answers that are short of one statement at most.
	if answer.Vouchers(0, stale).Len()+liars.Len() < r.size.Quorum()-1 {
		return
	}
	for seat := range liars.Seats() {
		s := &cert.Statement{Roster: known.Version(), Seat: seat, Asks: 1, Question: r.question.Tree().Root()}
		s.Signature = r.cast.keys[seat].Sign(s.Message(r.cast.genesis.ID()))
		answer.Statements = append(answer.Statements, s)
	}
	item.Position = 0
	if item.Version() < stale {
		s := r.referee.slots[record.Slot{Name: r.question.Asks[0].Names[0], Version: stale}]
		item.Record, item.Certificate = r.referee.winner(s.id), r.adversary.assemble(s, *s.decided)
	}
	r.note("stale answers offered")
	if r.verify(answer, &item, known.Version()) == nil {
		r.referee.breach("a reader takes version %d for fresh, after version %d was certified", stale, stale+1)
	}
}

func (r *read) verify(answer *cert.Answer, item *cert.Item, roster uint64) error {
	reading, err := r.reader(roster).Answer(&r.question.Asks[0], answer)
	if err == nil {
		_, err = reading.Fresh(item)
	}
	return err
}

// unreadable says why an honest mirror cannot prove a name's newest record fresh, if it cannot.
func (w *world) unreadable(name string) string {
	serving := w.serving()
	k, items, err := serving[0].ledger.Prove([]record.NameHash{record.HashName(name)})
	if err == nil {
		r := w.ask(name, k.Number)
		for _, o := range serving {
			r.put(o)
		}
		err = r.verify(&cert.Answer{Checkpoint: k, Statements: r.statements}, &items[0], w.referee.roster().Version())
	}
	if err != nil {
		return fmt.Sprintf("%s cannot be read: %v", name, err)
	}
	return ""
}
