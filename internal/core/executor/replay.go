package executor

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A Replay executes decided blocks again, for a rescue, with no peers and no key. The bundles and shares that it is
// given may come from liars. It ignores false ones, and stops before the first block that it cannot open. So every
// winner that it finds has truly won.
type Replay struct {
	Verifier *cert.Verifier
	Limits   limits.Limits
	Ledger   *ledger.Ledger
	// Known are the records beyond the ledger, by version, if From is later than the ledger's checkpoint.
	Known []*record.Record

	From    *wire.Snapshot // whose checkpoint has been verified
	Blocks  []*wire.Block  // that were decided after it, oldest first
	Bundles map[wire.BundleKey]*wire.Bundle
	Bases   map[uint64][][]byte // the shares that open each block's envelopes, by height
}

// Need implements Bundles.
func (r *Replay) Need(key wire.BundleKey, items wire.Selection, _ roster.Set) *lanes.Bundle {
	return &lanes.Bundle{Bundle: r.Bundles[key], Due: items}
}

// Run returns the executor as it is after the last block that could be opened, and its winners in the order in which they won.
func (r *Replay) Run() (_ *Executor, winners []*record.Record, _ error) {
	ex, err := r.begin()
	if err != nil {
		return nil, nil, err
	}
	openings := r.open(ex)
	recounted, err := ex.bills, ex.session.Err()
	if err != nil {
		return nil, nil, err
	}
	if ex, err = r.begin(); err != nil { // Its state has taken a block too many.
		return nil, nil, err
	}
	ex.bills = recounted
	ex.forgetFiledSheet()
	for _, known := range r.Known {
		ex.award(newWinner(known))
	}
	for i := range openings {
		filed := r.isFiled(ex)
		ex.Apply(r.Blocks[i], r)
		for _, j := range world.Take(&ex.jobs) {
			if filed {
				continue
			}
			if err := ex.redraw(j, openings[i]); err != nil {
				return nil, nil, err
			}
		}
	}
	return ex, slices.Concat(ex.signer.Note().Winners...), ex.session.Err()
}

func (r *Replay) begin() (*Executor, error) {
	v, k := r.Verifier, &r.From.Checkpoint.Checkpoint
	state, err := Restore(k, r.From.ExecutorState, v)
	if err != nil {
		return nil, err
	}
	current := v.RosterAt(state.Epoch.Roster)
	if current == nil && len(r.Blocks) > 0 {
		return nil, cert.ErrUnknownRoster
	}
	// A roster's last state names the next roster, whose change may have been lost. Replay it under the known roster
	// anyway, since its bills and allowances are still wanted.
	current = cmp.Or(current, v.Roster())
	w := &world.World{Limits: r.Limits, Shard: k.Shard, Size: v.Size(), Verifier: v, Ledger: r.Ledger}
	opener := seal.NewOpener(v.ID(), current, k.Shard, 0, record.KeyFromSeed([32]byte{})) // It unwraps no share.
	return New(&world.Session{World: w, Epoch: state.Epoch.Number, Roster: current}, signer.Mute(), opener, state), nil
}

// isFiled reports whether the ledger already has the winners of the next block. The ledger can be ahead of every stored
// state of the executor.
func (r *Replay) isFiled(ex *Executor) bool { return ex.state.Ended < r.Ledger.Checkpoint().Number }

// open decrypts the envelopes of each block, up to the end of the epoch or the first block that lacks a bundle or its
// shares. It leaves ex with the bills as of the ledger's checkpoint.
func (r *Replay) open(ex *Executor) (byBlock [][]seal.Opening) {
	again := recount{firstPage: r.From.Checkpoint.Pages, counted: map[record.Slot]bool{}}
	for _, b := range r.Blocks {
		if ex.Over() {
			break
		}
		filed := r.isFiled(ex)
		ex.Apply(b, r)
		var openings []seal.Opening
		for _, j := range world.Take(&ex.jobs) {
			var ok bool
			if openings, ok = r.settle(ex, j); !ok && !filed {
				return byBlock
			}
			if again.stopped = again.stopped || !ok; filed && !again.stopped {
				again.add(ex, j, openings)
			}
		}
		byBlock = append(byBlock, openings)
	}
	return byBlock
}

// settle opens a job's envelopes with the first set of stored shares that fits them.
func (r *Replay) settle(ex *Executor, j *job) (openings []seal.Opening, ok bool) {
	if slices.ContainsFunc(j.due, func(d due) bool { return d.Bundle.Bundle == nil }) {
		return nil, false
	}
	envelopes := j.sealed()
	for _, bases := range r.Bases[j.height] {
		openings = openings[:0]
		for _, it := range envelopes {
			g := ex.opener.Begin(it.Bundle.Envelopes[it.Index])
			if bases = g.Settle(bases); !g.Enough() {
				break
			}
			openings = append(openings, g)
		}
		if len(openings) == len(envelopes) {
			break
		}
	}
	return openings, len(openings) == len(envelopes)
}

// sealed returns the envelopes that are due in a job.
func (j *job) sealed() (envelopes []lanes.Item) {
	for _, d := range j.due {
		for i := range d.items.Indexes() {
			if len(d.Envelopes) > 0 {
				envelopes = append(envelopes, lanes.Item{Bundle: d.Bundle, Index: i})
			}
		}
	}
	return envelopes
}

// redraw checks and draws a job whose envelopes are open, all at once. A running operator spreads the same work over
// many turns.
func (ex *Executor) redraw(j *job, openings []seal.Opening) error {
	if len(openings) > 0 {
		if !ex.session.JudgesClaims() {
			return errUnicode
		}
		j.envelopes, j.openings = j.sealed(), openings
		ex.read(j)
		if err := ex.nominate(j); err != nil {
			return err
		}
	}
	for !ex.draw(j) {
	}
	ex.Verdicts, ex.Listed = nil, nil
	return nil
}
