// Package fitness measures whether an operator's machine and links can carry what the roster's rules allow, and says what falls
// short. It is what "ark operator check" runs. journal/operator-check.md has the reasons for its design.
package fitness

import (
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Needs is what one shard asks of one operator while every lane is full. The rates are for one second.
type Needs struct {
	Writes float64
	// Work is the cryptography that those writes take. It may have only one in OtherWork+1 of the processor's time.
	Work      Work
	OtherWork float64

	Fsync     time.Duration
	DiskBytes float64
	FreeDisk  uint64
	Memory    uint64

	// PeerBytes is what the link to each peer must carry, each way.
	PeerBytes float64
	// RoundTrip is the most that a quorum of the operators may be away.
	RoundTrip time.Duration
}

// Work counts the three costly things that an operator does for writes, in one second.
type Work struct {
	Signatures float64 `json:"signatures"` // checked, in batches
	Openings   float64 `json:"openings"`   // of a sealed claim: its share unwrapped, and the claim decrypted
	Exchanges  float64 `json:"exchanges"`  // of keys, with a claimant that has not been seen before
}

// A Ledger is the size of what a shard has stored so far.
type Ledger struct {
	Names uint64 `json:"names"`
	Bytes uint64 `json:"bytes"`
}

// NeedsOf is the one place that turns a roster's rules into what a machine must have. The figures in docs/sizing.md should
// agree with it.
func NeedsOf(r *roster.Roster, stored Ledger) Needs {
	const (
		// oneShotShare is the part of all claims that come from a client which makes only one. Each takes a key exchange.
		oneShotShare = 1.0 / 3
		// otherWork is the time for packets, hashing, the log and the ledger, for each second of cryptography. That is about one
		// second in a landrush, and the rest keeps a fifth of the processor free.
		otherWork = 1.5
		// logBytes is what the leader sends each peer in a second for each seat, in blocks of receipts and in votes.
		logBytes = 100_000
		// versionBytes is what a saved write adds to the ledger, and rushLength for how long the disk must have room for them.
		versionBytes, rushLength = 450, 10 * time.Minute
		// imageBytes is what a saved write makes the ledger write again, in the images of its tree.
		imageBytes = 720
		// A process holds 20 bytes for each name, and workingMemory besides. In a rush the system must also cache the images, with 80.
		nameMemory, workingMemory = 100, 2 << 30
	)
	seats, core := float64(r.Size()), limits.Default()
	ownLanes := float64(r.Rules.ClaimBytes) + float64(r.Rules.UpdateBytes)
	claimBytes, updateBytes := float64(lanes.Claims.Total(r)), float64(lanes.Updates.Total(r))
	claims := claimBytes / seal.SignatureCost
	writes := claims + updateBytes/seal.SignatureCost
	return Needs{
		Writes:    writes,
		Work:      Work{Signatures: writes, Openings: claims, Exchanges: oneShotShare * claims},
		OtherWork: otherWork,

		Fsync:     core.BatchEvery,
		DiskBytes: claimBytes + updateBytes + writes*(versionBytes+imageBytes),
		// A damaged ledger is copied aside before it is fetched again.
		FreeDisk: stored.Bytes + uint64(writes*versionBytes*rushLength.Seconds()),
		Memory:   workingMemory + nameMemory*stored.Names,

		PeerBytes: ownLanes + claims*seal.ShareSize + seats*logBytes,
		RoundTrip: core.FetchAfter,
	}
}
