package fold

import (
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/roster"
)

// One forgery has every signature of its batch checked again alone, which more than doubles their cost. So a lane that has lately carried a forgery
// has batches of its own, and cannot spoil those of the others. That changes the work done, and never a verdict.

const (
	// verifiedTogether is about how many claims make one batch. A larger one saves little more.
	verifiedTogether = 128
	// apartFor is for how many blocks a forgery is held against its lane. That is a quarter of a minute in a rush.
	apartFor = 1000
)

// forgers holds, for each lane, the height below which its claims are verified apart. It is safe for concurrent use.
type forgers [roster.MaxSeats]atomic.Uint64

func (f *forgers) note(j *job, claim int) { f[j.laneOf(claim)].Store(j.height + apartFor) }

// batches divides some of a job's claims into those that are to be verified together.
func (f *forgers) batches(j *job, claims []int) (all [][]int) {
	var byLane [roster.MaxSeats][]int
	for _, claim := range claims {
		byLane[j.laneOf(claim)] = append(byLane[j.laneOf(claim)], claim)
	}
	var pooled []int // lane by lane, so that in a large block even a lane's first forgeries spoil little but its own claims
	for lane, own := range byLane {
		if j.height < f[lane].Load() {
			all = appendEvenly(all, own)
		} else {
			pooled = append(pooled, own...)
		}
	}
	return appendEvenly(all, pooled)
}

// appendEvenly cuts some claims into batches of about the same size. A small one left over would cost more for each signature.
func appendEvenly(batches [][]int, claims []int) [][]int {
	count := max((len(claims)+verifiedTogether/2)/verifiedTogether, 1)
	return slices.AppendSeq(batches, slices.Chunk(claims, len(claims)/count+1))
}

func (j *job) laneOf(claim int) int { return j.envelopes[claim].Bundle.Seat }
