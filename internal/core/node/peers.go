package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	pulseEvery = 100 * time.Millisecond
	// silentAfter is long enough for a lost packet to be sent again across the world.
	silentAfter = time.Second
	// resendEvery bounds what a peer can draw by pretending to restart. Two may come at once, since an operator's own start uses one.
	resendEvery = 2 * time.Second
)

// A peer is what this operator knows of its link with one seat.
type peer struct {
	pulsedAt   time.Duration
	live       bool
	cut        bool // the link that carries notices and bundles to it is down
	current    bool // it has been sent all that still matters
	nextResend time.Duration
}

// reviewPeers works out who is present, and tells the slots whom not to wait for.
func (n *Node) reviewPeers() {
	w := n.world
	w.Present = roster.Set(0).With(w.Self)
	for seat := range w.Peers().Seats() {
		if p := &n.peers[seat]; p.live && !p.cut && w.Now < p.pulsedAt+silentAfter {
			w.Present = w.Present.With(seat)
		}
	}
	convicted := n.members.Convicted()
	n.slots.Watch(convicted, w.Size.All()&^w.Present|convicted)
}

func (n *Node) sendPulses() {
	sightings := n.members.Sightings()
	for seat := range n.world.Peers().Seats() {
		m := n.pulse(seat)
		m.Sightings = sightings
		n.world.Send(seat, m)
	}
}

func (n *Node) pulse(seat int) *wire.Pulse {
	m := n.members.Pulse(seat)
	m.Checkpoint, m.Answered = n.world.Checkpoint(), n.slots.Answered(seat)
	return m
}

func (n *Node) sendBatch(seat int, b *cert.Batch) {
	n.world.Send(seat, &wire.Batch{Batch: b, Answered: n.slots.Answered(seat)})
}

func (n *Node) hearPulse(seat int, m *wire.Pulse) {
	for _, h := range m.Headers {
		n.members.HearHeader(h)
	}
	n.members.HearPulse(n.world.Now, seat, m)
	n.checkpoints.HearPulse(seat, m.Checkpoint)
	n.desk.Answered(seat, m.Answered)

	p := &n.peers[seat]
	p.pulsedAt, p.live, p.current = n.world.Now, m.Live, p.current && m.Live
	if m.Live && !p.current && n.live() && n.world.Now >= p.nextResend {
		p.current, p.nextResend = true, max(p.nextResend, n.world.Now-resendEvery)+resendEvery
		n.resend(seat)
	}
}

// resend repeats what still matters to a peer that has been deaf: it was not live, or a link was down.
func (n *Node) resend(seat int) {
	n.slots.Resend(seat)
	n.desk.Excuse(seat)
	for _, b := range n.signer.Issued(n.floor()) {
		const headerBytes, leafBytes = 160, 64
		if n.lanes[seat].TakeReply(n.world.Now, headerBytes+leafBytes*b.Header.Count) {
			n.sendBatch(seat, b)
		}
	}
}

// Disconnected tells the Node that one of its links to a peer is down. A peer that cannot be sent notices stops counting as
// present at once: a seat that went on taking notices without a quorum to pass them to would be dropping them in silence.
func (n *Node) Disconnected(seat int, channel wire.Channel) {
	if channel == wire.Records && n.world.Begin() {
		n.peers[seat].cut = true
		n.world.Present = n.world.Present.Without(seat)
	}
}

// Connected tells the Node that one of its links to a peer has come up, so that what it sent on it before may have been lost.
func (n *Node) Connected(seat int, channel wire.Channel) {
	n.world.Begin()
	if channel == wire.Records {
		n.peers[seat].cut = false
	}
	if channel == wire.Votes || channel == wire.Records {
		n.peers[seat].current = false
	}
	if channel != wire.Votes {
		return
	}
	n.members.SendRosters(seat, 1)
	n.world.Send(seat, n.pulse(seat))
	if cases := n.members.Evidence(); len(cases) > 0 {
		n.world.Send(seat, &wire.Evidence{Cases: cases})
	}
}
