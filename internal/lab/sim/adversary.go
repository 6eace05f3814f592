package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// grace is the operators' first timer, at whose edge the adversary aims.
const grace = 200 * ms

type mood uint8

const (
	silent  mood = iota
	helpful      // the liars second whatever each operator says, at once
	hostile
	scripted // a test makes their moves
)

// The adversary is all the liars and the network, as one mind. It has no honest code inside: it hears every message as
// it is sent, signs what it likes, and reaches any operator at the moment it chooses.
type adversary struct {
	*world
	seats roster.Set
	mood  mood

	twoFaced bool    // it does not mind being convicted
	reckless bool    // nor having its lanes shut
	ambushes float64 // the chance that it strikes at an operator that has just spoken
	plans    map[cert.Entry]plan

	minted       map[mint]*cert.Batch
	packed       map[packing]*cert.Bundle
	junked       int
	numbered     uint64
	incarnations [roster.MaxSeats]uint64
	bodies       map[record.Digest]*wire.Dossier
	overheard    []wire.Message
}

func newAdversary(w *world) adversary {
	return adversary{
		world: w, plans: map[cert.Entry]plan{}, minted: map[mint]*cert.Batch{}, packed: map[packing]*cert.Bundle{},
		bodies: map[record.Digest]*wire.Dossier{},
	}
}

// A plan is how the liars vote in one round of one slot.
type plan struct {
	tactic  tactic
	digest  record.Digest // for a bloc
	targets roster.Set    // those who hear the votes
}

type tactic uint8

const (
	echo    tactic = iota // each operator is told its own vote
	bloc                  // all are told one
	scatter               // each is told anything
)

// scheme draws the adversary's character for a storm.
func (a *adversary) scheme(length time.Duration) {
	a.mood, a.twoFaced, a.reckless, a.ambushes = hostile, a.chance(0.7), a.chance(0.3), oneOf(a.world, 0, 0, 0.05, 0.2)
	if a.chance(0.08) || a.seats == 0 {
		a.mood = silent
		return
	}
	for _, attack := range []func(){a.flood, a.overspend, a.respell, a.pester, a.replay, a.replay, a.reincarnate, a.proposeCheckpoint} {
		for range oneOf(a.world, 0, 0, 1, 3) {
			a.after(a.upTo(length), attack)
		}
	}
}

// seatsIn returns the seats that the liars hold in a version of the roster.
func (a *adversary) seatsIn(r *roster.Roster) (seats roster.Set) {
	for seat := range a.seats.Seats() {
		if r.Operators[seat].Key == a.cast.keys[seat].Public() {
			seats = seats.With(seat)
		}
	}
	return seats
}

// tell has a liar send a message that arrives after delay, unless the adversary's mood has changed by then.
func (a *adversary) tell(o *operator, liar int, delay time.Duration, m wire.Message) {
	mood := a.mood
	m = a.network.carry(m)
	o.turn(delay, func() {
		if a.mood == mood && mood != silent {
			if a.trace != nil {
				a.logLie(o, liar, m)
			}
			o.receive(liar, a.cast.keys[liar].Public(), m)
		}
	})
}

func (a *adversary) logLie(o *operator, liar int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Batch:
		for _, e := range m.Entries[:min(1, len(m.Entries))] {
			a.log("    liar %d to %v: %v %v round %d %x", liar, o, e.Kind, e.Slot, e.Round, e.Digest[:3])
		}
		for _, run := range m.Runs[:min(1, len(m.Runs))] {
			a.log("    liar %d to %v: %v round %d of %b %s", liar, o, run.Kind, run.Round, run.Selected[0], spelt(a.referee.bundles[run.Bundle]))
		}
	case *wire.Bundle:
		a.log("    liar %d to %v: %d records %s", liar, o, len(m.Records), spelt(m.Bundle))
	case *wire.Dossier:
		if q := m.Quorum; q != nil {
			a.log("    liar %d to %v: quorum of %v %v round %d %x", liar, o, q.Kind, q.Slot, q.Round, q.Digest[:3])
		}
		if c := m.Credential; c != nil {
			a.log("    liar %d to %v: credential of seat %d for %v %x", liar, o, c.Header.Seat, c.Slot, c.Digest[:3])
		}
	}
}

// anyLiar returns a liar that an operator still takes for a peer, if there is one.
func (a *adversary) anyLiar(o *operator) (int, bool) {
	if o.node == nil {
		return 0, false
	}
	seats := slices.Collect(a.seatsIn(o.verifier.Roster()).Seats())
	if len(seats) == 0 {
		return 0, false
	}
	return oneOf(a.world, seats...), true
}

func (a *adversary) whisper(o *operator, delay time.Duration, m wire.Message) {
	if liar, ok := a.anyLiar(o); ok {
		a.tell(o, liar, delay, m)
	}
}

// moment is when a message does the most harm: at once, around the end of a timer, or long after.
func (a *adversary) moment() time.Duration {
	switch a.IntN(8) {
	case 0, 1:
		return grace - 10*ms + a.upTo(20*ms+2*a.network.latency)
	case 2:
		return a.upTo(4 * grace)
	case 3:
		return a.upTo(10 * grace)
	}
	return a.upTo(a.network.latency)
}

// pulse keeps the liars present. They show nobody's headers, so that an operator with an old disk learns nothing.
func (a *adversary) pulse() {
	a.after(300*ms, a.pulse)
	if a.mood == silent {
		return
	}
	for _, o := range a.operators {
		if o.node == nil {
			continue
		}
		pulse := a.pulseFor(o)
		for liar := range a.seats.Seats() {
			a.tell(o, liar, 0, pulse)
		}
		if a.mood == helpful {
			a.secondAgain(o)
		}
	}
}

// pulseFor returns what the liars tell an operator of themselves. Hostile ones would have old rosters closed too soon.
func (a *adversary) pulseFor(o *operator) *wire.Pulse {
	pulse := &wire.Pulse{Remembers: true, Live: true, Roster: 1, Answered: o.bundled}
	if a.mood == hostile {
		pulse.Answered = oneOf(a.world, 0, o.bundled, o.bundled+1, 1<<40)
	}
	if a.mood == hostile && a.twoFaced {
		pulse.Checkpoint = 1 << 30
	}
	if known := o.verifier.Roster().Version(); known > 1 && a.mood != scripted {
		pulse.Roster, pulse.Open, pulse.Unsettled = known, 1, known
		if a.mood == hostile {
			pulse.Open, pulse.Checkpoint = oneOf(a.world, 1, known), oneOf(a.world, 0, pulse.Checkpoint)
			pulse.Roster, pulse.Unsettled = oneOf(a.world, 1, known, known+1), oneOf(a.world, 0, 1, known, known+1)
		}
	}
	return pulse
}

// secondAgain makes up for what an operator lost in a crash, or was never told in the storm.
func (a *adversary) secondAgain(o *operator) {
	for _, s := range a.referee.order {
		if o.holds(s.id) || !slices.ContainsFunc(s.said, func(u utterance) bool { return u.by == o }) {
			continue
		}
		for _, u := range s.said {
			if u.by == o {
				a.second(o, u.Entry)
			}
		}
		if len(s.proofs) > 0 { // which may rest on a vote that only the liars remember
			newest := slices.MaxFunc(s.proofs, func(p, q cert.Entry) int { return int(p.Round) - int(q.Round) })
			d := a.body(s.id, newest.Digest)
			d.Quorum = a.assemble(s, newest)
			a.whisper(o, ms, d)
		}
	}
}

// overhear takes every message that an honest operator sends.
func (a *adversary) overhear(from *operator, to int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Pulse:
		if !a.chance(0.02) {
			return
		}
	case *wire.Dossier:
		if m.Draft != nil {
			a.learnDraft(m.Draft)
		}
	case *wire.Rejoin:
		if a.seats.Has(to) {
			a.clear(from, to, m.Header)
		}
	case *wire.Want:
		if body := a.body(m.Slot, m.Digest); a.seats.Has(to) && a.mood == hostile && a.chance(0.7) {
			a.tell(from, to, a.moment(), body)
		}
		return
	case *wire.WantBundle:
		if a.seats.Has(to) && a.mood == hostile {
			a.answerWant(from, to, m.Root)
		}
		return
	case *wire.Notices:
		if a.seats.Has(to) && a.mood == hostile && a.chance(0.3) {
			a.tell(a.anyone(), to, a.moment(), m)
		}
		return
	case *wire.Batch:
		return
	}
	if a.mood == hostile {
		a.overheard = append(a.overheard, m)
	}
}

// second has every liar tell an operator what it has just said itself.
func (a *adversary) second(o *operator, e cert.Entry) {
	if e.Kind != cert.Proposal || isPass(e) {
		a.chorus(o, ms, e)
	}
}

func isPass(e cert.Entry) bool { return e.Kind == cert.Proposal && e.Digest.IsZero() }

// react takes each entry that an honest operator issues.
func (a *adversary) react(s *history, u utterance) {
	if a.stormy && (u.Kind != cert.Proposal || isPass(u.Entry)) && a.chance(a.ambushes) {
		a.ambush(u.by)
	}
	switch {
	case a.mood == helpful:
		a.second(u.by, u.Entry)
	case a.mood != hostile:
	case isPass(u.Entry) && a.chance(0.5):
		a.chorus(u.by, a.moment(), u.Entry)
	case u.Kind == cert.Vote || isPass(u.Entry):
		u.Kind = cert.Vote
		a.vote(s, u)
	case u.Kind == cert.Endorsement && a.chance(0.4):
		a.chorus(u.by, a.moment(), u.Entry)
	}
}

// ambush keeps what an operator is about to send from the other honest operators, and perhaps from its own future.
func (a *adversary) ambush(o *operator) {
	a.network.hold(o, a.size.All()&^a.someOf(a.someOf(a.size.All())), a.upTo(2*time.Second))
	switch a.IntN(4) {
	case 0:
		o.later(a.moment(), func() {
			if a.stormy {
				o.crash(a.upTo(grace))
			}
		})
	case 1:
		o.later(a.moment(), o.wipe)
	}
}

// vote answers an operator's vote with the liars', and gets their proposals for the next round in first.
func (a *adversary) vote(s *history, u utterance) {
	key := cert.Entry{Round: u.Round, Slot: u.Slot}
	p, ok := a.plans[key]
	if !ok {
		p = plan{bloc, a.anyDigest(s), oneOf(a.world, a.size.All(), a.size.All(), a.someOf(a.size.All()))}
		if a.twoFaced {
			p.tactic = oneOf(a.world, echo, echo, bloc, scatter)
		} else if a.chance(0.5) {
			p.digest = u.Digest
		}
		a.plans[key] = p
		if u.Round+1 >= agree.FirstCoordinated && a.chance(0.6) {
			a.propose(s, u.Round+1)
		}
	}
	e := u.Entry
	switch p.tactic {
	case bloc:
		e.Digest = p.digest
	case scatter:
		e.Digest = a.anyDigest(s)
	}
	if p.targets.Has(u.by.seat) {
		a.chorus(u.by, a.moment(), e)
	}
	if u.Slot.Name != cert.CheckpointName && u.Round < agree.FirstCoordinated && a.chance(0.3) {
		a.showCredential(oneOf(a.world, u.by, a.anyone()), s)
	}
}

func (a *adversary) anyDigest(s *history) record.Digest {
	if len(s.bodies) == 0 || a.chance(0.15) {
		return oneOf(a.world, record.Digest{}, record.Digest{1})
	}
	return oneOf(a.world, s.bodies...)
}

// propose has every liar propose, in case it is the coordinator, perhaps with an old proof.
func (a *adversary) propose(s *history, round uint32) {
	e := cert.Entry{Kind: cert.Proposal, Round: round, Slot: s.id, Digest: a.anyDigest(s)}
	for _, o := range a.operators {
		if a.twoFaced && a.chance(0.5) {
			e.Digest = a.anyDigest(s)
		}
		delay := a.upTo(a.network.latency)
		if len(s.proofs) > 0 && a.chance(0.5) {
			a.whisper(o, delay, &wire.Dossier{Slot: s.id, Quorum: a.assemble(s, oneOf(a.world, s.proofs...))})
		}
		a.chorus(o, delay, e)
	}
}

// showCredential gives an operator another reason to change its favourite: a liar's round-0 vote, or an honest operator's,
// which may be a forgotten one.
func (a *adversary) showCredential(o *operator, s *history) {
	liar, ok := a.anyLiar(o)
	if !ok {
		return
	}
	var credential cert.Signed
	switch u := oneOf(a.world, s.said...); {
	case a.twoFaced && a.chance(0.6):
		credential = a.say(liar, o.verifier.Roster().Version(), cert.Entry{Slot: s.id, Digest: a.anyDigest(s)}).Signed(0)
	case u.Kind == cert.Vote && u.Round == 0:
		credential = u.signed()
	default:
		return
	}
	a.result.Counts["credentials shown"]++
	d := oneOf(a.world, a.body(s.id, credential.Digest), &wire.Dossier{Slot: s.id})
	d.Credential = &credential
	a.tell(o, liar, a.moment(), d)
}

// reveal takes a proof or a certificate that only the adversary knows to exist, and shows it late, to some.
func (a *adversary) reveal(s *history, e cert.Entry) {
	if a.mood != hostile || a.chance(0.4) {
		return
	}
	d := a.body(e.Slot, e.Digest)
	d.Quorum = a.assemble(s, e)
	var m wire.Message = d
	if e.Kind == cert.Endorsement && d.Draft != nil && a.chance(0.5) {
		m = &wire.Checkpoint{Certified: &cert.CertifiedCheckpoint{Checkpoint: d.Draft.Checkpoint, Certificate: d.Quorum}}
	}
	for _, o := range a.operators {
		if a.chance(0.5) {
			a.whisper(o, a.moment(), m)
		}
	}
}

// glimpse takes a record that a client has sent to some seats. A liar among those may bundle it for only a few operators.
func (a *adversary) glimpse(r *record.Record, to roster.Set) {
	if a.mood != hostile || r.Name == record.RosterName || a.referee.records[r.Digest()] == nil {
		return
	}
	if to&a.seats != 0 && a.chance(0.5) {
		a.note("records that a lying seat passed to some")
		a.voteFirst(r, oneOf(a.world, 0.3, 0.7), oneOf(a.world, 0, grace))
	}
	if a.stormy && slices.Contains(names, r.Name) && len(a.referee.slot(r.Slot()).bodies) < 16 {
		a.frontRun(r, a.referee.winner(record.Slot{Name: r.Slot().Name, Version: r.Version - 1}))
	}
}

// frontRun answers a client's record with one of the liars' own: a valid rival if they can sign one, or else a forgery.
func (a *adversary) frontRun(r, prev *record.Record) {
	if a.mood != hostile || a.chance(0.5) {
		return
	}
	sign := a.sign
	if a.reckless && a.chance(0.5) {
		sign = a.forge
	}
	rival := sign(r.Name, prev)
	a.learn(rival.Digest(), &wire.Dossier{Records: []*record.Record{rival}})
	a.voteFirst(rival, 0.7, oneOf(a.world, 0, 25*ms, grace))
}

// voteFirst bundles a record for a share of the operators, each within spread, and has the liars vote for it.
func (a *adversary) voteFirst(r *record.Record, share float64, spread time.Duration) {
	for _, o := range a.operators {
		if a.chance(share) {
			delay := a.upTo(spread)
			a.slip(o, delay, r)
			a.chorus(o, delay, cert.Entry{Kind: cert.Vote, Slot: r.Slot(), Digest: r.Digest()})
		}
	}
}
