package judge

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/proof"
)

// The state of a name is its newest record.
type state struct {
	version uint64
	digest  proof.Digest
}

// The steps of the model.
type (
	swap struct { // a record takes effect
		prev proof.Digest
		next state
	}
	readExactly state // a fresh lookup
	readAtLeast state // a certificate, or a stale lookup: this version has taken effect
)

// register is a compare-and-swap register for one name.
var register = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, step, _ any) (bool, any) {
		now := before.(state)
		switch step := step.(type) {
		case swap:
			return now == state{step.next.version - 1, step.prev}, step.next
		case readExactly:
			return now == state(step), now
		default:
			floor := state(step.(readAtLeast))
			return now == floor || now.version > floor.version, now
		}
	},
}

// linearizable checks that one name's requests fit a compare-and-swap register. A record may take effect at any time
// after it was first sent, and a stranger's at any time at all. It must have done so by the time that its certificate
// came back, if one did. Records that never took effect are left out.
func (j *judge) linearizable(name string, requests []request, records chain) {
	steps := reads(requests)
	for _, r := range records {
		step := swap{r.Prev, state{r.Version, r.Digest}}
		steps = append(steps, porcupine.Operation{Input: step, Call: int64(j.offeredAt(r)), Return: math.MaxInt64})
	}
	result := porcupine.CheckOperationsTimeout(register, steps, time.Minute)
	j.require(Linearizable, result == porcupine.Ok, "%s: Porcupine's verdict on %d requests is %q", name, len(requests), result)
}

// reads returns the reads as steps of the model. Of those with the same result it keeps only two, the first to end and
// the last to begin. Hundreds of reads overlap after an outage, and the search is exponential in them. Two are enough:
// versions only grow, so a result is right during one stretch of time, and if those two meet that stretch then so do
// the rest.
func reads(requests []request) (steps []porcupine.Operation) {
	extremes := map[any][2]request{}
	for _, r := range requests {
		var step any = readAtLeast(r.newest())
		if r.fresh() {
			step = readExactly(r.newest())
		} else if !r.Decided() && r.Outcome != history.Answered {
			continue
		}
		pair, seen := extremes[step]
		if !seen || r.End < pair[0].End {
			pair[0] = r
		}
		if !seen || r.Start > pair[1].Start {
			pair[1] = r
		}
		extremes[step] = pair
	}
	for step, pair := range extremes {
		for _, r := range pair {
			steps = append(steps, porcupine.Operation{Input: step, Call: int64(r.Start), Return: int64(r.End)})
		}
	}
	return steps
}
