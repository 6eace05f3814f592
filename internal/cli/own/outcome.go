package own

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// explain gives an error of package owner its words and its exit code.
func (w *writer) explain(err error) error {
	if err == nil || exit.IsExplicit(err) {
		return err
	}
	if stopped := explainOpening(err); stopped != nil {
		return stopped
	}
	if e, ok := errors.AsType[*owner.UnknownError](err); ok {
		again := "Run the same command again. That is safe."
		if e.Version > 1 && !e.Earlier && w.takesFrom && w.flags.base.Version == 0 && !w.flags.has("job") {
			again = fmt.Sprintf("To finish this very write, run the command again with --from %d. Without that, it is a new request.", e.Version-1)
		}
		return exit.Errorf(exit.Unknown, "outcome unknown: %s version %d may be saved, or may be yet.\n(%v)\n%s", e.Name, e.Version, e.Cause, again)
	}
	if e, ok := errors.AsType[*owner.StaleError](err); ok {
		return stale(e.From, e.Current)
	}
	if e, ok := errors.AsType[*owner.RepeatError](err); ok {
		return exit.Errorf(exit.Lost, "this run has written nothing, "+
			"since an earlier run may have made this change already, as version %d.\n"+
			"See \"ark history %s\". To make it to the name as it is now, add --from %d.", e.Made, e.Name, e.Current)
	}
	if e, ok := errors.AsType[*owner.IdleError](err); ok {
		return exit.Errorf(exit.Refused, "nothing was written: %w. These keys can no longer sign for the name, "+
			"so the job cannot be recorded as done.\nRun the command without --job, or leave the name out.", e)
	}
	if e, ok := errors.AsType[*owner.LostWriteError](err); ok {
		return exit.Errorf(exit.Lost, "nothing was written: %w.", e)
	}
	if e, ok := errors.AsType[*zonetext.UnownedError](err); ok && e.Lapsed != "" {
		return exit.Errorf(exit.Usage, "nothing was written, since %w.", e)
	} else if ok {
		return exit.Errorf(exit.Usage, "nothing was written, since %w.\nCorrect that name, or claim it first.", e)
	}
	if e, ok := errors.AsType[*owner.NotOwnerError](err); ok {
		return notOwner(e.Name, e.Signer)
	}
	if e, ok := errors.AsType[*owner.ReadError](err); ok {
		advice := "See \"ark status\", and try again."
		if e.History {
			advice += " With --from, no history is needed."
		}
		return exit.Errorf(exit.Unavailable, "nothing was written, since %w\n%s", e, advice)
	}
	if e, ok := errors.AsType[*owner.StoreError](err); ok {
		return exit.Errorf(exit.Error, "nothing was sent, since %w", e)
	}
	refused, _ := errors.AsType[*client.RefusedError](err)
	switch {
	case refused == nil:
		return err
	case errors.Is(err, client.ErrNotClaimed):
		return exit.Errorf(exit.NoOwner, "%s has no owner. To register it, use \"ark claim\".", w.target)
	case errors.Is(err, client.ErrNotCertified):
		return exit.Errorf(exit.NoOwner, "%s has never been claimed, so claim it without --from.", w.target)
	case errors.Is(err, client.ErrTaken):
		return exit.Errorf(exit.Lost, "%s has an owner. To see who: ark lookup %[1]s", w.target)
	case errors.Is(err, client.ErrLagging):
		return exit.Errorf(exit.Unavailable, "nothing was written, since %s.\n"+
			"Submit it again once they have upgraded and \"ark status\" shows them, or leave them behind with \"ark roster submit --without\".",
			shell.OneLine(refused.Reason.Error()))
	case refused.Temporary():
		return exit.Errorf(exit.Unavailable, "nothing was written: %w\nSee \"ark status\", and try again.", err)
	case exit.Of(refused) == exit.Usage:
		return refused.Reason
	}
	return exit.Errorf(exit.Refused, "%w", err)
}

func notOwner(name string, signer record.Owner) error {
	return exit.Errorf(exit.Refused, "%s needs the signature of %s\nName the keys with --key. If they are on other machines, use --propose.", name, shell.DescribeOwner(&signer))
}

// keep stores the certificate of a version of the name, and notes the version as seen if its data is known here.
func (w *writer) keep(result *owner.Result) (path string, err error) {
	v, r := w.client.Verifier(), result.Certified.Record
	seen := w.LastSeen(v, w.target)
	made := result.Status == owner.Saved || result.Status == owner.Duplicate
	known := result.Status != owner.Lost && result.ReplacesData || made && (seen.Is(r.Version-1, r.Prev) || w.outdatesSighting(r))
	if outdated := result.Old && r.Version < seen.Version; known && !outdated {
		w.NoteSeen(v, r)
	}
	if made {
		w.NoteMine(v, r.Name, nil)
	}
	w.NoteIfMine(v, r)
	return w.KeepCertificate(v, result.Certified)
}

var headlines = map[owner.Status]string{
	owner.Saved:     "Saved: %s version %d.",
	owner.Unchanged: "Nothing to do: %s is already as you asked, at version %d.",
	owner.Duplicate: "Made already: %s version %d is this very change, but another run has written it.",
	owner.Lost:      "Lost: another record holds %s version %d. This is the winner's:",
}

func headlineOf(result *owner.Result) string {
	if result.Earlier && result.Status == owner.Saved {
		return "Saved: %s version %d. That was an earlier run of this job, and this one has written nothing."
	}
	return headlines[result.Status]
}

// finish stores the certificate and reports the outcome. Only then is the pending record forgotten, so that a crash in
// between loses neither.
func (w *writer) finish(result *owner.Result) error {
	v := w.client.Verifier()
	w.noteIfOvertaken(result)
	path, err := w.keep(result)
	if out := w.flags.out; err == nil && out != "" && result.Status != owner.Lost {
		path, err = out, certfile.WriteCertificate(v, out, result.Certified)
	}
	draw, drawErr := w.keepDraw(result)
	if err := cmp.Or(err, drawErr); err != nil {
		return exit.Errorf(exit.Error, "the write was %s, but the certificate cannot be stored: %w\n%s", result.Status, err, w.afterMending(result))
	}
	view := shell.ViewCertificate(v, result.Certified, path)
	w.Report(struct {
		Outcome owner.Status `json:"outcome"`
		Earlier bool         `json:"earlier,omitempty"`
		shell.CertificateView
		Draw *shell.DrawView `json:"draw,omitempty"`
	}{result.Status, result.Earlier, view, draw}, func() {
		w.Printf(headlineOf(result), w.target, view.Record.Version)
		w.PrintCertificate(view)
		if draw != nil {
			w.Field("draw", describeDraw(draw))
		}
	})
	if w.Unprinted != nil {
		return fmt.Errorf("the write was %s, but %w\n%s", result.Status, w.Unprinted, w.afterMending(result))
	}
	if err := w.turn.Reported(); err != nil {
		return exit.Errorf(exit.Error, "the write was %s, but its signed record cannot be removed: %w\nMend that before the next write to %s", result.Status, err, w.target)
	}
	return failureOf(change{Name: w.target}, result)
}

// noteIfOvertaken tells the owner if the name already has later versions than the one that is shown.
func (w *writer) noteIfOvertaken(result *owner.Result) {
	if result.Overtaken {
		w.Notef("other commands have written to %s since version %d; see \"ark history %[1]s\"", w.target, result.Certified.Record.Version)
	}
}

// failureOf returns the error of a write that has a certificate, which is nil if the write is saved or was needless.
func failureOf(ch change, result *owner.Result) error {
	switch result.Status {
	case owner.Duplicate:
		return exit.Errorf(exit.Duplicate, "the change is saved, but this run has written nothing: it is a rival's work, or that of an earlier run which has ended")
	case owner.Lost:
		return cmp.Or(lostToNoRival(ch, result), exit.Errorf(exit.Lost, "your record was not saved. To see %s as it is now: ark lookup %[1]s", ch.Name))
	}
	return nil
}

// afterMending tells the user how to get the outcome of a write that could not be stored or printed, once that fault is
// mended.
func (w *writer) afterMending(result *owner.Result) string {
	needsFrom := result.Status == owner.Saved && w.takesFrom && !w.flags.has("job")
	if version := result.Certified.Record.Version; needsFrom && version > 1 {
		return fmt.Sprintf("Mend that, and run the command again with --from %d", version-1)
	}
	return "Mend that, and run the same command again"
}
