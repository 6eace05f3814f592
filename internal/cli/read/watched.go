package read

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// A watched is what has been reported of one name.
type watched struct {
	name       string
	started    bool           // version is known
	version    uint64         // the last reported, or 0 if the name was never claimed
	last       *record.Record // that version, if it has been read
	digest     record.Digest  // of that version, if it has not been read and the home has noted one
	rescue     uint64         // the last rescue before that version was seen, if it has not been read
	unreadable bool
	beforeGap  *watched // what had been reported when the history could first not be read, until it can

	// origin is the version after which this run began to report, once that is known.
	origin *reportedName

	// replaced are the versions that this look has found to be superseded. The names that they refer to had a say in
	// this name until then.
	replaced []*record.Record

	isAsked   bool     // by the user; any other is watched only while it serves one that is
	serves    []string // the names whose manager it is, or whose name servers it has
	appointed uint64   // for a manager, the version to start from unless a later one has been seen here
}

// isLast reports whether r may be the version that was last reported, as far as is known of that.
func (w *watched) isLast(r *record.Record) bool {
	last := home.Sighting{Version: w.version, Digest: w.digest}
	if w.last != nil {
		last.Digest = w.last.Digest()
	}
	return r != nil && last.Is(r.Version, r.Digest())
}

// beginWatch starts from the version of a name that was last seen here, even before a rescue, or else from the home's
// certificates. It fails if the home cannot say which that was, since to start from the newest would miss any change in
// between.
func (a *App) beginWatch(v *cert.Verifier, name string) (*watched, error) {
	seen, rescue, err := a.ReadLastSeenEver(v, name)
	if err == nil && seen.Version == 0 {
		var kept *record.Record
		if kept, err = a.LastKept(v, name); kept != nil { // Its digest shows whether a rescue has given it up.
			seen, rescue = home.Sighting{Version: kept.Version, Digest: kept.Digest()}, v.LastRescue()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the version of %s that was last seen here cannot be read: %w", name, err)
	}
	if seen.Version == 0 {
		return &watched{name: name}, nil
	}
	return watchedFrom(name, reportedName{seen.Version, seen.Digest, rescue}), nil
}

func watchedFrom(name string, origin reportedName) *watched {
	return &watched{name: name, started: true, version: origin.Version, digest: origin.Digest, rescue: origin.Rescue, origin: &origin}
}

// A watchEvent is one thing that "ark watch" reports.
type watchEvent struct {
	Time   time.Time         `json:"time"` // of this machine, since the registry has no clock
	Name   string            `json:"name"` // or "the feed", "the ledger" or "the watch"
	Event  string            `json:"event"`
	Serves []string          `json:"serves,omitempty"` // the watched names that rely on this one
	Record *shell.RecordView `json:"record,omitempty"`
	Diff   string            `json:"diff,omitempty"`
	Error  string            `json:"error,omitempty"`

	Likeness string `json:"likeness,omitempty"` // how a look-alike resembles a word
	// Shortened is set if the command of --exec has refused the event with its other fields.
	Shortened bool `json:"shortened,omitempty"`
}

func (e watchEvent) headline(version uint64) string {
	return fmt.Sprintf("%s version %d: %s", e.Name, version, e.Event)
}

// reportVersions reports each version up to newest, so that a change which was undone between two looks shows too.
func (a *App) reportVersions(ctx context.Context, c *client.Client, w *watched, newest *record.Record) error {
	if w.last == nil && w.appointed > w.version && newest != nil { // An $INCLUDE line may name a version that does not exist yet.
		w.version, w.digest, w.rescue = min(w.appointed, newest.Version), record.Digest{}, c.Verifier().LastRescue()
		w.started = true
	}
	w.appointed = 0
	switch {
	case w.last == nil && w.version > 0 && w.rescue < c.Verifier().LastRescue(): // After a rescue, that version number may belong to another record.
		a.reportGivenUp(w, "may have been given up in a rescue")
	case w.version > 0 && (newest == nil || newest.Version <= w.version) && !w.isLast(newest):
		a.reportGivenUp(w, givenUp)
	}
	if newest == nil {
		w.started, w.origin = true, cmp.Or(w.origin, new(reportedName))
		return nil
	}
	if !w.started {
		w.origin = &reportedName{newest.Version, newest.Digest(), c.Verifier().LastRescue()}
		a.Notef("no version of %s has been seen here, so only changes after version %d are reported. Its owner is %s", w.name, newest.Version, a.DescribeOwner(&newest.Owner))
	}
	if !w.started || newest.Version <= w.version {
		w.started, w.version, w.last = true, newest.Version, newest
	}
	if w.beforeGap == nil && (newest.Version == w.version || newest.Follows(w.last) == nil) {
		a.reportLater(w, newest)
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	history, err := c.History(ctx, w.name)
	if err != nil {
		// A thief could make the history too long to read, so the newest version is reported without it for now.
		w.beforeGap = cmp.Or(w.beforeGap, new(*w))
		a.reportLater(w, newest)
		return err
	}
	a.reportIfAbsent(w, history)
	if before := w.beforeGap; before != nil { // The versions since then are all reported, so that the last event is the newest.
		w.version, w.last, w.digest, w.beforeGap = before.version, before.last, before.digest, nil
		a.reportIfAbsent(w, history)
	}
	a.reportLater(w, history...)
	return nil
}

// reportIfAbsent reports the last version as given up, unless the name's history has it.
func (a *App) reportIfAbsent(w *watched, history []*record.Record) {
	if w.version > 0 && !slices.ContainsFunc(history, w.isLast) {
		a.reportGivenUp(w, givenUp)
	}
}

// reportLater reports those of some versions, which are in order, that come after the last.
func (a *App) reportLater(w *watched, versions ...*record.Record) {
	for _, r := range versions {
		if r.Version > w.version {
			a.reportVersion(w, r)
			w.version = r.Version
		}
		w.last = r
	}
}

const givenUp = "given up in a rescue, or forged by retired keys"

// reportGivenUp reports that the last version is no longer to be counted on. The name is then reported from its first version again.
func (a *App) reportGivenUp(w *watched, event string) {
	s := watchEvent{Name: w.name, Event: event, Serves: w.serves}
	if w.last != nil {
		s.Record = shell.ViewRecord(w.last)
	}
	a.tell(s, s.headline(w.version), func() {})
	w.version, w.last, w.beforeGap = 0, nil, nil
}

// reportVersion reports r, by how it differs from the last version that has been read.
func (a *App) reportVersion(w *watched, r *record.Record) {
	var before record.Content
	previous := w.last
	if previous != nil {
		before, w.replaced = previous.Content, append(w.replaced, previous)
	}
	s := watchEvent{Name: r.Name, Event: describeChange(before.Owner, r), Record: shell.ViewRecord(r), Diff: shell.Diff(before.Data, r.Data)}
	if previous == nil && r.Version > 1 {
		s.Event = "changed"
	}
	s.Serves = w.serves
	a.tell(s, s.headline(r.Version), func() {
		if !r.Owner.Equal(before.Owner) {
			a.Field("owner", a.DescribeOwner(&r.Owner))
		}
		a.Field("data", s.Diff)
		a.Field("serves", strings.Join(s.Serves, ", "))
	})
}

// reportReadability reports when a name can no longer be read, and when it can again.
func (a *App) reportReadability(w *watched, err error) {
	if w.unreadable == (err != nil) {
		return
	}
	w.unreadable = err != nil
	s := watchEvent{Name: w.name, Event: "readable again", Serves: w.serves}
	if err != nil {
		s.Event, s.Error = "unreadable", err.Error()
	}
	a.reportEvent(s)
}

// reportEvent reports something that is no version of a name.
func (a *App) reportEvent(s watchEvent) {
	a.tell(s, s.Name+": "+s.Event, func() { a.Field("because", s.Error) })
}
