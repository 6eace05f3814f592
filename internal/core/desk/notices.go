package desk

import (
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	noticesEvery = 8 * time.Millisecond
	// noticePatience is how long a notice waits for the seat's budget. A client counts on its notice having gone out unless it
	// hears otherwise, so it must hear long before it reveals its claim.
	noticePatience = 100 * time.Millisecond
	// backedUp is how long a source's claims may have waited for a bundle before its notices are refused.
	backedUp = 200 * time.Millisecond
	// noticeCost gives a source some thirty notices in each of its turns.
	noticeCost, noticeBytes = 16, 64
)

// noticeBox is the notices that this seat has yet to pass on.
type noticeBox struct {
	queue  lanes.Fair[Source, notice]
	budget lanes.Budget
	due    time.Duration
}

type notice struct {
	client  Client
	digest  record.Digest
	arrived time.Duration
}

// Notify passes a claim's notice on to every peer, or else refuses it soon. It never drops one in silence: the claimant would
// go on to reveal a name that anyone could then take.
//
// Under overload notices are the first to be refused, since a claim that is turned away before it is revealed gives nothing away.
func (d *Desk) Notify(c Client, digest record.Digest) {
	source := c.Source()
	oldest, queued := d.outbox.queues[lanes.Claims].Oldest(source)
	switch {
	case !d.Live() || !d.Quorate():
		d.refuseNotice(c, digest, wire.NotReady)
	case d.Congested() || queued && d.Now >= oldest.queuedAt+backedUp || !d.holdings.take(source, noticeBytes):
		d.refuseNotice(c, digest, wire.Overloaded)
	default:
		d.notices.queue.Push(source, notice{c, digest, d.Now}, noticeCost)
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
	d.refuseNotice(n.client, n.digest, wire.Overloaded)
	return true
}

// passNotices sends the peers as many notices as the budget allows, and returns when to try again.
func (d *Desk) passNotices() (wake time.Duration) {
	box := &d.notices
	switch {
	case box.queue.Len() == 0:
		return world.Never
	case d.Now < box.due:
		return box.due
	}
	box.due = d.Now + noticesEvery
	rate := lanes.NoticeRate(d.Rules())
	count := min(box.queue.Len(), wire.MaxNotices, int(box.budget.Left(d.Now, rate)))
	if count <= 0 {
		return box.due
	}
	m := &wire.Notices{Notices: make([]wire.ShortNotice, count)}
	for i := range m.Notices {
		source, n := box.queue.Pop()
		d.holdings.give(source, noticeBytes)
		m.Notices[i] = wire.Shorten(n.digest)
		d.Notices.Note(n.arrived, m.Notices[i])
	}
	box.budget.Charge(d.Now, rate, count)
	d.counters.Noticed += uint64(count)
	d.SendTo(d.Peers(), m)
	return box.due
}
