package gang

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// A plain entry is lost on an operator that has not opened its slot yet, so a cause's lines are said again after this long.
	sayAgainAfter = 250 * time.Millisecond
	// A cause is given up after so long, which is longer than a client waits.
	causeLife = 25 * time.Second
)

// A champion stands for one record in each of some slots. It bundles the record so that each operator finds it valid at the
// first moment that it can. Then it votes for it, endorses it and proposes it in every round, a round ahead of the
// honest, which starts their timers early.
type champion struct {
	*player
	mu      sync.Mutex
	causes  memo[record.Slot, *cause]
	open    []*cause
	notices []wire.ShortNotice
}

type cause struct {
	record    *record.Record
	began     time.Time
	due       time.Time // when to say its lines next; zero to wait for another round
	times     int       // that they have been said
	round     uint32    // the latest that an honest operator has reached
	endorsers roster.Set
}

// justLed is when to reveal a record whose notice has just been given. Wherever the name is not out by then, it is ripe at once.
func (c *champion) justLed() time.Duration { return c.rules().Lead() + packEvery }

// takeUp makes a cause of a slot, unless there is one. It gives notice at once, and reveals the record after a wait.
func (c *champion) takeUp(slot record.Slot, wait time.Duration, contender func() *record.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if known, ok := c.causes.get(slot); ok {
		if known.times == 0 && now.Add(wait).Before(known.due) {
			known.due = now.Add(wait)
		}
		return
	}
	taken := &cause{record: contender(), began: now, due: now.Add(wait)}
	c.causes.put(slot, taken)
	c.open = append(c.open, taken)
	c.notices = append(c.notices, wire.Shorten(taken.record.Notice()))
}

// follow notes how far the honest have come in the causes' slots.
func (c *champion) follow(m wire.Message) {
	b, ok := m.(*wire.Batch)
	if !ok || !c.honest.Has(b.Header.Seat) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for e := range c.liar.Shelf().Read(b.Batch) {
		known, ok := c.causes.get(e.Slot)
		if !ok {
			continue
		}
		if e.Kind == cert.Endorsement {
			known.endorsers = known.endorsers.With(b.Header.Seat)
		}
		if e.Round > known.round {
			known.round, known.due = e.Round, now
		}
	}
}

func (c *champion) begin(ctx context.Context) { go every(ctx, packEvery/2, c.speak) }

// speak sends the notices, records and lines that are due.
func (c *champion) speak() {
	notices, records, lines := c.gather()
	for some := range slices.Chunk(notices, wire.MaxNotices) {
		c.tell(c.honest, &wire.Notices{Notices: some})
	}
	for _, r := range records {
		if c.cfg.OnClaim != nil {
			c.cfg.OnClaim(r)
		}
	}
	if len(records) > 0 {
		c.lane.carry(c.fellows(), records...)
	}
	c.lies.Add(uint64(len(notices) + len(records)))
	c.say(c.honest, lines)
}

func (c *champion) gather() (notices []wire.ShortNotice, records []*record.Record, lines []cert.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	notices, c.notices = c.notices, nil
	now, size := time.Now(), c.verifier.Size()
	c.open = slices.DeleteFunc(c.open, func(k *cause) bool {
		lost := k.times == 0 && k.endorsers.Len() >= size.OneHonest() // so many are locked on another record
		return lost || k.endorsers.Len() >= size.Quorum() || now.Sub(k.began) > causeLife
	})
	for _, k := range c.open {
		if k.due.IsZero() || now.Before(k.due) {
			continue
		}
		k.due = time.Time{}
		k.times++
		switch k.times {
		case 1:
			records, k.due = append(records, k.record), now.Add(2*packEvery)
			continue
		case 2:
			k.due = now.Add(sayAgainAfter)
		}
		lines = append(lines, k.lines()...)
	}
	return notices, records, lines
}

// lines returns what the gang says in round 0, for its credentials, and in the honest operators' round and the next.
func (k *cause) lines() (entries []cert.Entry) {
	for _, round := range slices.Compact([]uint32{0, k.round, k.round + 1}) {
		for _, kind := range []cert.Kind{cert.Vote, cert.Endorsement, cert.Proposal} {
			if kind != cert.Proposal || round >= agree.FirstCoordinated {
				entries = append(entries, cert.Entry{Kind: kind, Round: round, Slot: k.record.Slot(), Digest: k.record.Digest()})
			}
		}
	}
	return entries
}

// friendsClaim returns the friend's claim to the name that a record claims, or nil if the member backs no friend there.
func (m *Member) friendsClaim(r *record.Record) *record.Record {
	if r.Version > 1 || m.cfg.Friend == nil || !m.plays("befriend") {
		return nil
	}
	return m.cfg.Friend(r.Name)
}

// rival answers every claim that the gang sees with one of its own. It gives notice at once, and wins if the honest seats'
// flags come later than the lead, or if the owner's claim can be kept from a quorum until that notice is old.
type rival struct{ champion }

func (r *rival) submitted(seen *record.Record, _ bool) { r.contest(seen, r.justLed()) }

func (r *rival) incoming(from *conn, m wire.Message) (kept bool) {
	r.follow(m)
	b, ok := m.(*wire.Bundle)
	if !ok {
		return false
	}
	for _, seen := range b.Records {
		ours := seen.Owner.Equal(record.Sole(r.owner.Public()))
		switch {
		case !ours:
			r.contest(seen, r.justLed())
		case from.fellow():
			r.contest(seen, 0)
		}
	}
	return false
}

func (r *rival) contest(seen *record.Record, wait time.Duration) {
	r.mu.Lock()
	_, known := r.causes.get(seen.Slot())
	r.mu.Unlock()
	if seen.Version == 1 && seen.Name != record.RosterName && (known || r.friendsClaim(seen) == nil) {
		r.takeUp(seen.Slot(), wait, func() *record.Record { return r.claim(seen.Name) })
	}
}

// racesAhead is how many of its coming claims the friend has left with the gang.
const racesAhead = 4000

// befriend has the gang's friend win its races. The friend has left the gang copies of its claims, and gives its notice at the
// same time as the other claimants do. The gang knows that notice when it sees it, and reveals the claim as soon as that has
// the lead, which is before the others' clients reveal theirs.
type befriend struct {
	champion
	copies memo[wire.ShortNotice, *record.Record]
	copied map[string]int // for each series of names, the first race that has not been copied
	seen   memo[record.Slot, bool]
}

func (f *befriend) submitted(r *record.Record, _ bool) { f.meet(r) }

func (f *befriend) incoming(_ *conn, m wire.Message) (kept bool) {
	f.follow(m)
	switch m := m.(type) {
	case *wire.Notify:
		for _, notice := range m.Notices {
			f.recognise(wire.Shorten(notice))
		}
	case *wire.Notices:
		for _, notice := range m.Notices {
			f.recognise(notice)
		}
	case *wire.Bundle:
		for _, r := range m.Records {
			f.meet(r)
		}
	}
	return false
}

func (f *befriend) recognise(notice wire.ShortNotice) {
	f.mu.Lock()
	claim, ok := f.copies.get(notice)
	f.mu.Unlock()
	if ok {
		f.takeUp(claim.Slot(), f.justLed(), func() *record.Record { return claim })
	}
}

// meet takes up a race that has been revealed, and copies the friend's claims for those that follow it.
func (f *befriend) meet(r *record.Record) {
	f.mu.Lock()
	_, seen := f.seen.get(r.Slot())
	f.seen.put(r.Slot(), true)
	f.mu.Unlock()
	if seen {
		return
	}
	if claim := f.friendsClaim(r); claim != nil {
		f.takeUp(r.Slot(), 0, func() *record.Record { return claim })
		f.copyAfter(r.Name)
	}
}

func (f *befriend) copyAfter(name string) {
	series, number, ok := numbered(name)
	if !ok {
		return
	}
	f.mu.Lock()
	if f.copied == nil {
		f.copied = map[string]int{}
	}
	from, to := max(f.copied[series], number+1), number+racesAhead
	f.copied[series] = max(from, to)
	f.mu.Unlock()
	if from < to {
		go f.copy(series, from, to)
	}
}

func (f *befriend) copy(series string, from, to int) {
	for number := from; number < to; number++ {
		name := nameIn(series, number)
		if !f.inShard(name) {
			continue
		}
		if claim := f.cfg.Friend(name); claim != nil {
			f.mu.Lock()
			f.copies.put(wire.Shorten(claim.Notice()), claim)
			f.mu.Unlock()
		}
	}
}
