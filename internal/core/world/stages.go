package world

import (
	"slices"
	"time"
)

// A Stage is one timed stretch of the way that a vote, or a bundle, takes through an operator. Each has a metric.
type Stage int

const (
	// Inbox runs from reading a peer's votes or block off the socket until the core has them.
	Inbox Stage = iota
	// Tick is one call of the node's Tick, for which everything else on the loop waits.
	Tick
	// Gather runs from the cause of a vote until its frame is begun.
	Gather
	// Store runs from there until the core knows that the frame is durable.
	Store
	// Disk is the part of that which a sync of the write-ahead log takes.
	Disk
	// Return is how long work that has been done in the background waits for the loop to take its result.
	Return
	// Core is how long a goroutine that could run waits for a core.
	Core
	// Vote is Gather and Store together: from the cause of a vote until the core sends it.
	Vote
	// Outbox runs from there until it is encoded for every peer.
	Outbox
	// Wire runs from there until the kernel has it.
	Wire
	// Lane runs from a bundle's arrival until the operator has checked it.
	Lane
	// Order runs from there until the log has decided the operator's receipt.
	Order
	// Block runs from the operator's prepare of a block until that is decided.
	Block
	// Execute runs from there until the block's winners are certified.
	Execute
	// Stages is how many there are.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"inbox", "tick", "gather", "store", "disk", "return", "core", "vote", "outbox", "wire", "lane", "order", "block", "fold"}[s]
}

// TimingBounds are the upper bounds of a Timing's buckets, in milliseconds.
var TimingBounds = [...]float64{
	0.5, 1, 2, 3, 4, 6, 8, 10, 12, 15, 20, 25, 30, 40, 50, 70, 100, 150, 200, 300, 400, 500, 700, 1000, 1500, 2000, 3000, 5000, 10_000,
}

// A Timing counts how long a stage took. Like a Histogram it is a plain value, but its buckets are fine enough for a vote.
type Timing struct {
	Counts  [len(TimingBounds) + 1]uint64 // the last is for those beyond every bound
	Seconds float64                       // their sum
}

// Add counts one passage through the stage.
func (t *Timing) Add(took time.Duration) { t.AddMany(took, 1) }

// AddMany counts some that took the same time.
func (t *Timing) AddMany(took time.Duration, count uint64) {
	at, _ := slices.BinarySearch(TimingBounds[:], 1000*took.Seconds())
	t.Counts[at] += count
	t.Seconds += float64(count) * took.Seconds()
}

// Since returns what has been counted since an earlier copy was taken.
func (t Timing) Since(earlier Timing) Timing {
	for i, count := range earlier.Counts {
		t.Counts[i] -= count
	}
	t.Seconds -= earlier.Seconds
	return t
}

// Quantile returns the time, in milliseconds, that a given share of the measurements did not exceed. It assumes an even
// spread within a bucket.
func (t Timing) Quantile(share float64) (ms float64) {
	var rest, lower float64
	for _, count := range t.Counts {
		rest += share * float64(count)
	}
	for i, upper := range TimingBounds {
		count := float64(t.Counts[i])
		if rest <= count {
			return lower + (upper-lower)*rest/max(count, 1)
		}
		rest, lower = rest-count, upper
	}
	return lower
}

// Time counts a stage that began at some time, and ends in this turn.
func (w *World) Time(stage Stage, began time.Duration) { w.Counters.Stages[stage].Add(w.Now - began) }
