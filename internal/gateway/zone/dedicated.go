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

// hasAppointed reports whether a key of the manager's has signed a version of a name that has included the manager
// ever since. To be listed among its owner's keys is not enough: a stranger could claim the name, list any public key,
// and then have the manager's edits refused, or the stranger's pins taken for those in use.
func hasAppointed(ctx context.Context, c Chronicler, manager, to *record.Record) (bool, error) {
	if to.Version > maxVersionsRead {
		return false, nil
	}
	history, err := c.History(ctx, to.Name)
	if err != nil {
		return false, fmt.Errorf("the history of %s, which includes %s, cannot be read: %w", to.Name, manager.Name, err)
	}
	for i, version := range slices.Backward(history) {
		if line, _ := IncludeIn(version); line.Name != manager.Name {
			break
		}
		var prev *record.Record
		if i > 0 {
			prev = history[i-1]
		}
		keys := version.Signer(prev).Keys
		isManagers := func(s record.OwnerSignature) bool {
			return s.Key < len(keys) && slices.Contains(manager.Owner.Keys, keys[s.Key])
		}
		if slices.ContainsFunc(version.Shares, isManagers) {
			return true, nil
		}
	}
	return false, nil
}

// Managed returns the newest record of the name to which a record is dedicated, if that name includes it. Otherwise it
// returns nil.
func (r *Reader) Managed(ctx context.Context, c Chronicler, manager *record.Record) (*record.Record, error) {
	name, isSaid := dedicatedTo(manager)
	if name == "" {
		return nil, nil
	}
	found, err := r.archive.Lookup(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s, which may include %s, cannot be read: %w", name, manager.Name, err)
	}
	include, _ := IncludeIn(found.Record)
	if include.Name != manager.Name || !SeemsDedicated(manager, found.Record) {
		return nil, nil
	}
	if !isSaid {
		if isMeant, err := hasAppointed(ctx, c, manager, found.Record); !isMeant {
			return nil, err
		}
	}
	if inForce, err := r.InForce(ctx, include, manager); !inForce {
		return nil, err
	}
	return found.Record, nil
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
