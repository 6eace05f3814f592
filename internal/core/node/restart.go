package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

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

func (n *Node) openWAL() error {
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
	n.wal = writeAhead{
		log: log, incarnation: last.Incarnation,
		next: frame{Number: last.Number + 1}, durable: last.Number, savedRoster: 1,
	}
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
		n.wal.batches = own.Number
	}
	return nil
}

// Batches returns the batches that a stopped operator's log holds, oldest first.
func Batches(fs disk.FS) (batches []*cert.Batch, _ error) {
	log, frames, err := wal.Open(fs)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	for _, raw := range frames {
		var f frame
		if err := codec.Decode(raw, &f); err != nil {
			return nil, err
		}
		if f.Batch != nil {
			batches = append(batches, f.Batch)
		}
	}
	return batches, nil
}

// replay restores the slots that were open when the operator stopped.
func (n *Node) replay(frames []frame) {
	for i := range frames {
		if frames[i].Incarnation == n.wal.incarnation {
			n.replayFrame(&frames[i])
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

func (n *Node) replayFrame(f *frame) {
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
		return
	}
	n.wal.sent = append(n.wal.sent, sentBatch{f.Number, f.Batch})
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

// Rosters and evidence outlive the log's frames, in files of their own. Both verify themselves.
const rostersFile, evidenceFile = "rosters", "evidence"

type file struct {
	name string
	data []byte
}

func (n *Node) changedFiles() (files []file) {
	w := &n.wal
	if w.savedRoster < n.roster {
		files = append(files, file{rostersFile, codec.Append(nil, &wire.Rosters{Changes: n.cfg.Verifier.Changes(1)})})
	}
	if w.savedEvidence < len(n.evidence) {
		files = append(files, file{evidenceFile, codec.Append(nil, &wire.Evidence{Cases: n.evidence})})
	}
	w.savedRoster, w.savedEvidence = n.roster, len(n.evidence)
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
	n.wal.savedEvidence = len(n.evidence)
	return err
}
