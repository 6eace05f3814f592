package own

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A Batch makes one kind of change to many names, with the same checks and messages as the command for one name. Call
// Open, Prepare for each row, and Connect, and then the methods of the rows. Different rows may be used at the same
// time.
type Batch struct {
	Verb owner.Verb

	app             *App
	flags           writeFlags
	named           ownerFlags
	empty, unproven bool

	keys       []record.Signer
	owner      record.Owner // for the rows that name none
	isUnproven bool         // as change.unproven, for that owner
	recipients sync.Map     // of func() (change, error), by the text of a cell
	asking     sync.Mutex   // held while a passphrase may be asked for

	job    Job
	client *client.Client
	writes *owner.Writer
	others otherNames
}

// NewBatch gives a command the flags of a claim, a set or a transfer that apply to all rows.
func NewBatch(h *home.Home, verb owner.Verb, cmd *cobra.Command) *Batch {
	b := &Batch{Verb: verb, app: New(h)}
	home.RegisterKeys(cmd, &b.flags.keyFiles)
	// Each switch is explained where the command for one name has it.
	switch verb {
	case claim:
		b.named.register(cmd, "owner", "the owner, if not just the signing key")
		b.flags.registerWait(cmd)
	case set:
		b.flags.registerHarms(cmd)
		cmd.Flags().BoolVar(&b.empty, "empty", false, "allow a cell with no records to remove a name's data")
		cmd.Flags().BoolVar(&b.flags.base.force, "force", false, "replace data even if it has not been seen here")
	case transfer:
		b.named.register(cmd, "to", "the new owner of all the names")
		cmd.Flags().BoolVar(&b.unproven, "unproven", false, "go on although nothing here shows that anybody holds a new owner's keys")
		cmd.Flags().BoolVarP(&b.flags.yes, "yes", "y", false, "do not ask")
	}
	return b
}

// Open reads the keys that the flags name.
func (b *Batch) Open(rowsNameOwners bool) (err error) {
	if b.Verb == transfer && rowsNameOwners == (len(b.named.keys) > 0 || b.named.threshold != 0) {
		return exit.Errorf(exit.Usage, `name the new owner either with --to, or in a column "to" or "request"`)
	}
	if b.keys, err = b.app.signers(&b.flags); err != nil || b.Verb == set || rowsNameOwners {
		return err
	}
	if b.Verb == claim {
		b.owner, err = b.named.owner(b.keys)
	} else {
		b.owner, b.isUnproven, err = b.app.recipient(&b.flags, &b.named, b.unproven)
	}
	if err != nil {
		return err
	}
	sample := record.Content{Name: "a.ark", Version: 1, Owner: b.owner}
	if _, err := sample.With(nil); errors.Is(err, record.ErrBadOwner) {
		return err
	}
	if b.Verb == claim && !b.owner.CanSign(record.PublicKeys(b.keys)) {
		return notOwner("each claim", b.owner)
	}
	return nil
}

// Cells are the text of a row.
type Cells struct {
	Name, Data, From, To, Request string
	HasFrom                       bool // there is a column for From, so an empty cell may be a version that a script has failed to read
}

// A Row is one change of a Batch.
type Row struct {
	batch       *Batch
	writer      writer
	flags       writeFlags
	change      change
	fingerprint string
	request     *owner.Change // nil until it is needed
}

// Prepare understands a row, as far as that needs no registry. The row's warnings go to h. The Row is not nil even after an error.
func (b *Batch) Prepare(h *home.Home, cells Cells) (_ *Row, err error) {
	r := &Row{batch: b, flags: b.flags, change: change{Verb: b.Verb, Owner: b.owner, unproven: b.isUnproven}}
	r.flags.yes, r.flags.unshown = true, true // ConfirmAll does not show each name's version, so a row gets the checks against repeats that apply under --yes.
	a, ch := New(h), &r.change
	if ch.Name, err = a.OwnedName(cells.Name); err != nil {
		return r, err
	}
	a.others, r.writer = &b.others, writer{App: a, target: ch.Name, flags: &r.flags}
	if cells.From != "" || cells.HasFrom && b.Verb != claim {
		if bad := (*versionFlag)(&r.flags.base.Sighting).Set(cells.From); bad != nil {
			err = exit.Errorf(exit.Usage, "%q is no version: %w.", cells.From, bad)
		}
	}
	var cellErr error
	if b.Verb == transfer {
		cellErr = b.findRecipient(ch, cells)
	} else if cells.Data != "" {
		ch.Data, cellErr = a.readData(new(dataFlags), ch.Name, []string{cells.Data})
	}
	if b.Verb == claim && cellErr == nil {
		cellErr = checkClaimed(ch.Name, ch.Data)
	}
	if b.Verb == set && !b.empty {
		ch.check = func(from *record.Record) error {
			return checkNotErased(from, ch.Data, &dataFlags{file: "a cell", inFile: ch.Data})
		}
	}
	r.fingerprint = fingerprint(*ch, r.flags.base.Sighting, cells.Data)
	return r, errors.Join(err, cellErr)
}

func (b *Batch) findRecipient(ch *change, cells Cells) (err error) {
	switch {
	case !b.owner.IsNobody():
		return nil
	case (cells.To == "") == (cells.Request == ""):
		return exit.Errorf(exit.Usage, `name the new owner in one of the columns "to" and "request"`)
	case cells.Request != "":
		ch.requested = true
		ch.Owner, err = b.app.requester(ch.Name, []string{cells.Request})
		return err
	}
	once, _ := b.recipients.LoadOrStore(cells.To, sync.OnceValues(func() (to change, err error) {
		if !b.unproven {
			b.asking.Lock()
			defer b.asking.Unlock()
		}
		to.Owner, to.unproven, err = b.app.recipient(&b.flags, &ownerFlags{keys: []string{cells.To}}, b.unproven)
		return to, err
	}))
	to, err := once.(func() (change, error))()
	ch.Owner, ch.unproven = to.Owner, to.unproven
	return err
}

// Name returns the canonical name, or "" if the row has none.
func (r *Row) Name() string { return r.change.Name }

// Fingerprint is the same for two rows just if they ask the same of one name.
func (r *Row) Fingerprint() string { return r.fingerprint }

// IsSetBy reports whether a version has the id that a job gives a row which sets the name to that version's data.
func (r *Row) IsSetBy(job Job, version *record.Record) bool {
	return slices.ContainsFunc([][]byte{version.Data, bytes.TrimSuffix(version.Data, []byte("\n"))}, func(cell []byte) bool {
		asked := fingerprint(change{Verb: set, Name: r.Name()}, home.Sighting{}, string(cell))
		return version.Request == owner.RequestID(RequestOf(job.Word, asked))
	})
}

// IsHeldBy reports whether a version of the row's name has the data that a set asks for, or the owner that any other
// row does.
func (r *Row) IsHeldBy(version *record.Record) bool {
	if r.change.Verb == set {
		return version.Held() && bytes.Equal(version.Data, r.change.Data)
	}
	return version.Owner.Equal(r.change.Owner)
}

// A Job ties the runs of a Batch together.
type Job struct {
	Word    string
	IsNew   bool // as New in owner.Change
	IsNamed bool // the user has chosen the word, and may give it on other machines too
}

// MayHaveRun reports whether a run with another home may have done the row.
func (r *Row) MayHaveRun(job Job) bool { return job.IsNamed || r.flags.mayHaveRun() }

// Connect gives the rows their registry and their job.
func (b *Batch) Connect(c *client.Client, job Job) {
	b.job = job
	b.others.histories = zone.NewHistories(c)
	b.client, b.writes = c, b.app.newWriter(c)
	var once sync.Once
	b.writes.Notify = func(event owner.Event, name string, version uint64) {
		if event == owner.Waiting {
			once.Do(func() { b.app.showEvent(event, name, version) })
		}
	}
}

// AwaitOpening does what --wait asks for. The shards open within a moment of each other, so any one row will do.
func (r *Row) AwaitOpening(ctx context.Context) error {
	return r.batch.app.awaitOpening(ctx, r.batch.client, &r.flags, r.Name())
}

// otherNames caches whether each name that rows refer to has been claimed. A thousand delegations usually share their
// servers, and to ask without revealing the name costs far more than a lookup.
type otherNames struct {
	histories *zone.Histories
	answers   sync.Map // of *func() (bool, error), by name
}

func (o *otherNames) wasClaimed(name string, ask func() (bool, error)) (bool, error) {
	once, _ := o.answers.LoadOrStore(name, new(sync.OnceValues(ask)))
	claimed, err := (*once.(*func() (bool, error)))()
	if err != nil {
		o.answers.CompareAndDelete(name, once)
	}
	return claimed, err
}

// CheckOtherNames fails if the row's data depends on a name that has no owner, unless another run of the job has saved
// the row already. It reveals no free name to a server.
func (r *Row) CheckOtherNames(ctx context.Context) error {
	r.writer.Client = r.batch.client
	objection := r.writer.checkServers(ctx, r.change.Name, nil, r.change.Data)
	if objection == nil && r.change.Verb == claim {
		objection = r.Check(ctx, nil)
	}
	if objection == nil || r.batch.job.IsNew {
		return objection
	}
	turn, err := r.batch.writes.Take(ctx, r.Name())
	if err != nil {
		return objection
	}
	defer turn.Close()
	if saved, err := turn.Find(ctx, *r.asked()); saved == nil {
		return cmp.Or(r.writer.explain(err), objection)
	}
	return nil
}

func (r *Row) asked() *owner.Change {
	if r.request == nil {
		r.writer.client = r.batch.client
		r.request = new(r.writer.request(r.change, r.batch.keys))
		job := r.batch.job
		r.request.Request, r.request.New = RequestOf(job.Word, r.fingerprint), job.IsNew
		r.request.Shared, r.request.MayLackID = job.IsNamed, true
	}
	return r.request
}

// Check fails if the row would be refused for a name whose newest version has just been read. Write then follows that
// version. The name of a claim is not read, so current is nil.
func (r *Row) Check(ctx context.Context, current *record.Record) error {
	r.writer.ctx = ctx
	return r.writer.explain(r.batch.writes.Check(ctx, r.asked(), current))
}

// maxOwnersShown bounds the list of new owners that a person is asked about.
const maxOwnersShown = 20

// ConfirmAll shows who is to get how many names, and asks once.
func (b *Batch) ConfirmAll(rows []*Row) error {
	if b.Verb != transfer || b.flags.yes {
		return nil
	}
	given := map[string][]string{}
	for _, r := range rows {
		recipient := shell.DescribeOwner(&r.change.Owner)
		given[recipient] = append(given[recipient], r.Name())
	}
	b.app.Notef("about to transfer %s to %s", shell.Counted(len(rows), "name"), shell.Counted(len(given), "new owner"))
	for _, recipient := range slices.Sorted(maps.Keys(given))[:min(len(given), maxOwnersShown)] {
		shell.PrintField(b.app.Stderr, "new owner", fmt.Sprintf("%s\ngets %s, beginning with %s", recipient, shell.Counted(len(given[recipient]), "name"), given[recipient][0]))
	}
	return b.app.Confirm("Only the new owners will be able to change them, or give them back.")
}

// A Journal is how a caller keeps the outcome of a row in its owner.Entry. Its methods are called with the name's turn
// held.
type Journal interface {
	// Done reports whether another run has done the row. If it has, or if there is an error, the row ends at once with
	// that error.
	Done() (bool, error)
	// Note returns what the entry is to keep beside a result. The error is the one with which the row ends.
	Note(*owner.Result, error) json.RawMessage
}

// Write makes the change, and returns the error with which a single command would end.
func (r *Row) Write(ctx context.Context, journal Journal) (err error) {
	w, asked := &r.writer, r.asked()
	if w.turn, err = r.batch.writes.Take(ctx, w.target); errors.Is(err, context.Canceled) {
		return exit.Errorf(exit.Unavailable, "nothing was written: %w", shell.ErrInterrupted)
	} else if err != nil {
		return err
	}
	defer w.turn.Close()
	if done, err := journal.Done(); done || err != nil {
		return err
	}
	w.ctx = ctx
	if err := w.settle(); err != nil {
		return err
	}
	result, err := w.make(*asked)
	if w.noteAttempt(r.change, r.batch.keys, result, err); err != nil {
		return errors.Join(w.explain(err), w.Files(w.client.Verifier()).Commit(w.target))
	}
	failure := failureOf(r.change, result)
	draw, err := w.keepDraw(result)
	if draw != nil {
		failure = fmt.Errorf("%w\n%s", failure, describeDraw(draw))
	}
	if err == nil {
		_, err = w.keep(result)
	}
	if err == nil {
		err = w.turn.Keep(journal.Note(result, failure))
	}
	if err != nil {
		return exit.Errorf(exit.Error, "the write was %s, but that cannot be stored: %w\nMend that, and resume the job.", result.Status, err)
	}
	if !result.Earlier { // The job says more of such a row.
		w.noteIfOvertaken(result)
	}
	return failure
}
