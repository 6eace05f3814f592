package sim

import (
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// This file checks that each operator keeps what it is bound by. An operator that deletes a frame too soon does harm
// only if it then restarts, and is attacked on that very point. One that loses track of an endorsement does harm only
// if a reader asks for that name just then. Random runs would seldom bring either about. So the referee examines each
// disk whenever frames have been deleted, and asks each operator about all that it has endorsed.
//
// What binds an operator is worked out from what it has sent, and from the certified checkpoints. Its own bookkeeping
// is not used, since that is what could be wrong.

// A memory is what a restart would find on an operator's disk of one epoch.
type memory struct {
	from *executor.State // the earliest from which the operator might go on

	entries map[cert.Entry]bool
	reports map[uint64]bool // by number
	bundles map[wire.BundleKey]bool
	marks   map[record.Digest]signer.Mark
	blocks  map[record.Digest]bool
	lists   map[record.Digest]bool
	view    uint64
	lock    cert.Entry
}

func recall(from *executor.State, frames []*signer.Frame) *memory {
	kept := &memory{
		from: from, entries: map[cert.Entry]bool{}, reports: map[uint64]bool{}, bundles: map[wire.BundleKey]bool{},
		marks: map[record.Digest]signer.Mark{}, blocks: map[record.Digest]bool{}, lists: map[record.Digest]bool{},
	}
	for _, f := range frames {
		if f.Lost || f.Epoch != from.Epoch.Number {
			continue
		}
		for i := 0; f.Batch != nil && i < len(f.Batch.Entries); i++ {
			kept.entries[f.Batch.Entries[i]] = true
		}
		if f.Report != nil {
			kept.reports[f.Report.Number] = true
		}
		for _, b := range f.Bundles {
			kept.bundles[b.Key()] = true
		}
		for _, m := range f.Marks {
			kept.marks[m.Record.Digest()] = m
		}
		for _, b := range f.Blocks {
			kept.blocks[b.Digest()] = true
		}
		for _, list := range f.Winners {
			kept.lists[cert.NewWinners(list).Digest()] = true
		}
		if f.View != nil {
			kept.view = f.View.Round + 1
		}
		if f.Lock != nil {
			kept.lock = f.Lock.Entry
		}
	}
	return kept
}

// learnState notes the executor's state at a ledger's checkpoint.
func (r *referee) learnState(m *machine, k *cert.CertifiedCheckpoint) {
	if at := (place{shard: m.shard, number: k.Number}); r.states[at] == nil {
		s := m.snapshot()
		if state, err := executor.Restore(&k.Checkpoint, s.ExecutorState, m.verifier); err == nil {
			r.snapshots[at], r.states[at] = s, state
			r.learnGrants(at, &state.Epoch)
		}
	}
}

// judgeTrim examines a disk from which frames have just been deleted. To read it all takes long, so a disk of n
// megabytes is examined only once in n times. Only the scripted floods make such disks.
func (r *referee) judgeTrim(m *machine) {
	if m.trims++; !m.lies && m.trims%(1+m.disk.Used()>>20) == 0 {
		r.judgeMemory(m, m.stored())
	}
}

// judgeMemory fails the run unless frames hold all that still binds the operator that has written them.
func (r *referee) judgeMemory(m *machine, frames []*signer.Frame) {
	if m.lies || m.deceived || m.onDisk != nil || len(frames) == 0 {
		return
	}
	last := frames[len(frames)-1]
	from, said := r.states[place{shard: m.shard, number: last.Checkpoint}], m.words[last.Epoch]
	if last.Lost || said == nil || from == nil || from.Epoch.Number != last.Epoch { // It will say no more in that epoch.
		return
	}
	r.result.Counts["disks examined"]++
	kept := recall(from, frames)
	for _, missing := range []string{r.missingReport(m, said, kept), r.missingEndorsement(said, kept), r.missingVote(m, said, kept)} {
		if missing != "" {
			r.violate("%v would not find %s after a restart from checkpoint %d", m, missing, from.Ended)
		}
	}
}

// hasLanded reports whether a checkpoint holds a slot.
func (r *referee) hasLanded(slot record.Slot, checkpoint uint64) bool {
	return r.landed[slot] != 0 && r.landed[slot] <= checkpoint
}

// missingReport describes a report, bundle or mark that the disk should hold and does not, or returns "". The disk must
// hold the reports that are not yet decided, including one that says done, and the bundle and marks behind each receipt
// that the log may still count. A mark of first is needed until its slot is in the ledger.
func (r *referee) missingReport(m *machine, said *word, kept *memory) string {
	tallied := map[wire.BundleKey]bool{} // A bundle that comes again gets another receipt, and an open tally holds the later.
	for _, report := range slices.Backward(said.sent) {
		undecided := report.Number >= kept.from.Log.Next[m.seat]
		if undecided && !kept.reports[report.Number] {
			return fmt.Sprintf("its report %d", report.Number)
		}
		for _, receipt := range report.Receipts {
			counts, b := undecided, r.bundles[receipt.Bundle]
			if !undecided && !tallied[receipt.Bundle] && kept.from.Counts(m.seat, receipt.Bundle) {
				counts, tallied[receipt.Bundle] = true, true
			}
			if counts && !kept.bundles[receipt.Bundle] {
				return fmt.Sprintf("bundle %.4s", receipt.Bundle.ID)
			}
			for i := 0; b != nil && i < len(b.Updates); i++ {
				update := b.Updates[i]
				if !receipt.Good.Has(i) || r.hasLanded(update.Slot(), kept.from.Ended) {
					continue
				}
				if mark := kept.marks[update.Digest()]; counts && mark.Record == nil || receipt.First.Has(i) && !mark.First {
					return "its mark of " + update.Slot().String()
				}
			}
		}
	}
	return ""
}

// missingEndorsement describes a record that the operator has endorsed, and that neither its checkpoint nor its disk
// holds. Otherwise it returns "".
func (r *referee) missingEndorsement(said *word, kept *memory) string {
	for _, e := range said.entries {
		switch {
		case e.Kind == cert.KindFastPath && !kept.marks[e.Digest].FastPath && !r.hasLanded(r.records[e.Digest].Slot(), kept.from.Ended):
			return "its fast-path endorsement of " + r.records[e.Digest].Slot().String()
		case e.Kind == cert.KindWinners && e.Number > kept.from.Log.Height && !kept.lists[e.Digest]:
			return fmt.Sprintf("the winners of block %d", e.Number)
		case e.Kind == cert.KindCheckpoint && e.Number > kept.from.Ended && !kept.entries[e]:
			return fmt.Sprintf("its signature of checkpoint %d", e.Number)
		}
	}
	return ""
}

// missingVote describes a vote that the disk should hold and does not, or returns "". The disk must hold the operator's
// view and lock, the last block that it has prepared in that view, and any other prepared block that may yet be needed.
func (r *referee) missingVote(m *machine, said *word, kept *memory) string {
	if kept.view < said.view {
		return fmt.Sprintf("that it has entered view %d", said.view)
	}
	if outranks(said.committed, kept.lock) {
		return fmt.Sprintf("its lock on block %d", said.committed.Number)
	}
	var tip cert.Entry
	for _, e := range said.entries {
		if e.Kind != cert.KindPrepare || e.Number <= kept.from.Log.Height {
			continue
		}
		if !kept.blocks[e.Digest] && r.mayBeDecided(m.shard, e.Digest) {
			return fmt.Sprintf("block %d, which it has prepared", e.Number)
		}
		if outranks(e, tip) {
			tip = e
		}
	}
	// A block of the same view that is decided at or above its own takes the place of that.
	replaced := r.blocks[r.decided[place{m.shard, kept.from.Epoch.Number, tip.Number}]]
	if tip.Number > 0 && tip.Round == kept.view && !kept.blocks[tip.Digest] && replaced == nil {
		return fmt.Sprintf("that it has prepared up to block %d", tip.Number)
	}
	return ""
}

// mayBeDecided reports whether a block has been proposed, and does not conflict with the decided blocks.
func (r *referee) mayBeDecided(shard int, digest record.Digest) bool {
	for b := r.blocks[digest]; b != nil; b = r.blocks[b.Parent] {
		if decided := r.decided[place{shard, b.Epoch, b.Height}]; !decided.IsZero() {
			return decided == b.Digest()
		}
	}
	return r.blocks[digest] != nil
}

// An endorsement is a record that an operator has endorsed, on the fast path or as a winner.
type endorsement struct {
	*record.Record
	epoch uint64
}

// question checks that an operator's statements to readers show some of its endorsements, and reports whether it gives
// any statements. It asks both as a mirror that is as far behind as can be, and as one that is up to date. Endorsements
// that an earlier epoch has left uncertified are void, and need not show.
func (r *referee) question(m *machine, about []endorsement) (answers bool) {
	for some := range slices.Chunk(about, cert.MaxQuestion-1) {
		var ask cert.ShortAsk
		for _, e := range some {
			ask.Names = append(ask.Names, cert.PrefixOf(e.Slot().Name))
		}
		horizon := cert.ShortAsk{Names: []cert.Prefix{cert.PrefixOf(crowd.Horizon(m.shard))}}
		for _, checkpoint := range []uint64{0, m.checkpoint} {
			s := m.node.Statement(&cert.Question{Checkpoint: checkpoint, Asks: []cert.ShortAsk{ask, horizon}})
			if s == nil {
				return false
			}
			r.result.Counts["statements examined"]++
			epoch := m.node.Status().Epoch
			for position, e := range some {
				proof, certified := r.proofs[e.Slot()]
				counts := e.epoch >= epoch || certified && proof.epoch <= e.epoch
				if counts && !r.hasLanded(e.Slot(), s.Checkpoint) && s.Exception(0, position) < e.Version {
					r.violate("%v has endorsed %v, and its statement for checkpoint %d does not show that", m, e.Slot(), s.Checkpoint)
				}
				if told := max(s.Checkpoint, s.Exception(1, 0)); counts && e.Version == 1 {
					if least, has := r.horizons[e.Slot()]; !has || told < least {
						r.horizons[e.Slot()] = told
					}
				}
			}
		}
	}
	return true
}

// questionAgain asks about all of an operator's endorsements, as soon as it answers after a start, a checkpoint or a resumption.
func (r *referee) questionAgain(m *machine) {
	if !m.lies && !m.isMisled() && !m.questioned {
		m.questioned = r.question(m, m.endorsements)
	}
}
