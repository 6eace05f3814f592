package mirror

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Beyond these bounds a name waits for the next checkpoint, which is slower but as good.
const (
	// With maxRecent records that the ledger lacks, no more are asked for until it advances. Operators build certificates in
	// the loop that makes checkpoints, so the later those are, the less they must be asked.
	maxRecent = 4096
	// maxWantsPerSeat bounds the wants that rest on one operator's word. A want stops counting when its certificate comes, so
	// this bounds what a liar's invented exceptions can cost in each wantLife. As many again may be for names that the ledger lacks.
	// A reader can make up any number of those with the prefix of a name that is being written, and no certificate ever comes.
	maxWantsPerSeat = 256
	// fewWants is how many of the latter a source may have beyond that bound, up to as many again for all sources. Only who asks tells
	// a made-up hash from a name that was just claimed.
	fewWants = 4
	wantLife = 3 * time.Second
)

// recent holds the certified records that statements have demanded and the ledger does not have yet.
type recent struct {
	mu      sync.Mutex
	records map[record.NameHash]*cert.Certified // the newest of each name
	wants   map[record.Slot]*want
	wantsOf map[account]int
	askedBy map[asker]int
	swept   time.Time
	arrival chan struct{} // closed when a record is added
}

// A want is a slot whose certificate has been asked for.
type want struct {
	asker
	asked roster.Set
	since time.Time
}

// An account is what a want counts against.
type account struct {
	seat  int  // whose exception it was
	known bool // the ledger has an earlier version of the name
}

// An asker is one source's part in an account. The source is nil for names that the ledger has.
type asker struct {
	account
	source *admit.Source
}

func newRecent() *recent {
	return &recent{
		records: map[record.NameHash]*cert.Certified{}, wants: map[record.Slot]*want{},
		wantsOf: map[account]int{}, askedBy: map[asker]int{}, arrival: make(chan struct{}),
	}
}

func (r *recent) get(name record.NameHash) *cert.Certified {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.records[name]
}

// changed returns a channel that is closed when a record is next added.
func (r *recent) changed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.arrival
}

func (r *recent) has(slot record.Slot) bool {
	held := r.records[slot.Name]
	return held != nil && held.Record.Version >= slot.Version
}

// request notes that an operator lists slots as exceptions, and returns those that are news, to be asked of it. It is for names
// that the ledger has.
func (r *recent) request(seat int, slots []record.Slot) []record.Slot {
	return r.charge(asker{account{seat, true}, nil}, slots)
}

// requestNew is request for names that the ledger lacks, and that one source has asked for.
func (r *recent) requestNew(seat int, source *admit.Source, slots ...record.Slot) []record.Slot {
	return r.charge(asker{account{seat, false}, source}, slots)
}

func (r *recent) hasRoom(a asker) bool {
	held := r.wantsOf[a.account]
	return held < maxWantsPerSeat || held < 2*maxWantsPerSeat && r.askedBy[a] < fewWants
}

func (r *recent) charge(to asker, slots []record.Slot) []record.Slot {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.swept) > wantLife/10 {
		r.swept = now
		for slot, w := range r.wants {
			if now.Sub(w.since) > wantLife {
				r.drop(slot)
			}
		}
	}
	return slices.DeleteFunc(slots, func(slot record.Slot) bool {
		if r.has(slot) || r.wants[slot] != nil || !r.hasRoom(to) || len(r.records) >= maxRecent {
			return true
		}
		r.wantsOf[to.account]++
		r.askedBy[to]++
		r.wants[slot] = &want{to, roster.Set(0).With(to.seat), now}
		return false
	})
}

// widen returns those of slots that are wanted and have not been asked of seat yet.
func (r *recent) widen(seat int, slots []record.Slot) (ask []record.Slot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, slot := range slots {
		if w := r.wants[slot]; w != nil && !w.asked.Has(seat) {
			w.asked, ask = w.asked.With(seat), append(ask, slot)
		}
	}
	return ask
}

func (r *recent) drop(slot record.Slot) {
	if w := r.wants[slot]; w != nil {
		r.wantsOf[w.account]--
		if r.askedBy[w.asker]--; r.askedBy[w.asker] == 0 {
			delete(r.askedBy, w.asker)
		}
		delete(r.wants, slot)
	}
}

// offer keeps an operator's outcome if it is still wanted, and verifies.
func (r *recent) offer(v *cert.Verifier, m *wire.Outcome) error {
	shown := m.Certified.Record.Slot()
	r.mu.Lock()
	wanted := r.wants[m.Slot] != nil
	r.mu.Unlock()
	if !wanted || shown.Name != m.Slot.Name || shown.Version < m.Slot.Version || len(m.Certified.Later) > 0 {
		return nil
	}
	judgedBy := v.Roster()
	if err := v.Certified(m.Certified); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.Roster() != judgedBy { // It would escape forget.
		return nil
	}
	r.drop(m.Slot)
	if !r.has(shown) {
		r.records[shown.Name] = m.Certified
		close(r.arrival)
		r.arrival = make(chan struct{})
	}
	return nil
}

// forget drops every record. Those that statements still demand are asked for again.
func (r *recent) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.records)
}

// trim forgets what the ledger has reached.
func (r *recent) trim(l *ledger.Ledger) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.records, func(name record.NameHash, held *cert.Certified) bool {
		return l.Newest(name).Slot.Version >= held.Record.Version
	})
	for slot := range r.wants {
		if l.Newest(slot.Name).Slot.Version >= slot.Version {
			r.drop(slot)
		}
	}
}
