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

// Needs is what one shard asks of one operator while both shared rates are used up, of whichever writes are worst for each part. The rates
// are for one second.
type Needs struct {
	// Claims and Updates are how many of the smallest the shared rates carry. A larger write takes the place of several.
	Claims, Updates float64

	Fsync     time.Duration
	DiskBytes float64
	FreeDisk  uint64
	Memory    uint64

	// PeerBytes is what the link to each peer must carry, each way. It leaves out parity, which a full link does without.
	PeerBytes float64
	// RoundTrip is the most that a quorum of the operators may be away.
	RoundTrip time.Duration
}

// Writes returns the claims and the updates together.
func (n Needs) Writes() float64 { return n.Claims + n.Updates }

// A Ledger is the size of what a shard has stored so far.
type Ledger struct {
	Names uint64 `json:"names"`
	Bytes uint64 `json:"bytes"`
}

// NeedsOf is the one place that turns a roster's rules into what a machine must have. A test holds the table of docs/sizing.md to it.
func NeedsOf(r *roster.Roster, stored Ledger) Needs {
	const (
		// logBytes is what the leader sends each peer in a second for each seat, in blocks of receipts and in votes.
		logBytes = 100_000
		// openingBytes is what each peer is sent to open a claim. The most is a share and its path for a misdealt one, which takes the place of three.
		openingBytes = (seal.ShareSize + 150) / 3.0
		// endorsementBytes is the same for an update, when liars and rivals have frayed the endorsements of its bundle.
		endorsementBytes = 9
		// A record can be nearly as long as its cost. The write-ahead log has a claim in its bundle and as a winner, and an update in two marks
		// besides. The ledger has each once more.
		claimCopies, updateCopies = 3, 5
		// indexBytes is what a saved write adds to that, in its row and by the rewriting of the tree's images. An envelope's shares take up more of its cost.
		indexBytes = 720
		// rushLength is for how long the disk must have room for writes at the full shared rates.
		rushLength = 10 * time.Minute
		// A process holds 20 bytes for each name. In a rush the system must also cache the images, with 80.
		nameMemory = 100
		// It also holds rushMemory for each write a second, and leastMemory in any case.
		rushMemory, leastMemory = 45 << 20 / 1000, 2 << 30
	)
	seats, core := float64(r.Size()), limits.Default()
	ownLanes := float64(r.Rules.ClaimBytes) + float64(r.Rules.UpdateBytes)
	claimBytes, updateBytes := float64(lanes.Claims.Total(r)), float64(lanes.Updates.Total(r))
	claims, updates := claimBytes/seal.SignatureCost, updateBytes/seal.SignatureCost
	return Needs{
		Claims: claims, Updates: updates,

		Fsync:     core.BatchEvery,
		DiskBytes: claimCopies*claimBytes + updateCopies*updateBytes + indexBytes*updates,
		// A damaged ledger is copied aside before it is fetched again.
		FreeDisk: stored.Bytes + uint64((claimBytes+updateBytes)*rushLength.Seconds()),
		Memory:   max(uint64(rushMemory*(claims+updates)), leastMemory) + nameMemory*stored.Names,

		PeerBytes: ownLanes + openingBytes*claims + endorsementBytes*updates + seats*logBytes,
		RoundTrip: core.FetchAfter,
	}
}
