package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/record"
)

// writeFlags are common to every write.
type writeFlags struct {
	keyFiles     []string
	out, propose string
	base         baseFlags
	yes          bool
	released     bool // a claim that is drafted is of a name that has been released
}

func (f *writeFlags) register(cmd *cobra.Command) {
	f.registerSigning(cmd)
	// --out only makes another copy of what the home keeps anyway. Give it to hand the certificate to somebody. No gain was measured, and
	// no journal entry discusses it.
	cmd.Flags().StringVarP(&f.out, "out", "o", "", "also write the certificate to this `file`")
	cmd.MarkFlagsMutuallyExclusive("out", "propose")
}

func (f *writeFlags) registerSigning(cmd *cobra.Command) {
	registerKeys(cmd, &f.keyFiles)
	// --propose lets a name's keys stay on other machines, or offline. It is off because the write then takes two more steps, "ark sign"
	// and "ark submit". Give it for a cold key, or for an owner whose keys several people hold. No gain was measured, and no journal entry
	// discusses it.
	cmd.Flags().StringVar(&f.propose, "propose", "", "only write a draft to this `file`, for \"ark sign\" on other machines")
}

// mayRepeat reports whether a command with these flags can be another run of one that asked for the same change, and signed it as some
// version. It cannot if it asks for a draft, or for the change to follow another version.
func (f *writeFlags) mayRepeat(version uint64) bool {
	return f.propose == "" && (f.base.version == 0 || f.base.version+1 == version)
}

// signers returns the keys to sign with. Whoever writes a draft need not hold any.
func (a *app) signers(f *writeFlags) ([]record.Signer, error) {
	if f.propose != "" && len(f.keyFiles) == 0 {
		return nil, nil
	}
	return a.keys(f.keyFiles)
}

func (a *app) write(ctx context.Context, f *writeFlags, ch change) error {
	keys, err := a.signers(f)
	if err != nil {
		return err
	}
	return a.writing(ctx, ch.Name, ch.intent(), f, func(w *writer) error { return w.carryOut(ch, keys) })
}

// maxRedos bounds how often a change is made again because another writer came first. Each time, one of them has succeeded.
const maxRedos = 100

// errOvertaken means that another record has taken the version that a change was signed for, and that it can be made again.
var errOvertaken = errors.New("overtaken")

// carryOut makes a change, or drafts it.
func (w *writer) carryOut(ch change, keys []record.Signer) error {
	for redos := 0; ; redos++ {
		mayRedo := ch.redoable && w.flags.base.version == 0 && redos < maxRedos
		switch err := w.attempt(ch, keys, mayRedo); {
		// An earlier run may be what has given the name away, or has removed the record that this one cannot find.
		case exitCode(err) == exitRefused, exitCode(err) == exitNoOwner, exitCode(err) == exitUsage:
			return cmp.Or(w.checkNotFinished(ch), err)
		case err != errOvertaken:
			return err
		}
		w.notef("another write to %s came first; making the change again, to that version", ch.Name)
		if err := w.forget(); err != nil {
			return err
		}
	}
}

// attempt makes a change to the newest version, once.
func (w *writer) attempt(ch change, keys []record.Signer, mayRedo bool) error {
	w.claiming, w.redoable = ch.Verb == claim, mayRedo
	w.replacesData = ch.Verb == claim || ch.Verb == set && ch.revise == nil || ch.showsData
	if w.resumedClaim != nil {
		return w.concludeResumedClaim(ch, keys)
	}
	if ch.Verb == claim {
		if done, err := w.concludeFinishedClaim(ch, keys); done || err != nil {
			return err
		}
		_, w.unique = record.Uniquely(keys...)
		w.alreadyKept = !w.unique && len(w.filesOf(w.client.Verifier(), w.target, "*.cert")) > 0
	}
	current, err := w.base(ch)
	if err != nil {
		return err
	}
	from := current.Record
	switch named := w.flags.base.version; {
	case named == 0 || from == nil:
	case named > from.Version: // That fails, even if there is nothing to change.
		return w.checkBase(ch, from)
	case named < from.Version && w.flags.propose == "":
		return w.concludeFromOlderVersion(ch, from, keys)
	}
	if from != nil && !from.Owner.IsNobody() && ch.Verb != claim {
		ch, err = w.prepare(ch, from, keys)
		if err != nil {
			return err
		}
	}
	if w.flags.propose != "" {
		return w.proposeChange(w.flags.propose, ch, from, keys)
	}
	ended, err := ch.apply(w.ctx, w.client, from, keys)
	if errors.Is(err, client.ErrClaimedBefore) && w.alreadyKept && w.sending.Version == 1 {
		ended, err = w.client.Reclaim(w.ctx, ch.Name, ch.Owner, ch.Data, keys...)
	}
	switch {
	case mayRedo && errors.Is(err, client.ErrLost):
		return errOvertaken
	case errors.Is(err, client.ErrLost) && ch.isNeedlessAt(from):
		return w.concludeNeedless(current.Certified())
	case errors.Is(err, client.ErrClaimedBefore):
		return w.concludeClaimedBefore()
	}
	if explained := ch.explain(from, err); explained != nil {
		return errors.Join(explained, w.forget())
	}
	if ch.Verb == claim && errors.Is(err, client.ErrOutcomeUnknown) {
		w.noteWanted(w.client.Verifier(), ch.Name)
	}
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		w.noteMine(w.client.Verifier(), ch.Name, publicHalves(keys))
	}
	if ch.Verb == claim && err == nil && len(ended.Certified.Later) > 0 {
		w.noteOvertaken("claim")
	}
	return w.conclude(ended, err)
}

// concludeNeedless ends a command that found nothing to do, and then saw another write to the name. It has signed nothing that could
// have lost, and the name was as it asked while it ran, perhaps by an earlier run's doing.
func (w *writer) concludeNeedless(certified *cert.Certified) error {
	if err := w.client.Verifier().Certified(certified); err != nil { // There has been news of a rescue, or of retired keys.
		return fail(exitUnavailable, "nothing was written, and the version that was read no longer verifies: %v\nRun the same command again.", err)
	}
	w.notef("other commands have written to %s since version %d was read; see \"ark history %[1]s\"", w.target, certified.Record.Version)
	return w.finish(unchanged, certified)
}

// base looks up the version that a change is made from. The result has no record for a name that was never claimed.
func (w *writer) base(ch change) (*client.Result, error) {
	if ch.Verb == claim && !w.flags.released {
		return new(client.Result), nil // a lookup would tell the operators which name is wanted
	}
	current, err := w.client.Lookup(w.ctx, w.target)
	if err != nil {
		return nil, fail(exitUnavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", w.target, err)
	}
	return current, nil
}

// prepare does the owner's part of a change to a name that has an owner: it works out the new data, shows what will
// happen, and asks if that cannot be undone. It returns the change, complete.
func (w *writer) prepare(ch change, from *record.Record, keys []record.Signer) (_ change, err error) {
	defer w.restartClock() // --timeout is for the registry, not for a person
	// Nobody is asked to edit or to confirm what they cannot sign. The client has the last word on that.
	canSign := w.flags.propose != "" || countHeld(from.Owner, publicHalves(keys)) >= from.Owner.Threshold
	if ch.revise != nil {
		if !canSign {
			return ch, notOwner(ch.Name, from.Owner)
		}
		if ch.showsData { // A person should hear of it before typing anything.
			if err := w.checkEditNotFinished(ch); err != nil {
				return ch, err
			}
		}
		ch.Data, err = ch.revise(from)
		if err != nil {
			return ch, err
		}
	}
	next, err := ch.draft(from)
	if err != nil || !canSign || changesNothing(next, from) {
		return ch, nil // There is nothing to ask the owner. The client will meet the same case, and report it.
	}
	if err := w.checkNotFinished(ch); err != nil {
		return ch, err
	}
	if err := w.checkBase(ch, from); err != nil {
		return ch, err
	}
	switch {
	case ch.Verb == set:
		printField(w.stderr, "changes", diff(from.Data, ch.Data))
	case !w.flags.yes && w.flags.propose == "":
		return ch, w.confirmHandover(ch, from)
	}
	return ch, nil
}

// countHeld returns how many of an owner's keys are among keys.
func countHeld(owner record.Owner, keys []record.PublicKey) (held int) {
	for _, key := range owner.Keys {
		if slices.Contains(keys, key) {
			held++
		}
	}
	return held
}

func (w *writer) proposeChange(path string, ch change, from *record.Record, keys []record.Signer) error {
	next, err := ch.draft(from)
	if err != nil {
		return cmp.Or(ch.explain(from, err), err)
	}
	return w.propose(w.client.Verifier(), path, next, from, keys)
}

// explain puts the client's objections to a change in the command's own terms. It returns nil for any other err.
func (ch change) explain(from *record.Record, err error) error {
	lost, _ := errors.AsType[*client.LostError](err)
	switch {
	case errors.Is(err, client.ErrNotClaimed):
		return fail(exitNoOwner, "%s has no owner. To register it, use \"ark claim\".", ch.Name)
	case errors.Is(err, client.ErrTaken):
		return fail(exitLost, "%s has an owner. To see who: ark lookup %[1]s", ch.Name)
	case errors.Is(err, record.ErrBadSignature) && ch.Verb == claim:
		return notOwner(ch.Name, ch.Owner)
	case errors.Is(err, record.ErrBadSignature):
		return notOwner(ch.Name, from.Owner)
	case lost != nil && ch.Verb == claim && lost.Certified.Record.Owner.Equal(ch.Owner):
		return fail(exitRefused, "%s is already yours, with other data. To change that, use \"ark set\".", ch.Name)
	}
	return nil
}

func notOwner(name string, signer record.Owner) error {
	return fail(exitRefused, "%s needs the signature of %s\nName the keys with --key. If they are on other machines, use --propose.", name, describeOwner(&signer))
}

// A writer is one command's write to one name.
//
// A signed record is put on disk before it is sent, and stays there until its slot's certificate is. While it is there,
// nothing else is signed for the name. So a command that is run again finishes the first attempt instead of making a second.
type writer struct {
	*app
	ctx          context.Context // ends --timeout after the last restartClock
	restartClock func()
	client       *client.Client
	target       string // the name
	intent       record.Digest
	flags        *writeFlags

	sending      record.Record // the record last sent
	claiming     bool
	replacesData bool // the write's data owes nothing to the version before
	redoable     bool // the change is made again if another write comes first
	resuming     bool // the record is an earlier command's, so it may have left already, and be out of date

	unique, alreadyKept bool          // as in pending
	resumedClaim        *resumedClaim // nil unless this run has sent an earlier run's claim, and found it saved
}

const pendingFormat = "ark/pending/1"

// A pending is the file that holds a signed record until its outcome is known.
type pending struct {
	Format string        `json:"format"`
	Intent record.Digest `json:"intent"`
	Record []byte        `json:"record"`

	Claim        bool `json:"claim,omitempty"`
	ReplacesData bool `json:"replaces_data,omitempty"`
	Redoable     bool `json:"redoable,omitempty"`
	Forced       bool `json:"forced,omitempty"`
	// No other claim has this very record. That is so unless a key is in an SSH agent, or an earlier build has signed it.
	Unique bool `json:"unique,omitempty"`
	// The record is a version 1 that is not unique, and the home had a certificate of the name beforehand. So a match is an older claim's doing.
	AlreadyKept bool `json:"already_kept,omitempty"`
}

func (w *writer) path(file string) string { return w.namePath(w.client.Verifier(), w.target, file) }

// writing settles whatever is pending for a name, and then runs write, unless what was pending was an earlier run's of the same command.
func (a *app) writing(ctx context.Context, name string, intent record.Digest, f *writeFlags, write func(*writer) error) error {
	if err := (certFileKind{certificates: true}).check(f.out); err != nil {
		return err
	}
	w := &writer{app: a, target: name, intent: intent, flags: f}
	a.beforeSend, a.onProgress = w.beforeSending, a.showProgress
	return a.connected(ctx, func(ctx context.Context, c *client.Client) error {
		stopClock := func() {}
		defer func() { stopClock() }()
		w.client = c
		w.restartClock = func() {
			stopClock()
			w.ctx, stopClock = withTimeoutFrom(ctx, a.claimAt, a.timeout, time.Now)
		}
		lock, err := w.awaitTurn(ctx)
		if err != nil {
			return err
		}
		defer lock.Close()
		w.restartClock()
		done, err := w.resume()
		if done || err != nil {
			return err
		}
		return write(w)
	})
}

// resume finishes the write that an earlier command left pending, if there is one. It reports done if that was this very write.
func (w *writer) resume() (done bool, err error) {
	var earlier pending
	if err := files.ReadJSON(w.path("pending"), &earlier); errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := checkFormat(w.path("pending"), earlier.Format, pendingFormat); err != nil {
		return false, err
	}
	signed, err := record.Parse(earlier.Record)
	if err != nil {
		return false, fmt.Errorf("%s: %w", w.path("pending"), err)
	}
	w.notef("finishing an earlier write of %s version %d", signed.Name, signed.Version)
	// Whoever adds --force may have seen what has come of the earlier run, and mean to replace that.
	repeated := earlier.Intent == w.intent && w.flags.mayRepeat(signed.Version) && (earlier.Forced || !w.flags.base.force)
	if !repeated && w.followsNothing(signed) {
		w.notef("that write follows a version which the registry does not have, so it is dropped")
		return false, w.forget()
	}
	// Without a rescue the missing version is a draft's, and may yet be saved. It is the lookup that brings news of one.
	if repeated && signed.Name != record.RosterName && w.followsNothing(signed) && w.client.Verifier().LastRescue() > 0 {
		w.notef("that write follows a version which the registry does not have, as when a rescue has given that up, so it is dropped")
		return true, cmp.Or(w.forget(),
			fail(exitLost, "the change is not saved. See \"ark lookup %s\", and make it again if you still want it.", w.target))
	}
	w.resuming, w.replacesData = true, earlier.ReplacesData
	result, certified, err := w.interpret(w.save(nil, signed))
	switch {
	case err != nil:
		return false, err
	// A claim goes on in any case, since its certificate does not say whether the name is still the claimant's.
	// So does a change that may be redone, if it has lost.
	case repeated && !earlier.Claim && !(earlier.Redoable && result == lost):
		return true, w.concludeResumedUpdate(result, certified)
	}
	// A claim always starts with version 1, whose content may be that of an older claim.
	isFirstClaim := earlier.Claim && signed.Version == 1
	if result == saved && isFirstClaim && (earlier.AlreadyKept || certified.Record.Digest() != signed.Digest()) {
		result = lost
	}
	w.notef("that write was %s", result)
	if repeated && result == saved { // It stays pending until it has been reported.
		w.resumedClaim = &resumedClaim{certified, isFirstClaim && !earlier.Unique}
		return false, nil
	}
	_, err = w.keep(result, certified)
	w.resuming, w.replacesData = false, false
	if err == nil && result == saved {
		err = w.noteFinished(earlier.Intent, certified.Record)
	}
	if err != nil { // The write stays pending, or else its command would make the change a second time when it is run again.
		return false, fmt.Errorf("an earlier write was %s, but that cannot be stored, so nothing more was written: %w\n"+
			"Mend that, and run the same command again", result, err)
	}
	return false, w.forget()
}

// concludeResumedUpdate reports the outcome of an earlier run. That run may be long past, so the owner is told if its version is no longer
// the newest. A change of roster is not looked up, since the registry may answer nothing until the handover is over.
func (w *writer) concludeResumedUpdate(result outcome, certified *cert.Certified) error {
	if result == lost || w.target == record.RosterName {
		return w.finish(result, certified)
	}
	switch current, err := w.client.Lookup(w.ctx, w.target); {
	case w.client.Verifier().Certified(certified) != nil: // The lookup has brought news of a rescue, or of retired keys.
		return fail(exitUnknown, "outcome unknown: the write's certificate no longer verifies.\nRun the same command again. That is safe.")
	case err != nil:
		w.notef("the write is saved, but whether others have written to %s since cannot be read: %v", w.target, err)
	case current.Record != nil && current.Record.Version > certified.Record.Version:
		w.noteOvertaken("write")
	}
	return w.finish(result, certified)
}

const finishedFormat = "ark/finished/1"

// finishedPath names the note that a command's pending write has been finished by another command, and as which version.
// A claim that cannot tell its own record from an older one leaves one too.
func (w *writer) finishedPath(intent record.Digest) string {
	return w.path(fmt.Sprintf("finished-%.16s", intent))
}

// A finishedRun is what such a note says.
type finishedRun struct {
	version uint64         // 0 if there is no note
	record  *record.Record // nil if an earlier build has noted only the version
}

func (w *writer) noteFinished(intent record.Digest, r *record.Record) error {
	return writeNote(w.finishedPath(intent), finishedFormat, fmt.Appendf(nil, "%d %x", r.Version, r.Bytes()))
}

// checkNotFinished stops a command that is run again after another has finished its write. It would otherwise make the change a
// second time, and undo what the other wrote. It stops the command only once, since the owner may mean to do just that.
func (w *writer) checkNotFinished(ch change) error {
	run, err := w.finishedAs()
	if err != nil || run.version == 0 {
		return err
	}
	givenUp, err := w.wasGivenUp(run)
	if err != nil {
		return err
	}
	if givenUp { // The versions that the change was meant for may be gone too, so the owner decides whether to make it again.
		w.notef("an earlier run of this command made version %d of %s, which was given up when the registry was rescued", run.version, ch.Name)
		return cmp.Or(files.Remove(w.finishedPath(w.intent)),
			fail(exitLost, "nothing was written. See \"ark lookup %s\". To make the change to what is there now, run this again.", ch.Name))
	}
	// The owner is told first. A command that was killed with the note gone and nothing said would be run again, and make the change.
	w.notef("an earlier run of this command is saved, as version %d of %s, and other commands have written since", run.version, ch.Name)
	if err := os.Remove(w.finishedPath(w.intent)); err != nil {
		return err
	}
	return fail(exitLost, "nothing more was written, since this change is saved, as version %d.\n"+
		"See \"ark history %s\". To make the change once more, run this again.", run.version, ch.Name)
}

// wasGivenUp reports whether a rescue has given up the record of an earlier run. It must follow a lookup, which brings news of any rescue.
func (w *writer) wasGivenUp(run finishedRun) (bool, error) {
	if run.record == nil || w.client.Verifier().LastRescue() == 0 {
		return false, nil
	}
	_, err := w.client.Renew(w.ctx, run.record)
	if err == nil || isAny(err, client.ErrLost, client.ErrNotCertified) {
		return err != nil, nil
	}
	return false, fail(exitUnknown, "outcome unknown: an earlier run of this command made version %d of %s, but whether the rescue has kept that "+
		"cannot be read.\n(%v)\nRun the same command again. That is safe.", run.version, w.target, err)
}

// checkEditNotFinished is checkNotFinished for an edit. Earlier builds left the editor out of its intent, so one that they have left
// pending may be this very edit.
func (w *writer) checkEditNotFinished(ch change) error {
	withAnyEditor := change{Verb: set, Name: ch.Name, Revision: []string{"edit"}}
	if err := os.Rename(w.finishedPath(withAnyEditor.intent()), w.finishedPath(w.intent)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return w.checkNotFinished(ch)
}

// finishedAs returns what an earlier run of this command is noted to have been saved as.
func (w *writer) finishedAs() (finishedRun, error) {
	path := w.finishedPath(w.intent)
	note, err := readNote(path, finishedFormat)
	if err != nil || note == "" {
		return finishedRun{}, err
	}
	run, err := parseFinishedRun(note)
	if err != nil {
		return finishedRun{}, fmt.Errorf("%s is damaged. See \"ark history %s\" for what is saved, and then remove that file", path, w.target)
	}
	if !w.flags.mayRepeat(run.version) {
		return finishedRun{}, nil
	}
	return run, nil
}

func parseFinishedRun(note string) (run finishedRun, err error) {
	version, inHex, hasRecord := strings.Cut(note, " ")
	run.version, err = strconv.ParseUint(version, 10, 64)
	if err != nil || !hasRecord {
		return run, err
	}
	encoded, err := hex.DecodeString(inHex)
	if err != nil {
		return run, err
	}
	run.record, err = record.Parse(encoded)
	return run, err
}

// save sends a record that is already signed. The one before it may be nil; otherwise it spares the client a lookup.
func (w *writer) save(prev, signed *record.Record) (*client.Outcome, error) {
	if w.handover && signed.Name == record.RosterName {
		return w.client.HandOverSeat(w.ctx, signed)
	}
	return w.client.SaveAfter(w.ctx, prev, signed)
}

// followsNothing reports whether a fresh lookup shows that the version before a record does not exist. A rescue may have given it
// up, or the author of a draft may have invented it. No outcome will come then, and the next version is free to be signed.
func (w *writer) followsNothing(signed *record.Record) bool {
	if signed.Version == 1 { // A lookup would give away the name that is being claimed.
		return false
	}
	now, err := w.client.Lookup(w.ctx, signed.Name)
	if err == nil && now.Record == nil && signed.Name == record.RosterName {
		return signed.Version > 2 // The first roster is in no ledger.
	}
	return err == nil && (now.Record == nil || now.Record.Version < signed.Version-1)
}

// remember puts a record on disk before the client sends it.
func (w *writer) remember(signed *record.Record) error {
	w.sending = *signed
	if w.resuming {
		return nil
	}
	err := files.WriteJSON(files.Replace, w.path("pending"), pending{
		pendingFormat, w.intent, signed.Bytes(), w.claiming, w.replacesData, w.redoable, w.flags.base.force, w.unique, w.alreadyKept && signed.Version == 1,
	})
	if err != nil {
		return fail(exitError, "nothing was sent, since the signed record cannot be stored: %w", err)
	}
	return nil
}

// conclude reports how a write of the client's has ended.
func (w *writer) conclude(ended *client.Outcome, err error) error {
	result, certified, err := w.interpret(ended, err)
	if err != nil {
		return err
	}
	return w.finish(result, certified)
}

// interpret returns the outcome of a write, or else an error with the right exit code. If the write can never be saved, it
// forgets the pending record.
func (w *writer) interpret(ended *client.Outcome, err error) (outcome, *cert.Certified, error) {
	rival, _ := errors.AsType[*client.LostError](err)
	refused, _ := errors.AsType[*client.RefusedError](err)
	switch {
	case err == nil && ended.Unchanged:
		return unchanged, ended.Certified, nil
	case err == nil:
		return saved, ended.Certified, nil
	case rival != nil:
		return lost, rival.Certified, nil
	case refused != nil && !refused.Temporary():
		return "", nil, errors.Join(refusal(refused), w.forget())
	case refused != nil && !w.resuming:
		return "", nil, errors.Join(fail(exitUnavailable, "nothing was written: %w\nSee \"ark status\", and try again.", err), w.forget())
	}
	return "", nil, fail(exitUnknown, "outcome unknown: %s version %d may be saved, or may be yet.\n(%v)\n"+
		"Run the same command again. That is safe: it sends the same signed record.", w.target, w.sending.Version, err)
}

// refusal gives an exit code to a refusal that is permanent.
func refusal(refused *client.RefusedError) error {
	if _, ok := errors.AsType[failure](refused); ok || exitCode(refused) == exitUsage {
		return refused.Reason
	}
	return fail(exitRefused, "%w", refused)
}

type outcome string

const (
	saved     outcome = "saved"
	unchanged outcome = "unchanged"
	lost      outcome = "lost"
)

// keep stores the certificate of a version of the name, and notes the version as seen if its data is known here.
func (w *writer) keep(result outcome, certified *cert.Certified) (path string, err error) {
	v, r := w.client.Verifier(), certified.Record
	seen := w.lastSeen(v, w.target)
	known := result != lost && w.replacesData || result == saved && (seen.is(r.Version-1, r.Prev) || w.outdatesSighting(r))
	if outdated := w.resuming && r.Version < seen.version; known && !outdated {
		w.noteSeen(v, r)
	}
	w.noteIfMine(v, r)
	path = w.certificatePath(r.Version)
	if err := w.setAsideRival(r); err != nil {
		return path, err
	}
	return path, writeCertificate(v, path, certified)
}

// setAsideRival makes room for a record's certificate, if the home has one of another record for that version. A rescue has then
// given the other up. Its certificate may be the only copy of that write, and "ark renew" needs it to tell the owner.
func (w *writer) setAsideRival(r *record.Record) error {
	path := w.certificatePath(r.Version)
	kept, err := parseCertFile(path)
	if err != nil || len(kept.Certificates) == 0 {
		return nil // If there is such a file, writeCertificate refuses to replace it.
	}
	if rival := kept.Certificates[0].Record.Digest(); rival != r.Digest() {
		return os.Rename(path, w.path(fmt.Sprintf("%d.%.16s.cert", r.Version, rival)))
	}
	return nil
}

func (w *writer) certificatePath(version uint64) string {
	return w.path(fmt.Sprintf("%d.cert", version))
}

// forget must outlast a power cut, or the next command would send a record of which the owner was told that nothing was written.
func (w *writer) forget() error { return files.Remove(w.path("pending")) }

// finish stores the certificate and reports the outcome. Only then is the pending record forgotten.
func (w *writer) finish(result outcome, certified *cert.Certified) error {
	v := w.client.Verifier()
	path, err := w.keep(result, certified)
	if out := w.flags.out; err == nil && out != "" && result != lost {
		path, err = out, writeCertificate(v, out, certified)
	}
	if err != nil {
		return fmt.Errorf("the write was %s, but the certificate cannot be stored: %w\nMend that, and run the same command again", result, err)
	}
	view := viewCertificate(v, certified, path)
	w.report(struct {
		Outcome outcome `json:"outcome"`
		certificateView
	}{result, view}, func() {
		w.printf(map[outcome]string{
			saved:     "Saved: %s version %d.",
			unchanged: "Nothing to do: %s is already as you asked, at version %d.",
			lost:      "Lost: another record holds %s version %d. This is the winner's:",
		}[result], w.target, view.Record.Version)
		w.printCertificate(view)
	})
	if w.unprinted != nil {
		return fmt.Errorf("the write was %s, but %w\nMend that, and run the same command again", result, w.unprinted)
	}
	if err := errors.Join(files.Remove(w.finishedPath(w.intent)), w.forget()); err != nil || result != lost {
		return err
	}
	return fail(exitLost, "your record was not saved. To see %s as it is now: ark lookup %[1]s", w.target)
}
