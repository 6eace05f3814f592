package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/agree"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	maxOffers     = 512 // in one slot, besides those that it has asked for
	fewOffers     = 8
	maxOfferBytes = 128 << 20

	prefetchAfter = 40 * time.Millisecond
	refetchAfter  = 250 * time.Millisecond
	maxFetches    = 2 * roster.MaxSeats
	fetchTries    = 3

	// Owners' signatures are verified in batches. After each, the next gathers for longer the larger that one was.
	gatherPerCheck = 200 * time.Microsecond
	longestGather  = 24 * time.Millisecond
	fullChecks     = 768
	checksOverdue  = 80 * time.Millisecond
	maxChecking    = 6 // batches at once
)

var rosterName = record.HashName(record.RosterName)

type offerState uint8

const (
	unchecked offerState = iota
	checking
	valid
	invalid
)

// An offer is a body that contends for a slot. It is checked only if it comes first, or a round turns to it: most of a
// crowd of claimants cost one hash each.
type offer struct {
	digest record.Digest
	record *record.Record // or
	draft  *draft
	state  offerState
	reason wire.Reason // if invalid
	stored bool        // in the journal

	client  Client // who sent it, or else
	seat    int
	suspect bool // its sender has sent bad signatures, so it must not spoil a batch of good ones
}

func (o *offer) size() int {
	if o.record == nil {
		return 0
	}
	return 400 + len(o.record.Bytes())
}

func (s *slot) find(digest record.Digest) *offer {
	if s.winner != nil && s.winner.digest == digest {
		return s.winner
	}
	for _, o := range s.offers {
		if o.digest == digest {
			return o
		}
	}
	return nil
}

// offer adds a body to an undecided slot. It returns the slot's offer with that digest, or nil if there is no room.
func (n *Node) offer(s *slot, o *offer) *offer {
	if known := s.find(o.digest); known != nil {
		return known
	}
	if asked := slices.IndexFunc(s.fetches, func(f fetch) bool { return f.digest == o.digest }); asked >= 0 {
		s.fetches = slices.Delete(s.fetches, asked, asked+1)
	} else if o.draft != nil {
		// A peer's new draft takes the place of its last, unless that is in use.
		s.offers = slices.DeleteFunc(s.offers, func(old *offer) bool {
			return old.seat == o.seat && (old.state == unchecked || old.state == invalid)
		})
	} else if n.crowded(s, o) || n.load.offerBytes > maxOfferBytes && (s.Active() || len(s.offers) > 0) {
		return nil
	}
	n.load.offerBytes += o.size()
	s.offers = append(s.offers, o)
	return o
}

// crowded reports whether a slot has no room for o. What may wait long to be checked must leave room for the owner.
func (n *Node) crowded(s *slot, o *offer) bool {
	if len(s.offers) < fewOffers {
		return false
	}
	_, known := n.predecessor(s.ID)
	return o.suspect || !known || len(s.offers) >= maxOffers
}

// begin casts the round-0 vote for the first valid record, or sets about finding which that is.
func (n *Node) begin(s *slot) {
	if len(s.offers) > 0 && s.vouchedFor(s.offers[0]) {
		s.Begin(s, s.offers[0].digest)
	}
	if s.Active() || s.isCheckpoint() || s.checking > 0 {
		return
	}
	for _, o := range s.offers {
		switch {
		case o.state == valid && s.checking == 0:
			s.Begin(s, o.digest)
			return
		case o.state == unchecked:
			// After one bad record check all the rest at once, or garbage could hold up a name for as long as it lasts.
			if n.check(s, o); !s.garbage {
				return
			}
		}
	}
}

// vouchedFor takes a claim as valid once 5 operators have named it, since one of them is honest. So the busier an operator
// is, the fewer signatures it has to check. A change to a name is never taken on trust: not even 5 liars can forge one.
func (s *slot) vouchedFor(o *offer) bool {
	if (o.state == unchecked || o.state == checking) && o.record != nil && s.ID.Version == 1 && s.Backers(o.digest).Len() >= s.n.size.OneHonest() {
		o.state = valid
		return true
	}
	return false
}

// Holds implements agree.Host.
func (s *slot) Holds(digest record.Digest) bool {
	switch o := s.find(digest); {
	case o == nil:
		s.n.want(s, digest, s.n.now)
	case s.vouchedFor(o):
		return true
	case o.state == unchecked && o.draft != nil:
		s.n.checkDraft(s, o)
	case o.state == unchecked:
		s.n.check(s, o)
	default:
		return o.state == valid
	}
	return false
}

// A fetch is a body that is missing.
type fetch struct {
	digest record.Digest
	at     time.Duration // when to ask for it next
	tries  int
}

func (n *Node) want(s *slot, digest record.Digest, at time.Duration) {
	i := slices.IndexFunc(s.fetches, func(f fetch) bool { return f.digest == digest })
	switch {
	case i >= 0 && s.fetches[i].tries == 0:
		s.fetches[i].at = min(s.fetches[i].at, at)
	case i < 0 && !digest.IsZero() && s.find(digest) == nil && (len(s.fetches) < maxFetches || at == n.now):
		s.fetches = append(s.fetches, fetch{digest: digest, at: at})
	}
}

func (n *Node) sendFetches(s *slot) {
	kept := s.fetches[:0]
	for _, f := range s.fetches {
		if f.at <= n.now {
			if f.tries++; f.tries > fetchTries {
				continue // if it is still needed, Holds will ask again
			}
			f.at = n.now + refetchAfter*time.Duration(f.tries)
			backers := s.Backers(f.digest).Without(n.self)
			if trusted := backers & n.view.Awaited; trusted != 0 && f.tries < fetchTries {
				backers = trusted
			}
			n.sendToSome(f.tries, backers, &wire.Want{Slot: s.ID, Digest: f.digest})
		}
		kept = append(kept, f)
	}
	s.fetches = kept
}

// predecessor finds the record that a slot's must follow. It is nil for a claim, and also if it must be read from the ledger.
func (n *Node) predecessor(id record.Slot) (prev *record.Record, known bool) {
	if id.Version--; id.Version == 0 {
		return nil, true
	}
	if id.Name == rosterName {
		if r := n.cfg.Verifier.RosterAt(id.Version); r != nil {
			return r.Record, true
		}
		return nil, false
	}
	if s := n.slots[id]; s != nil && s.winner != nil {
		return s.winner.record, true
	}
	return nil, n.settled(id)
}

// wantPredecessor asks an operator that has got as far as this slot for the certificate of the one before.
func (n *Node) wantPredecessor(s *slot) {
	if _, known := n.predecessor(s.ID); known || s.isCheckpoint() {
		return
	}
	ahead, _ := s.Voters()
	if decided := s.Decided(); decided != nil {
		ahead = s.Backers(decided.Digest)
	}
	n.sendToSome(1, ahead, &wire.Want{Slot: record.Slot{Name: s.ID.Name, Version: s.ID.Version - 1}})
}

// checks is the records that wait to be verified.
type checks struct {
	queues  [2][]check // from senders in good standing, and from suspects
	running [2]int
	due     time.Duration // when the next batch has gathered for long enough
}

type check struct {
	slot   *slot
	offer  *offer
	prev   *record.Record
	queued time.Duration
}

func (n *Node) check(s *slot, o *offer) {
	prev, known := n.predecessor(s.ID)
	if !known {
		return // the slot is stepped again when that is decided
	}
	lane := 0
	if o.suspect {
		lane = 1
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
		for len(c.queues[lane]) > 0 {
			if c.running[lane] > 0 && (lane == 1 || c.running[lane] == maxChecking || n.now < c.queues[lane][0].queued+checksOverdue) {
				break
			}
			if lane == 0 && len(c.queues[lane]) < fullChecks && n.now < c.due {
				break
			}
			n.runChecks(lane)
		}
	}
	if len(c.queues[0]) > 0 && c.running[0] == 0 {
		return c.due
	}
	return agree.Never
}

func (n *Node) runChecks(lane int) {
	c := &n.checks
	queue, batch := c.queues[lane], make([]check, 0, min(len(c.queues[lane]), fullChecks))
	for ; len(queue) > 0 && len(batch) < fullChecks; queue[0], queue = (check{}), queue[1:] {
		if next := queue[0]; next.offer.state == checking {
			batch = append(batch, next)
		} else {
			next.slot.checking--
		}
	}
	if c.queues[lane] = queue; len(batch) == 0 {
		return
	}
	if c.running[lane]++; lane == 0 {
		c.due = n.now + min(time.Duration(len(batch))*gatherPerCheck, longestGather)
	}
	var errs []error
	n.background(func() (err error) { errs, err = n.verifyRecords(batch); return err }, func() {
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
