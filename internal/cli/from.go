package cli

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A command may be killed after it has forgotten its record, or be run again from another home. Nothing on disk then shows that it is
// a repetition. But if it has --from, the registry does: the change can only have been saved as the version after the one that it names.

// concludeFromOlderVersion ends a command whose --from names an older version than current. The change is saved if the next version is
// just what it would have made, whoever wrote that, as it would be had the two writes raced. Otherwise it has lost.
func (w *writer) concludeFromOlderVersion(ch change, current *record.Record, keys []record.Signer) error {
	base, certified, err := w.versionAndSuccessor(w.flags.base.version)
	if err != nil {
		return w.successorUnknown(err)
	}
	switch made, err := ch.wouldMake(base, certified.Record); {
	case err != nil:
		return w.successorUnknown(err)
	case !made || !w.namedBase().is(base.Version, base.Digest()):
		return w.checkBase(ch, current)
	case countHeld(base.Owner, publicHalves(keys)) < base.Owner.Threshold: // A stranger is not told that somebody else's write was theirs.
		return notOwner(ch.Name, base.Owner)
	}
	w.notef("nothing more was written, since an earlier run, or another writer, has made just this change to version %d", base.Version)
	if len(certified.Later) > 0 {
		w.noteOvertaken("write")
	}
	w.resuming = true
	return w.finish(saved, certified)
}

func (w *writer) successorUnknown(cause error) error {
	return fail(exitUnknown, "outcome unknown: this run has written nothing, but whether the change is saved already, as version %d of %s, "+
		"cannot be read.\n(%v)\nRun the same command again. That is safe.", w.flags.base.version+1, w.target, cause)
}

// versionAndSuccessor returns a version, and the certificate of the next. Servers have history only as far as their checkpoint, so it waits
// for that while the command has time.
func (w *writer) versionAndSuccessor(version uint64) (*record.Record, *cert.Certified, error) {
	base, err := w.client.Certificate(w.ctx, w.target, version)
	for client.RetryAfter(err) > 0 && sleepUntil(w.ctx, time.Now().Add(client.RetryAfter(err)), time.Now) == nil {
		base, err = w.client.Certificate(w.ctx, w.target, version)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(base.Later) == 0 { // A rescue has given the later versions up since they were looked up.
		return nil, nil, client.ErrNotCertified
	}
	successor := *base
	successor.Record, successor.Later = base.Later[0], base.Later[1:]
	return base.Record, &successor, nil
}

// wouldMake reports whether the change, if it were made to base, would give the owner and the data of its successor.
func (ch change) wouldMake(base, successor *record.Record) (_ bool, err error) {
	if ch.revise != nil {
		switch ch.Data, err = ch.revise(base); {
		case exitCode(err) == exitUsage: // It cannot be made to that version.
			return false, nil
		case err != nil:
			return false, err
		}
	}
	next, err := ch.draft(base)
	return err == nil && changesNothing(next, successor), nil
}
