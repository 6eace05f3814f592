package gang

import (
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// packEvery leaves a third of the bundles that a lane allows to the moves that make their own.
const packEvery = 12 * time.Millisecond

// A lane is the seat's lane at the honest operators.
//
// A bundle that only some of them get makes their runs unreadable to the others, unless those fetch it. So a seat that wants
// private bundles has its lane shut at all but a few, by one bad signature a minute. The few are fewer than five, since a bundle
// that five have run on is taken anyway. The gang's last member keeps its lane open everywhere, to carry what all must get.
type lane struct {
	member     *Member
	open, shut roster.Set
	nearest    int // of the honest seats

	mu      sync.Mutex
	pending []*record.Record
	to      roster.Set   // who gets the pending records
	claims  lanes.Budget // as the targets count it
	shutAt  time.Time
}

func newLane(m *Member) *lane {
	l := &lane{member: m, open: m.honest, nearest: m.neighbours()[0]}
	carrier := m.cfg.Members > 1 && m.cfg.Place == m.cfg.Members-1
	hoards := m.plays("hoard") || m.plays("abet")
	if carrier || !m.plays("hush") && !m.plays("echo") && !hoards {
		return l
	}
	l.open = 0
	if m.plays("grind") || hoards {
		l.open = m.targets()
	}
	// Its neighbours are the backups of the clients that name this seat first.
	for _, seat := range m.neighbours() {
		if l.open.Len() < m.verifier.Size().Liars() {
			l.open = l.open.With(seat)
		}
	}
	l.shut = m.honest &^ l.open
	return l
}

// carry puts records in the seat's next bundle, which goes wherever the lane is open, and to the seats in also.
func (l *lane) carry(also roster.Set, records ...*record.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.to = append(l.pending, records...), l.to|also
}

// flush sends what has gathered, and keeps the lane shut where it should be. One goroutine calls it.
func (l *lane) flush() {
	m := l.member
	l.mu.Lock()
	pending, to := l.pending, l.open|l.to
	l.pending, l.to = nil, 0
	l.mu.Unlock()
	for len(pending) > 0 {
		var packed []*record.Record
		packed, pending = fill(pending)
		m.tell(to, l.pack(packed))
	}
	if l.shut != 0 && time.Since(l.shutAt) > time.Second {
		l.shutAt = time.Now()
		m.tell(l.shut, l.sign([]*record.Record{m.light(m.newName("shut"), 1, 0)}))
	}
}

// fill takes as many records as one bundle can hold, and returns them and the rest.
func fill(records []*record.Record) (packed, rest []*record.Record) {
	slots, bytes := map[record.Slot]bool{}, 0
	rest = slices.DeleteFunc(records, func(r *record.Record) bool {
		if slots[r.Slot()] || len(packed) == cert.MaxBundle || bytes+len(r.Bytes()) > wire.MaxBundleBytes {
			return false
		}
		slots[r.Slot()], packed, bytes = true, append(packed, r), bytes+len(r.Bytes())
		return true
	})
	return packed, rest
}

// pack signs a bundle that the targets will charge to the lane.
func (l *lane) pack(records []*record.Record) *wire.Bundle {
	l.mu.Lock()
	l.claims.Charge(clock(), lanes.Claims.Rate(l.member.rules()), lanes.LoadOf(records).Cost[lanes.Claims])
	l.mu.Unlock()
	return l.sign(records)
}

func (l *lane) sign(records []*record.Record) *wire.Bundle {
	m := l.member
	return &wire.Bundle{Bundle: cert.NewBundle(m.verifier.ID(), m.cfg.Key, m.cfg.Shard, m.verifier.Roster().Version(), m.cfg.Seat, records)}
}

// hasRoom reports whether the seat's budget of claims has anything left.
func (l *lane) hasRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.claims.Left(clock(), lanes.Claims.Rate(l.member.rules())) > 0
}

var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }
