package own

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// writeFlags are common to every write.
type writeFlags struct {
	keyFiles     []string
	out, propose string
	job          string
	command      *cobra.Command // nil for a row, and for a command that has no --job
	base         baseFlags
	yes          bool
	acceptsHarms bool // an edit may change more than its text shows
	released     bool // a claim that is drafted is of a name that has been released
	wait         bool // a claim waits for the registry to open
	unshown      bool // the change is one of many, so its steps are not shown
	isSigned     bool // the record has been signed beforehand, and anybody may have sent it
}

func (f *writeFlags) register(cmd *cobra.Command) {
	f.registerSigning(cmd)
	// --out only makes another copy of what the home keeps anyway. Give it to hand the certificate to somebody.
	cmd.Flags().StringVarP(&f.out, "out", "o", "", "also write the certificate to this `file`")
	cmd.MarkFlagsMutuallyExclusive("out", "propose")
	f.registerJob(cmd)
}

func (f *writeFlags) registerSigning(cmd *cobra.Command) {
	home.RegisterKeys(cmd, &f.keyFiles)
	// --propose lets a name's keys stay on other machines, or offline. It is off by default because the write then
	// takes two more steps, "ark sign" and "ark submit". Give it for a cold key, or for an owner whose keys several
	// people hold.
	cmd.Flags().StringVar(&f.propose, "propose", "", "only write a draft to this `file`, for \"ark sign\" on other machines")
}

// signers returns the keys to sign with. Whoever writes a draft need not hold any.
func (a *App) signers(f *writeFlags) ([]record.Signer, error) {
	if f.propose != "" && len(f.keyFiles) == 0 {
		return nil, nil
	}
	return a.Keys(f.keyFiles)
}

// write makes a change, or drafts it.
func (a *App) write(ctx context.Context, f *writeFlags, ch change) error {
	keys, err := a.signers(f)
	if err != nil {
		return err
	}
	return a.writing(ctx, ch.Name, f, func(w *writer) error { return w.carryOut(ch, keys) })
}

// A writer is one command's write to one name. Package owner carries the write out, and the writer adds what belongs to
// the command line: the questions, the files of the home directory, the messages and the exit codes.
type writer struct {
	*App
	ctx    context.Context // ends only when the command is interrupted; see limit
	client *client.Client
	turn   *owner.Turn
	target string // the name
	flags  *writeFlags

	takesFrom   bool   // the command has --from
	settledOne  bool   // an earlier command's pending record has turned out to be saved
	settledData []byte // that record's
}

// isPending reports whether the home has a record of the name whose outcome has not been reported.
func (a *App) isPending(name string) bool {
	v, err := a.Verifier()
	if err != nil {
		return false
	}
	pending, _ := owner.Files{Store: a.Files(v)}.Signed(name)
	return pending != nil
}

// limit applies --timeout to one wait for the registry. The wait for a person does not count. Nor does the wait for the
// name's turn, or the last of many commands on one name would time out through no fault of the registry's.
func (a *App) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return withTimeoutFrom(ctx, a.claimAt, a.Timeout, time.Now)
}

func (a *App) newWriter(c *client.Client) *owner.Writer {
	v := c.Verifier()
	return &owner.Writer{
		Registry: c, Store: owner.Files{Store: a.Files(v)}, Claimed: a.unlessKnown(c, c.WasClaimed),
		BeforeRescue: a.BeforeRescue(v), Limit: a.limit, Notify: a.showEvent,
	}
}

// writing waits for a name's turn, settles whatever is pending for it, and then runs write.
func (a *App) writing(ctx context.Context, name string, f *writeFlags, write func(*writer) error) error {
	if err := (certfile.Kind{Certificates: true}).Check(f.out); err != nil {
		return err
	}
	a.OnProgress = a.showProgress
	err := a.Connected(ctx, func(ctx context.Context, c *client.Client) (err error) {
		w := &writer{App: a, ctx: ctx, client: c, target: name, flags: f}
		if err := a.awaitOpening(ctx, c, f, name); err != nil {
			return err
		}
		writes := a.newWriter(c)
		if a.SaveRoster != nil {
			writes.SaveRoster = func(ctx context.Context, r *record.Record) (*client.Outcome, error) { return a.SaveRoster(c, ctx, r) }
		}
		if w.turn, err = writes.Take(ctx, name); errors.Is(err, context.Canceled) {
			return fmt.Errorf("nothing was written: %w", shell.ErrInterrupted)
		} else if err != nil {
			return err
		}
		defer w.turn.Close()
		if err := w.settle(); err != nil {
			return err
		}
		if err = w.explain(write(w)); exit.Of(err) == exit.Unavailable && w.settledOne {
			return exit.Errorf(exit.Unknown, "outcome unknown: an earlier write is saved, but this run has not been carried out.\n(%v)", err)
		}
		return err
	})
	return Unsure(f.mayHaveRun(), err)
}

// unlessKnown wraps ask, which finds out whether a name has been claimed without revealing it. That is costly, so it is
// skipped if the home directory shows that the name has been.
func (a *App) unlessKnown(c *client.Client, ask func(context.Context, string) (bool, error)) func(context.Context, string) (bool, error) {
	return func(ctx context.Context, name string) (bool, error) {
		if a.ShowsClaimed(c.Verifier(), name) {
			return true, nil
		}
		if a.others != nil {
			return a.others.wasClaimed(name, func() (bool, error) { return ask(ctx, name) })
		}
		return ask(ctx, name)
	}
}

// make makes a change, and tells the turn what the home shows of the past of a name that is to be claimed.
func (w *writer) make(ch owner.Change) (*owner.Result, error) {
	ch.WasClaimed = ch.Verb == claim && w.ShowsClaimed(w.client.Verifier(), w.target)
	ch.Retry = ch.WasClaimed && !ch.Shared && w.hasHeld(&record.Content{Owner: ch.Owner, Data: ch.Data})
	return w.turn.Make(w.ctx, ch)
}

// hasHeld reports whether the home has the certificate of a version that is as a claim asks. The claim may then be a
// second run of the command that got that certificate.
func (w *writer) hasHeld(claimed *record.Content) bool {
	versions, _ := w.WrittenVersions(w.client.Verifier(), w.target)
	return slices.ContainsFunc(versions, func(version uint64) bool {
		kept := w.kept(version)
		return kept != nil && kept.SameAsked(claimed)
	})
}

// kept returns a version from the home's certificates, or nil. That spares a request for history, which servers answer
// more slowly than they take writes.
func (w *writer) kept(version uint64) *record.Record {
	kept, _ := w.KeptRecord(w.client.Verifier(), w.target, version)
	return kept
}

// settle finishes the write that an earlier command left pending, if there is one, and keeps its certificate.
func (w *writer) settle() error {
	result, err := w.turn.Settle(w.ctx)
	if result == nil {
		return w.explain(err)
	}
	ended := owner.Lost
	if result.Status != owner.Lost {
		ended, w.settledOne, w.settledData = owner.Saved, true, result.Certified.Record.Data
	}
	if !w.flags.unshown {
		w.Notef("that write was %s", ended)
	}
	if _, err = w.keep(result); err == nil {
		err = w.turn.Reported()
	}
	if err != nil {
		return fmt.Errorf("an earlier write was %s, but that cannot be stored, so nothing more was written: %w\n"+
			"Mend that, and run the same command again", ended, err)
	}
	return nil
}

// carryOut makes a change, or drafts it.
func (w *writer) carryOut(ch change, keys []record.Signer) (err error) {
	if ch.objection != nil && !bytes.Equal(w.settledData, ch.Data) {
		return w.objectUnlessMade(ch, keys)
	}
	w.takesFrom = true
	v, request := w.client.Verifier(), w.request(ch, keys)
	if request.Request, err = w.requestOfJob(ch); err != nil {
		return err
	}
	if w.flags.propose != "" {
		next, from, err := w.turn.Draft(w.ctx, request, w.flags.released)
		if err != nil {
			return err
		}
		if from == nil && next.Format == record.Format2 && next.Since == 0 {
			w.Notef("warning: the registry could not be reached, so this draft can take %s only if that has never been claimed", ch.Name)
		}
		return w.Propose(v, w.flags.propose, next, from, keys)
	}
	result, err := w.make(request)
	if repeat, ok := errors.AsType[*owner.RepeatError](err); ok && ch.Verb == set && canAsk() {
		w.Notef("an earlier run of this command may have made this change already, as version %d of %s", repeat.Made, ch.Name)
		if err := w.Confirm(fmt.Sprintf("It will be made to version %d.", repeat.Current)); err != nil {
			return err
		}
		request.From = repeat.Current
		result, err = w.turn.Make(w.ctx, request)
	}
	if w.noteAttempt(ch, keys, result, err); err != nil {
		return err
	}
	isEarlierRuns := result.Status == owner.Saved && (result.Earlier || result.Old && request.Shared)
	if isEarlierRuns && ch.showsData && !w.Attended() {
		if err := w.checkSameEdit(ch, result.Certified.Record); err != nil {
			return err
		}
	}
	if reason := lostToNoRival(ch, result); reason != nil {
		return errors.Join(reason, w.turn.Reported())
	}
	return w.finish(result)
}

// noteAttempt adds a name to the home's list of the user's names, if a change has made it the user's, or may have.
func (w *writer) noteAttempt(ch change, keys []record.Signer, result *owner.Result, err error) {
	if errors.Is(err, client.ErrOutcomeUnknown) || err == nil && result.Status != owner.Lost {
		w.NoteMine(w.client.Verifier(), ch.Name, record.PublicKeys(keys))
	}
}

// lostToNoRival explains a claim that has not got its name for some other reason than a rival's claim. Otherwise it
// returns nil.
func lostToNoRival(ch change, result *owner.Result) error {
	switch holder := result.Certified.Record; {
	case ch.Verb != claim || result.Status != owner.Lost:
	case holder.Released():
		return exit.Errorf(exit.Lost, "nothing more was written: %s has been released, as version %d, and this claim may repeat an earlier one.\n"+
			"To claim the name now, add --from %[2]d.", ch.Name, holder.Version)
	case holder.Owner.Equal(ch.Owner):
		return exit.Errorf(exit.Refused, "%s is already yours, with other data. To change that, use \"ark set\".", ch.Name)
	}
	return nil
}
