// Package signer holds an operator's key and its write-ahead log. It is the only package of the core that can sign or
// store what the operator says, and it keeps two rules on which safety rests:
//
//   - a batch is handed out only after the frame that holds it is durable;
//   - every endorsement is noted for readers' statements before it is handed out.
//
// A Signer does no I/O in its caller's turn. Seal returns a Write, which the caller stores beside the core.
package signer

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// Each batch costs every peer a signature to verify, so a busy operator pauses after each. One that has been idle may sign
// batchBurst at once: enough for a lone write never to wait.
const (
	batchEvery = 18 * time.Millisecond
	batchBurst = 3
)

// TrimEvery so many frames, the log is trimmed without a new checkpoint: a liar can keep an idle operator writing headers.
const TrimEvery = 256

// A Signer is one operator's voice in one shard. Only Statement is safe for concurrent use.
type Signer struct {
	cfg         Config
	log         *wal.Log
	incarnation uint64
	batches     uint64 // signed in this incarnation
	announcing  bool   // the next batch is the first of its incarnation

	next     Frame                 // being filled
	pages    []*page               // for its batch, and if that cannot hold them all, for the next
	proofs   []func() *cert.Quorum // for that frame
	endorsed []record.Slot         // since the witness was last told
	dirty    bool                  // write a frame even if it has no entries
	speak    bool                  // sign a batch even if it has no entries, since the header has changed
	trim     bool                  // drop the frames that are no longer needed, after the next

	writing      bool
	wroteAt, due time.Duration
	durable      uint64 // the last frame written
	floor        uint64 // the frames before it have been given up
	buffer       []byte
	issued       []issued // the batches that the log still needs

	witness witness
}

// A page is the content of a batch that has not been signed yet.
type page struct {
	entries []cert.Entry
	runs    []cert.Run
	runAt   map[runKey]int
	said    int
}

type runKey struct {
	bundle *cert.Bundle
	kind   cert.Kind
	round  uint32
}

type issued struct {
	frame uint64
	batch *cert.Batch
}

// Say adds a plain entry to the next batch.
func (s *Signer) Say(e cert.Entry) {
	s.note(e)
	page := s.page()
	page.entries = append(page.entries, e)
}

// SayIn adds an entry to the next batch, as part of a run on a bundle that has its record at index. The caller must have
// seen to it that the log holds the bundle, or a restart could not tell what the run said.
func (s *Signer) SayIn(b *cert.Bundle, index int, e cert.Entry) {
	s.note(e)
	page, key := s.page(), runKey{b, e.Kind, e.Round}
	at, begun := page.runAt[key]
	if !begun {
		at = len(page.runs)
		page.runAt[key] = at
		page.runs = append(page.runs, cert.Run{Kind: e.Kind, Round: e.Round, Bundle: b.Root(), Count: len(b.Records)})
	}
	page.runs[at].Selected.Add(index)
}

// Mention adds a run that selects nothing to the next batch. It tells the peers that the operator holds the bundle, and says
// nothing about any slot, so the log need not hold the bundle.
func (s *Signer) Mention(b *cert.Bundle) {
	page := s.page()
	page.runs = append(page.runs, cert.Run{Bundle: b.Root(), Count: len(b.Records)})
}

// page returns the unsigned batch that has room for one more entry, and counts that entry.
func (s *Signer) page() *page {
	if len(s.pages) == 0 || s.pages[len(s.pages)-1].said == cert.MaxEntries {
		s.pages = append(s.pages, &page{runAt: map[runKey]int{}})
	}
	last := s.pages[len(s.pages)-1]
	last.said++
	return last
}

// Bundle signs a list of records under a version of the roster. That is no statement about any slot, so it need not be durable.
func (s *Signer) Bundle(roster uint64, records []*record.Record) *cert.Bundle {
	return cert.NewBundle(s.cfg.Registry, s.cfg.Key, s.cfg.Shard, roster, s.cfg.Seat, records)
}

// KeepBundle stores a bundle in the next frame.
func (s *Signer) KeepBundle(b *cert.Bundle) { s.next.Bundles = append(s.next.Bundles, b) }

// Keeps reports whether the log still has a frame, and will until Trim is given a floor above it.
func (s *Signer) Keeps(frame uint64) bool { return frame != 0 && frame >= s.floor }

// KeepRecord stores a record in the next frame.
func (s *Signer) KeepRecord(r *record.Record) { s.next.Records = append(s.next.Records, r) }

// KeepDraft stores a draft in the next frame.
func (s *Signer) KeepDraft(d *wire.Draft) { s.next.Drafts = append(s.next.Drafts, d) }

// KeepProof stores a proof in the next frame. The function puts it together, and is called beside the core.
func (s *Signer) KeepProof(proof func() *cert.Quorum) { s.proofs = append(s.proofs, proof) }

// Speak asks for a batch even if there are no entries, because its header will say something new.
func (s *Signer) Speak() { s.speak = true }

// Save asks for a frame even if there is no batch, because the operator's Standing has changed.
func (s *Signer) Save() { s.dirty = true }

// NextFrame returns the number of the frame that is being filled.
func (s *Signer) NextFrame() uint64 { return s.next.Number }

// Durable returns the number of the last frame that was stored.
func (s *Signer) Durable() uint64 { return s.durable }

// Writing reports whether a frame has been sealed and is not yet stored.
func (s *Signer) Writing() bool { return s.writing }

// SealedAt returns when the last frame was sealed.
func (s *Signer) SealedAt() time.Duration { return s.wroteAt }

// Incarnation returns the one that the operator signs under.
func (s *Signer) Incarnation() uint64 { return s.incarnation }

// Reincarnate moves on to a new incarnation, which the next batch announces.
func (s *Signer) Reincarnate(incarnation uint64) {
	s.incarnation, s.speak, s.announcing = incarnation, true, true
}

// Forget drops all that the operator was about to say or had said, and stops its statements.
func (s *Signer) Forget() {
	s.Hush()
	s.next, s.pages, s.proofs, s.endorsed, s.issued = Frame{Number: s.next.Number}, nil, nil, nil, nil
	s.dirty, s.announcing = true, false
}

// speaks reports whether the next frame has a batch. An operator that is not live signs only its announcement.
func (s *Signer) speaks(state wire.State) bool {
	return (len(s.pages) > 0 || s.speak) && (state == wire.Live || state == wire.Recovering && s.announcing)
}

// Due reports whether there is a frame to seal, and from when.
func (s *Signer) Due(state wire.State) (at time.Duration, ok bool) {
	return s.due, !s.writing && (s.dirty || s.speaks(state))
}

// A Save stores something in a file of its own, before the frame that it goes with.
type Save func(disk.FS) error

// A Write is a sealed frame on its way to the disk.
type Write struct {
	signer *Signer
	frame  Frame
	header *cert.Header // nil if the frame has no batch
	page   page
	proofs []func() *cert.Quorum
	saves  []Save
}

// Seal closes the frame that is due. The incarnations are those that the operator knows of, by seat.
func (s *Signer) Seal(now time.Duration, state wire.State, standing Standing, incarnations []uint64, saves []Save) *Write {
	s.due = max(s.due, now-(batchBurst-1)*batchEvery) + batchEvery
	w := &Write{signer: s, frame: s.next, proofs: s.proofs, saves: saves}
	w.frame.Incarnation, w.frame.Standing = s.incarnation, standing
	s.next, s.proofs = Frame{Number: s.next.Number + 1}, nil
	if s.speaks(state) {
		w.header = s.header(standing.Roster, incarnations)
		if len(s.pages) > 0 {
			w.page = *s.pages[0]
			s.pages = slices.Delete(s.pages, 0, 1)
		}
		s.speak = false
		s.tellWitness()
	}
	s.writing, s.dirty, s.wroteAt = true, false, now
	return w
}

// header returns that of the next batch, but for its root and signature.
func (s *Signer) header(roster uint64, incarnations []uint64) *cert.Header {
	if s.announcing {
		s.announcing, s.batches = false, 0
	} else {
		s.batches++
	}
	incarnations[s.cfg.Seat] = s.incarnation
	return &cert.Header{Shard: s.cfg.Shard, Roster: roster, Seat: s.cfg.Seat, Number: s.batches, Incarnations: incarnations}
}

// Store signs the batch and syncs the frame. It runs beside the core.
func (w *Write) Store() error {
	s, f := w.signer, &w.frame
	if w.header != nil {
		f.Batch = cert.NewBatch(s.cfg.Registry, s.cfg.Key, *w.header, w.page.entries, w.page.runs...)
		f.Headers = slices.DeleteFunc(f.Headers, func(h *cert.Header) bool { return h.Seat == s.cfg.Seat })
		f.Headers = append(f.Headers, f.Batch.Header)
	}
	for _, proof := range w.proofs {
		f.Proofs = append(f.Proofs, proof())
	}
	for _, save := range w.saves {
		if err := save(s.cfg.FS); err != nil {
			return err
		}
	}
	var err error
	s.buffer, err = codec.AppendChecked(s.buffer[:0], f)
	if err != nil {
		return err
	}
	return s.log.Append(s.buffer, f.Number)
}

// Stored takes back a Write that Store has made durable, and returns its frame, whose batch may now be sent.
func (s *Signer) Stored(w *Write) *Frame {
	s.writing, s.durable = false, w.frame.Number
	s.trim = s.trim || s.durable%TrimEvery == 0
	return &w.frame
}

// Issue notes that a live operator stands by a frame's batch. From then on it gives statements under that roster.
func (s *Signer) Issue(f *Frame) {
	s.issued = append(s.issued, issued{f.Number, f.Batch})
	s.witness.open(f.Roster)
}

// Issued returns the batches of the frames from one on, for a peer that may have missed them.
func (s *Signer) Issued(from uint64) (batches []*cert.Batch) {
	for _, i := range s.issued {
		if i.frame >= from {
			batches = append(batches, i.batch)
		}
	}
	return batches
}

// TrimDue reports whether Trim is worth calling.
func (s *Signer) TrimDue() bool { return s.trim }

// Trim gives up the frames before floor, and returns the work of deleting them.
func (s *Signer) Trim(floor uint64) func() error {
	s.trim, s.floor = false, max(s.floor, floor)
	s.issued = slices.DeleteFunc(s.issued, func(i issued) bool { return i.frame < floor })
	return func() error { return s.log.Trim(floor) }
}
