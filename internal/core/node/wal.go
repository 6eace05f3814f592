package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Each batch costs every peer and every client a signature to verify, so a busy operator pauses after each, for longer
// the larger it was. One that has been idle may sign batchBurst at once: enough for a lone write never to wait.
const (
	batchEvery    = 14 * time.Millisecond
	pausePerEntry = 10 * time.Microsecond
	longestPause  = 40 * time.Millisecond
	batchBurst    = 3
)

// trimEvery so many frames, the log is trimmed without a new checkpoint: a liar can keep an idle operator writing headers.
const trimEvery = 256

// A frame is one write to the log. The newest alone tells where the operator stands.
type frame struct {
	Number      uint64
	Lost        bool // it knows that it has forgotten something, and has not finished recovering
	Incarnation uint64
	Roster      uint64
	Sunset      uint64
	Checkpoint  uint64         // slots up to this one have been forgotten, so the ledger must have it
	Headers     []*cert.Header // the newest seen of each operator

	Batch   *cert.Batch
	Records []*record.Record
	Drafts  []*wire.Draft
	Proofs  []*cert.Quorum
}

func (f *frame) Code(c *codec.Codec) {
	const many = 1 << 24
	c.Uint64(&f.Number)
	c.Bool(&f.Lost)
	c.Uint64(&f.Incarnation)
	c.Uint64(&f.Roster)
	c.Uint64(&f.Sunset)
	c.Uint64(&f.Checkpoint)
	codec.Pointers(c, &f.Headers, roster.MaxSeats)
	codec.Optional(&f.Batch, c)
	codec.Pointers(c, &f.Records, many)
	codec.Pointers(c, &f.Drafts, many)
	codec.Pointers(c, &f.Proofs, many)
}

// writeAhead is what the operator must not forget. Nothing that it signs leaves before the frame that holds it is durable.
type writeAhead struct {
	log         *wal.Log
	incarnation uint64
	batches     uint64 // signed in this incarnation

	next    frame        // being filled
	entries []cert.Entry // for its batch
	dirty   bool         // write a frame even if it has no entries
	speak   bool         // sign a batch even if it has no entries, since the header has changed
	trim    bool         // drop the frames that are no longer needed, after the next

	writing      bool
	wroteAt, due time.Duration
	durable      uint64 // the last frame written
	buffer       []byte
	sent         []sentBatch // those that the log still needs

	savedRoster   uint64
	savedEvidence int
}

type sentBatch struct {
	frame uint64
	batch *cert.Batch
}

// remember notes that the next frame holds something of a slot, and adds a body to it unless that is stored already.
func (w *writeAhead) remember(s *slot, body *offer) {
	if s.since == 0 {
		s.since = w.next.Number
	}
	if body == nil || body.stored {
		return
	}
	if body.stored = true; body.draft != nil {
		w.next.Drafts = append(w.next.Drafts, body.draft.Draft)
	} else {
		w.next.Records = append(w.next.Records, body.record)
	}
}

// floor returns the first frame that holds something of a slot that is not yet in the ledger.
func (n *Node) floor() uint64 {
	floor := n.wal.next.Number
	if n.recovery.frames != nil {
		return 0 // not replayed yet
	}
	for _, s := range n.all {
		if s.since != 0 && !s.gone {
			floor = min(floor, s.since)
		}
	}
	return floor
}

// flush writes the next frame, if one is due and none is being written.
func (n *Node) flush() (wake time.Duration) {
	w := &n.wal
	speaks := (len(w.entries) > 0 || w.speak) && (n.state == wire.Live || n.state == wire.Recovering && n.recovery.announcing)
	if w.writing || !speaks && !w.dirty {
		return agree.Never
	}
	if n.now < w.due {
		return w.due
	}
	pause := min(batchEvery+time.Duration(len(w.entries))*pausePerEntry, longestPause)
	w.due = max(w.due, n.now-(batchBurst-1)*batchEvery) + pause
	f := w.next
	w.next = frame{Number: f.Number + 1}
	f.Lost, f.Incarnation, f.Roster, f.Checkpoint = n.recovery.lost, w.incarnation, n.roster, n.checkpoints.reached
	f.Sunset, f.Headers = n.sunsetAt, n.headers()

	var header *cert.Header
	var entries []cert.Entry
	if speaks {
		header, entries, w.speak = n.nextHeader(), w.takeEntries(), false
		n.witness.note(entries)
	}
	files := n.changedFiles()
	w.writing, w.dirty, w.wroteAt = true, false, n.now
	n.background(func() error {
		if header != nil {
			f.Batch = cert.NewBatch(n.cfg.Verifier.ID(), n.cfg.Key, *header, entries)
			f.Headers = append(slices.DeleteFunc(f.Headers, func(h *cert.Header) bool { return h.Seat == n.self }), f.Batch.Header)
		}
		for _, file := range files {
			if err := disk.WriteFile(n.cfg.FS, file.name, file.data); err != nil {
				return err
			}
		}
		w.buffer = codec.Append(w.buffer[:0], &f)
		return w.log.Append(w.buffer, f.Number)
	}, func() { n.flushed(&f) })
	return agree.Never
}

// takeEntries removes as many entries as a batch holds, and makes room for somewhat more than that.
func (w *writeAhead) takeEntries() []cert.Entry {
	size := min(len(w.entries), cert.MaxEntries)
	taken, rest := w.entries[:size:size], w.entries[size:]
	w.entries = append(make([]cert.Entry, 0, size+size/4), rest...)
	return taken
}

func (n *Node) nextHeader() *cert.Header {
	h := &cert.Header{Shard: n.cfg.Shard, Roster: n.roster, Seat: n.self, Incarnations: make([]uint64, n.size), Suspects: n.suspects()}
	for seat := range h.Incarnations {
		h.Incarnations[seat] = n.peers[seat].incarnation()
	}
	h.Incarnations[n.self] = n.wal.incarnation
	if n.recovery.announcing {
		n.recovery.announcing, n.wal.batches = false, 0
	} else {
		n.wal.batches++
	}
	h.Number = n.wal.batches
	return h
}

// flushed lets out what a frame has made durable.
func (n *Node) flushed(f *frame) {
	w := &n.wal
	w.writing, w.durable = false, f.Number
	if b := f.Batch; b != nil {
		n.counters.Batches++
		n.adoptHeader(b.Header)
		n.sendBatch(b)
		if n.live() && f.Incarnation == w.incarnation {
			w.sent = append(w.sent, sentBatch{f.Number, b})
			n.witness.open(f.Roster)
			n.sendReceipts(b)
			n.hearOwnBatch(b)
		}
	}
	// The frames of retired slots may go once a frame has recorded the checkpoint that retired them.
	w.trim = w.trim || f.Number%trimEvery == 0
	if w.trim && f.Checkpoint == n.checkpoints.reached && f.Lost == n.recovery.lost {
		floor := n.floor()
		w.trim, w.sent = false, slices.DeleteFunc(w.sent, func(s sentBatch) bool { return s.frame < floor })
		n.background(func() error { return w.log.Trim(floor) }, nil)
	}
}

// hearOwnBatch counts the operator's own entries, now that they are durable.
func (n *Node) hearOwnBatch(b *cert.Batch) {
	from := agree.FromBatch(b)
	for i := range b.Entries {
		if s := n.slots[b.Entries[i].Slot]; s != nil {
			s.Hear(&b.Entries[i], from, i)
			n.step(s)
		}
	}
}
