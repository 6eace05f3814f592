package own

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/files"
)

// registerWait adds --wait, which gets a claim into the first draw whatever this machine's clock says. It is off by
// default because the command may then run for days. Give it before an opening. See journal/waiting-for-the-bell.md.
func (f *writeFlags) registerWait(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.wait, "wait", false, "if the registry has not opened for claims, wait until it does")
}

// awaitOpening does what --wait asks for. Nothing has been stored yet, so an interrupted command leaves no claim for the next to send.
func (a *App) awaitOpening(ctx context.Context, c *client.Client, f *writeFlags, name string) error {
	if !f.wait {
		return nil
	}
	opened := make(chan error, 1)
	go func() { opened <- c.AwaitOpening(ctx, name) }()
	for told := int64(0); ; {
		select {
		case err := <-opened:
			if err != nil {
				return exit.Errorf(exit.Unavailable, "nothing was sent, since the wait for the opening has been cut short: %w", err)
			}
			return nil
		case <-time.After(time.Second):
			if at := c.Verifier().Roster().Rules.OpensAt; at != told && at != 0 {
				told = at
				a.Notef("waiting for the opening, at %s by the operators' clocks; keep this running", shell.DescribeMoment(time.Unix(at, 0)))
			}
		}
	}
}

// explainOpening returns the error for a claim that the rules of an opening have stopped, or else nil.
func explainOpening(err error) error {
	if e, ok := errors.AsType[*client.NotOpenError](err); ok {
		return exit.Errorf(exit.Closed, "nothing was sent, since %v.\nTo enter the first draw, add --wait and keep the command running.", e)
	}
	if e, ok := errors.AsType[*owner.UnknownError](err); ok && errors.Is(e.Cause, client.ErrNoAllowance) {
		if e.Earlier {
			return exit.Errorf(exit.Rationed, "an earlier claim of %s has no outcome yet, and cannot be sent again: %v.\n"+
				"It may be waiting for its draw. Run the same command again later: that is safe.", e.Name, client.ErrNoAllowance)
		}
		return exit.Errorf(exit.Rationed, "%v, and none has taken this one.\n"+
			"One that lied could still enter it. Run the same command again later: that is safe.", client.ErrNoAllowance)
	}
	return nil
}

// keepDraw saves the evidence of a lost draw for "ark verify --draw", and returns the draw for showing. It returns nil
// if the registry holds no draws, or no lot was shown. The file includes the winner's certificate, since no later
// certificate states the lot.
func (w *writer) keepDraw(result *owner.Result) (*shell.DrawView, error) {
	draw, v := shell.ViewDraw(result.Certified, result.Loser), w.client.Verifier()
	if draw == nil || v.Roster().Rules.DrawUntil == 0 {
		return nil, nil
	}
	draw.File = w.NamePath(v, w.target, fmt.Sprintf("%d.%.8s.lost", result.Loser.Version, result.Loser.Digest()))
	if err := files.MakeDir(filepath.Dir(draw.File)); err != nil {
		return nil, err
	}
	return draw, certfile.WriteLost(v, draw.File, result.Loser, result.Certified)
}

func describeDraw(draw *shell.DrawView) string {
	return fmt.Sprintf("%v\nTo check that: ark verify --draw %s", draw, draw.File)
}
