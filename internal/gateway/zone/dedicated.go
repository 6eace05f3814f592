package zone

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/ark-registry/ark/record"
)

// Nothing in the registry says which names include a name. But one that is there to manage a single other shows that in
// its text or its spelling, so that its edits can be judged by what that other name serves.

var (
	dedicationComment = regexp.MustCompile(`(?m)^; (?:records of|dynamic updates for) (\S+)\r?$`)
	dedicatedName     = regexp.MustCompile(`^(.+)-records(?:-\d+)?\.ark$`)
)

// Dedication returns the comment by which a text says that it has a name's records.
func Dedication(name string) []byte { return fmt.Appendf(nil, "; records of %s\n", name) }

// dedicatedTo returns the name that a record seems to manage, or "". Only a comment is its owner's own word.
func dedicatedTo(r *record.Record) (name string, isSaid bool) {
	if found := dedicationComment.FindSubmatch(r.Data); found != nil {
		name, isSaid = string(found[1]), true
	} else if found := dedicatedName.FindStringSubmatch(r.Name); found != nil {
		name = found[1] + record.Suffix
	}
	if !record.WellSpelt(name) || name == r.Name {
		return "", false
	}
	return name, isSaid
}

// IsDedicated reports whether a manager is there for one name. Its spelling counts only if the two share a key, or a
// stranger could claim that name, include the manager, and have the manager's edits refused.
func IsDedicated(manager, to *record.Record) bool {
	name, isSaid := dedicatedTo(manager)
	isShared := func(key record.PublicKey) bool { return slices.Contains(to.Owner.Keys, key) }
	return name == to.Name && (isSaid || slices.ContainsFunc(manager.Owner.Keys, isShared))
}

// Managed returns the newest record of the name to which a record is dedicated, if that name includes it. Otherwise it
// returns nil.
func (r *Reader) Managed(ctx context.Context, manager *record.Record) (*record.Record, error) {
	name, _ := dedicatedTo(manager)
	if name == "" {
		return nil, nil
	}
	found, err := r.archive.Lookup(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s, which may include %s, cannot be read: %w", name, manager.Name, err)
	}
	include, _ := IncludeIn(found.Record)
	if include.Name != manager.Name || !IsDedicated(manager, found.Record) {
		return nil, nil
	}
	if inForce, err := r.InForce(ctx, include, manager); !inForce {
		return nil, err
	}
	return found.Record, nil
}

// ServeManaged is Serve for the name that a record manages, or else for the record's own.
func (r *Reader) ServeManaged(ctx context.Context, of *record.Record) (*Served, error) {
	managed, err := r.Managed(ctx, of)
	if err != nil {
		return nil, err
	} else if managed == nil {
		return r.Serve(ctx, of)
	}
	return r.ServeWith(ctx, managed, &Inclusion{Record: of, InForce: true})
}
