package read

import (
	"context"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/roster"
)

// feedRecords is the most records of the feed that one poll reads, plus recordsPerLookup for each name that is watched.
// If the feed has more, as in a landrush, it takes fewer bytes to look the names up.
const feedRecords, recordsPerLookup = 4096, 4

// A watcher looks its names up once, and then finds their changes in the feed of all changes.
type watcher struct {
	*App
	client *client.Client
	list   []*watched
	byName map[string]*watched

	reported map[string]reportedName // by an earlier run of the same watch

	cursor client.Cursor  // empty if the feed cannot be relied on
	under  *roster.Roster // the newest when all the names were last looked up
}

func (a *App) newWatcher(c *client.Client, names []string, reported map[string]reportedName) (*watcher, error) {
	w := &watcher{App: a, client: c, byName: map[string]*watched{}, reported: reported}
	defer a.PreloadNotes(c.Verifier(), names)()
	for _, name := range names {
		if w.byName[name] != nil {
			continue
		}
		begun, err := w.begin(name)
		if err != nil {
			return nil, err
		}
		begun.isAsked = true
		w.byName[name], w.list = begun, append(w.list, begun)
	}
	return w, nil
}

// begin starts from where an earlier run of this watch stopped, or else from what the home has seen.
func (w *watcher) begin(name string) (*watched, error) {
	if r, found := w.reported[name]; found {
		return watchedFrom(name, r), nil
	}
	return w.beginWatch(w.client.Verifier(), name)
}

// look polls once, and reports what has changed since the last look.
func (w *watcher) look(ctx context.Context) {
	if len(w.list) == 0 {
		return
	}
	// After a change of roster, look the names up again. It may be a rescue, or expose a forgery, and either can take
	// back a version that a lookup showed and the feed never had.
	followed := w.cursor != "" && w.readFeed(ctx) && w.under == w.client.Verifier().Roster()
	if !followed {
		brief, cancel := context.WithTimeout(ctx, w.Timeout)
		defer cancel()
		w.cursor, _ = w.client.CursorNow(brief) // Without one, the next look is by lookups too.
		w.under = w.client.Verifier().Roster()
	}
	due := slices.DeleteFunc(slices.Clone(w.list), func(each *watched) bool { return followed && !each.unreadable })
	w.lookUp(ctx, due)
	// Repeat until no name is added, since a manager's record may in turn have name servers in other names. The feed
	// has every change that comes after these lookups.
	for added := w.followTrusted(); len(added) > 0 && ctx.Err() == nil; added = w.followTrusted() {
		w.lookUp(ctx, added)
	}
	for _, each := range w.list {
		each.replaced = nil
	}
	w.followTrusted() // This drops a manager that has been dismissed, now that its versions have been reported.
}

// hasReadAll reports whether the last look has read every name.
func (w *watcher) hasReadAll() bool {
	return !slices.ContainsFunc(w.list, func(each *watched) bool { return each.unreadable })
}

// lookUp reports what has changed of some names.
func (w *watcher) lookUp(ctx context.Context, some []*watched) {
	var names []string
	for _, each := range some {
		names = append(names, each.name)
	}
	records, errs := w.lookupQuietly(ctx, w.client, names, func(name string) bool { return w.byName[name].version > 0 })
	for i, name := range names {
		err := errs[i]
		if err == nil {
			err = w.reportVersions(ctx, w.client, w.byName[name], records[i])
		}
		if ctx.Err() != nil {
			return
		}
		w.reportReadability(w.byName[name], err)
	}
}

// readFeed reports the new versions in the feed, and whether it has reached the end.
func (w *watcher) readFeed(ctx context.Context) bool {
	for left := feedRecords + recordsPerLookup*len(w.list); left > 0; {
		brief, cancel := context.WithTimeout(ctx, w.Timeout)
		records, next, err := w.client.Changes(brief, w.cursor)
		if cancel(); err != nil {
			return false
		}
		for _, r := range records {
			if each := w.byName[r.Name]; each != nil && !each.unreadable && r.Version > each.version {
				w.reportReadability(each, w.reportVersions(ctx, w.client, each, r))
			}
		}
		if w.cursor, left = next, left-len(records); next.CaughtUp() {
			return true
		}
	}
	return false
}
