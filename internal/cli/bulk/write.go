package bulk

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
)

const nothingWritten = "this run has written nothing"

// write checks every row by itself, then against the registry, and only then makes the changes.
func (a *App) write(cmd *cobra.Command, batch *own.Batch, path string, l layout) error {
	s, err := a.read(path, l)
	if err != nil {
		return err
	}
	if err := batch.Open(s.has(toColumn) || s.has(requestColumn)); err != nil {
		return err
	}
	a.verb = batch.Verb
	a.prepareChanges(s, batch)
	if err := a.refuseFaults(s, nothingWritten); err != nil {
		return err
	}
	err = a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error {
		open, err := a.openRows(ctx, c, cmd, s.distinct())
		if err == nil {
			batch.Connect(c, a.job)
			err = a.check(ctx, c, open)
		}
		// A row may have failed its check only because another run of the job has just done it. So look for stored
		// results again.
		if err == nil && slices.ContainsFunc(open, func(r *row) bool { return r.err != nil }) {
			open, err = a.withoutResult(c.Verifier(), open)
		}
		if err == nil {
			err = a.refuseFaults(&sheet{rows: open}, nothingWritten)
		}
		if err != nil {
			return err
		}
		if len(open) > 0 {
			a.warnOf(open, maxWarnings)
			if err := a.carryOut(ctx, c, batch, open); err != nil {
				return err
			}
		}
		a.markEarlier(c.Verifier(), s.distinct())
		a.report(s, false)
		return a.verdict(s.distinct())
	})
	return own.Unsure(slices.ContainsFunc(s.distinct(), a.mayBeSaved), err)
}

func (a *App) prepareChanges(s *sheet, batch *own.Batch) {
	a.prepare(s, func(r *row, h *home.Home) (err error) {
		r.change, err = batch.Prepare(h, own.Cells{
			Name: s.cell(r, nameColumn), Data: s.cell(r, dataColumn), To: s.cell(r, toColumn), Request: s.cell(r, requestColumn),
			From: s.cell(r, fromColumn), HasFrom: s.has(fromColumn),
		})
		r.name = r.change.Name()
		return err
	})
}

// openRows returns the rows that have no result from an earlier run of the job.
func (a *App) openRows(ctx context.Context, c *client.Client, cmd *cobra.Command, rows []*row) ([]*row, error) {
	if resumed, err := a.chooseJob(ctx, c.Verifier(), cmd); err != nil || !resumed {
		return rows, err
	}
	brief, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if _, err := home.NewestRoster(brief, c); err != nil { // It shows whether a rescue may have given up what is stored as saved.
		return nil, exit.Errorf(exit.Unknown, "the job cannot be resumed now: %v", err)
	}
	open, err := a.withoutResult(c.Verifier(), rows)
	if err != nil {
		return nil, err
	}
	reopened, err := a.readEarlier(ctx, c, rows)
	if err != nil {
		return nil, err
	}
	open = append(open, reopened...)
	a.say("Resuming job %s: %d of %s are done.", a.job.Word, len(rows)-len(open), shell.Counted(len(rows), "name"))
	return open, nil
}

// check leaves an error in each of rows that would be refused. It never looks up a name that is to be claimed.
func (a *App) check(ctx context.Context, c *client.Client, rows []*row) error {
	pending, err := owner.Files{Store: a.Files(c.Verifier())}.Pending()
	if err != nil {
		return err
	}
	// Skip a name that has a record with no outcome, since its state is not known. Its row is checked once that record
	// is settled.
	var settled []*row
	for _, r := range rows {
		_, isPending := slices.BinarySearch(pending, r.name)
		if r.inDoubt = r.inDoubt || isPending; !r.inDoubt && a.verb != owner.Claim {
			settled = append(settled, r)
		}
	}
	defer a.PreloadNotes(c.Verifier(), namesOf(settled))()
	a.lookUp(ctx, c, settled, true)
	readable := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.err != nil })
	a.each(ctx, c.Verifier(), "Checked", readable, func(r *row) error {
		if err := r.change.CheckOtherNames(ctx); err != nil || r.inDoubt || a.verb == owner.Claim {
			return err
		}
		return r.change.Check(ctx, r.current)
	})
	if i := slices.IndexFunc(rows, func(r *row) bool { return isUnanswered(r.err) }); i >= 0 {
		return exit.Errorf(exit.Unavailable, "%s, since row %d cannot be checked: %v", nothingWritten, rows[i].number, rows[i].err)
	}
	return nil
}

func (a *App) carryOut(ctx context.Context, c *client.Client, batch *own.Batch, rows []*row) error {
	changes := make([]*own.Row, len(rows))
	for i, r := range rows {
		changes[i] = r.change
	}
	if err := batch.ConfirmAll(changes); err != nil {
		return err
	}
	if err := changes[0].AwaitOpening(ctx); err != nil {
		return err
	}
	if err := a.beginJob(c.Verifier()); err != nil {
		return err
	}
	a.each(ctx, c.Verifier(), "Done", rows, func(r *row) error {
		err := r.change.Write(ctx, rowJournal{a, c.Verifier(), r})
		r.inDoubt = r.inDoubt || err != nil && exit.Of(err) == exit.Unknown
		return err
	})
	for _, r := range rows {
		if isUnanswered(r.err) && a.mayBeSaved(r) {
			r.err = exit.Errorf(exit.Unknown, "a write to this name may be saved, or may be yet. To find out, run the command again with --resume %s", a.job.Word)
		} else if r.err != nil && exit.Of(r.err) == exit.Error && r.inDoubt {
			r.err = exit.Errorf(exit.Unknown, "a write to this name may be saved, or may be yet, and this run cannot finish it: %v", r.err)
		}
	}
	return nil
}

// mayBeSaved reports whether any run, here or elsewhere, may have saved a row.
func (a *App) mayBeSaved(r *row) bool {
	return r.result == string(owner.Saved) || r.result == superseded || r.inDoubt || r.change.MayHaveRun(a.job)
}

// verdict returns the error of a run whose results have been reported.
func (a *App) verdict(rows []*row) error {
	unfinished, failed, code := 0, 0, exit.Unavailable
	if slices.ContainsFunc(rows, a.mayBeSaved) { // Unavailable promises that no run of the job has changed anything.
		code = exit.Unknown
	}
	for _, r := range rows {
		if isUnanswered(r.err) || stopsAll(r.err) {
			unfinished++
		} else if r.err != nil {
			failed++
		}
	}
	stopped := slices.IndexFunc(rows, func(r *row) bool { return stopsAll(r.err) })
	switch {
	case stopped >= 0:
		return fmt.Errorf("%w\nThe job is not finished for %d of %s. To go on with it, add --resume %s", rows[stopped].err, unfinished, shell.Counted(len(rows), "name"), a.job.Word)
	case unfinished > 0:
		return exit.Errorf(code, "the job is not finished for %d of %s.\nSee \"ark status\", and run the command again with --resume %s", unfinished, shell.Counted(len(rows), "name"), a.job.Word)
	case a.Unprinted != nil:
		return exit.Errorf(exit.Error, "%w\nMend that, and run the command again with --resume %s", a.Unprinted, a.job.Word)
	case failed > 0:
		return exit.Errorf(lowestCode(rows), "%d of %s did not end as asked. The results say why.", failed, shell.Counted(len(rows), "name"))
	}
	return nil
}
