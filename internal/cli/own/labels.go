package own

import (
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

const maxLabel = 100 // in bytes

func (a *App) LabelCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "label [KEY LABEL]",
		Short: "Give a key a name of your own, which is shown beside it",
		Long: `Give a public key, or the key in a file, a name that is shown beside it in lookups, watches and drafts.
Labels stay in --home. An empty label removes the key's. With no arguments, this lists them.`,
		Example: "  ark label office.pub office\n  ark label ark1... 'Bob, the buyer'",
		Args:    cobra.MaximumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 1 {
				return exit.Errorf(exit.Usage, "give both a key and its label, as in: ark label office.pub office")
			} else if len(args) == 2 {
				key, err := keyfile.Public(args[0])
				if err != nil {
					return exit.Errorf(exit.Usage, "%w", err)
				}
				if err := a.label(key, args[1]); err != nil {
					return err
				}
			}
			labels, err := a.Labels()
			if err != nil {
				return err
			}
			a.Report(map[string]any{"labels": labels}, func() {
				for _, key := range slices.Sorted(maps.Keys(labels)) {
					a.Printf("%s %s", key, shell.OneLine(labels[key]))
				}
			})
			return nil
		},
	}
}

// label names a key. No two keys share a label, or a draft could swap one for the other unnoticed.
func (a *App) label(key record.PublicKey, label string) error {
	if label = strings.Join(strings.Fields(label), " "); len(label) > maxLabel {
		return exit.Errorf(exit.Usage, "a label has at most %d bytes, and this has %d", maxLabel, len(label))
	}
	defer lockFolder(a.Dir)()
	labels, err := a.Labels()
	if err != nil {
		return err
	}
	delete(labels, key.Checksummed())
	for other, taken := range labels {
		if strings.EqualFold(taken, label) {
			return exit.Errorf(exit.Usage, "%q is the label of another key. Choose another, or first run: ark label %s ''", taken, other)
		}
	}
	if label != "" {
		labels[key.Checksummed()] = label
	}
	return a.WriteLabels(labels)
}

// printOwners shows the owners before and after a handover. If either has several keys, it marks those that go and come.
func (a *App) printOwners(out io.Writer, heading string, before, after *record.Owner) {
	labels, hasSeveral := a.LabelsToShow(), len(before.Keys) > 1 || len(after.Keys) > 1
	describe := func(o, other *record.Owner, mark string) string {
		return shell.DescribeOwnerBy(o, func(key record.PublicKey) string {
			if hasSeveral && !slices.Contains(other.Keys, key) {
				return labels.Describe(key) + mark
			}
			return labels.Describe(key)
		})
	}
	shell.PrintField(out, heading, describe(before, after, "  REMOVED"))
	shell.PrintField(out, "new owner", describe(after, before, "  ADDED"))
	switch {
	case len(after.Keys) < 2:
	case after.Threshold == 1:
		shell.PrintField(out, "warning", "whoever has any one of these keys can take the name alone")
	case after.Threshold == len(after.Keys):
		shell.PrintField(out, "warning", "every key is needed, so the loss of any one loses the name")
	}
}
