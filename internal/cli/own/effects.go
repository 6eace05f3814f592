package own

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// This file judges an edit by what visitors would be served before and after it, and not by the name's text.

// registerHarms gives an edit its --yes.
func (f *writeFlags) registerHarms(cmd *cobra.Command) {
	// --yes lets a script make an edit that also takes other records out of service, or leaves a host's key to somebody
	// else. It is off by default because the edit's text shows neither. Give it once you have read what they are.
	cmd.Flags().BoolVarP(&f.acceptsHarms, "yes", "y", false, "go on even if other records would stop being served")
}

// A quietArchive is a zone.Archive that shows no free name to a server. It looks each name up once, so that what is
// served before and after a write differs only by that write.
type quietArchive struct {
	*client.Client
	app   *App
	found *sync.Map // of *client.Result, by name
}

func (a *App) quietReader(c *client.Client) *zone.Reader {
	reader := zone.NewReader(quietArchive{c, a, new(sync.Map)})
	if a.others != nil {
		reader.Histories = a.others.histories
	}
	return reader
}

func (q quietArchive) Lookup(ctx context.Context, name string) (*client.Result, error) {
	if known, ok := q.found.Load(name); ok {
		return known.(*client.Result), nil
	}
	found, err := q.app.findQuietly(ctx, q.Client, name)
	if err == nil {
		q.found.Store(name, found)
	}
	return found, err
}

// A forecast is what an edit would do to visitors.
type forecast struct {
	zone.Effect
	warnings []string
}

// checkEffects refuses an edit whose new records would not be served, and asks before one that would do other harm.
func (w *writer) checkEffects(ch change, from *record.Record, data []byte) error {
	patience := w.Timeout
	if ch.dismisses {
		patience = min(patience, warningPatience)
	}
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	f, err := w.foresee(ctx, from, data)
	switch {
	case errors.As(err, new(*zonetext.UnownedError)) || errors.Is(err, record.ErrTooLarge):
		return exit.Errorf(exit.Usage, "nothing was written: %w", err)
	case err != nil && (ch.dismisses || w.flags.acceptsHarms): // An owner's edit must not depend on the manager's shard.
		w.Notef("warning: could not check what else this changes, since %s", shell.Printable(err.Error()))
		return nil
	case err != nil:
		return exit.Errorf(exit.Unavailable, "nothing was written, since what else this would change cannot be told: %w\n"+
			"See \"ark status\", and try again. To write it all the same, add --yes.", err)
	case len(f.Futile) > 0 && !ch.isRaw:
		return exit.Errorf(exit.Usage, "nothing was written: %s", shell.Printable(strings.Join(f.Futile, "\n")))
	}
	w.warnOfRecords(f.warnings)
	harms := shell.Printable(strings.Join(f.Harms, "\n"))
	switch {
	case len(f.Harms) == 0:
	case w.flags.acceptsHarms || ch.isRaw:
		w.warnOfRecords(f.Harms)
	case w.flags.unshown || !canAsk():
		return exit.Errorf(exit.Usage, "nothing was written, since this would change more than its text shows:\n%s\nIf you mean that, add --yes.", harms)
	default:
		shell.PrintField(w.Stderr, "and also", harms)
		return w.Confirm("That is more than its text shows.")
	}
	return nil
}

// foresee compares what is served before and after an edit. The records of a name that is there to manage another are
// judged as that other's.
func (w *writer) foresee(ctx context.Context, from *record.Record, data []byte) (f forecast, _ error) {
	reader := w.quietReader(w.client)
	next, err := reader.Draft(ctx, from, data, w.client.Verifier().Roster().Rules.RecordFormat())
	if err != nil {
		return f, err
	}
	appointment, err := reader.Appointed(ctx, w.client, from)
	if err != nil {
		return f, err
	} else if appointment != nil && !appointment.IsUnconfirmed {
		return foreseeFor(ctx, reader, appointment.Record, from, next)
	}
	if f, err = foreseeFor(ctx, reader, nil, from, next); err != nil || appointment == nil {
		return f, err
	}
	theirs, err := foreseeFor(ctx, reader, appointment.Record, from, next)
	f.Harms = slices.Concat(f.Harms, theirs.Futile, theirs.Harms)
	return f, err
}

// foreseeFor judges an edit by what a managed name serves, or by what the edited name does if that is nil.
func foreseeFor(ctx context.Context, reader *zone.Reader, managed, from, next *record.Record) (f forecast, err error) {
	var before, after *zone.Served
	if managed != nil {
		if before, err = reader.ServeWith(ctx, managed, &zone.Inclusion{Record: from, InForce: true}); err == nil {
			after, err = reader.ServeWith(ctx, managed, &zone.Inclusion{Record: next, InForce: true})
		}
	} else if before, err = reader.Serve(ctx, from); err == nil {
		after, err = reader.Serve(ctx, next)
	}
	if err != nil {
		return f, err
	}
	f.Effect = zone.Compare(before, after, managed != nil)
	if managed != nil {
		f.Futile = append(f.Futile, unreadableFor(managed.Name, from, next.Data)...)
	}
	// A name's own manager has the records that the name had, so to dismiss it takes the site down.
	manager, successor := before.Inclusion.Manager(), after.Inclusion.Manager()
	dropsOwn := managed == nil && manager != nil && successor != manager && zone.SeemsDedicated(manager, from)
	for _, gone := range f.Replaced {
		if dropsOwn {
			f.Harms = append(f.Harms, gone+", which is kept in "+manager.Name+", would no longer be served")
		} else {
			f.warnings = append(f.warnings, "the manager's record is then not served: "+gone)
		}
	}
	f.warnings = append(f.warnings, inertIn(after)...)
	return f, nil
}

var lineNumber = regexp.MustCompile(`^line \d+: `)

// unreadableFor explains the new lines of a manager's text that count only in the manager's own name, such as one for a
// whole host under that.
func unreadableFor(name string, manager *record.Record, data []byte) (lines []string) {
	faults := func(text []byte) []string {
		all := linesOf(zone.Check(name, text))
		for i, line := range all {
			all[i] = lineNumber.ReplaceAllString(line, "")
		}
		if include, found := zone.IncludeOf(manager.Name, text); found {
			all = append(all, fmt.Sprintf("%q does nothing in a name that is itself included", include))
		}
		return all
	}
	old := faults(manager.Data)
	for _, fault := range faults(data) {
		if !slices.Contains(old, fault) {
			lines = append(lines, fmt.Sprintf("%s has the records of %s, and %s", manager.Name, name, fault))
		}
	}
	return lines
}

// inertIn explains the lines of a name that have lapsed.
func inertIn(served *zone.Served) (lines []string) {
	if served.Inclusion != nil && !served.Inclusion.InForce {
		lines = append(lines, served.Inclusion.WhyInert())
	}
	for _, host := range served.Lapsed {
		lines = append(lines, zone.WhyLapsed(host))
	}
	return lines
}

func errUnread(err error) error {
	return exit.Errorf(exit.Unavailable, "nothing was written, since %w\nSee \"ark status\", and try again.", err)
}

// refuseUnserved refuses to add lines that a version has already, if one of those is not served. Nothing would change,
// and the command would seem to have put it into service.
func (a *App) refuseUnserved(ctx context.Context, from *record.Record, lines []string) error {
	had, _ := zone.Parse(from.Name, from.Data)
	lines = slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		rr, err := zone.ParseOne(from.Name, line)
		return err != nil || !had.Has(rr)
	})
	if len(lines) == 0 {
		return nil
	}
	return a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		served, err := a.quietReader(c).ServeManaged(ctx, c, from)
		if err != nil {
			return errUnread(err)
		}
		for _, line := range lines {
			if rr, err := zone.ParseOne(served.Name, line); err == nil && !served.Records.Has(rr) {
				return fmt.Errorf("%q is in %s already, and is not served: %s", line, from.Name, served.WhyUnserved(rr))
			}
		}
		return nil
	})
}

// refuseServedElsewhere refuses to remove a record that a version lacks, if the other half of a protected name has it.
// Nothing would change, and the command would seem to have taken it out of service.
func (a *App) refuseServedElsewhere(ctx context.Context, from *record.Record, pattern string) error {
	if _, err := compose.Remove(from.Name, from.Data, pattern); err == nil { // An earlier pattern has removed it.
		return nil
	}
	return a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		reader := a.quietReader(c)
		other, err := reader.Managed(ctx, c, from)
		site := other
		if other == nil && err == nil {
			var inclusion *zone.Inclusion
			inclusion, err = reader.Included(ctx, from)
			if manager := inclusion.Manager(); manager != nil && zone.SeemsDedicated(manager, from) {
				other, site = manager, from
			}
		}
		if err != nil {
			return errUnread(err)
		} else if other == nil {
			return nil
		} else if _, err := compose.Remove(site.Name, other.Data, pattern); err == nil {
			return fmt.Errorf("%q is in %s, so remove it there", pattern, other.Name)
		}
		return nil
	})
}

// checkClaimed refuses a claim's data if it has a pin that no visitor could use. With a manager that cannot be told from
// the data alone, nor if the name is to be one.
func checkClaimed(name string, data []byte) error {
	if _, includes := zone.IncludeOf(name, data); includes || zone.MayManage(name, data) || !bytes.Contains(bytes.ToLower(data), []byte("_tcp")) {
		return nil
	}
	if futile := zone.Compare(zone.Serve(name, nil, nil), zone.Serve(name, data, nil), false).Futile; len(futile) > 0 {
		return exit.Errorf(exit.Usage, "nothing was written: %s", shell.Printable(strings.Join(futile, "\n")))
	}
	return nil
}
