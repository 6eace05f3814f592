package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/lab/misdeal"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// owners holds the state of all who write.
type owners struct {
	patient []*client
	coined  int // names that nobody could guess
	sealers map[uint64]*sealer
	wholes  map[record.Digest]seal.Envelope // as they were sealed, by identity
	changes []*record.Record                // of the roster, as they were submitted
	aged    int                             // how many of those came before the storm
}

// A sealer seals for one roster, and can open what it has sealed.
type sealer struct {
	*seal.Sealer
	openers [][]*seal.Opener // by shard and seat
}

// coin returns a new name that belongs to a shard.
func (w *world) coin(shard int) string {
	for {
		w.coined++
		if name := fmt.Sprintf("coined-%d.ark", w.coined); record.HashName(name).Shard(w.shards) == shard {
			return name
		}
	}
}

// successor starts the version after prev. Half of the names begin in format 1, as those of an upgraded registry have.
func (w *world) successor(name string, prev *record.Record) record.Content {
	format := w.referee.roster().Rules.RecordFormat()
	if name == record.RosterName || prev == nil && record.HashName(name)[0]%2 == 0 {
		format = record.Format1
	}
	content := record.After(name, prev, format)
	content.Request = record.RequestID{} // A random id would make the run differ each time that its seed is played.
	return content
}

// content makes the version after prev, with an owner drawn at random.
func (w *world) content(name string, prev *record.Record) record.Content {
	content := w.successor(name, prev)
	content.Owner, content.Data = record.Sole(oneOf(w, w.cast.owners...).Public()), fmt.Append(nil, w.Uint64())
	return content
}

// sign makes a valid record to follow prev.
func (w *world) sign(name string, prev *record.Record) *record.Record {
	return w.referee.meet(must(w.content(name, prev).Sign(w.cast.id, prev, w.cast.owners...)), true)
}

// release makes the record by which prev's owner gives the name up.
func (w *world) release(prev *record.Record) *record.Record {
	content := w.successor(prev.Name, prev)
	content.Give(record.Owner{})
	return w.referee.meet(must(content.Sign(w.cast.id, prev, w.cast.owners...)), true)
}

// forge makes a record that would follow prev, except that the wrong key has signed it. If prev has an owner, the
// forgery looks like a well-signed claim.
func (w *world) forge(name string, prev *record.Record) *record.Record {
	content, thief := w.content(name, prev), w.cast.offline[0]
	if prev != nil && !prev.Owner.IsNobody() {
		content.Owner = record.Sole(thief.Public())
	}
	return w.referee.meet(must(content.With([]record.OwnerSignature{{Signature: thief.Sign(content.Message(w.cast.id))}})), false)
}

// isClaim reports whether a record must be sealed.
func (w *world) isClaim(r *record.Record) bool {
	prev := w.referee.records[r.Prev]
	return r.Version == 1 || prev != nil && prev.Owner.IsNobody()
}

// seal seals a record for the newest roster, and tells the referee the shares.
func (w *world) seal(r *record.Record) seal.Envelope {
	current := w.referee.roster()
	s := w.sealers[current.Version()]
	if s == nil {
		s = &sealer{seal.NewSealerWithRand(w.cast.id, current, w), make([][]*seal.Opener, w.shards)}
		for shard := range w.shards {
			for seat, o := range current.Operators {
				s.openers[shard] = append(s.openers[shard], seal.NewOpener(w.cast.id, current, shard, seat, w.cast.private[o.Key]))
			}
		}
		w.sealers = map[uint64]*sealer{current.Version(): s}
	}
	e := s.Seal(r)
	w.wholes[e.Identity()] = e
	if w.referee.records[r.Digest()].valid && w.isClaim(r) {
		for _, opener := range s.openers[r.Slot().Name.Shard(w.shards)] {
			share, _ := opener.Share(e)
			w.referee.shares[share] = r
			if w.rules.Rationed() {
				w.referee.gate.envelopes[share] = e.Identity()
			}
		}
	}
	return e
}

// misdeal seals a record with shares that do not fit together.
func (w *world) misdeal(r *record.Record) seal.Envelope {
	return misdeal.NewSealer(w.cast.id, w.referee.roster(), w).Misdeal(r)
}

// spoil returns a copy of an envelope in which some seats' wrapped shares are wrong.
func (w *world) spoil(e seal.Envelope, seats roster.Set) seal.Envelope {
	e = slices.Clone(e)
	for seat := range seats.Seats() {
		if e.Check(w.size) == nil { // A slip is good for one seat at most already.
			e[8+32+32*int(w.size)+seal.ShareSize*seat] ^= 1
		}
	}
	return e
}

// A client is a simulated user. It has one record to get certified, or with none it only looks names up.
type client struct {
	*world
	record   *record.Record
	envelope seal.Envelope
	sponsor  admission.Sponsor // whose key it proves, if any
	spoilt   bool              // its envelope is spoilt, so it may be refused for good
	outcome  *record.Record    // once it holds a certificate
	refused  bool              // for good
	floor    uint64            // the name's newest version that could be certified when its claim was sealed
	proven   bool              // it has been given the proof of a loss
	ahead    bool              // it has signed ahead, so it is owed an outcome only once the record before its own has won
}

func (w *world) newClient(r *record.Record) *client {
	c := &client{world: w, record: r}
	if w.isClaim(r) {
		c.envelope = w.seal(r)
		if newest := w.referee.newest[r.Slot().Name]; newest != nil {
			c.floor = newest.Version
		}
	}
	return c
}

// submit sends a record once to some seats, and never again.
func (w *world) submit(r *record.Record, to roster.Set) *client {
	c := w.newClient(r)
	c.send(to)
	return c
}

// insist sends a record to one seat after another, until it has an outcome.
func (w *world) insist(r *record.Record) *client { return w.insistAt(r, w.size.All()) }

func (w *world) insistAt(r *record.Record, among roster.Set) *client {
	c, seats := w.newClient(r), slices.Collect(among.Seats())
	next := w.IntN(len(seats))
	w.patient = append(w.patient, c)
	var try func()
	try = func() {
		if c.outcome != nil || c.refused || c.ahead && w.referee.isDoomed(r.Prev) {
			return
		}
		if c.envelope != nil && c.envelope.Roster() < w.referee.roster().Version() {
			c.envelope = w.seal(r)
		}
		next = (next + 1) % len(seats)
		c.send(setOf(seats[next]))
		w.after(250*ms+w.upTo(500*ms), try)
	}
	try()
	return c
}

func (c *client) send(to roster.Set) {
	for _, m := range c.machines {
		if to.Has(m.seat) && m.shard == c.record.Slot().Name.Shard(c.shards) {
			c.sendTo(m)
		}
	}
}

func (c *client) sendTo(m *machine) {
	envelopes, updates := []seal.Envelope{c.envelope}, []*record.Record{c.record}
	if c.envelope == nil {
		envelopes = nil
	} else if c.envelope.Check(c.size) != nil { // The server in front of the node refuses it.
		return
	} else {
		updates = nil
	}
	m.turn(c.network.delay(), func() {
		c.referee.noteSponsored(m, c)
		m.node.Submit(caller{c, m}, envelopes, updates)
	})
}

// unanswered names a record whose client keeps sending it, and has no outcome. It returns "" if there is none.
func (w *world) unanswered() string {
	for _, c := range w.patient {
		if c.outcome == nil && !c.refused && (!c.ahead || w.referee.hasWon(c.record.Prev)) {
			return fmt.Sprintf("version %d of %s has no outcome", c.record.Version, c.record.Name)
		}
	}
	return ""
}

// save has a record certified and put into every ledger. It returns the record as the executor has filled it in.
func (w *world) save(r *record.Record) *record.Record {
	c := w.insist(r)
	w.await(w.unanswered)
	if w.await(w.referee.unsaved); c.outcome == nil || !c.outcome.SameRequest(r) {
		w.violate("version %d of %s has lost, though it had no rival", r.Version, r.Name)
	}
	return c.outcome
}

// A caller is a client's connection to one machine. It is an admission.Client.
type caller struct {
	*client
	at *machine
}

func (c caller) Source() admission.Source {
	if c.sponsor != (admission.Sponsor{}) {
		return c.sponsor
	}
	return c.client
}

func (c caller) Send(message wire.Message) {
	if c.at.lies || c.referee.judgeHearsay(c.at, message) {
		return
	}
	switch m := message.(type) {
	case *wire.Outcome:
		r := m.Certified.Record
		if r.Slot().Name != m.Slot.Name || r.Version < m.Slot.Version || c.record != nil && m.Slot != c.record.Slot() {
			c.violate("%v gives %v as the outcome of %v", c.at, r.Slot(), m.Slot)
		}
		if c.outcome == nil {
			c.believe(m.Certified)
		}
		if m.Loss != nil && c.at.verifier.Loss(m.Loss, c.envelope.Identity(), r) == nil {
			c.note("losses proven")
			if c.proven = true; r.Version < c.floor {
				c.violate("%v proves that %v is the newest, after version %d was certified", c.at, r.Slot(), c.floor)
			}
		}
	case *wire.Answer:
		if certified := m.Certified(&m.Items[0]); certified != nil {
			c.believe(certified)
		}
	case *wire.Refusal:
		c.note("refusals: "+m.Reason.Err().Error(), c.at)
		if errors.Is(m.Reason.Err(), record.ErrBadSignature) && c.referee.records[c.record.Digest()].valid && !c.spoilt {
			c.violate("%v takes a valid record of %s for a forgery", c.at, c.record.Name)
		}
		if !m.Reason.Temporary() {
			c.refusedForGood(m.Reason)
		}
	}
}

func (c caller) believe(certified *cert.Certified) {
	switch err := c.at.verifier.Certified(certified); {
	case errors.Is(err, cert.ErrRetired) && c.record == nil: // The ledger has no other proof until its next checkpoint, and a reader refuses this.
	case errors.Is(err, cert.ErrUnknownRoster) && c.at.exposed: // It has kept its ledger, and lost the roster that signed that.
	case err != nil:
		c.violate("%v gives a certificate of %s that does not verify: %v", c.at, certified.Record.Name, err)
	default:
		c.referee.certify(certified.Record, "a quorum that the referee has not heard")
		c.outcome = certified.Record
	}
}

// refusedForGood checks that a final refusal was deserved. The only valid record that deserves one is the successor of
// a record that has lost.
func (c caller) refusedForGood(reason wire.Reason) {
	r := c.record
	before := c.referee.winners[record.Slot{Name: r.Slot().Name, Version: r.Version - 1}]
	lostParent := r.Version > 1 && r.Name != record.RosterName && (before == nil || before.Digest() != r.Prev)
	if c.refused = true; c.referee.records[r.Digest()].valid && !c.spoilt && !lostParent {
		c.violate("%v refuses version %d of %s for good, though it is valid: %v", c.at, r.Version, r.Name, reason.Err())
	}
}

// look has a client peek at a name, and watch its next version.
func (w *world) look(name record.NameHash) {
	m, next := oneOf(w, w.machines...), record.Slot{Name: name, Version: w.Uint64N(3)}
	if newest := w.referee.newest[name]; newest != nil {
		next.Version += newest.Version
	}
	m.turn(0, func() {
		m.node.Peek(caller{&client{world: w}, m}, &wire.Peek{Name: name})
		m.node.Watch(caller{&client{world: w}, m}, []record.Slot{next})
	})
}

// unreadable says why an honest mirror cannot prove a name's newest record fresh, if it cannot.
func (w *world) unreadable(name string) string {
	ask, answer := &cert.Ask{Names: []record.NameHash{record.HashName(name)}}, new(cert.Answer)
	question := &cert.Question{Asks: []cert.ShortAsk{ask.Short()}}
	var mirror *machine
	for _, m := range w.serving() {
		if m.node == nil || m.shard != ask.Names[0].Shard(w.shards) {
			continue
		}
		if mirror == nil {
			mirror = m
			var err error
			if answer.Checkpoint, answer.Items, err = m.ledger.Prove(ask.Names); err != nil {
				return err.Error()
			}
			question.Checkpoint = answer.Checkpoint.Number
		}
		if s := m.node.Statement(question); s != nil {
			answer.Statements = append(answer.Statements, s)
		}
	}
	reading, err := mirror.verifier.Answer(ask, answer)
	if err == nil {
		_, err = reading.Fresh(&answer.Items[0])
	}
	if err != nil {
		return fmt.Sprintf("%s cannot be read: %v", name, err)
	}
	return ""
}
