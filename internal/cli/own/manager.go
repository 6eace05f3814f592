package own

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

func (a *App) AppointCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "appoint NAME OTHER",
		Short: "Let another name's owner manage your records, with no power to take the name",
		Long: `Serve the records of the name OTHER as if they stood in NAME, by an $INCLUDE line. OTHER's owner is then
the manager, in place of any earlier one. Your own records win over the manager's, and only your key can
change NAME itself. The line lapses if OTHER is ever released. "ark dismiss" removes it.` + redoHelp,
		Example: "  ark appoint example hosting-plan",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			other, err := a.OwnedName(args[1])
			if err != nil {
				return err
			} else if other == name {
				return exit.Errorf(exit.Usage, "a name cannot include itself. The manager claims another name, with a key of its own.")
			}
			ch := a.appointment(cmd.Context(), name, other, func(from *record.Record) []byte { return from.Data })
			ch.dismisses = true
			return a.write(cmd.Context(), &f, ch)
		},
	}
	f.register(cmd)
	f.registerHarms(cmd)
	f.base.register(cmd)
	return cmd
}

// appointment returns the change that makes another name's owner the manager. rest gives the name's other text.
func (a *App) appointment(ctx context.Context, name, other string, rest func(from *record.Record) []byte) change {
	revise := func(from *record.Record) ([]byte, error) { return a.appoint(ctx, from, rest(from), other) }
	// The $INCLUDE line has the other name's newest version, which may have changed since an earlier run. So a retry
	// must recognise its own result with any version there.
	recognises := func(from *record.Record, data []byte) bool {
		include, _ := zone.IncludeOf(name, data)
		return include.Name == other && bytes.Equal(data, zone.WithInclude(rest(from), include))
	}
	return change{Verb: set, Name: name, redoable: true, revise: revise, recognises: recognises}
}

// appoint returns the data for the version after from: some text, and a line that includes another name from its newest version on.
func (a *App) appoint(ctx context.Context, from *record.Record, rest []byte, other string) (data []byte, _ error) {
	err := a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		found, err := a.findQuietly(ctx, c, other)
		if err != nil {
			return exit.Errorf(exit.Unavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", other, err)
		} else if found.Record.Free() {
			return exit.Errorf(exit.NoOwner, "nothing was written, since %s has no owner. The manager claims it first.", other)
		}
		included := found.Record
		data = zone.WithInclude(rest, zone.Include{Name: other, Since: included.Version})
		if err := a.checkData(from.Name, from.Data, data); err != nil {
			return err
		}
		shell.PrintField(a.Stderr, "manager", a.DescribeOwner(&included.Owner))
		a.warnOfLeftOut(from.Name, data, included.Data)
		return nil
	})
	return data, err
}

// findQuietly looks a name up without revealing it to any server if it is free, since a server could then claim it
// first. For a free name, the result has no record and no proof.
func (a *App) findQuietly(ctx context.Context, c *client.Client, name string) (*client.Result, error) {
	return (&owner.Writer{Registry: c, Claimed: a.unlessKnown(c, c.WasClaimed)}).Lookup(ctx, name)
}

// lookUpQuietly is findQuietly for a caller that needs only the record.
func (a *App) lookUpQuietly(ctx context.Context, c *client.Client, name string) (*record.Record, error) {
	found, err := a.findQuietly(ctx, c, name)
	if err != nil {
		return nil, err
	}
	return found.Record, nil
}

func (a *App) DismissCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "dismiss NAME",
		Short: "Stop serving a manager's records",
		Long: `Remove a name's $INCLUDE line, and leave the rest of its data as it is. The manager cannot delay that.
Gateways stop serving the manager's records at once, and resolvers forget them within an hour.` + redoHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			// Dismissing a manager must always work, even if the other lines have flaws, or the included name cannot be
			// read.
			revise := func(from *record.Record) ([]byte, error) {
				data := zone.WithoutInclude(from.Data)
				a.warnOfRecords(linesOf(zone.Check(name, data)))
				return data, nil
			}
			return a.write(cmd.Context(), &f, change{Verb: set, Name: name, redoable: true, dismisses: true, revise: revise})
		},
	}
	f.register(cmd)
	f.registerHarms(cmd)
	f.base.register(cmd)
	return cmd
}

// dismissOnTransfer makes a transfer copy the manager's records into the name's own data, and drop the $INCLUDE line, if
// the manager would keep the name in the power of those who give it up.
func (w *writer) dismissOnTransfer(ch *change) {
	to, isSale := ch.Owner, ch.requested || ch.unproven
	ch.revise = func(from *record.Record) ([]byte, error) {
		include, hasManager := zone.IncludeOf(from.Name, from.Data)
		gone := keysBesides(from.Owner.Keys, to.Keys)
		switch isSold := isSale && len(gone) == len(from.Owner.Keys); {
		case isSold && !hasManager:
			return zone.WithoutInclude(from.Data), nil // Drop even a line that is not in force, since it could come into force later.
		case isSold: // The seller has chosen that manager.
		case !hasManager || len(gone) == 0:
			return from.Data, nil
		default:
			if mustGo, err := w.losesManager(from, gone); !mustGo {
				return from.Data, err
			}
		}
		w.Notef("the transfer dismisses the manager, and copies the records of %s", include.Name)
		data, err := w.absorb(from)
		if exit.Of(err) == exit.Refused {
			err = exit.Errorf(exit.Refused, "nothing was written, since the records of %s do not fit into %s. Run \"ark dismiss %[2]s\" first.", include.Name, from.Name)
		} else if err == nil && (w.flags.yes || w.flags.propose != "") && !w.flags.unshown { // Otherwise the question shows them.
			shell.PrintField(w.Stderr, "changes", shell.Diff(from.Data, data))
		}
		return data, err
	}
	ch.recognises = func(from *record.Record, data []byte) bool {
		_, hasManager := zone.IncludeOf(from.Name, data)
		return bytes.Equal(data, from.Data) || !hasManager && !bytes.Equal(zone.WithoutInclude(from.Data), from.Data)
	}
}

// losesManager reports whether a change of keys must dismiss the manager, since that belongs to a key which is gone. A
// key that leaves an owner of several may be lost or stolen. One that owns a name alone signs the transfer itself, and
// may be meant to go on managing the name.
func (w *writer) losesManager(from *record.Record, gone []record.PublicKey) (bool, error) {
	isAlone, patience := len(from.Owner.Keys) == 1, w.Timeout
	if isAlone {
		patience = min(patience, warningPatience)
	}
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	inclusion, err := w.quietReader(w.client).Included(ctx, from)
	isTheirs := false
	if manager := inclusion.Manager(); manager != nil && isAlone {
		isTheirs = hasAny(manager, gone)
	} else if err == nil {
		isTheirs, err = wasHeldByAny(ctx, w.client, from.Name, inclusion, gone)
	}
	switch {
	case isAlone && isTheirs:
		w.Notef("warning: the old key can still change the records of %s, through its manager %s. Transfer that name too.", from.Name, inclusion.Name)
	case !isAlone && err != nil:
		return false, exit.Errorf(exit.Unavailable, "nothing was written, since a key that is to go may hold the manager: %v\n"+
			"Try again, or run \"ark dismiss %s\" first.", err, from.Name)
	case isTheirs:
		w.Notef("warning: a key that is to go has held %s. If it was stolen, check the records. \"ark protect\" makes a new manager.", inclusion.Name)
	}
	return isTheirs && !isAlone, nil
}

// wasHeldByAny reports whether one of some keys has held a manager at any time since it was appointed. Who holds it now
// shows nothing, since a thief can write its records and then give it to any key. A registrar's plan does not count, as
// an owner keeps that on purpose.
func wasHeldByAny(ctx context.Context, c *client.Client, name string, inclusion *zone.Inclusion, gone []record.PublicKey) (bool, error) {
	manager := inclusion.Manager()
	if manager == nil || len(gone) == 0 || handover.IsPlanOf(manager.Name, name) {
		return false, nil
	} else if hasAny(manager, gone) || manager.Version == inclusion.Since {
		return hasAny(manager, gone), nil
	}
	appointed, err := c.Certificate(ctx, manager.Name, inclusion.Since)
	if err != nil {
		return false, errUnread(fmt.Errorf("the history of %s cannot be read: %w", manager.Name, err))
	}
	hasGone := func(r *record.Record) bool { return hasAny(r, gone) }
	return hasGone(appointed.Record) || slices.ContainsFunc(appointed.Later, hasGone), nil
}

func hasAny(r *record.Record, keys []record.PublicKey) bool {
	return len(keysBesides(r.Owner.Keys, keys)) < len(r.Owner.Keys)
}

func keysBesides(keys, others []record.PublicKey) []record.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key record.PublicKey) bool { return slices.Contains(others, key) })
}

// warnOfManaged says what the transfer or release of a manager does to the name that it is there for.
func (w *writer) warnOfManaged(ch change, from *record.Record) {
	ctx, cancel := context.WithTimeout(w.ctx, min(w.Timeout, warningPatience))
	defer cancel()
	switch managed, _ := w.quietReader(w.client).Appointed(ctx, w.client, from); { // A name that cannot be read just gets no warning.
	case managed == nil:
	case ch.Verb == release:
		w.Notef("warning: %s holds the records of %s, which will stop being served", from.Name, managed.Name)
	default:
		w.Notef("warning: %s holds the records of %s, so its new owner will decide what that name serves", from.Name, managed.Name)
	}
}

// warningPatience bounds a lookup that can only lead to a warning.
const warningPatience = 5 * time.Second

// checkInclude fails if data has a new $INCLUDE line that is not in force. Such a line may name a version which does
// not exist yet, and whoever came to write that would be the manager.
func (a *App) checkInclude(ctx context.Context, name string, before, data []byte) error {
	include, ok := zone.IncludeOf(name, data)
	if old, _ := zone.IncludeOf(name, before); !ok || old == include {
		return nil
	}
	return a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		switch inclusion, err := a.quietReader(c).Follow(ctx, name, data); {
		case err != nil:
			return errUnread(err)
		case !inclusion.InForce:
			return exit.Errorf(exit.Usage, "nothing was written: %s.\nLeave the line out, and use \"ark appoint\".", inclusion.WhyInert())
		default:
			a.warnOfLeftOut(name, data, inclusion.Data())
			return nil
		}
	})
}

// warnOfLeftOut names the included records that data keeps from being served.
func (a *App) warnOfLeftOut(name string, data, included []byte) {
	for _, line := range linesOf(zone.Serve(name, data, included).LeftOut) {
		a.warnOfRecords([]string{"not served: " + line})
	}
}

func linesOf(err error) []string {
	if err == nil {
		return nil
	}
	return strings.Split(err.Error(), "\n")
}
