package mirror

import (
	"maps"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These bound the certificates that a mirror fetches ahead of its ledger. Beyond them a name waits for the next
// checkpoint, which is slower but as good.
const (
	// Once the mirror holds maxRecent records that its ledger lacks, it asks for no more until the ledger advances.
	// Operators build certificates on the same loop that makes checkpoints, so they must be asked less when checkpoints
	// are late.
	maxRecent = 4096
	// maxWantsPerSeat bounds the certificates that the mirror is seeking on one operator's word. A want stops counting
	// when its certificate comes, so this bounds what a liar's invented exceptions can cost in each wantLife.
	maxWantsPerSeat = 256
	wantLife        = 3 * time.Second
	// One owner can use up a seat's whole bound, with updates that only the log can decide. So a source that has caused
	// fewer than fewWants of a seat's wants is served up to twice the bound, and one that has caused none up to four
	// times it.
	fewWants = 4
)

// recent holds the certified records that statements have demanded and the ledger does not have yet.
type recent struct {
	mu      sync.Mutex
	records map[record.NameHash]*cert.Certified // the newest of each name
	wants   map[record.Slot]*want
	wantsOf [roster.MaxSeats]int
	caused  map[cause]int // how many wants each cause has
	swept   time.Time
	arrival chan struct{} // closed when a record is added
}

// A want is a slot whose certificate has been asked for.
type want struct {
	cause
	asked  roster.Set // for the certificate, or to say when they have it
	hedges roster.Set // those of them that have yet to be asked for the certificate itself
	since  time.Time
}

// A cause is the seat whose exception has led to a want, and the source whose ask drew that exception.
type cause struct {
	seat   int
	source *admit.Source
}

// A lack is a slot that an exception demands, and the source that has asked for its name.
type lack struct {
	slot   record.Slot
	source *admit.Source
}

func newRecent() *recent {
	return &recent{
		records: map[record.NameHash]*cert.Certified{}, wants: map[record.Slot]*want{}, caused: map[cause]int{}, arrival: make(chan struct{}),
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

// request records that an operator's exceptions demand some slots which the mirror lacks. It returns those that are not
// wanted yet, whose certificates the caller must ask that operator for.
func (r *recent) request(seat int, lacks []lack) (news []record.Slot) {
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
	for _, l := range lacks {
		if c := (cause{seat, l.source}); !r.has(l.slot) && r.wants[l.slot] == nil && r.hasRoom(c) {
			r.wantsOf[seat]++
			r.caused[c]++
			r.wants[l.slot], news = &want{cause: c, asked: roster.Set(0).With(seat), since: now}, append(news, l.slot)
		}
	}
	return news
}

func (r *recent) hasRoom(c cause) bool {
	room := maxWantsPerSeat
	if caused := r.caused[c]; caused == 0 {
		room *= 4
	} else if caused < fewWants {
		room *= 2
	}
	return r.wantsOf[c.seat] < room && len(r.records) < maxRecent
}

// hedge returns those of slots that are wanted, and that seat has not been asked about yet.
func (r *recent) hedge(seat int, slots []record.Slot) (ask []record.Slot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, slot := range slots {
		if w := r.wants[slot]; w != nil && !w.asked.Has(seat) {
			w.asked, w.hedges, ask = w.asked.With(seat), w.hedges.With(seat), append(ask, slot)
		}
	}
	return ask
}

// demand takes a seat's word that it has a slot's certificate. It returns that slot if the seat is now to be asked for it.
func (r *recent) demand(seat int, slot record.Slot) []record.Slot {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.wants[slot]
	if w == nil || !w.hedges.Has(seat) {
		return nil
	}
	w.hedges = w.hedges.Without(seat)
	return []record.Slot{slot}
}

func (r *recent) drop(slot record.Slot) {
	if w := r.wants[slot]; w != nil {
		r.wantsOf[w.seat]--
		if r.caused[w.cause]--; r.caused[w.cause] == 0 {
			delete(r.caused, w.cause)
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
	if v.Roster() != judgedBy { // The roster has changed since it was verified, and forget may have run already.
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
