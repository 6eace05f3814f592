// Package client writes to and reads from a .ark registry, and verifies every answer against the genesis file.
package client

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var errUnwritten = errors.New("client: not written yet")

// Config says which registry to use, and how to reach it.
type Config struct {
	Genesis *roster.Genesis
	// Mirrors are addresses to try for lookups, besides those in Genesis and the operators themselves.
	Mirrors []string
	// RosterChanges are those remembered from an earlier Verifier().Changes(0).
	RosterChanges []*cert.Certified
	// Dial makes a TCP connection. If nil, the system's dialer is used.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// A Client is safe for concurrent use.
type Client struct{ verifier *cert.Verifier }

// Dial returns a Client. It does not wait for connections: they are made on first use.
func Dial(ctx context.Context, cfg Config) (*Client, error) { return nil, errUnwritten }

// Connect opens the connections of every shard ahead of use, and waits for a quorum in each.
func (c *Client) Connect(ctx context.Context) error { return errUnwritten }

// Close fails what is pending, and closes the connections.
func (c *Client) Close() error { return errUnwritten }

// Verifier holds the registry's id and the newest roster seen.
func (c *Client) Verifier() *cert.Verifier { return c.verifier }

// An Outcome is how a write ended.
type Outcome struct {
	// Saved is set if the certified record is the one submitted. Otherwise another record won the slot.
	Saved bool
	// Certified is the slot's one record, with its proof.
	Certified *cert.Certified
}

// Submit sends a signed record to the operators, and waits for the certified record of its slot.
func (c *Client) Submit(ctx context.Context, r *record.Record) (*Outcome, error) {
	return nil, errUnwritten
}

// SubmitAsync is Submit without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) SubmitAsync(r *record.Record, deadline time.Time, done func(*Outcome, error)) {}

// Claim registers a name for owner. If it is someone else's, the Outcome is not Saved and shows their record.
func (c *Client) Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.PrivateKey) (*Outcome, error) {
	return nil, errUnwritten
}

// Set replaces a name's data.
func (c *Client) Set(ctx context.Context, name string, data []byte, keys ...record.PrivateKey) (*Outcome, error) {
	return nil, errUnwritten
}

// Transfer hands a name, with its data, to a new owner.
func (c *Client) Transfer(ctx context.Context, name string, to record.Owner, keys ...record.PrivateKey) (*Outcome, error) {
	return nil, errUnwritten
}

// Release gives a name up, for anyone to claim.
func (c *Client) Release(ctx context.Context, name string, keys ...record.PrivateKey) (*Outcome, error) {
	return nil, errUnwritten
}

// ChangeRoster submits the next roster, signed by the offline keys, and hands the certified change to every shard.
func (c *Client) ChangeRoster(ctx context.Context, r *record.Record) (*Outcome, error) {
	return nil, errUnwritten
}

// A Result is a verified answer to a lookup.
type Result struct {
	Name     string         // canonical
	Record   *record.Record // nil if the name has never been claimed; a released name has a record with no owner
	Fresh    bool           // at least as new as any write saved before the lookup began
	Vouchers roster.Set     // the operators who vouch for that
}

// Proof returns the ask and a one-item answer, which anyone can check with cert.Verifier.Answer. The ask holds the hashes
// of the other names that this Client looked up at that moment, unless it came from LookupWithNonce or LookupStale.
func (r *Result) Proof() (*cert.Ask, *cert.Answer) { return nil, nil }

// Certified returns the record with the proof that it is authentic, or nil if there is no record.
func (r *Result) Certified() *cert.Certified { return nil }

// Lookup returns a name's newest record, proven fresh, or a *RefusedError.
func (c *Client) Lookup(ctx context.Context, name string) (*Result, error) { return nil, errUnwritten }

// LookupAsync is Lookup without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) LookupAsync(name string, deadline time.Time, done func(*Result, error)) {}

// LookupWithNonce is Lookup in an ask of its own, with a nonce that somebody else drew, so that the Proof convinces them.
func (c *Client) LookupWithNonce(ctx context.Context, name string, nonce [16]byte) (*Result, error) {
	return nil, errUnwritten
}

// LookupStale returns the newest authentic record that any reachable server has. It is not proven fresh.
func (c *Client) LookupStale(ctx context.Context, name string) (*Result, error) {
	return nil, errUnwritten
}

// History returns every version of a name, oldest first, up to a fresh one.
func (c *Client) History(ctx context.Context, name string) ([]*record.Record, error) {
	return nil, errUnwritten
}

// Status is one operator's own account of one shard. Only the checkpoint is verified.
type Status struct {
	Shard, Seat int
	Operator    roster.Operator
	Err         error // why there is no account; the fields below are then zero
	RoundTrip   time.Duration

	State       string                    // "starting", "recovering", "live" or "retired"
	Roster      uint64                    // version
	Checkpoint  *cert.CertifiedCheckpoint // nil until it has one
	Incarnation uint64
	OpenSlots   int
	Panel       roster.Set // the operators that it waits for
	Convicted   roster.Set // those that it holds evidence against
	// Progress of the current or last catch-up, in pages, and all that catching up has downloaded.
	PagesHave, PagesWant, BytesFetched uint64
}

// Status asks every operator of every shard, and returns their accounts by shard, then seat.
func (c *Client) Status(ctx context.Context) []Status { return nil }

// Evidence gathers what the operators hold against each other, and returns each case that verifies, once.
func (c *Client) Evidence(ctx context.Context) ([]*cert.Evidence, error) { return nil, errUnwritten }
