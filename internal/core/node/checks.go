package node

import (
	"time"

	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// Owners' signatures are verified in batches. After each, the next gathers for longer the larger that one was.
	gatherPerCheck = 200 * time.Microsecond
	longestGather  = 24 * time.Millisecond
	fullChecks     = 768
	checksOverdue  = 80 * time.Millisecond
	maxChecking    = 6 // batches at once
)

// Senders of bad signatures have a lane of their own, since one bad signature spoils a batch.
const (
	mainLane = iota
	suspectLane
	lanes
)

// checks is the records that wait to be verified.
type checks struct {
	queues  [lanes][]check
	running [lanes]int    // batches
	due     time.Duration // when the next batch has gathered for long enough
}

type check struct {
	slot   *slot
	offer  *offer
	prev   *record.Record
	queued time.Duration
}

// check queues a record to be verified.
func (n *Node) check(s *slot, o *offer) {
	prev, known := n.predecessor(s.ID)
	if !known {
		return // the slot is stepped again when that is decided
	}
	lane := mainLane
	if o.suspect {
		lane = suspectLane
	}
	// Not from when the slot was opened, which anyone can do ahead of time; and the suspects' queue holds up nobody else.
	if !s.Active() && s.checking == 0 {
		if s.takenAt = 0; !o.suspect {
			s.takenAt = n.now
		}
	}
	o.state = checking
	s.checking++
	n.checks.queues[lane] = append(n.checks.queues[lane], check{s, o, prev, n.now})
}

// dispatchChecks starts on the queues. One worker keeps up with a rush. If it falls behind, the machine is busy, and it is
// best that the queue waits a little for other operators' votes to shorten it.
func (n *Node) dispatchChecks() (wake time.Duration) {
	c := &n.checks
	for lane := range c.queues {
		for c.ready(lane, n.now) {
			n.runChecks(lane)
		}
	}
	if len(c.queues[mainLane]) > 0 && c.running[mainLane] == 0 {
		return c.due
	}
	return agree.Never
}

// ready reports whether a lane should start on another batch.
func (c *checks) ready(lane int, now time.Duration) bool {
	queue, running := c.queues[lane], c.running[lane]
	switch {
	case len(queue) == 0:
		return false
	case lane == suspectLane:
		return running == 0
	}
	gathered := len(queue) >= fullChecks || now >= c.due
	overdue := now >= queue[0].queued+checksOverdue
	return gathered && (running == 0 || overdue && running < maxChecking)
}

// take removes a batch from a lane, and leaves out the records that have been vouched for meanwhile.
func (c *checks) take(lane int) []check {
	queue := c.queues[lane]
	batch := make([]check, 0, min(len(queue), fullChecks))
	for len(queue) > 0 && len(batch) < fullChecks {
		if next := queue[0]; next.offer.state == checking {
			batch = append(batch, next)
		} else {
			next.slot.checking--
		}
		queue[0], queue = check{}, queue[1:]
	}
	c.queues[lane] = queue
	return batch
}

func (n *Node) runChecks(lane int) {
	c := &n.checks
	batch := c.take(lane)
	if len(batch) == 0 {
		return
	}
	if c.running[lane]++; lane == mainLane {
		c.due = n.now + min(time.Duration(len(batch))*gatherPerCheck, longestGather)
	}
	var errs []error
	n.background(func() (err error) {
		errs, err = n.verifyRecords(batch)
		return err
	}, func() {
		c.running[lane]--
		n.checked(batch, errs)
	})
}

// verifyRecords runs beside the Node.
func (n *Node) verifyRecords(batch []check) ([]error, error) {
	records, prevs := make([]*record.Record, len(batch)), make([]*record.Record, len(batch))
	for i, c := range batch {
		records[i], prevs[i] = c.offer.record, c.prev
		if before := records[i].Slot(); c.prev == nil && before.Version > 1 {
			before.Version--
			history, err := n.cfg.Ledger.History(before, 1)
			if err = unlessBusy(err); err != nil {
				return nil, err
			}
			if len(history) == 1 {
				prevs[i] = history[0]
			}
		}
	}
	errs := record.VerifyAll(n.cfg.Verifier.ID(), records, prevs)
	for i, r := range records {
		if prevs[i] == nil && r.Version > 1 {
			errs[i] = wire.NotReady.Err()
		} else if errs[i] == nil && r.Name == record.RosterName {
			_, errs[i] = n.cfg.Verifier.RosterAt(r.Version - 1).Successor(r)
		}
	}
	return errs, nil
}

func (n *Node) checked(batch []check, errs []error) {
	for i, c := range batch {
		if c.slot.checking--; c.offer.state != checking {
			continue
		}
		switch o := c.offer; errs[i] {
		case nil:
			o.state = valid
		case wire.NotReady.Err():
			o.state = unchecked
			n.setTimer(c.slot, n.now+pulseEvery)
			continue
		default:
			o.state, o.reason = invalid, wire.ReasonFor(errs[i])
			n.reject(c.slot, o)
		}
		n.step(c.slot)
	}
}
