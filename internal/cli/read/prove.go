package read

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

func (a *App) ProveCommand() *cobra.Command {
	var date, out string
	cmd := &cobra.Command{
		Use:   "prove NAME --at DATE",
		Short: "Save a proof of who owned a name on a date",
		Long: `Save a proof of what a name was at some past time, which "ark verify" checks with only the genesis file.
The time is that of the operators' agreed clock when a version reached the ledger, which is a second or two after it
was saved. The proof has up to two pages of the ledger, so it holds other people's public records too.
This shows the name's hash to a server.`,
		Example: "  ark prove example --at 2027-01-10\n  ark prove example --at '2027-01-10 14:30' --out owner.proof",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.NameToRead(args[0])
			if err != nil {
				return err
			}
			at, err := parseDate(date)
			if err != nil {
				return err
			}
			if out == "" {
				out = strings.TrimSuffix(name, record.Suffix) + at.Format("-2006-01-02T150405Z.proof")
			}
			if err := (certfile.Kind{Dated: true}).Check(out); err != nil {
				return err
			}
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				proof, err := c.ProveAt(ctx, name, at)
				if err != nil {
					return err
				}
				if err := certfile.Write(c.Verifier(), out, cert.File{Dated: []*cert.Dated{proof}}); err != nil {
					return err
				}
				view := viewDated(c.Verifier(), proof)
				view.File = out
				a.Report(view, func() { a.printDated("Proven", view) })
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&date, "at", "", "a `date` such as 2027-01-10, which means its start in UTC; a time and a zone may follow")
	cmd.Flags().StringVarP(&out, "out", "o", "", "write the proof to this `file` (default: named after the name and the time)")
	cmd.MarkFlagRequired("at")
	return cmd
}

func parseDate(text string) (time.Time, error) {
	spelt := strings.Replace(strings.Join(strings.Fields(text), " "), " ", "T", 1)
	for _, layout := range []string{"2006-01-02", "2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if at, err := time.Parse(layout, spelt); err == nil {
			return at.UTC(), nil
		}
	}
	return time.Time{}, exit.Errorf(exit.Usage, "--at %q is not like 2027-01-10, '2027-01-10 14:30' or 2027-01-10T14:30:00+01:00", text)
}

type datedView struct {
	Name   string            `json:"name"`
	At     time.Time         `json:"at"`
	Record *shell.RecordView `json:"record"` // null if the name had never been claimed
	File   string            `json:"file,omitempty"`
}

// viewDated takes a proof that has been verified.
func viewDated(v *cert.Verifier, d *cert.Dated) datedView {
	view := datedView{Name: d.Name, At: time.UnixMilli(int64(d.At)).UTC()}
	if held, _ := v.Dated(d); held != nil {
		view.Record = shell.ViewRecord(held)
	}
	return view
}

func (a *App) printDated(verdict string, view datedView) {
	when := fmt.Sprintf("%s: on %s UTC, %s", verdict, view.At.Format("2006-01-02 at 15:04:05.999"), view.Name)
	if view.Record == nil {
		a.Printf("%s had never been claimed.", when)
	} else {
		a.Printf("%s was at version %d.", when, view.Record.Version)
		a.PrintRecord(view.Record)
	}
	a.Field("proof", view.File)
}
