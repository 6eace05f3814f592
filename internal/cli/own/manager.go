package own

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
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
			return a.write(cmd.Context(), &f, a.appointment(cmd.Context(), name, other))
		},
	}
	f.register(cmd)
	f.base.register(cmd)
	return cmd
}

// appointment returns the change that makes another name's owner the manager.
func (a *App) appointment(ctx context.Context, name, other string) change {
	revise := func(from *record.Record) ([]byte, error) { return a.appoint(ctx, from, other) }
	// The $INCLUDE line has the other name's newest version, which may have changed since an earlier run. So a retry
	// must recognise its own result with any version there.
	recognises := func(from *record.Record, data []byte) bool {
		include, _ := zone.IncludeOf(name, data)
		return include.Name == other && bytes.Equal(data, zone.WithInclude(from.Data, include))
	}
	return change{Verb: set, Name: name, redoable: true, revise: revise, recognises: recognises}
}

// appoint returns a version's data with a line that includes another name from its newest version on.
func (a *App) appoint(ctx context.Context, from *record.Record, other string) (data []byte, _ error) {
	err := a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		found, err := a.findQuietly(ctx, c, other)
		if err != nil {
			return exit.Errorf(exit.Unavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\", and try again.", other, err)
		} else if found.Record.Free() {
			return exit.Errorf(exit.NoOwner, "nothing was written, since %s has no owner. The manager claims it first.", other)
		}
		included := found.Record
		data = zone.WithInclude(from.Data, zone.Include{Name: other, Since: included.Version})
		if err := a.checkData(from.Name, from.Data, data); err != nil {
			return err
		}
		shell.PrintField(a.Stderr, "manager", a.DescribeOwner(&included.Owner))
		a.warnOfLeftOut(from.Name, nil, data, included.Data)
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
			return a.write(cmd.Context(), &f, change{Verb: set, Name: name, redoable: true, revise: revise})
		},
	}
	f.register(cmd)
	f.base.register(cmd)
	return cmd
}

// dismissOnTransfer makes a transfer copy the manager's records into the name's own data, and drop the $INCLUDE line.
// The seller has chosen that manager, and could otherwise go on deciding what the buyer's name resolves to. The manager
// stays if one of the owner's keys does.
func (w *writer) dismissOnTransfer(ch *change) {
	isKept := func(key record.PublicKey) bool { return slices.Contains(ch.Owner.Keys, key) }
	ch.revise = func(from *record.Record) ([]byte, error) {
		include, hasManager := zone.IncludeOf(from.Name, from.Data)
		if slices.ContainsFunc(from.Owner.Keys, isKept) {
			return from.Data, nil
		} else if !hasManager {
			return zone.WithoutInclude(from.Data), nil // Drop even a line that is not in force, since it could come into force later.
		}
		w.Notef("the transfer dismisses the manager, and copies the records of %s", include.Name)
		data, err := w.absorb(from)
		if exit.Of(err) == exit.Refused {
			err = exit.Errorf(exit.Refused, "nothing was written, since the records of %s do not fit into %s. Run \"ark dismiss %[2]s\" first.", include.Name, from.Name)
		}
		return data, err
	}
	ch.recognises = func(from *record.Record, data []byte) bool {
		_, hasManager := zone.IncludeOf(from.Name, data)
		return bytes.Equal(data, from.Data) || !hasManager && !bytes.Equal(zone.WithoutInclude(from.Data), from.Data)
	}
}

// warningPatience bounds a lookup that can only lead to a warning.
const warningPatience = 5 * time.Second

// checkInclude fails if data has a new $INCLUDE line that is not in force. Such a line may name a version which does
// not exist yet, and whoever came to write that would be the manager. A line that is also in before never stops a
// write.
func (a *App) checkInclude(ctx context.Context, name string, before, data []byte) error {
	include, ok := zone.IncludeOf(name, data)
	if !ok {
		return nil
	}
	old, _ := zone.IncludeOf(name, before)
	mayGoOn, patience := old == include, a.Timeout
	if mayGoOn {
		patience = min(patience, warningPatience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	inclusion := zone.Inclusion{Include: include}
	err := a.Connected(ctx, func(ctx context.Context, c *client.Client) (err error) {
		histories := zone.NewHistories(c)
		if a.others != nil {
			histories = a.others.histories
		}
		if inclusion.Record, err = a.lookUpQuietly(ctx, c, include.Name); err == nil {
			inclusion.InForce, err = histories.InForce(ctx, include, inclusion.Record)
		}
		return err
	})
	switch {
	case err != nil && mayGoOn:
		a.Notef("warning: could not check who owns %s, which %s includes", include.Name, name)
	case err != nil:
		return exit.Errorf(exit.Unavailable, "nothing was written, since the included name %s cannot be read: %w\nSee \"ark status\", and try again.", include.Name, err)
	case inclusion.InForce:
		a.warnOfLeftOut(name, before, data, inclusion.Data())
	case old == include:
		a.Notef("warning: %s", inclusion.WhyInert())
	default:
		return exit.Errorf(exit.Usage, "nothing was written: %s.\nLeave the line out, and use \"ark appoint\".", inclusion.WhyInert())
	}
	return nil
}

// warnOfLeftOut names the included records that data keeps from being served, and the data before did not.
func (a *App) warnOfLeftOut(name string, before, data, included []byte) {
	var known []string
	if before != nil {
		_, err := zone.Merge(name, before, included)
		known = linesOf(err)
	}
	_, err := zone.Merge(name, data, included)
	for _, line := range linesOf(err) {
		if !slices.Contains(known, line) {
			a.warnOfRecords([]string{"not served: " + line})
		}
	}
}

func linesOf(err error) []string {
	if err == nil {
		return nil
	}
	return strings.Split(err.Error(), "\n")
}
