package own

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A job is a word that ties several runs of a command together, so that they make a change only once. A request's id
// comes from the job and from what is asked. So one job can have any number of changes, and none is mistaken for
// another.

var jobWord = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,99}$`)

// CheckJob fails unless a word can name a job.
func CheckJob(word string) error {
	if !jobWord.MatchString(word) {
		return exit.Errorf(exit.Usage, "%q cannot name a job: use up to 100 letters, digits, dots and hyphens", word)
	}
	return nil
}

// RequestOf returns the owner.Change.Request of a job's change.
func RequestOf(job, fingerprint string) string { return job + " " + fingerprint }

// fingerprint identifies what a change asks: it is the same for two changes exactly if they ask the same. Request ids
// in the registry and in homes are derived from it, so it must never change. It hashes the text as the user gave it,
// since another release may mend that into other data.
func fingerprint(ch change, from home.Sighting, text string) string {
	asked := fmt.Appendln(nil, ch.Verb, ch.Name, from.Version, ch.Owner.Threshold, ch.Owner.Keys, text)
	if !from.Digest.IsZero() {
		asked = fmt.Appendln(asked, from.Digest)
	}
	return fmt.Sprintf("%x", sha256.Sum256(asked))
}

func (f *writeFlags) registerJob(cmd *cobra.Command) {
	// --job makes a retry safe for a script that cannot know the version. It is optional because a command that is
	// typed twice is usually meant twice. See journal/request-ids.md.
	cmd.Flags().StringVar(&f.job, "job", "", "make this change only once, however many runs give this `word`")
	cmd.MarkFlagsMutuallyExclusive("job", "propose")
	f.command = cmd
}

func (f *writeFlags) has(flag string) bool {
	return f.command != nil && f.command.Flags().Changed(flag)
}

// mayHaveRun reports whether the request is one that a run elsewhere may have made.
func (f *writeFlags) mayHaveRun() bool {
	return f.propose == "" && (f.has("job") || f.base.Version != 0 || f.isSigned)
}

// Unsure returns the error for a request of which only this run has failed. Exit code Unavailable would say that no run
// has changed anything, so it becomes Unknown if the request may have run elsewhere.
func Unsure(mayHaveRun bool, err error) error {
	if !mayHaveRun || err == nil || exit.Of(err) != exit.Unavailable {
		return err
	}
	return exit.Errorf(exit.Unknown, "outcome unknown: another run may have made this change.\n(In this run, %v)", err)
}

// checkSameEdit fails unless a script's editor makes the data that an earlier run of the job has saved. The request's
// id covers only the editor's command, and what that reads may have been rewritten.
func (w *writer) checkSameEdit(ch change, saved *record.Record) error {
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	older, err := w.client.Versions(ctx, saved.Name, saved.Version-1, saved.Prev)
	if err != nil {
		return &owner.ReadError{Name: saved.Name, History: true, Cause: err}
	}
	data, err := ch.revise(older[0])
	if err == nil && !bytes.Equal(data, saved.Data) {
		return exit.Errorf(exit.Lost, "an earlier run of this job has saved version %d of %s, "+
			"but the editor now makes another change, which this run has not written.\n"+
			"To make that change too, give --job a new word.", saved.Version, saved.Name)
	}
	return err
}

// requestOfJob returns the owner.Change.Request that --job gives a change, or "" without that flag.
func (w *writer) requestOfJob(ch change) (string, error) {
	if !w.flags.has("job") {
		return "", nil
	} else if err := CheckJob(w.flags.job); err != nil {
		return "", err
	}
	if rules := w.client.Verifier().Roster().Rules; rules.RecordFormat() == record.Format1 {
		ctx, cancel := w.limit(w.ctx)
		defer cancel()
		if newest, err := home.NewestRoster(ctx, w.client); err != nil {
			return "", err
		} else if newest.Rules.RecordFormat() == record.Format1 {
			return "", exit.Errorf(exit.Refused, "nothing was written, since --job gives the record an id: %w",
				record.ErrNeedsFormat2)
		}
	}
	cmd := w.flags.command
	text := fmt.Sprintf("%s %q %q", cmd.Name(), cmd.Flags().Args()[1:], ch.given)
	return RequestOf(w.flags.job, fingerprint(ch, w.flags.base.Sighting, text)), nil
}

// jobMayHaveClaimed reports whether another run of the command's job can have claimed a name. If not, a faulty claim
// can be refused at once, without first waiting for the registry to open.
func (a *App) jobMayHaveClaimed(ctx context.Context, f *claimFlags, name string) (claimed bool) {
	if !f.has("job") {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	err := a.Connected(ctx, func(ctx context.Context, c *client.Client) (err error) {
		claimed, err = a.unlessKnown(c, c.WasClaimed)(ctx, name)
		return err
	})
	return claimed || err != nil
}

// objectUnlessMade returns the objection to a claim, unless another run of its job has saved that claim.
func (w *writer) objectUnlessMade(ch change, keys []record.Signer) (err error) {
	request := w.request(ch, keys)
	if request.Request, err = w.requestOfJob(ch); request.Request == "" {
		return cmp.Or(err, ch.objection)
	}
	result, err := w.turn.Find(w.ctx, request)
	if result == nil {
		return cmp.Or(err, ch.objection)
	}
	w.noteAttempt(ch, keys, result, nil)
	return w.finish(result)
}
