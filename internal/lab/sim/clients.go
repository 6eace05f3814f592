package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// sign makes a valid record of a name, with an owner drawn at random, to follow prev.
func (w *world) sign(name string, prev *record.Record) *record.Record {
	content := record.Content{Name: name, Version: 1}
	if prev != nil {
		content = prev.Next()
	}
	content.Owner, content.Data = record.Sole(oneOf(w, w.cast.owners...).Public()), fmt.Append(nil, w.Uint32())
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

// write has one or more clients race for a name's next version. Some die before they have reached every operator.
func (w *world) write(name string) {
	prev := w.referee.newest(name)
	rivals := oneOf(w, 1, 1, 2, 2, 2, 3, 4)
	w.note("writes", name, rivals)
	for range rivals {
		to := w.size.All()
		if w.chance(0.3) {
			to = w.someOf(to)
		}
		r := w.sign(name, prev)
		w.submit(r, to, oneOf(w, 0, 20*ms, 20*ms, 300*ms))
		w.adversary.frontRun(r, prev)
	}
	if w.chance(0.1) {
		w.submit(w.forge(name, prev), w.size.All(), 0)
	}
}

// A client has submitted a record, once. It is a node.Client.
type client struct {
	*world
	record   *record.Record
	receipts map[cert.Entry]*[roster.MaxSeats]*cert.Header
	winner   record.Digest // once it holds a certificate
}

// submit sends a record to some seats, each within spread.
func (w *world) submit(r *record.Record, to roster.Set, spread time.Duration) *client {
	c := &client{world: w, record: r, receipts: map[cert.Entry]*[roster.MaxSeats]*cert.Header{}}
	c.send(to, spread)
	return c
}

func (c *client) send(to roster.Set, spread time.Duration) {
	for _, o := range c.operators {
		if to.Has(o.seat) {
			o.turn(c.upTo(spread), func() { o.node.Submit(c, c.record) })
		}
	}
}

func (c *client) Forged()       {}
func (c *client) Suspect() bool { return false }

func (c *client) Send(m wire.Message) {
	for _, o := range c.operators { // a client hears at once, in the middle of the sender's turn
		if o.node != nil {
			o.showUnsent()
		}
	}
	switch m := m.(type) {
	case *wire.Receipt:
		for _, e := range m.Endorsements {
			c.count(e)
		}
	case *wire.Outcome:
		c.saved(m.Certified.Record.Slot(), m.Certified.Record.Digest())
	case *wire.Refusal:
		if !m.Reason.Temporary() && c.referee.records[c.record.Digest()] != nil {
			c.violate("a valid record of %s is refused for good: %v", c.record.Name, m.Reason.Err())
		}
	}
}

func (c *client) count(e cert.Signed) {
	if c.receipts[e.Entry] == nil {
		c.receipts[e.Entry] = new([roster.MaxSeats]*cert.Header)
	}
	headers := c.receipts[e.Entry]
	headers[e.Header.Seat] = e.Header
	var seats roster.Set
	for seat, h := range headers {
		if h != nil {
			seats = seats.With(seat)
		}
	}
	if cert.Assemble(c.size, seats, headers) != 0 {
		c.saved(e.Slot, e.Digest)
	}
}

func (c *client) saved(id record.Slot, digest record.Digest) {
	if winner := c.referee.winner(id); winner == nil || winner.Digest() != digest {
		c.violate("a client is told of a winner of %v that is not certified", id)
	}
	c.winner = digest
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
	if item.Position = 0; item.Version() < stale {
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
