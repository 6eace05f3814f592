// Package desk is the side of an operator that faces its clients. It passes their notices on, decides which of their records
// this seat bundles and when, and tells them how their slots end.
//
// A client's record waits here, in its own source's queue, until it has been found valid. Only then does it enter a slot. So
// a client can take no place from another, and what it sends beyond its share is refused at its own cost alone.
//
// All of it serves progress only.
package desk

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A Client is a connection from an owner or a mirror. Its methods are safe for concurrent use.
type Client interface {
	Send(wire.Message)
	// Source is whom the client counts as, when the desk is shared out. It must be comparable.
	Source() Source
	// Forged notes that the client has sent an invalid record, whose check has spoilt a job for others.
	Forged()
}

// A Source is one sender, however many connections it has.
type Source any

// Slots is the operator's table of slots, as far as the desk uses it. The methods are those of slots.Table.
type Slots interface {
	Standing(*record.Record) slots.Standing
	Validate(records []*record.Record, then func([]error))
	Pack(valid []*record.Record) *cert.Bundle
	Warm([]*record.Record)
	Winner(record.Slot) *record.Record
	Outcome(record.Slot) *cert.Certified
}

// Parts are the rest of the operator, as far as a Desk uses it.
type Parts struct {
	*world.World
	Slots    Slots
	Lane     *lanes.Lane // this seat's own
	Ripeness *lanes.Ripeness
	Live     func() bool
}

// A Cause is why this seat bundled a record.
type Cause uint8

const (
	AsFirst   Cause = iota // the client named it first
	AsBackup               // no peer's bundle brought the record in time
	AsOverdue              // a peer's bundle did, but the certificate did not follow
	AsAdopter              // the slot had stalled
	Causes                 // how many there are
)

func (c Cause) String() string { return [...]string{"first", "backup", "overdue", "adopter"}[c] }

// Counters only grow.
type Counters struct {
	Bundled                 [Causes]uint64 // records taken up for a bundle
	Noticed, Pledged        uint64
	Refused, RefusedNotices uint64
}

// A Desk serves one operator's clients.
type Desk struct {
	Parts
	counters Counters

	vigils   vigils
	adopted  map[ticketKey]*ticket // the records that this seat means to bundle of its own accord
	timers   world.Timers[*ticket]
	holdings holdings

	outbox        outbox
	notices       noticeBox
	announcements []announcement
	flights       flights
	pledges       pledgeBox
}

// New returns a Desk with no clients.
func New(parts Parts) *Desk {
	return &Desk{Parts: parts, adopted: map[ticketKey]*ticket{}}
}

// Counters returns what the Desk has done.
func (d *Desk) Counters() Counters { return d.counters }

// Gauges are how a Desk stands just now.
type Gauges struct {
	Waiting   int           // records and watches
	Queued    int           // records that wait for room in a bundle
	Delay     time.Duration // of the oldest bundle that a quorum has not answered
	Congested bool
}

// Gauges returns how the Desk stands.
func (d *Desk) Gauges() Gauges {
	return Gauges{d.vigils.tickets + len(d.adopted), d.outbox.len(), d.outbox.window.Delay(d.Now), d.Congested()}
}

// Tick does what is due, and returns when it must be called again if nothing else happens.
func (d *Desk) Tick() (wake time.Duration) {
	d.timers.Run(d.Now, func(at time.Duration, t *ticket) {
		if at == t.wake {
			t.wake = 0
			d.look(t)
		}
	})
	return min(d.passNotices(), d.bundle(), d.timers.Next())
}

// Review refuses what has waited too long, and adjusts the window. It is called several times a second.
func (d *Desk) Review() {
	d.reviewOutbox()
	d.reviewFlights()
	d.reviewPledges()
	expired := func(_ Source, n notice) bool { return d.expireNotice(n) }
	d.notices.urgent.Trim(expired)
	d.notices.owed.Trim(expired)
}

// retryAfter is the least that a refused client is told to wait. Each is told a different time, or they would all be back at once.
const retryAfter = 400 * time.Millisecond

func (d *Desk) refusal(digest record.Digest, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{Record: digest, Reason: reason}
	if reason.Temporary() {
		m.RetryMS = int(d.Jitter(retryAfter).Milliseconds())
	}
	return m
}

func (d *Desk) refuse(c Client, digest record.Digest, reason wire.Reason) {
	d.counters.Refused++
	c.Send(d.refusal(digest, reason))
}
