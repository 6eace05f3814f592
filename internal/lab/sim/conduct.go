package sim

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// conduct is what the referee remembers of what one honest machine has said, whatever happens to its disk.
type conduct struct {
	batches map[place]*cert.Header // all that it has sent
	last    *cert.Header           // the newest of those
	words   map[uint64]*word       // by epoch

	trims        int64
	endorsements []endorsement
	questioned   bool // about all of those, since it last started, reached a checkpoint or tried to

	lost     bool         // its disk has been tampered with, and it has not spoken since
	onDisk   *cert.Header // where its disk stood at its last start, if that is short of what it has sent
	reminded bool         // a peer has shown it a batch that is not on that disk

	sinceReplay int // counts its ticks, for judgeProofs

	checkpoint uint64 // the number of its ledger's checkpoint
	inForce    uint64 // the roster of the last epoch in which it has spoken
}

// says notes a batch that the machine sends, and reports whether it is sent for the first time.
func (m *machine) says(h *cert.Header) bool {
	if m.referee.inspect(m); m.lies {
		return false
	}
	at := place{epoch: h.Epoch, number: h.Number}
	if earlier := m.batches[at]; earlier != nil {
		if earlier.Contradicts(h) {
			m.violate("%v signs two batches numbered %d", m, h.Number)
		}
		return false
	}
	if m.batches[at] = h; m.last == nil || h.Compare(m.last) > 0 {
		if m.lost && m.last != nil && h.Life() > m.last.Life() { // The rules bind it afresh. Its endorsements still count.
			delete(m.words, h.Epoch)
		}
		m.last, m.lost, m.inForce = h, false, h.Roster
		if m.deceived {
			m.note("deceived operators that came back", m)
		}
		m.exposed, m.deceived = false, false
	}
	return true
}

// stored returns the frames that the machine would find after a power cut, or none if its log is damaged.
func (m *machine) stored() []*signer.Frame {
	disk := m.disk.Clone()
	disk.Crash(nil)
	frames, _ := signer.Frames(disk)
	return frames
}

// newestStored yields the frames of stored, the newest first. It decodes only those that are asked for, since what an operator has
// just endorsed is in the last few, and in a rush the whole log is long.
func (m *machine) newestStored(yield func(*signer.Frame) bool) {
	disk := m.disk.Clone()
	disk.Crash(nil)
	_, payloads, _ := wal.Open(disk)
	for _, payload := range slices.Backward(payloads) {
		if f := new(signer.Frame); codec.Decode(payload, f) != nil || !yield(f) {
			return
		}
	}
}

func (m *machine) storedList(digest record.Digest) []*record.Record {
	for f := range m.newestStored {
		for _, list := range f.Winners {
			if cert.NewWinners(list).Digest() == digest {
				return list
			}
		}
	}
	m.violate("%v endorses winners that it has not stored", m)
	return nil
}

func (m *machine) storedOnFastPath(digest record.Digest) bool {
	return m.holds(m.referee.records[digest].Slot()) || slices.ContainsFunc(m.stored(), func(f *signer.Frame) bool {
		return slices.ContainsFunc(f.Marks, func(mark signer.Mark) bool { return mark.Record.Digest() == digest })
	})
}

// examineDisk finds out, before a start, whether the machine has forgotten anything that it has sent.
func (r *referee) examineDisk(m *machine) {
	if m.onDisk, m.reminded = nil, false; m.lies || m.last == nil {
		return
	}
	stands, frames := new(cert.Header), m.stored()
	for _, f := range frames {
		if b := f.Batch; b != nil && f.Roster == m.last.Roster { // An earlier roster's may be of a forged epoch.
			if sent := m.batches[place{epoch: f.Epoch, number: f.Batches}]; sent != nil && sent.Roster == f.Roster && sent.Contradicts(b.Header) {
				r.note("disks from a past that was undone", m)
				break
			}
		}
		if !m.deceived || f.Roster == m.last.Roster { // A forged epoch may have any number.
			stands = &cert.Header{Epoch: f.Epoch, Number: f.Batches}
		}
	}
	if stands.Compare(m.last) < 0 {
		if m.onDisk = stands; !m.lost && !m.deceived {
			r.violate("%v sent batch %d before it was durable", m, m.last.Number)
		}
	}
	r.judgeMemory(m, frames)
}

// delivered is called with each message just before a node is given it.
func (r *referee) delivered(to *machine, message wire.Message) {
	switch m := message.(type) {
	case *wire.Proposal:
		r.meetBlock(to.shard, m.Block)
	case *wire.Bundle:
		r.meetBundle(m)
	case *wire.Heartbeat:
		for _, h := range m.Headers {
			to.reminded = to.reminded || to.onDisk != nil && h == to.batches[place{epoch: h.Epoch, number: h.Number}] && h.Compare(to.onDisk) > 0
		}
	}
}

const outnumbered = "old disks that voted beside a full set of liars"

// inspect checks that a machine which has forgotten what it signed takes no more part in that epoch until it has
// rejoined.
//
// There is one excuse. If none of the peers that it has heard could tell it so, it may vote, since no protocol can tell
// that case from a restart. It then counts as one of the four liars until its key is replaced, and the run goes on.
// Only a fifth such operator ends the run.
func (r *referee) inspect(m *machine) {
	if m.onDisk == nil || m.lies || m.isMisled() {
		return
	}
	switch s := m.node.Status(); {
	case s.State != wire.Live:
	case s.Epoch > m.last.Epoch || m.node.Stats().Life > m.last.Life() && !m.node.Stats().Helping:
		if m.onDisk = nil; m.lost && s.Epoch == m.last.Epoch { // The new life may trim its disk before it has sent a batch.
			delete(m.words, s.Epoch)
		}
	case m.reminded || m.onDisk.Number == 0 && len(m.backups) == 0:
		r.violate("%v takes part again in a life in which it has forgotten what it said", m)
	case !looksNew(m.onDisk, s) && m.node.Statement(new(cert.Question)) != nil:
		r.violate("%v answers readers in a life in which it has forgotten what it said", m)
	case !r.canSpare(m.seat):
		r.excuse(outnumbered, m)
	default:
		r.note("old disks that voted", m)
		r.adversary.corrupt(m.public)
	}
}

// looksNew reports whether a disk has signed nothing, and is at the very start of an epoch. Such a disk may be
// believed: every operator begins like that, and nine who begin together must be able to answer readers.
func looksNew(onDisk *cert.Header, s wire.Status) bool {
	return onDisk.Epoch+onDisk.Number == 0 && s.Checkpoint.Number == s.Epoch
}

// countWork notes which of the core's paths a machine has taken in this run.
func (r *referee) countWork(m *machine) {
	if m.lies {
		return
	}
	c := m.node.Stats().Counters
	for what, count := range map[string]uint64{
		"changes of view": c.Views, "ends of epochs": c.Epochs, "resumptions": c.Resumptions, "rejoinings": c.Rejoinings,
		"backups": c.Backups, "repairs": c.Repairs, "fetches of bundles": c.Fetches, "overruns of lanes": c.Overruns,
	} {
		r.result.Counts[what] += int(count)
	}
}
