package desk

import (
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// noticesEvery is a little longer than the pause between bundles, so that a busy seat's notices leave with those.
	noticesEvery = gatherFor + 4*time.Millisecond
	// noticePatience is how long a notice waits for the seat's budget. A client counts on its notice having gone out unless it
	// hears otherwise, so it must hear long before it reveals its claim.
	noticePatience = 100 * time.Millisecond
	// backedUp is how long a source's claims may have waited for a bundle before its notices are refused.
	backedUp = 200 * time.Millisecond
	// noticeCost gives a source one notice in each of its turns, so that a whole mob's turns are over within noticePatience.
	noticeCost, noticeBytes = lanes.Quantum, 64
)

// noticeBox is the notices that this seat has yet to pass on.
type noticeBox struct {
	// The notices of claims to come are throttled under overload. Those of claims that are here already, and flags, go first,
	// but a mob can send those too, so they leave the others half of the budget.
	ahead, urgent lanes.Fair[Source, notice]
	// The flags of claims that had the lead are urgent too, and wait apart. Their claimants count on them, and the other flags cost
	// a mob so little that it could crowd these out while the seat still took notices.
	owed     lanes.Fair[Source, notice]
	throttle lanes.Throttle
	budget   lanes.Budget
	due      time.Duration
}

func (b *noticeBox) len() int { return b.ahead.Len() + b.urgent.Len() + b.owed.Len() }

// share returns how much of some room a queue gets: as far as it needs them, half, and whatever the others leave.
func share(room, own, others int) int { return min(max(room/2, room-others), own) }

// A notice is a client's, or else the flag of a claim that a client has revealed.
type notice struct {
	client  Client
	digest  record.Digest // or for a flag, the start of the name's hash
	flag    bool
	vigil   *vigil // of the flagged claim's slot, if this seat has the claim
	arrived time.Duration
}

// Notify passes a claim's notice on to every peer, or else refuses it soon. It never drops one in silence: the claimant would
// go on to reveal a name that anyone could then take.
//
// Under overload notices are the first to be refused, since a claim that is turned away before it is revealed gives nothing away.
// Those of a source with a backlog go first, and everyone's only when there is no room even for a source that asks for little.
func (d *Desk) Notify(c Client, digest record.Digest) {
	if !d.Live() || !d.Quorate() {
		d.refuseNotice(c, digest, wire.NotReady)
	} else if !d.takeNotice(&d.notices.ahead, c, digest) {
		d.refuseNotice(c, digest, wire.Overloaded)
	}
}

// takeNotice queues a notice, and reports whether there was room for it and for the claim that will follow.
func (d *Desk) takeNotice(queue *lanes.Fair[Source, notice], c Client, digest record.Digest) bool {
	source := c.Source()
	oldest, queued := d.outbox.queues[lanes.Claims].Oldest(source)
	if d.Now < d.outbox.crowdedUntil || d.flights.full(source) || queued && d.Now >= oldest.queuedAt+backedUp || !d.holdings.take(source, noticeBytes) {
		return false
	}
	queue.Push(source, notice{client: c, digest: digest, arrived: d.Now}, noticeCost)
	return true
}

// flag tells the peers that a claim's name is out, even while the seat is congested: the client's other seats may be lying about it
// already. A flag for which the seat's budget has no room in time is dropped, and the claim then depends on the other seats' flags.
// Each claimant's flag waits in its own source's queue, so that a rival cannot hold it up, and the first to get through will do.
func (d *Desk) flag(t *ticket) {
	queue := &d.notices.urgent
	if t.led() {
		queue = &d.notices.owed
	}
	if !t.vigil.flagged {
		d.queueFlag(queue, notice{client: t.client, digest: record.Digest(t.slot.Name), vigil: t.vigil})
	}
}

// Flag is flag for a claim that its client has submitted only to other seats, which may all be liars or far away.
func (d *Desk) Flag(c Client, name wire.Flag) {
	n := notice{client: c}
	copy(n.digest[:], name[:])
	d.queueFlag(&d.notices.urgent, n)
}

func (d *Desk) queueFlag(queue *lanes.Fair[Source, notice], n notice) {
	n.flag, n.arrived = true, d.Now
	hasRoom := d.holdings.take(n.client.Source(), noticeBytes)
	if hasRoom {
		queue.Push(n.client.Source(), n, noticeCost)
	}
}

func (d *Desk) refuseNotice(c Client, digest record.Digest, reason wire.Reason) {
	d.counters.RefusedNotices++
	c.Send(d.refusal(digest, reason))
}

// expireNotice refuses a queued notice if it has waited too long, and reports whether it did.
func (d *Desk) expireNotice(n notice) bool {
	if d.Now < n.arrived+noticePatience {
		return false
	}
	d.holdings.give(n.client.Source(), noticeBytes)
	if !n.flag {
		d.refuseNotice(n.client, n.digest, wire.Overloaded)
	}
	return true
}

// passNotices sends the peers as many notices as the budget allows, and returns when to try again.
func (d *Desk) passNotices() (wake time.Duration) {
	box := &d.notices
	switch {
	case box.len() == 0:
		return world.Never
	case d.Now < box.due:
		return box.due
	}
	box.due = d.Now + noticesEvery
	rate := lanes.NoticeRate(d.Rules())
	room := max(0, min(wire.MaxNotices, int(box.budget.Left(d.Now, rate))))
	box.ahead.Trim(func(_ Source, n notice) bool { return d.expireNotice(n) })
	ahead := box.throttle.Take(d.Now, share(room, box.ahead.Len(), box.urgent.Len()+box.owed.Len()))
	owed := share(room-ahead, box.owed.Len(), box.urgent.Len())
	urgent := min(room-ahead-owed, box.urgent.Len())
	if owed+urgent+ahead == 0 {
		return box.due
	}
	box.throttle.Noticed += ahead
	m := new(wire.Notices)
	for i := range owed + urgent + ahead {
		queue := &box.ahead
		if i < owed {
			queue = &box.owed
		} else if i < owed+urgent {
			queue = &box.urgent
		}
		source, n := queue.Pop()
		d.holdings.give(source, noticeBytes)
		switch {
		case !n.flag:
			m.Notices = append(m.Notices, wire.Shorten(n.digest))
			d.Ripeness.Notice(n.arrived, wire.Shorten(n.digest))
		case n.vigil == nil:
			m.Flags = append(m.Flags, wire.Flag(n.digest[:]))
			d.Ripeness.Flag(n.arrived, wire.Flag(n.digest[:]))
		case !n.vigil.flagged:
			n.vigil.flagged = true
			m.Flags = append(m.Flags, wire.Flag(n.digest[:]))
		}
	}
	box.budget.Charge(d.Now, rate, len(m.Notices)+len(m.Flags))
	d.counters.Noticed += uint64(len(m.Notices))
	d.SendTo(d.Peers(), m)
	return box.due
}
