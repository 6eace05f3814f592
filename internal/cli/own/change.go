package own

import (
	"errors"
	"os"

	"golang.org/x/term"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

const claim, set, transfer, release = owner.Claim, owner.Set, owner.Transfer, owner.Release

// A change is what a command line asks for, whichever version the name is at.
type change struct {
	Verb  owner.Verb
	Name  string
	Owner record.Owner // for claim and transfer
	Data  []byte       // for claim and set
	memo  []byte       // replaces the name's, unless it is nil
	// given holds whatever else decides the change, besides these fields and the command's arguments: a file's contents
	// before they were mended, flags, or an editor. It goes into the change's fingerprint. If anything were missing, a
	// job would take two different changes for one, and report the second as saved without making it.
	given []byte

	revise     func(from *record.Record) ([]byte, error)   // gives the Data of a set that works from the name's data
	resembles  func(history []*record.Record) bool         // as in owner.Change
	recognises func(from *record.Record, data []byte) bool // as in owner.Change
	check      func(from *record.Record) error             // may object to replacing a version
	showsData  bool                                        // revise shows the owner all of the data, in an editor
	replaces   bool                                        // revise gives data that has nothing to do with the name's
	redoable   bool                                        // as Redo in owner.Change
	isRaw      bool                                        // the data is saved whatever it serves
	dismisses  bool                                        // the change only removes or replaces the $INCLUDE line
	requested  bool                                        // the new owner has signed a request
	unproven   bool                                        // nothing shows that the new owner can sign

	checksServers bool  // run checkServers only just before a set is signed, so that a retry is first told its outcome
	objection     error // the error of checkServers for a claim. It is reported unless that claim turns out to be saved already.
}

// replacesAll reports whether a change replaces all of the name's data, without showing it.
func (ch *change) replacesAll() bool { return ch.Verb == set && (ch.revise == nil || ch.replaces) }

// request turns a change into an owner.Change, adding what the flags and the home directory say.
func (w *writer) request(ch change, keys []record.Signer) owner.Change {
	if ch.Verb == transfer && ch.revise == nil {
		w.dismissOnTransfer(&ch)
	}
	base, handsOver := w.namedBase(), ch.Verb == transfer || ch.Verb == release
	request := owner.Change{
		Verb: ch.Verb, Name: ch.Name, Owner: ch.Owner, Data: ch.Data, Memo: ch.memo, Remember: zone.KeptDedication,
		Keys: keys, From: base.Version, FromDigest: base.Digest,
		Redo: ch.redoable, Resembles: ch.resembles, Recognises: ch.recognises, Confirmed: handsOver && !w.flags.yes,
		ReplacesData: ch.Verb == claim || ch.replacesAll() || ch.showsData,
		Approve: func(from *record.Record, next *record.Content) error {
			if err := w.checkBase(base, from, keys); err != nil {
				return err
			}
			return w.approve(ch, from, next)
		},
		Hold: w.hold, Kept: w.kept, Shared: w.flags.has("job"),
	}
	// A person would see in the editor that an earlier run has made the change. A script's editor may be sed, which
	// would make it twice, so any change of the data counts as a possible repeat.
	if ch.showsData && (!w.Attended() || w.settledOne) {
		request.Resembles = func([]*record.Record) bool { return true }
	}
	if ch.revise != nil {
		request.Revise = func(from *record.Record) ([]byte, error) {
			data, err := ch.revise(from)
			if exit.Of(err) == exit.Usage {
				err = inapplicable{err}
			}
			return data, err
		}
	}
	return request
}

// inapplicable makes an error match owner.ErrInapplicable, and leaves its text as it is.
type inapplicable struct{ error }

func (e inapplicable) Unwrap() []error { return []error{e.error, owner.ErrInapplicable} }

// canAsk reports whether confirm has a terminal to ask at.
func canAsk() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// approve shows what a change will do to a version, and asks if that cannot be undone.
func (w *writer) approve(ch change, from *record.Record, next *record.Content) error {
	if ch.check != nil {
		if err := ch.check(from); err != nil {
			return err
		}
	}
	if _, err := next.With(nil); errors.Is(err, record.ErrTooLarge) {
		return exit.Errorf(exit.Usage, "nothing was written: %w", err)
	}
	if ch.checksServers {
		var before []byte // All the servers of a whole new text are checked.
		if ch.revise != nil {
			before = from.Data
		}
		if err := w.checkServers(w.ctx, ch.Name, before, next.Data); err != nil {
			return err
		}
	}
	if err := w.checkSeen(ch, from); err != nil {
		return err
	}
	if ch.Verb == set && !w.flags.unshown {
		shell.PrintField(w.Stderr, "changes", shell.Diff(from.Data, next.Data))
	}
	switch {
	case ch.Verb == set && (ch.checksServers || ch.dismisses || w.flags.unshown):
		return w.checkEffects(ch, from, next.Data)
	case ch.Verb == set || w.flags.unshown:
		return nil
	case ch.Verb == release:
		w.warnOfDependants(ch.Name)
	}
	w.warnOfManaged(ch, from)
	if !w.flags.yes && w.flags.propose == "" {
		return w.confirmHandover(ch, from, next)
	}
	return nil
}
