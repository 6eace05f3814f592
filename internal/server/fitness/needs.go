// Package fitness measures whether an operator's machine and links can carry what the roster's rules allow, and says what falls
// short. It is what "ark operator check" runs. journal/operator-check.md has the reasons for its design.
package fitness

import (
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Needs is what one shard demands of one operator's machine when the shared rates for claims and for updates are both
// used up. Each figure assumes the kind of write that is worst for it. The rates are per second.
type Needs struct {
	// Claims and Updates are how many writes of the smallest size the shared rates carry. A larger write takes the
	// place of several.
	Claims, Updates float64

	Fsync     time.Duration
	DiskBytes float64
	FreeDisk  uint64
	Memory    uint64

	// PeerBytes is what the link to each peer must carry, each way. It leaves out FEC, which a full link does without.
	PeerBytes float64
	// RoundTrip is the longest round trip within which the operator must reach a quorum.
	RoundTrip time.Duration
}

// Writes returns the claims and the updates together.
func (n Needs) Writes() float64 { return n.Claims + n.Updates }

// A Ledger is the size of what a shard has stored so far.
type Ledger struct {
	Names uint64 `json:"names"`
	Bytes uint64 `json:"bytes"`
}

// NeedsOf computes what a machine must have to carry a roster's rules. No other code does that. A test checks the table
// in docs/sizing.md against it.
func NeedsOf(r *roster.Roster, stored Ledger) Needs {
	const (
		// logBytes is what the leader sends each peer in a second for each seat, in blocks of receipts and in votes.
		logBytes = 100_000
		// openingBytes is the most that each peer is sent to open one claim of the smallest cost. The worst case is a
		// misdealt envelope, which needs a share and its path, and costs as much as three claims.
		openingBytes = (seal.ShareSize + 150) / 3.0
		// endorsementBytes is what each peer is sent to endorse one update, when liars and rivals have split its
		// bundle's endorsements into many short runs.
		endorsementBytes = 9
		// claimCopies and updateCopies are how many times a write's cost is written to disk, as a record can be nearly
		// as long as its cost. The write-ahead log holds a claim in its bundle and as a winner, and an update in two
		// marks besides. The ledger holds each once more.
		claimCopies, updateCopies = 3, 5
		// indexBytes is what each saved write adds to those copies, in its row of the ledger and by the rewriting of
		// the tree's images.
		indexBytes = 720
		// rushLength is for how long the disk must have room for writes at the full shared rates.
		rushLength = 10 * time.Minute
		// nameMemory is the bytes of memory for each name. The process holds 20, and in a rush the system must also
		// cache the tree's images, with 80.
		nameMemory = 100
		// rushMemory is the bytes of memory for each write a second. leastMemory is what an operator needs at any rate.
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
		// The ledger's size must be free too, since a damaged ledger is copied aside before it is fetched again.
		FreeDisk: stored.Bytes + uint64((claimBytes+updateBytes)*rushLength.Seconds()),
		Memory:   max(uint64(rushMemory*(claims+updates)), leastMemory) + windowMemory(r) + nameMemory*stored.Names,

		PeerBytes: ownLanes + openingBytes*claims + endorsementBytes*updates + seats*logBytes,
		RoundTrip: core.FetchAfter,
	}
}

// windowMemory returns what a full window of a draw takes, beside a rush, or 0 if the roster has no more draws.
func windowMemory(r *roster.Roster) uint64 {
	// A claim's price is its cost rounded down, so one unit can buy almost two units' bytes. While a window is drawn,
	// those are held as envelopes and as records, and the next window's envelopes may have come too.
	const unitBytes, copies = 2 * seal.SignatureCost, 3
	if r.Rules.DrawWait(time.Now()) == 0 {
		return 0
	}
	return min(uint64(r.Size())*uint64(r.Rules.ClaimsBurst), executor.MostWaiting) * unitBytes * copies
}
