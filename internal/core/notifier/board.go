package notifier

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A board holds the waiting requests and recent records, which the notifier's background jobs keep from one job to the
// next.
type board struct {
	ledger   *ledger.Ledger
	verifier *cert.Verifier
	patience time.Duration // how long an outcome is held for the proof of a loss

	now          time.Duration
	roster       *roster.Roster // the newest roster when the job began
	waiting      world.Table[record.NameHash, []*Request]
	paid, unpaid pickup
	postponed    []*Request // requests whose proofs from the ledger were of no use, and must be read again at the next checkpoint
	recent
	losses
	result
}

// A result is what one job has for the loop.
type result struct {
	replies    []Reply
	unproven   []*Request
	tookProofs bool          // the job has used the last proofs, so the next may be read
	due        time.Duration // when there must be another job, even if there is no news
}

// progress is how far a Request has got.
type progress struct {
	least     uint64        // the earliest version that answers it
	heldUntil time.Duration // see holdsForLoss
	inWaiting int           // where it is among the requests of its name

	begun, proving, putOff, closed bool
}

// A pickup bounds how many requests of one kind a job answers, since the loop sends all its replies in one turn. A
// stranger can have tens of thousands of unpaid requests fall due together, and the end of a window as many paid ones.
// Each kind has its own pickup, so that neither waits behind the other.
type pickup struct {
	shown  int        // how many this job has answered
	putOff []*Request // the requests that are left for later jobs, oldest first
}

// ShownAtOnce is the most paid requests that one background job answers, and also the most unpaid ones.
const ShownAtOnce = 1024

// warmedAtOnce is how many table entries are prefetched together. It is few enough to stay in the processor's cache.
const warmedAtOnce = 256

func newBoard(w *world.World) *board {
	return &board{ledger: w.Ledger, verifier: w.Verifier, patience: w.BackupAfter}
}

// work runs one background job: it carries out the orders that the loop has queued, and returns the replies.
func (b *board) work(now time.Duration, orders []func()) result {
	b.now, b.roster, b.result = now, b.verifier.Roster(), result{}
	b.resume(&b.paid)
	b.resume(&b.unpaid)
	for _, do := range orders {
		do()
	}
	if b.due = b.releaseOverdue(); len(b.paid.putOff)+len(b.unpaid.putOff) > 0 {
		b.due = now
	}
	return b.result
}

// resume goes on with the requests that earlier jobs have put off.
func (b *board) resume(q *pickup) {
	for q.shown = 0; len(q.putOff) > 0 && q.shown < ShownAtOnce; {
		r := q.putOff[0]
		q.putOff[0], q.putOff, r.putOff = nil, q.putOff[1:], false
		b.answer(r)
	}
}

func (b *board) ask(all []*Request) {
	for some := range slices.Chunk(all, warmedAtOnce) {
		name := func(i int) record.NameHash { return some[i].Slot.Name }
		b.waiting.Warm(len(some), name)
		b.versions.Warm(len(some), name)
		for _, r := range some {
			if !r.begun && !r.closed {
				b.begin(r)
			}
			b.answer(r)
		}
	}
}

func (b *board) begin(r *Request) {
	if r.begun, r.least = true, r.Slot.Version; r.Kind == Peek {
		b.prove(r)
		return
	}
	if r.Kind == Claim && r.Slot.Version == 1 {
		r.least = max(r.least, b.newest(r.Slot.Name))
	}
	others := b.waiting.Get(r.Slot.Name)
	r.inWaiting = len(others)
	b.waiting.Set(r.Slot.Name, append(others, r))
}

// close takes a request out of its name's list. It does so without searching the list, since anyone can put tens of
// thousands of requests on one name.
func (b *board) close(r *Request) {
	if r.begun && !r.closed && r.Kind != Peek {
		list := b.waiting.Get(r.Slot.Name)
		last := len(list) - 1
		list[last].inWaiting = r.inWaiting
		list[r.inWaiting] = list[last]
		if list[last] = nil; last > 0 {
			b.waiting.Set(r.Slot.Name, list[:last])
		} else {
			b.waiting.Delete(r.Slot.Name)
		}
	}
	r.closed = true
}

// announce answers those who wait for some slots that have just been certified, or for earlier versions of their names.
func (b *board) announce(slots []record.Slot) {
	for some := range slices.Chunk(slots, warmedAtOnce) {
		b.waiting.Warm(len(some), func(i int) record.NameHash { return some[i].Name })
		for _, slot := range some {
			for _, r := range slices.Backward(b.waiting.Get(slot.Name)) { // Answering a request moves none of those before it.
				if r.Slot.Version <= slot.Version {
					b.answer(r)
				}
			}
		}
	}
}

// land answers those whose outcome is in a new checkpoint, although this operator has not gathered its certificate.
func (b *board) land(slots []record.Slot) {
	b.dropLanded(slots)
	b.ageLosers()
	b.announce(slots)
	for _, r := range world.Take(&b.postponed) {
		b.answer(r)
	}
}

func (b *board) forget() { b.recent, b.lossOf, b.loserLists = recent{}, lossIndex{}, nil }

func (r *Request) wanted() record.Slot { return record.Slot{Name: r.Slot.Name, Version: r.least} }

func (b *board) answer(r *Request) {
	if r.closed || r.putOff || r.Kind == Peek || b.holdsForLoss(r) {
		return
	}
	v := b.firstCertified(r.wanted())
	if v == nil && (r.proving || !b.inLedger(r.wanted())) {
		return
	}
	q := &b.unpaid
	if r.Paid || v != nil && !r.Write.IsZero() && v.list.Record(v.index).Digest() == r.Write {
		q = &b.paid
	}
	switch {
	case v == nil && r.Kind != Notice:
		b.prove(r)
	case q.shown >= ShownAtOnce:
		r.putOff, q.putOff = true, append(q.putOff, r)
	case r.Kind == Notice:
		q.shown++
		b.tell(Reply{Request: r})
	default:
		if c := b.certificateOf(v); c != nil {
			q.shown++
			b.show(r, c)
		} else {
			b.answer(r) // That version is passed over now.
		}
	}
}

func (b *board) show(r *Request, c *cert.Certified) {
	b.tell(Reply{Request: r, Certified: c, Loss: b.proofOfLoss(r, c)})
}

func (b *board) tell(reply Reply) {
	reply.Roster = b.roster
	b.replies = append(b.replies, reply)
	b.close(reply.Request)
}
