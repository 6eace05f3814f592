// Package peers holds what an operator knows of the other operators: how far each says that it has got, the newest
// batch that each has signed, and the evidence against those who have lied. This state is kept from one epoch to the
// next.
package peers

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Peers is one operator's view of the others.
type Peers struct {
	world    *world.World
	peers    [roster.MaxSeats]peer
	evidence []*cert.Evidence

	run, serial   uint64 // of this operator's heartbeats
	nextHeartbeat time.Duration
	restUntil     time.Duration // when the next is due at rest; 0 if a peer is waiting for it
}

type peer struct {
	heartbeat wire.Heartbeat // its last
	heardAt   time.Duration

	// The counts that this operator puts into its heartbeats to that peer.
	missed, retransmissions uint64
	retransmissionDue       bool
	severed                 bool
	retransmissionPace      world.Pace

	newest *cert.Header
	recent [256]*cert.Header // its latest headers, by number: two seconds' worth, which is longer than a heartbeat takes to come
}

// New returns the peers of an operator that has stored these headers and this evidence.
func New(w *world.World, headers []*cert.Header, evidence []*cert.Evidence) *Peers {
	ps := &Peers{world: w, evidence: evidence, run: w.Dice.Uint64N(codec.MaxUint64)}
	for _, h := range headers {
		ps.Sight(h)
	}
	return ps
}

// Hear takes a heartbeat. It reports whether the heartbeat says anything new, and whether requests to the peer, or the
// peer's replies, may have been lost.
func (ps *Peers) Hear(seat int, m *wire.Heartbeat) (news, interrupted bool) {
	p := &ps.peers[seat]
	last, restarted := p.heartbeat, m.Run != p.heartbeat.Run
	if !restarted && m.Serial <= last.Serial {
		return false, false
	}
	p.heartbeat, p.heardAt = *m, ps.world.Now
	p.retransmissionDue = p.retransmissionDue || restarted || m.Missed != last.Missed
	return true, restarted || m.Retransmissions != last.Retransmissions
}

// ForgetHeartbeats makes every peer count as not heard from, until its next heartbeat.
func (ps *Peers) ForgetHeartbeats() {
	for seat := range ps.peers {
		ps.peers[seat].heardAt = 0
	}
}

// Heartbeat returns a peer's last, or the zero Heartbeat.
func (ps *Peers) Heartbeat(seat int) *wire.Heartbeat { return &ps.peers[seat].heartbeat }

// Where returns the peers that have been heard from, and whose last heartbeat passes a test.
func (ps *Peers) Where(test func(*wire.Heartbeat) bool) (seats roster.Set) {
	for seat := range int(ps.world.Size) {
		if p := &ps.peers[seat]; p.heardAt != 0 && test(&p.heartbeat) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Present returns the peers that have lately said that they take part.
func (ps *Peers) Present() (seats roster.Set) {
	for seat := range int(ps.world.Size) {
		if p := &ps.peers[seat]; p.heartbeat.Live && ps.world.Now < p.heardAt+2*ps.world.Patience {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Interrupt notes that some peers may have missed messages of this operator's, and has the next heartbeats leave at once.
func (ps *Peers) Interrupt(seats roster.Set) {
	for seat := range seats.Seats() {
		ps.peers[seat].retransmissionDue = true
	}
	ps.nextHeartbeat, ps.restUntil = 0, 0
}

// SetSevered holds back a peer's retransmissions while some connection to it is down, since parts of them would be
// lost. Only a few retransmissions may come close together, so a peer that has restarted would otherwise use those up,
// and then wait seconds for a whole one.
func (ps *Peers) SetSevered(seat int, severed bool) { ps.peers[seat].severed = severed }

// Begin notes that a session has begun. Each peer needs a retransmission before it can take part, so retransmissions
// made in earlier sessions must not delay it.
func (ps *Peers) Begin() {
	for seat := range ps.peers {
		ps.peers[seat].retransmissionPace = world.Pace{}
	}
	ps.Interrupt(ps.world.Size.All())
}

// TakeRetransmission reports whether a peer should now be sent again everything that it may have missed. The caller
// must then do so.
func (ps *Peers) TakeRetransmission(seat int) bool {
	w, p := ps.world, &ps.peers[seat]
	// Retransmissions are rationed, because each is megabytes in a landrush, and a liar can always claim to need one. A
	// few may come close together, as a link's connections come back one by one.
	const together = 3
	if !p.retransmissionDue || p.severed || !w.Reached(p.retransmissionPace.Next(together*w.LaneQueue)) || !w.MayRetransmit(seat) {
		return false
	}
	p.retransmissionPace.Spend(w.Now, w.LaneQueue)
	p.retransmissionDue, ps.restUntil = false, 0
	p.retransmissions++
	return true
}

// SendHeartbeats tells each peer how far this operator has got, if it is time to. An idle operator has little news, and
// sends them less often.
func (ps *Peers) SendHeartbeats(standing func() wire.Heartbeat, resting bool) {
	w := ps.world
	if resting && w.Missed == 0 && w.Now < ps.restUntil {
		w.Reached(ps.restUntil + w.HeartbeatEvery) // A peer's heartbeat should wake it sooner. So they fall into step, and are woken less often.
		return
	}
	if !w.Reached(ps.nextHeartbeat) {
		return
	}
	common := standing()
	ps.serial++
	common.Run, common.Serial = ps.run, ps.serial
	for seat := range w.Size.All().Without(w.Self).Seats() {
		p, m := &ps.peers[seat], common
		if w.Missed.Has(seat) {
			p.missed++
		}
		m.Missed, m.Retransmissions = p.missed, p.retransmissions
		other := &ps.peers[(uint64(seat)+1+ps.serial%uint64(w.Size-1))%uint64(w.Size)]
		m.Headers = slices.DeleteFunc([]*cert.Header{p.newest, other.newest}, func(h *cert.Header) bool { return h == nil })
		w.Send(world.One(seat), &m)
	}
	w.Missed, ps.nextHeartbeat, ps.restUntil = 0, w.Now+w.HeartbeatEvery, w.Now+w.Patience/2
	w.Reached(ps.nextHeartbeat)
}

// Sight records a verified header that a peer has signed, whoever has brought it. The newest is shown back to that peer
// in heartbeats, so that it can tell if its disk has been rolled back.
func (ps *Peers) Sight(h *cert.Header) {
	if h.Seat == ps.world.Self || cert.BeginsLife(h.Number) { // That would hide the last batch which the peer has to remember.
		return
	}
	p := &ps.peers[h.Seat]
	// Compare the rosters first, so that nothing which a replaced liar has signed can pass for newer than its
	// successor's batches.
	if p.newest == nil || cmp.Or(cmp.Compare(h.Roster, p.newest.Roster), h.Compare(p.newest)) > 0 {
		p.newest = h
	}
	spot := &p.recent[h.Number%uint64(len(p.recent))]
	if *spot != nil && (*spot).Roster == h.Roster && (*spot).Contradicts(h) {
		ps.world.Accuse(&cert.Evidence{A: cert.Signed{Member: cert.Member{Header: *spot}}, B: cert.Signed{Member: cert.Member{Header: h}}})
	}
	*spot = h
}

// Headers returns the newest that has been seen of each peer.
func (ps *Peers) Headers() []*cert.Header {
	headers := make([]*cert.Header, 0, ps.world.Size)
	for i := range ps.peers {
		if h := ps.peers[i].newest; h != nil {
			headers = append(headers, h)
		}
	}
	return headers
}

// Convict keeps a verified case of evidence and passes it on to the peers, unless there is already a case against that
// key.
func (ps *Peers) Convict(e *cert.Evidence) {
	v := ps.world.Verifier
	if slices.ContainsFunc(ps.evidence, func(held *cert.Evidence) bool { return v.Key(held.A.Header) == v.Key(e.A.Header) }) {
		return
	}
	ps.world.Log.Warn("evidence of lying", "evidence", e.String())
	ps.evidence = append(slices.Clip(ps.evidence), e)
	ps.world.Send(ps.world.Size.All(), &wire.Evidence{Cases: []*cert.Evidence{e}})
}

// Reconsider drops the cases and the headers that no longer verify, now that the roster has advanced. Retired keys may have provoked
// the cases, and the headers may be of a roster that has given way to a rival.
func (ps *Peers) Reconsider() {
	for seat := range ps.peers {
		if p := &ps.peers[seat]; p.newest != nil {
			if err := ps.world.Verifier.Header(p.newest); err != nil && !errors.Is(err, cert.ErrRetired) {
				p.newest = nil
			}
		}
	}
	ps.evidence = slices.DeleteFunc(slices.Clone(ps.evidence), func(e *cert.Evidence) bool { return ps.world.Verifier.Evidence(e) != nil })
}

// Evidence returns the evidence held, one case for each key. It must not be modified.
func (ps *Peers) Evidence() []*cert.Evidence { return ps.evidence }

// Convicted returns the seats against whose present holders there is evidence.
func (ps *Peers) Convicted() (seats roster.Set) {
	for _, e := range ps.evidence {
		if !ps.world.Verifier.Unseated(e.A.Header) {
			seats = seats.With(e.Seat())
		}
	}
	return seats
}
