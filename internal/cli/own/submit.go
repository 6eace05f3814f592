package own

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

func (a *App) SubmitCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "submit FILE...",
		Short: "Send a draft that has enough signatures",
		Long: `Pool the signatures in copies of one draft, and send the record. Anyone may do so, and it is safe to do again.
A claim is sealed now, as it is sent. The draft itself shows the name to whoever reads it.

FILE may also be the certificate of a write that a rescue has lost: see "ark renew".`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if certfile.Is(paths[0]) {
				return a.submitAgain(cmd.Context(), paths, &f)
			}
			return a.submitDrafts(cmd.Context(), paths, &f)
		},
	}
	f.registerWait(cmd)
	cmd.Flags().StringVarP(&f.out, "out", "o", "", "also write the certificate to this `file`")
	return cmd
}

func (a *App) submitDrafts(ctx context.Context, paths []string, f *writeFlags) error {
	genesis, err := a.Genesis()
	if err != nil {
		return err
	}
	d, err := ReadDrafts(genesis.ID(), paths...)
	if err != nil {
		return err
	}
	signed, err := d.Signed()
	if err != nil {
		return err
	}
	if before, after, err := d.rosters(); err == nil {
		if err := shell.CheckKnown(before.Rules, after.Rules); err != nil {
			return err
		}
	}
	f.wait = f.wait && d.previous.Free() // Only a claim has anything to wait for.
	f.isSigned = signed.Name != record.RosterName
	return a.writing(ctx, signed.Name, f, func(w *writer) error {
		if err := w.turn.SpareLost(w.ctx, signed); err != nil {
			return err
		}
		kept, _ := w.KeptRecord(w.client.Verifier(), w.target, 1)
		isRepeated := kept != nil && kept.Digest() == signed.Digest() // The claim need not be paid for again.
		result, err := w.turn.Send(w.ctx, d.previous, signed, isRepeated)
		switch {
		case err != nil:
			return err
		case d.previous == nil:
			return w.finishFirstClaim(d, result)
		}
		return w.finish(result)
	})
}

// finishFirstClaim reports the outcome of a drafted version 1. A draft is made without a lookup, so an identical claim
// may have been saved long ago, and the name may have changed since. So it looks the name up, and counts such a claim
// as a success only if the name is still as the draft asks.
func (w *writer) finishFirstClaim(d *draft, result *owner.Result) error {
	const again = "Run the same command again. That is safe."
	isTwin := result.Status == owner.Duplicate
	mayBeTwin := result.Status == owner.Saved && d.next.Request.IsZero() // Format 1 has no id.
	if isTwin {
		result.Status = owner.Unchanged
	}
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	current, err := w.client.Lookup(ctx, w.target) // That reveals nothing, since the claim has been opened.
	if err != nil && (isTwin || mayBeTwin) {
		return exit.Errorf(exit.Unknown, "outcome unknown: the claim is saved, but who has %s now cannot be read.\n(%v)\n%s", w.target, err, again)
	}
	if err := w.client.Verifier().Certified(result.Certified); err != nil { // The lookup has brought news of a rescue, or of retired keys.
		return exit.Errorf(exit.Unknown, "outcome unknown: the claim's certificate no longer verifies.\n(%v)\n%s", err, again)
	}
	if err == nil && current.Record != nil && !current.Record.SameAsked(&d.next.Content) {
		switch now := current.Record; {
		case now.Released():
			w.Notef("warning: %s has been released, and has no owner now. To claim it, make the draft again with --released", w.target)
		case now.Owner.Equal(d.next.Owner):
			w.Notef("warning: %s has the draft's owner, but has other data now", w.target)
		case result.Status != owner.Lost:
			w.Notef("warning: %s has been transferred since the claim, and has another owner now", w.target)
		}
		if isTwin {
			result.Status = owner.Lost
		} else if mayBeTwin {
			result.Status = owner.Duplicate
		}
	}
	return w.finish(result)
}
