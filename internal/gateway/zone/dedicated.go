package zone

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/net/idna"

	"github.com/ark-registry/ark/internal/gateway/memo"
	"github.com/ark-registry/ark/record"
)

// Nothing in the registry says which names include a name. But one that is there to manage a single other shows that in
// its text, its memo or its spelling, so that its edits can be judged by what that other name serves.

var (
	dedicationComment = regexp.MustCompile(`(?m)^; (?:records of|dynamic updates for) (\S+)\r?$`)
	dedicatedName     = regexp.MustCompile(`^(.+)-records(?:-\d+)?\.ark$`)
)

// Dedication returns the comment by which a text says that it has a name's records.
func Dedication(name string) []byte { return fmt.Appendf(nil, "; records of %s\n", name) }

// dedicationMember is the member of a memo that says what the comment does. A memo outlasts a change of all the text,
// and the comment a transfer.
const dedicationMember = "records_of"

// WithDedication returns a memo that says that its record has a name's records.
func WithDedication(other []byte, name string) ([]byte, error) {
	return memo.With(other, dedicationMember, name)
}

// KeptDedication returns the memo for the version after from, if that would otherwise no longer say whose manager it is:
// a transfer drops the memo, and new data may lack the comment. Otherwise it returns nil.
func KeptDedication(from *record.Record, next *record.Content) []byte {
	name, isSaid := dedicatedTo(from)
	if !isSaid || from.Format == record.Format1 {
		return nil
	} else if _, isStillSaid := dedicatedTo(&record.Record{Content: *next}); isStillSaid {
		return nil
	}
	kept, err := WithDedication(next.Memo, name)
	if err != nil || len(kept)+len(next.Data) > record.MaxData {
		return nil
	}
	return kept
}

// dedicatedTo returns the name that a record seems to manage, or "". Its spelling is not its owner's word for that.
func dedicatedTo(r *record.Record) (name string, isSaid bool) {
	shown, _ := idna.Punycode.ToUnicode(r.Name) // A name that cannot be decoded is returned as it is.
	if found := dedicationComment.FindSubmatch(r.Data); found != nil {
		name, isSaid = string(found[1]), true
	} else if memo.Get(r.Memo, dedicationMember, &name) {
		isSaid = true
	} else if found := dedicatedName.FindStringSubmatch(shown); found != nil {
		name, _ = record.Canonical(found[1])
	}
	if !record.WellSpelt(name) || name == r.Name {
		return "", false
	}
	return name, isSaid
}

// MayManage reports whether a name's data says that it has another name's records.
func MayManage(name string, data []byte) bool {
	_, isSaid := dedicatedTo(&record.Record{Content: record.Content{Name: name, Data: data}})
	return isSaid
}

// SeemsDedicated reports whether a manager looks as if it were there for one name. Anybody can arrange that for a name of
// their own, so only that name's owner may go by it.
func SeemsDedicated(manager, to *record.Record) bool {
	name, isSaid := dedicatedTo(manager)
	isShared := func(key record.PublicKey) bool { return slices.Contains(to.Owner.Keys, key) }
	return name == to.Name && (isSaid || slices.ContainsFunc(manager.Owner.Keys, isShared))
}

// A Chronicler returns every version of a name, oldest first, with its signatures verified. It is a *client.Client.
type Chronicler interface {
	History(ctx context.Context, name string) ([]*record.Record, error)
}

// maxVersionsRead bounds the history that a stranger can have a manager read.
const maxVersionsRead = 1024

// appointers returns the keys that have signed a version of a name which has included a manager ever since.
func appointers(ctx context.Context, c Chronicler, manager string, to *record.Record) (keys []record.PublicKey, _ error) {
	if to.Version > maxVersionsRead {
		return nil, nil
	}
	history, err := c.History(ctx, to.Name)
	if err != nil {
		return nil, fmt.Errorf("the history of %s, which includes %s, cannot be read: %w", to.Name, manager, err)
	}
	for i, version := range slices.Backward(history) {
		if line, _ := IncludeIn(version); line.Name != manager {
			break
		}
		var prev *record.Record
		if i > 0 {
			prev = history[i-1]
		}
		signers := version.Signer(prev).Keys
		for _, share := range version.Shares {
			keys = append(keys, signers[share.Key]) // History has verified it.
		}
	}
	return keys, nil
}

// SeemingIncluder returns the name to which a record seems to be dedicated, or nil unless that name includes it. It may be
// a stranger's. isSaid is false if only the record's spelling points to it.
func (r *Reader) SeemingIncluder(ctx context.Context, manager *record.Record) (_ *record.Record, isSaid bool, _ error) {
	name, isSaid := dedicatedTo(manager)
	if name == "" {
		return nil, false, nil
	}
	found, err := r.archive.Lookup(ctx, name)
	if err != nil {
		return nil, false, fmt.Errorf("%s, which may include %s, cannot be read: %w", name, manager.Name, err)
	}
	include, _ := IncludeIn(found.Record)
	if include.Name != manager.Name {
		return nil, false, nil
	} else if inForce, err := r.InForce(ctx, include, manager); !inForce {
		return nil, false, err
	}
	return found.Record, isSaid, nil
}

// An Appointment is a name that includes the manager which is dedicated to it.
type Appointment struct {
	*record.Record // the name's newest
	// IsUnconfirmed says that the manager's present owner has not signed for it. The name may be a stranger's, so it then
	// gives grounds for a question, but not for a refusal, and may supply no key.
	IsUnconfirmed bool
}

// Appointed returns the name to which a record is dedicated, or nil unless that name includes it. A dedication that
// shows only in the spelling also needs the signature of some owner of the record. Nothing less is consent. A stranger can claim the name once it is free, whatever the
// manager still says, and can list any public key among its owner's.
func (r *Reader) Appointed(ctx context.Context, c Chronicler, manager *record.Record) (*Appointment, error) {
	includer, isSaid, err := r.SeemingIncluder(ctx, manager)
	if includer == nil {
		return nil, err
	}
	include, _ := IncludeIn(includer)
	signers, err := appointers(ctx, c, manager.Name, includer)
	hasSigned := func(version *record.Record) bool {
		isSigner := func(key record.PublicKey) bool { return slices.Contains(signers, key) }
		return version.Version >= include.Since && slices.ContainsFunc(version.Owner.Keys, isSigner)
	}
	if hasSigned(manager) {
		return &Appointment{Record: includer}, nil
	} else if err == nil && isSaid {
		return &Appointment{includer, true}, nil
	} else if err != nil || manager.Version == include.Since || manager.Version > maxVersionsRead {
		return nil, err
	}
	history, err := c.History(ctx, manager.Name)
	if err != nil {
		return nil, fmt.Errorf("the history of %s cannot be read: %w", manager.Name, err)
	} else if !slices.ContainsFunc(history, hasSigned) {
		return nil, nil
	}
	return &Appointment{includer, true}, nil
}

// Managed is Appointed for an appointment to which the record's present owner has agreed.
func (r *Reader) Managed(ctx context.Context, c Chronicler, manager *record.Record) (*record.Record, error) {
	appointment, err := r.Appointed(ctx, c, manager)
	if appointment == nil || appointment.IsUnconfirmed {
		return nil, err
	}
	return appointment.Record, nil
}

// ServeManaged is Serve for the name that a record manages, or else for the record's own.
func (r *Reader) ServeManaged(ctx context.Context, c Chronicler, of *record.Record) (*Served, error) {
	managed, err := r.Managed(ctx, c, of)
	if err != nil {
		return nil, err
	} else if managed == nil {
		return r.Serve(ctx, of)
	}
	return r.ServeWith(ctx, managed, &Inclusion{Record: of, InForce: true})
}
