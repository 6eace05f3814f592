package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/record"
)

func (a *app) revertCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "revert NAME [VERSION]",
		Short: "Bring back a name's earlier DNS records and text",
		Long: `Write a new version of a name, with the data of an earlier one: see "ark history". Without VERSION it undoes
the last change to the data, so a second revert undoes the first. The owner always stays as it is now.` + revisionHelp,
		Example: "  ark revert example\n  ark revert example 3",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.ownedName(args[0])
			if err != nil {
				return err
			}
			var version uint64
			if len(args) == 2 {
				if version, err = strconv.ParseUint(args[1], 10, 64); err != nil || version == 0 {
					return fail(exitUsage, "%q is not a version. See \"ark history %s\".", args[1], name)
				}
			}
			return a.revert(cmd.Context(), &f, name, version)
		},
	}
	f.register(cmd)
	f.base.register(cmd)
	return cmd
}

// revert brings back the data of a version or, if that is 0, the data from before its last change.
func (a *app) revert(ctx context.Context, f *writeFlags, name string, version uint64) error {
	keys, err := a.signers(f)
	if err != nil {
		return err
	}
	ch := change{Verb: set, Name: name, Revision: []string{"revert", fmt.Sprint(version)}}
	return a.writing(ctx, name, ch.intent(), f, func(w *writer) error {
		ch.revise = func(from *record.Record) ([]byte, error) {
			history, err := w.client.History(w.ctx, name)
			if err != nil {
				return nil, fail(exitUnavailable, "nothing was written, since the history of %s cannot be read: %w\nSee \"ark status\".", name, err)
			}
			earlier, err := revertTarget(history, from, version)
			if err != nil {
				return nil, err
			}
			a.notef("bringing back the data of version %d", earlier.Version)
			if !earlier.Owner.Equal(from.Owner) {
				a.notef("warning: version %d had another owner. Only its data comes back: the owner stays as it is now.", earlier.Version)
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
			return nil, fail(exitUsage, "%s has no version %d: it is at version %d", current.Name, version, current.Version)
		case history[at].Owner.IsNobody():
			return nil, fail(exitUsage, "version %d released %s, so it has no data to bring back. See \"ark history %[2]s\".", version, current.Name)
		}
		return history[at], nil
	}
	for _, r := range slices.Backward(history) {
		if r.Owner.IsNobody() {
			break // What came before a release may be a stranger's, and is brought back only by its number.
		}
		if !bytes.Equal(r.Data, current.Data) {
			return r, nil
		}
	}
	return nil, fail(exitUsage, "the data of %s has not changed since it was claimed, so there is nothing to undo. See \"ark history %[1]s\".", current.Name)
}
