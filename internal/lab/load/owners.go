package load

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

// draws is how many popular names, and then how many at random, a write tries before it gives up finding an idle owner.
const draws = 8

// An owner is what the holder of a name remembers. A transfer hands the name to the next holder's key.
type owner struct {
	name    string
	version uint64 // 0 until it is first needed, for a preloaded name
	newest  []byte // that version, encoded, which takes a third of the memory of a record
	holder  uint64
	unsure  bool // it must look its name up before it writes

	busy bool
	next *change // waits for the write in flight to settle
}

// follow makes r the version that the next write follows. It copies r, which may keep a whole message alive.
func (o *owner) follow(r *record.Record) { o.version, o.newest = r.Version, bytes.Clone(r.Bytes()) }

// A change is an update or a transfer that has been drawn.
type change struct {
	caller   caller
	victim   bool // the name is one that the liars try to freeze
	manner   manner
	transfer bool
}

func (c *change) ticket(phase int, due time.Duration) report.Ticket {
	t := c.caller.ticket(report.Update, phase, due)
	t.Victim = c.victim
	return t
}

// names is the popularity ranking: the preloaded names, then those won during the run.
type names struct {
	mu      sync.RWMutex
	claimed []*owner
	owners  map[int]*owner // of the preloaded names written so far, by rank
	count   atomic.Int64
}

func (n *names) add(o owner) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.claimed = append(n.claimed, &o)
	n.count.Add(1)
}

func (n *names) claimedCount() int { return int(n.count.Load()) }

func (l *Load) nameAt(rank int) string {
	if rank < l.Workload.PreloadNames {
		return workload.PreloadName(rank)
	}
	l.names.mu.RLock()
	defer l.names.mu.RUnlock()
	return l.names.claimed[rank-l.Workload.PreloadNames].name
}

// isVictim reports whether the name of a rank is among workload.Victims.
func (l *Load) isVictim(rank int) bool { return rank < min(workload.Victims, l.Workload.PreloadNames) }

// rank draws from the ranking, which must not be empty.
func (s *sender) rank(exponent float64) int {
	if n := s.Workload.PreloadNames + s.names.claimedCount(); n != s.zipf.Len() {
		s.zipf = workload.NewZipf(n, exponent)
	}
	return s.zipf.Draw(s.random)
}

func (s *sender) update(int)   { s.change(false) }
func (s *sender) transfer(int) { s.change(true) }

// change gives a write to a name's owner. One write may wait behind the owner's last. A further one goes to another
// name, so that the rate does not fall when a few names are very popular.
func (s *sender) change(transfer bool) {
	s.waitFor(s.ctx, s.due)
	m := s.manner()
	c := &change{caller: s.writer(s.anyCity(), m), manner: m, transfer: transfer}
	for try := 0; try < 2*draws && s.Workload.PreloadNames+s.names.claimedCount() > 0; try++ {
		rank := s.rank(s.rates.WriteZipf)
		if try >= draws {
			rank = s.random.IntN(s.zipf.Len())
		}
		o, taken := s.hand(rank, c)
		if o != nil {
			s.write(o, c, c.ticket(s.phase, s.due))
		}
		if taken {
			return
		}
	}
	s.count("updates_without_an_idle_owner")
}

// hand offers c to this part's owner nearest to rank. It returns the owner if the write is to start now.
func (l *Load) hand(rank int, c *change) (idle *owner, taken bool) {
	l.names.mu.Lock()
	defer l.names.mu.Unlock()
	var o *owner
	if preloaded := l.Workload.PreloadNames; rank >= preloaded {
		o = l.names.claimed[rank-preloaded]
	} else {
		rank += l.Part.Index - rank%l.Part.Count
		if rank >= preloaded {
			return nil, false
		}
		if l.names.owners[rank] == nil {
			l.names.owners[rank] = &owner{name: workload.PreloadName(rank), unsure: l.Shared}
		}
		o = l.names.owners[rank]
	}
	c.victim = l.isVictim(rank)
	switch {
	case !o.busy:
		o.busy = true
		return o, true
	case o.next == nil:
		o.next = c
		return nil, true
	}
	return nil, false
}

// write starts the change of an owner that is marked busy.
func (l *Load) write(o *owner, c *change, ticket report.Ticket) {
	ticket.Shard = l.shardOf(o.name)
	if o.unsure {
		l.consult(l.cityNear(c.caller.city), o.name, func(op check.Op) {
			l.Checker.Add(&op)
			adopted := op.Record != nil && l.adopt(o, op.Record)
			if adopted {
				l.later(o, c)
				return
			}
			if c.manner <= doubleSigning {
				l.Recorder.Offer(ticket)
				l.Recorder.Refuse(ticket)
			}
			l.count("updates_whose_owner_could_not_look_up")
			l.release(o)
		})
		return
	}
	if o.version == 0 {
		o.follow(l.Workload.Claim(l.Genesis.EnrolmentID(), o.name, 0))
	}
	key := l.Workload.Key(o.name, o.holder)
	heir := key
	if c.transfer {
		heir = l.Workload.Key(o.name, o.holder+1)
	}
	prev, _ := record.Parse(o.newest) // It has been parsed before.
	content := record.After(o.name, prev, l.Genesis.Roster.Rules.RecordFormat())
	content.Owner, content.Data = record.Sole(heir.Public()), l.Workload.AppendData(nil, o.name, content.Version)
	w := &write{Load: l, caller: c.caller, manner: c.manner, prev: prev, record: workload.Sign(l.id, content, key), ticket: ticket}
	if c.manner == doubleSigning {
		w.twin = l.twinOf(content, key)
	}
	w.settled = func(won *record.Record) {
		switch {
		case won != nil && won.Owner.Equal(content.Owner):
			o.follow(won)
			if c.transfer {
				o.holder++
			}
		case c.manner != garbling:
			o.unsure = true
		}
		l.release(o)
	}
	w.begin()
}

// adopt brings an owner up to date with its name's record, and reports whether it has the key.
func (l *Load) adopt(o *owner, r *record.Record) bool {
	for holder := o.holder; r.Version >= o.version && holder <= o.holder+r.Version-o.version; holder++ {
		if r.Owner.Equal(record.Sole(l.Workload.Key(o.name, holder).Public())) {
			o.follow(r)
			o.holder, o.unsure = holder, false
			return true
		}
	}
	return false
}

// release lets the owner's next write go.
func (l *Load) release(o *owner) {
	l.names.mu.Lock()
	next := o.next
	o.next, o.busy = nil, next != nil
	l.names.mu.Unlock()
	if next != nil {
		l.later(o, next)
	}
}

// later schedules, as of now, a write that had to wait. It signs in a goroutine of its own, as the caller must not block.
func (l *Load) later(o *owner, c *change) {
	ticket := c.ticket(0, l.now())
	for rest := ticket.Due; ticket.Phase < len(l.Workload.Phases)-1; ticket.Phase++ {
		rest -= l.Workload.Phases[ticket.Phase].Seconds.Duration()
		if rest < 0 {
			break
		}
	}
	l.inFlight.Add(1)
	go func() {
		defer l.inFlight.Add(-1)
		l.write(o, c, ticket)
	}()
}
