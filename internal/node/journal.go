package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/agree"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/disk"
	"github.com/ark-registry/ark/internal/wal"
	"github.com/ark-registry/ark/internal/wire"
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

// The journal is what the operator must not forget. Nothing that it signs leaves before the frame that holds it is durable.
type journal struct {
	log         *wal.Log
	incarnation uint64
	batches     uint64 // signed in this incarnation

	next    frame        // being filled
	entries []cert.Entry // for its batch
	dirty   bool         // write a frame even if it has no entries
	speak   bool         // sign a batch even if it has no entries, since the header has changed
	trim    bool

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

// Init records that an operator is starting for the first time. Without it, an empty directory means lost memory.
func Init(fs disk.FS) error {
	log, frames, err := wal.Open(fs)
	if err != nil {
		return err
	}
	if len(frames) > 0 {
		return errors.Join(errors.New("the directory already holds an operator"), log.Close())
	}
	return errors.Join(log.Append(codec.Append(nil, &frame{Number: 1, Roster: 1}), 1), log.Close())
}

func (n *Node) openJournal() error {
	log, raw, err := wal.Open(n.cfg.FS)
	if errors.Is(err, wal.ErrCorrupt) {
		n.cfg.Log.Warn("discarding a damaged log; recovering from the peers", "err", err)
		if err = wal.Reset(n.cfg.FS); err == nil {
			log, raw, err = wal.Open(n.cfg.FS)
		}
	}
	if err != nil {
		return err
	}
	frames := make([]frame, len(raw))
	for i := range raw {
		if err := codec.Decode(raw[i], &frames[i]); err != nil {
			return errors.Join(fmt.Errorf("the log is of another version of this program: %w", err), log.Close())
		}
	}
	last := frame{Lost: true, Roster: 1}
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	n.journal = journal{log: log, incarnation: last.Incarnation, next: frame{Number: last.Number + 1}, durable: last.Number, savedRoster: 1}
	n.roster, n.sunsetAt, n.checkpoints.reached = last.Roster, last.Sunset, last.Checkpoint
	n.recovery = recovery{lost: last.Lost, frames: frames}
	if n.roster > n.cfg.Verifier.Roster().Version() {
		// The file of rosters is damaged. The peers have it, but this operator may not sign as it used to meanwhile.
		n.roster, n.recovery.lost = 1, true
		return nil
	}
	for _, h := range last.Headers {
		n.peers[h.Seat].newest = h
	}
	if own := n.peers[n.self].newest; own != nil {
		n.journal.batches = own.Number
	}
	return nil
}

// remember notes that the next frame holds something of a slot, and adds a body to it unless that is stored already.
func (j *journal) remember(s *slot, body *offer) {
	if s.since == 0 {
		s.since = j.next.Number
	}
	if body == nil || body.stored {
		return
	}
	if body.stored = true; body.draft != nil {
		j.next.Drafts = append(j.next.Drafts, body.draft.Draft)
	} else {
		j.next.Records = append(j.next.Records, body.record)
	}
}

// floor returns the first frame that holds something of a slot that is not yet in the ledger.
func (n *Node) floor() uint64 {
	floor := n.journal.next.Number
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
	j := &n.journal
	speaks := (len(j.entries) > 0 || j.speak) && (n.state == wire.Live || n.state == wire.Recovering && n.recovery.announcing)
	if j.writing || !speaks && !j.dirty {
		return agree.Never
	}
	if n.now < j.due {
		return j.due
	}
	j.due = max(j.due, n.now-(batchBurst-1)*batchEvery) + min(batchEvery+time.Duration(len(j.entries))*pausePerEntry, longestPause)
	f := j.next
	j.next = frame{Number: f.Number + 1}
	f.Lost, f.Incarnation, f.Roster, f.Checkpoint = n.recovery.lost, j.incarnation, n.roster, n.checkpoints.reached
	f.Sunset, f.Headers = n.sunsetAt, n.headers()

	var header *cert.Header
	var entries []cert.Entry
	if speaks {
		header, j.speak = n.nextHeader(), false
		size := min(len(j.entries), cert.MaxEntries)
		entries, j.entries = j.entries[:size:size], append(make([]cert.Entry, 0, size+size/4), j.entries[size:]...)
		n.witness.note(entries)
	}
	files := n.changedFiles()
	j.writing, j.dirty, j.wroteAt = true, false, n.now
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
		j.buffer = codec.Append(j.buffer[:0], &f)
		return j.log.Append(j.buffer, f.Number)
	}, func() { n.flushed(&f) })
	return agree.Never
}

func (n *Node) nextHeader() *cert.Header {
	h := &cert.Header{Shard: n.cfg.Shard, Roster: n.roster, Seat: n.self, Incarnations: make([]uint64, n.size), Suspects: n.suspects()}
	for seat := range h.Incarnations {
		h.Incarnations[seat] = n.peers[seat].incarnation()
	}
	h.Incarnations[n.self] = n.journal.incarnation
	if n.recovery.announcing {
		n.recovery.announcing, n.journal.batches = false, 0
	} else {
		n.journal.batches++
	}
	h.Number = n.journal.batches
	return h
}

// flushed lets out what a frame has made durable.
func (n *Node) flushed(f *frame) {
	j := &n.journal
	j.writing, j.durable = false, f.Number
	if b := f.Batch; b != nil {
		n.counters.Batches++
		n.adoptHeader(b.Header)
		n.sendBatch(b)
		if n.live() && f.Incarnation == j.incarnation {
			j.sent = append(j.sent, sentBatch{f.Number, b})
			n.witness.open(f.Roster)
			n.sendReceipts(b)
			from := agree.FromBatch(b)
			for i := range b.Entries {
				if s := n.slots[b.Entries[i].Slot]; s != nil {
					s.Hear(&b.Entries[i], from, i)
					n.step(s)
				}
			}
		}
	}
	// The frames of retired slots may go once a frame has recorded the checkpoint that retired them.
	j.trim = j.trim || f.Number%trimEvery == 0
	if j.trim && f.Checkpoint == n.checkpoints.reached && f.Lost == n.recovery.lost {
		floor := n.floor()
		j.trim, j.sent = false, slices.DeleteFunc(j.sent, func(s sentBatch) bool { return s.frame < floor })
		n.background(func() error { return j.log.Trim(floor) }, nil)
	}
}

// replay restores the slots that were open when the operator stopped.
func (n *Node) replay(frames []frame) {
	for i := range frames {
		f := &frames[i]
		if f.Incarnation != n.journal.incarnation {
			continue
		}
		restore := func(id record.Slot, apply func(*slot)) {
			if s := n.slot(id, bySelf); s != nil {
				if s.since == 0 {
					s.since = f.Number
				}
				apply(s)
			}
		}
		body := func(id record.Slot, o *offer) {
			restore(id, func(s *slot) {
				if o.stored = true; s.find(o.digest) == nil {
					n.load.offerBytes += o.size()
					s.offers = append(s.offers, o)
				}
			})
		}
		for _, r := range f.Records {
			body(r.Slot(), &offer{digest: r.Digest(), record: r, state: valid})
		}
		for _, d := range f.Drafts {
			body(d.Checkpoint.Slot(), &offer{digest: d.Checkpoint.Digest(), draft: &draft{Draft: d, arrived: n.now}, seat: n.self})
		}
		for _, proof := range f.Proofs {
			restore(proof.Slot, func(s *slot) { s.HearQuorum(proof) })
		}
		if f.Batch == nil {
			continue
		}
		n.journal.sent = append(n.journal.sent, sentBatch{f.Number, f.Batch})
		from := agree.FromBatch(f.Batch)
		for i := range f.Batch.Entries {
			e := &f.Batch.Entries[i]
			restore(e.Slot, func(s *slot) {
				s.Restore(e)
				s.Hear(e, from, i)
				if e.Kind == cert.Endorsement {
					n.witness.note(f.Batch.Entries[i : i+1])
				}
			})
		}
	}
	for _, s := range n.all {
		if s.Active() {
			n.takePart(s)
		}
	}
	for _, s := range n.all {
		n.step(s)
	}
}

// Rosters and evidence outlive the log's frames, in files of their own. Both verify themselves.
const rostersFile, evidenceFile = "rosters", "evidence"

type file struct {
	name string
	data []byte
}

func (n *Node) changedFiles() (files []file) {
	j := &n.journal
	if j.savedRoster < n.roster {
		files = append(files, file{rostersFile, codec.Append(nil, &wire.Rosters{Changes: n.cfg.Verifier.Changes(1)})})
	}
	if j.savedEvidence < len(n.evidence) {
		files = append(files, file{evidenceFile, codec.Append(nil, &wire.Evidence{Cases: n.evidence})})
	}
	j.savedRoster, j.savedEvidence = n.roster, len(n.evidence)
	return files
}

// LoadRosters has v follow the changes of roster that an operator's directory holds, as far as they are intact.
func LoadRosters(fs disk.FS, v *cert.Verifier) error {
	data, err := disk.ReadFile(fs, rostersFile)
	if stored := new(wire.Rosters); codec.Decode(data, stored) == nil {
		_ = v.Follow(stored.Changes...) // what is damaged is learned again from the peers
	}
	return err
}

func (n *Node) loadEvidence() error {
	data, err := disk.ReadFile(n.cfg.FS, evidenceFile)
	if stored := new(wire.Evidence); codec.Decode(data, stored) == nil {
		n.evidence = slices.DeleteFunc(stored.Cases, func(e *cert.Evidence) bool { return n.cfg.Verifier.Evidence(e) != nil })
	}
	n.journal.savedEvidence = len(n.evidence)
	return err
}
