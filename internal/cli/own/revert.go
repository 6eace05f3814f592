package own

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

func (a *App) RevertCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "revert NAME [VERSION]",
		Short: "Bring back a name's earlier DNS records and text",
		Long: `Write a new version of a name, with the data of an earlier one: see "ark history". Without VERSION it undoes
the last change to the data. A second such revert would undo the first, so if the history has what may be an earlier one, this
asks, or without a terminal needs VERSION or --from. The owner always stays as it is now.` + baseHelp + rerunHelp,
		Example: "  ark revert example\n  ark revert example 3",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			var version uint64
			if len(args) == 2 {
				if version, err = strconv.ParseUint(args[1], 10, 64); err != nil || version == 0 {
					return exit.Errorf(exit.Usage, "%q is not a version. See \"ark history %s\".", args[1], name)
				}
			}
			return a.revert(cmd.Context(), &f, name, version)
		},
	}
	f.register(cmd)
	f.base.register(cmd)
	f.registerHarms(cmd)
	f.base.registerForce(cmd)
	return cmd
}

// revert brings back the data of a version. If version is 0, it undoes the last change of the data.
func (a *App) revert(ctx context.Context, f *writeFlags, name string, version uint64) error {
	keys, err := a.signers(f)
	if err != nil {
		return err
	}
	ch := change{Verb: set, Name: name, checksServers: true, replaces: true}
	if version == 0 {
		ch.resembles = endsInUndo
	}
	return a.writing(ctx, name, f, func(w *writer) error {
		var earlier *record.Record
		ch.check = func(from *record.Record) error { return w.refuseLapsed(earlier, from) }
		ch.revise = func(from *record.Record) ([]byte, error) {
			ctx, cancel := w.limit(w.ctx)
			defer cancel()
			history, err := w.client.History(ctx, name)
			if err != nil {
				return nil, exit.Errorf(exit.Unavailable, "nothing was written, since the history of %s cannot be read: %w\nSee \"ark status\".", name, err)
			}
			if earlier, err = revertTarget(history, from, version); err != nil {
				return nil, err
			}
			a.Notef("bringing back the data of version %d", earlier.Version)
			if !earlier.Owner.Equal(from.Owner) {
				a.Notef("warning: version %d had another owner. Only its data comes back: the owner stays as it is now.", earlier.Version)
			}
			return earlier.Data, nil
		}
		return w.carryOut(ch, keys)
	})
}

// revertTarget picks from a name's history, oldest first, the version whose data is to follow current.
func revertTarget(history []*record.Record, current *record.Record, version uint64) (*record.Record, error) {
	history = slices.DeleteFunc(history, func(r *record.Record) bool { return r.Version > current.Version })
	if version != 0 {
		at := slices.IndexFunc(history, func(r *record.Record) bool { return r.Version == version })
		switch {
		case at < 0:
			return nil, exit.Errorf(exit.Usage, "%s has no version %d: it is at version %d", current.Name, version, current.Version)
		case history[at].Released():
			return nil, exit.Errorf(exit.Usage, "version %d released %s, so it has no data to bring back. See \"ark history %[2]s\".", version, current.Name)
		}
		return history[at], nil
	}
	if earlier := beforeLastChange(history); earlier != nil {
		return earlier, nil
	}
	return nil, exit.Errorf(exit.Usage, "the data of %s has not changed since it was claimed, so there is nothing to undo. See \"ark history %[1]s\".", current.Name)
}

// beforeLastChange returns the newest version of a history whose data differs from the last version's, or nil. It does
// not look past a release, since earlier data may be a stranger's. Only a version's number brings that back.
func beforeLastChange(history []*record.Record) *record.Record {
	for _, r := range slices.Backward(history) {
		if r.Released() {
			break
		}
		if !bytes.Equal(r.Data, history[len(history)-1].Data) {
			return r
		}
	}
	return nil
}

// endsInUndo reports whether the last version of a history is what a revert with no version would have made of the one before.
func endsInUndo(history []*record.Record) bool {
	last := len(history) - 1
	earlier := beforeLastChange(history[:last])
	return earlier != nil && bytes.Equal(earlier.Data, history[last].Data)
}

// refuseLapsed refuses to bring back a name server whose own name has been released and claimed again since the earlier
// version. It would count as a new line, and be pinned to the new holder.
func (w *writer) refuseLapsed(earlier, current *record.Record) error {
	ctx, cancel := w.limit(w.ctx)
	defer cancel()
	kept := zonetext.References(current.Name, current.Data)
	for _, tie := range zonetext.Ties(earlier, nil) {
		if slices.Contains(kept, zonetext.Reference{Target: tie.Target, Text: tie.Host}) {
			continue
		}
		switch now, err := w.lookUpQuietly(ctx, w.client, tie.Target); {
		case err != nil:
			return exit.Errorf(exit.Unavailable, "nothing was written, since %s cannot be read: %w\nSee \"ark status\".", tie.Target, err)
		case now.Held() && now.HeldUnder() != tie.Tenure:
			return exit.Errorf(exit.Usage, "nothing was written: version %d has the name server %s, and %s has been released since.\n"+
				"If you trust its present owner, write the records with \"ark set\".", earlier.Version, tie.Host, tie.Target)
		}
	}
	return nil
}
