package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// This file finds out what the proofs in the surveys show. Every part of a proof is named by its hash or has a quorum
// of signatures, so it does not matter whose survey it comes from.

// A pool holds the proofs of all the surveys of one shard.
type pool struct {
	v       *cert.Verifier
	ledger  *ledger.Ledger // at the plan's base
	surveys []*Survey
	limits  limits.Limits

	blocks  map[record.Digest]*wire.Block
	bundles map[wire.BundleKey]*wire.Bundle
	bases   map[uint64][][]byte
	states  map[record.Digest][]byte // by their hashes
}

func newPool(v *cert.Verifier, l *ledger.Ledger, surveys []*Survey, core *limits.Limits) *pool {
	p := &pool{
		v: v, ledger: l, surveys: surveys, limits: *cmp.Or(core, new(limits.Default())),
		blocks: map[record.Digest]*wire.Block{}, bundles: map[wire.BundleKey]*wire.Bundle{},
		bases: map[uint64][][]byte{}, states: map[record.Digest][]byte{},
	}
	for _, s := range surveys {
		for _, b := range s.Proofs.Blocks {
			p.blocks[b.Digest()] = b
		}
		for _, b := range s.Proofs.Bundles {
			if isWellFormed(b, v.Size()) {
				p.bundles[b.Key()] = b
			}
		}
		for _, b := range s.Proofs.Bases {
			p.bases[b.Height] = append(p.bases[b.Height], b.Shares)
		}
		for _, state := range s.States {
			if len(state) > 0 {
				p.states[executor.Hash(state)] = state
			}
		}
	}
	return p
}

func isWellFormed(b *wire.Bundle, size roster.Size) bool {
	for _, e := range b.Envelopes {
		if e.CheckAnyForm(size) != nil {
			return false
		}
	}
	return true
}

// starts returns the certified states from which the log can be replayed: the newest that the ledger has been through, and those
// beyond the ledger, oldest first. Failing any other, the first is where the shard began or was last restarted.
func (p *pool) starts() (within *wire.Snapshot, beyond []*wire.Snapshot) {
	base := p.ledger.Checkpoint()
	within = &wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: cert.Checkpoint{Shard: base.Shard}}}
	if rescues := p.v.Rescues(); len(rescues) > 0 {
		within.Checkpoint.Checkpoint = rescues[len(rescues)-1].Rescue.Restarts[base.Shard].Checkpoint
	}
	shown := []*cert.CertifiedCheckpoint{base}
	for _, s := range p.surveys {
		shown = append(shown, s.Checkpoint, s.Logged)
	}
	shown = slices.DeleteFunc(shown, func(k *cert.CertifiedCheckpoint) bool { return k == nil || !usable(p.v, k, base.Shard) })
	slices.SortFunc(shown, func(a, b *cert.CertifiedCheckpoint) int { return cmp.Or(compareAge(p.v, a, b), compareEncodings(a, b)) })
	for _, k := range shown {
		switch state, known := p.states[k.Fold]; {
		case !known:
		case compareAge(p.v, k, base) > 0:
			beyond = append(beyond, &wire.Snapshot{Checkpoint: k, ExecutorState: state})
		case k.Checkpoint == base.Checkpoint || k.Number < base.Number && p.ledger.Holds(&k.Checkpoint):
			within = &wire.Snapshot{Checkpoint: k, ExecutorState: state}
		}
	}
	return within, beyond
}

// ErrRivals means that the sources of a plan show two winners of one place, and nothing shows which is true.
var ErrRivals = errors.New("two sources contradict each other")

// A decision is a chain of blocks with nine commits, oldest first.
type decision struct {
	blocks []*wire.Block
	source string
}

// agreesUpTo returns for how many blocks two decisions agree.
func (d decision) agreesUpTo(other decision) (count int) {
	for count < min(len(d.blocks), len(other.blocks)) && d.blocks[count] == other.blocks[count] {
		count++
	}
	return count
}

// decided returns the blocks that are proven to follow a state. With a retired key, the liars and operators whom they have misled
// can decide other blocks. It then returns ErrRivals, with the blocks on which all agree.
func (p *pool) decided(from *executor.State) ([]*wire.Block, error) {
	var all []decision
	for _, s := range p.surveys {
		newestFirst := func(a, b *cert.Quorum) int { return cmp.Compare(b.Number, a.Number) }
		reached := map[record.Digest]bool{}
		for _, q := range slices.SortedStableFunc(slices.Values(s.Proofs.Commits), newestFirst) {
			if reached[q.Digest] || !p.commitsIn(from, q) {
				continue
			}
			if blocks := p.chain(from, q.Digest); len(blocks) > 0 {
				all = append(all, decision{blocks, s.name()})
				for _, b := range blocks {
					reached[b.Digest()] = true
				}
			}
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	longest := slices.MaxFunc(all, func(a, b decision) int { return cmp.Compare(len(a.blocks), len(b.blocks)) })
	agreed, others := len(longest.blocks), []string(nil)
	for _, d := range all {
		if count := d.agreesUpTo(longest); count < len(d.blocks) {
			agreed, others = min(agreed, count), append(others, d.source)
		}
	}
	if len(others) > 0 {
		return longest.blocks[:agreed], fmt.Errorf("%w: block %d of the log is one in %s, and another in %q. A retired key has signed one of them",
			ErrRivals, longest.blocks[agreed].Height, longest.source, slices.Compact(others))
	}
	return longest.blocks, nil
}

// commitsIn reports whether a quorum decides a block in the epoch of a state.
func (p *pool) commitsIn(from *executor.State, q *cert.Quorum) bool {
	if q.Kind != cert.KindCommit || len(q.Members) == 0 {
		return false
	}
	h := q.Members[0].Header
	inEpoch := h.Epoch == from.Epoch.Number && h.Roster == from.Epoch.Roster
	return inEpoch && !p.isPast(h) && isCredible(p.v, p.v.Quorum(q, p.ledger.Checkpoint().Shard), q)
}

// isPast reports whether a header is of an epoch that had ended before the base. The ledger has all that was saved in that one.
func (p *pool) isPast(h *cert.Header) bool {
	base := p.ledger.Checkpoint()
	order := cmp.Compare(h.Roster, trust.RosterOf(p.v, base))
	return order < 0 || order == 0 && base.Certificate != nil && h.Epoch < base.Certificate.Members[0].Header.Epoch
}

// chain returns the blocks that lead from a state to a tip, or none if one of them is missing.
func (p *pool) chain(from *executor.State, tip record.Digest) (blocks []*wire.Block) {
	for b := p.blocks[tip]; b != nil && b.Height > from.Log.Height; b = p.blocks[tip] {
		blocks, tip = append(blocks, b), b.Parent
	}
	if tip != from.Log.Digest {
		return nil
	}
	slices.Reverse(blocks)
	return blocks
}

// addLog adds to c all that has won in the log, and returns the executor that has got furthest.
//
// If the plan has been told to give up a checkpoint beyond the base, the log may go on from there. The records that c has by then must
// stand in for that one's ledger.
func (p *pool) addLog(c *candidates, despite Doubts) (*executor.Executor, error) {
	within, beyond := p.starts()
	executed, err := p.replay(within, nil, c, despite.Rivals)
	for _, later := range beyond {
		if err != nil || !despite.NewerCheckpoint {
			break
		}
		if _, reached := executed.Epoch(); reached > later.Checkpoint.Number || reached == later.Checkpoint.Number && !executed.Over() {
			continue
		}
		var known *choice
		if known, err = c.choose(); err == nil {
			executed, err = p.replay(later, known.carried, c, despite.Rivals)
		}
	}
	return executed, err
}

// replay adds to c the winners of the log after a certified state, and returns the executor that found them. known are the records
// between the ledger and that state.
func (p *pool) replay(from *wire.Snapshot, known []*record.Record, c *candidates, despiteRivals bool) (*executor.Executor, error) {
	state, err := executor.Restore(&from.Checkpoint.Checkpoint, from.ExecutorState, p.v)
	if err != nil {
		return nil, err
	}
	blocks, err := p.decided(state)
	if err != nil && !despiteRivals {
		return nil, err
	} else if err != nil {
		c.passedOver = append(c.passedOver, fmt.Sprintf("the log after %d blocks beyond checkpoint %d, where it forks", len(blocks), state.Ended))
	}
	if next := state.Epoch.Roster; p.v.RosterAt(next) == nil {
		c.passedOver = append(c.passedOver, fmt.Sprintf(
			"the log of roster %d, which begins after checkpoint %d: that change was certified, and no source has its certificate", next, state.Ended))
	}
	replay := executor.Replay{
		Verifier: p.v, Limits: p.limits, Ledger: p.ledger, Known: known,
		From: from, Blocks: blocks, Bundles: p.bundles, Bases: p.bases,
	}
	executed, winners, err := replay.Run()
	for _, r := range winners {
		c.add(r, standing{roster: state.Epoch.Roster, kind: settled}, "the log")
	}
	return executed, err
}
