package executor

import (
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Signatures are checked in batches, and one forgery forces every signature of its batch to be checked again alone,
// which more than doubles their cost. So a lane that has lately carried a forgery gets batches of its own, and cannot
// spoil those of the others. While its forgeries keep coming, its signatures are not batched at all. That changes the
// work done, and never a verdict.

const (
	// verifiedTogether is about how many claims have their signatures verified in one batch. In a batch of 128, each
	// signature takes a tenth longer.
	verifiedTogether = 384
	// apartFor is for how many blocks after a forgery a lane's claims are verified in batches of their own. That is a
	// quarter of a minute in a rush.
	apartFor = 1000
	// singlyFor is for how many blocks after a forgery a lane's claims are verified one by one.
	singlyFor = 16
)

// forgers holds, for each lane, the height of the last block in which it has had a forgery, or 0. It is safe for concurrent use.
type forgers [roster.MaxSeats]atomic.Uint64

func (f *forgers) note(j *job, claim int) { f[j.laneOf(claim)].Store(j.height) }

// lately reports whether a lane has carried a forged signature within the given number of blocks before a job.
func (f *forgers) lately(j *job, lane int, blocks uint64) bool {
	last := f[lane].Load()
	return last != 0 && j.height < last+blocks
}

// A batch is some claims of a job, for one core to verify.
type batch struct {
	claims []int
	singly bool
}

// verify returns the verdict on the signatures of each claim.
func (b batch) verify(sess *world.Session, j *job) []error {
	claims := make([]*record.Record, len(b.claims))
	for i, claim := range b.claims {
		claims[i] = j.claims[claim]
	}
	return sess.Curves.Checker(b.singly).Claims(sess.Verifier.ID(), claims)
}

// batches divides some of a job's claims into batches whose signatures are to be verified together.
func (f *forgers) batches(j *job, claims []int) (all []batch) {
	var byLane [roster.MaxSeats][]int
	for _, claim := range claims {
		byLane[j.laneOf(claim)] = append(byLane[j.laneOf(claim)], claim)
	}
	var pooled []int // lane by lane, so that in a large block even a lane's first forgeries spoil little but its own claims
	for lane, own := range byLane {
		switch {
		case f.lately(j, lane, singlyFor):
			all = appendEvenly(all, own, true)
		case f.lately(j, lane, apartFor):
			all = appendEvenly(all, own, false)
		default:
			pooled = append(pooled, own...)
		}
	}
	return appendEvenly(all, pooled, false)
}

// appendEvenly cuts some claims into batches of about the same size. A small batch at the end would cost more for each
// signature.
func appendEvenly(batches []batch, claims []int, singly bool) []batch {
	count := max((len(claims)+verifiedTogether/2)/verifiedTogether, 1)
	for some := range slices.Chunk(claims, len(claims)/count+1) {
		batches = append(batches, batch{some, singly})
	}
	return batches
}

func (j *job) laneOf(claim int) int { return j.envelopes[claim].Bundle.Seat }
