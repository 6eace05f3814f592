package gang

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// The voice sends a batch at least every heartbeat, and rests for a breath after each.
	heartbeat = 200 * time.Millisecond
	breath    = 5 * time.Millisecond
	// A slot that nobody has mentioned for one or two generations is forgotten.
	generation = 30 * time.Second
)

// A part is what the gang says in one slot, in place of the honest code inside.
type part struct {
	aim *aim
	// lines returns the entries for one round. It is called once for each round, in order.
	lines func(round uint32) []cert.Entry
	// record, if not nil, is what the gang stands for. The operators in showTo get it at once, and the others if they ask.
	record *record.Record
	showTo roster.Set
	// secret keeps the slot's records from the honest code inside, whose own endorsement would give it a certificate.
	secret bool

	next      uint32     // the first round whose lines have not been said
	endorsers roster.Set // among the honest
}

// A voice signs all that a seat says once the attack has begun. Every peer gets the same batches, and each slot has one
// speaker, the gang or the honest code inside, whichever came first. So no two signatures of the seat are evidence.
type voice struct {
	member *Member
	wake   chan struct{}

	mu         sync.Mutex
	started    bool
	inner      *cert.Header // the newest from the honest code inside
	relayed    *cert.Batch
	young, old map[record.Slot]*part // with nil where the honest code speaks
	born       time.Time
	pending    []cert.Entry
	complaints roster.Set
	reborn     bool // the seat claims to have lost its memory once more than it has
}

func newVoice(m *Member) *voice { return &voice{member: m, wake: make(chan struct{}, 1)} }

func (v *voice) start(ctx context.Context) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.started = true
	go v.speak(ctx)
}

func (v *voice) speak(ctx context.Context) {
	m := v.member
	for number := uint64(0); ctx.Err() == nil; time.Sleep(breath) {
		select {
		case <-v.wake:
		case <-time.After(heartbeat):
		}
		header, ok := v.header()
		if !ok {
			continue
		}
		// Numbers from the clock are far above those of the honest code, and are not used again after a restart.
		number = max(number+1, uint64(time.Now().UnixMilli()))
		header.Number = number
		m.tell(m.verifier.Size().All(), &wire.Batch{Batch: cert.NewBatch(m.verifier.ID(), m.cfg.Key, header, v.drain())})
	}
}

// header returns the seat's present header, with the number 0, which is never evidence. It reports false until the honest
// code inside has signed one.
func (v *voice) header() (cert.Header, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.inner == nil {
		return cert.Header{}, false
	}
	h := *v.inner
	h.Number, h.Incarnations = 0, slices.Clone(h.Incarnations)
	if v.complaints != 0 {
		h.Suspects = v.complaints
	}
	if v.reborn {
		h.Incarnations[h.Seat]++
	}
	return h, true
}

// drain takes as many of the pending entries as fit in a batch.
func (v *voice) drain() []cert.Entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	n := min(len(v.pending), cert.MaxEntries)
	entries := v.pending[:n:n]
	v.pending = v.pending[n:]
	v.queue() // for the rest
	return entries
}

// queue adds entries to the next batch. The caller holds the lock.
func (v *voice) queue(entries ...cert.Entry) {
	v.pending = append(v.pending, entries...)
	if len(v.pending) > 0 {
		select {
		case v.wake <- struct{}{}:
		default:
		}
	}
}

// say adds entries about slots that no honest operator takes part in. The caller must not contradict itself.
func (v *voice) say(entries ...cert.Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.queue(entries...)
}

// complain puts these operators in the seat's headers as suspects. The empty set brings back the honest code's own.
func (v *voice) complain(seats roster.Set) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.complaints = seats
}

// reincarnate has the seat speak from now on as if it had lost its memory and come back.
func (v *voice) reincarnate() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.reborn = true
}

// follow notes a header of the honest code inside.
func (v *voice) follow(h *cert.Header) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.inner == nil || v.inner.Compare(h) < 0 {
		v.inner = h
	}
}

// relay takes a batch from the honest code inside, which offers it once for each peer. It reports whether the voice has
// started, and so says the entries itself.
func (v *voice) relay(b *cert.Batch) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.relayed == b {
		return v.started
	}
	v.relayed = b
	for _, e := range b.Entries {
		p, _ := v.find(e.Slot)
		v.young[e.Slot] = p
		if p == nil && v.started {
			v.queue(e)
		}
	}
	return v.started
}

// find returns the gang's part in a slot, if it has one, and whether the seat has spoken there at all. The caller holds the lock.
func (v *voice) find(slot record.Slot) (p *part, spoken bool) {
	if time.Since(v.born) > generation {
		v.young, v.old, v.born = map[record.Slot]*part{}, v.young, time.Now()
	}
	if p, spoken = v.young[slot]; spoken {
		return p, true
	}
	if p, spoken = v.old[slot]; spoken {
		v.young[slot] = p
	}
	return p, spoken
}

func (v *voice) spoken(slot record.Slot) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, spoken := v.find(slot)
	return spoken
}

// part returns the gang's part in a slot, or nil.
func (v *voice) part(slot record.Slot) *part {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, _ := v.find(slot)
	return p
}

// take gives a slot to the gang, and reports false if the seat has spoken in it already.
func (v *voice) take(slot record.Slot, p *part) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, spoken := v.find(slot)
	if !spoken {
		v.young[slot] = p
	}
	return !spoken
}

// endorsed notes that an honest operator has endorsed something in a slot.
func (v *voice) endorsed(slot record.Slot, seat int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p, _ := v.find(slot); p != nil {
		p.endorsers = p.endorsers.With(seat)
	}
}

// secret reports whether a slot's records are to be kept from the honest code inside. Once the honest have a quorum of their
// own, that code needs the record to keep up.
func (v *voice) secret(slot record.Slot) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, _ := v.find(slot)
	return p != nil && p.secret && p.endorsers.Len() < v.member.verifier.Size().Quorum()
}

// advance says the gang's lines in a slot up to a round that an honest operator has reached.
func (v *voice) advance(slot record.Slot, reached uint32) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, _ := v.find(slot)
	for ; p != nil && p.next <= reached; p.next++ {
		entries := p.lines(p.next)
		v.queue(entries...)
		p.aim.lies.Add(uint64(len(entries)))
	}
}
