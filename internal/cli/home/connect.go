package home

import (
	"cmp"
	"context"
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/heard"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Locate is like Verifier, for a command that talks only to the operators. Every address that the home has for them may
// be gone, so it first asks any mirror that the user has named for the changes of roster.
func (h *Home) Locate(ctx context.Context) (*cert.Verifier, error) {
	v, err := h.Verifier()
	if err != nil || len(h.Mirrors) == 0 {
		return v, err
	}
	return v, h.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		c.LookupStale(ctx, record.RosterName) // Only the changes that it brings are wanted, and they prove themselves.
		return v.Recall(c.Verifier().Heard()...)
	})
}

// Connected runs use with a client, for as long as ctx lasts. Its lookups wait, up to --timeout, for a chain of rosters
// that is still arriving. Otherwise on a slow link the command could end before the chain was stored, and so would
// every later run.
func (h *Home) Connected(ctx context.Context, use func(context.Context, *client.Client) error) error {
	return h.connected(ctx, func(ctx context.Context, c *client.Client) error {
		return use(ctx, c.With(client.Options{OutlastRosters: true}))
	})
}

func (h *Home) connected(ctx context.Context, use func(context.Context, *client.Client) error) error {
	if h.Client != nil {
		return use(ctx, h.Client)
	}
	v, err := h.Verifier()
	if err != nil {
		return err
	}
	sponsor, err := h.sponsor(v.Size())
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, client.Config{
		Genesis: v.Genesis(), Mirrors: h.Mirrors, HandedChanges: HandedChanges(v), RosterChanges: v.Changes(0),
		Progress: h.OnProgress, Sponsor: sponsor, Memory: client.NoMemory, // KeepRemembering stores the changes instead.
		Reveal: true, // Each command itself hides a name that may be free.
	})
	if err != nil {
		return err
	}
	defer c.Close()
	defer h.Files(v).Close()
	defer h.KeepRemembering(c.Verifier())()
	err = use(ctx, c)
	if code := exit.Of(err); !isInterrupted(ctx) && (code == exit.Unavailable || code == exit.Unknown) {
		h.handIn(context.WithoutCancel(ctx), c) // The command's own time may be up.
	}
	// What a write has sent may yet be saved, and its exit code must go on saying so.
	if c.Verifier().Forked() != nil && exit.Of(err) != exit.Unknown {
		return h.explainFork()
	}
	return cmp.Or(err, h.unlisted)
}

// Serving is like Connected, for a server. It does not start unless it could store a change of roster, since nobody may
// be watching when the next one comes.
func (h *Home) Serving(ctx context.Context, use func(context.Context, *client.Client) error) error {
	return h.connected(ctx, func(ctx context.Context, c *client.Client) error {
		if err := heard.CheckWritable(h.Dir, c.Verifier().ID()); err != nil {
			return exit.Errorf(exit.Error, "%w\nA server keeps the changes of roster in its --home, so give it one that it may write to.", err)
		}
		return use(ctx, c)
	})
}

// Briefly is like Connected, but lasts no longer than --timeout.
func (h *Home) Briefly(ctx context.Context, use func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, h.Timeout)
	defer cancel()
	return h.Connected(ctx, use)
}

// NewestRoster returns the roster, proven fresh.
func NewestRoster(ctx context.Context, c *client.Client) (*roster.Roster, error) {
	result, err := c.Lookup(ctx, record.RosterName)
	if err != nil {
		return nil, exit.Errorf(exit.Unavailable, "cannot read the roster: %w\nSee \"ark status\".", err)
	}
	if result.Record == nil {
		return c.Verifier().Genesis().Roster, nil
	}
	return roster.Parse(result.Record)
}

func isInterrupted(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }
