// Package forwarding is what a gateway needs of a client.Client to pass on browsers' sealed claims and private lookups. No other
// program has a use for it, so it is kept out of that package's public surface.
package forwarding

import (
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Through returns the Forwarder of a *client.Client. Package client sets it.
var Through func(client any) Forwarder

// A Forwarder uses the connections of one client.
type Forwarder interface {
	// Forward hands one seat a claim that somebody else has sealed, and returns that seat's reply. The seat may lie,
	// and a gateway cannot read the claim to tell, so it is the claimant who must turn to other seats. An error is a
	// *client.UnknownError, or a *client.RefusedError with the seat's unproven reason. The holders are the seats that
	// the claimant has asked before.
	Forward(ctx context.Context, shard, seat int, envelope seal.Envelope, holders roster.Set) (Reply, error)
	// Checkpoint returns a shard's checkpoint from a fresh answer of the last few seconds. The shard must exist.
	Checkpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error)
	// Horizon looks up a shard's crowd.Horizon, with a nonce that somebody else drew.
	Horizon(ctx context.Context, shard int, nonce [16]byte) (*cert.Answer, error)
	// Subtrees lists the hashes of the names in some branches of the tree, as of a checkpoint numbered floor or higher. A
	// reply is bounded, so it may leave out the last branches, and give only the start of a large one. With no branch, it
	// returns only a checkpoint.
	Subtrees(ctx context.Context, shard int, branches []crowd.Branch, floor uint64) (*cert.CertifiedCheckpoint, []crowd.Subtree, error)
	// LookupBatch looks up at most MaxBatch different names, with a nonce that somebody else drew. Each has an item in one of the proofs, or
	// else there is an error. It waits for all the lookups even if ctx is cancelled, so a bound on the calls is a bound on the lookups.
	LookupBatch(ctx context.Context, names []record.NameHash, nonce [16]byte) ([]Proof, error)
	// NearestSeat returns the nearest of a shard's seats that the client is connected to, or any seat if there is none.
	NearestSeat(shard int) int
	// CertifiedMirrors asks each operator which of its mirrors are running, and returns those whose warrants verify, by seat.
	CertifiedMirrors(ctx context.Context) ([]Mirror, error)
}

// MaxBatch is how many names LookupBatch takes. They fit in one ask.
const MaxBatch = 1000

// A Proof is a verified answer, and the ask that it is for.
type Proof struct {
	Ask    *cert.Ask
	Answer *cert.Answer
}

// A Reply is one seat's reply to a claim that somebody else sealed.
type Reply struct {
	// Certified is verified, but only the claimant can tell whether it is of the name in the envelope.
	Certified *cert.Certified
	// Bundled is the seat's word that it sent the envelope to its peers itself.
	Bundled bool
	// Loss is as in wire.Outcome. Only the claimant verifies it.
	Loss *cert.Loss
	// Interval is set with a refusal for being over this client's own budget. It is how often the seat says that it
	// will take a claim from this client.
	Interval time.Duration
}

// A Mirror is a certified one, which takes writes for a seat by that seat's signed word.
type Mirror struct {
	Seat    int
	Addr    string // where native clients reach it, or empty
	URL     string // of its HTTP API, or empty
	Expires time.Time
	Warrant []byte // the signed word, encoded
}
