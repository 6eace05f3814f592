package bulk

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/files"
)

//go:embed reserved.txt
var defaultReserved string

const enrolHelp = `

FILE is a list of names, or CSV with the columns "name" and "data", or - for standard input. If any row
is faulty, all of those are listed and nothing is written. This needs no network, only the genesis file
from "ark genesis create". Give the file that it writes to "ark genesis import".`

func (a *App) enrolCommand() *cobra.Command {
	return a.enrolling(new(false), &cobra.Command{
		Use: "enrol FILE --out CLAIMS", Short: "Sign claims of the names in a file for the import at genesis, offline",
		Long: "Sign a claim of each name in a file, for a registry that has not started yet." + enrolHelp, Args: cobra.ExactArgs(1),
	})
}

// ReserveCommand returns "ark genesis reserve".
func ReserveCommand(h *home.Home) *cobra.Command {
	cmd := &cobra.Command{
		Use: "reserve [FILE] --out CLAIMS", Short: "Give reserved names to a trustee, offline",
		Long: "Sign a trustee's claims of the names that nobody else should get: those in FILE, and the default list." + enrolHelp +
			"\n\nThe default list:\n\n" + defaultReserved,
		Example: "  ark genesis reserve ours.txt --key a.key --key b.key --owner a.pub,b.pub,c.pub --threshold 2 --out reserved.claims",
		Args:    cobra.MaximumNArgs(1),
	}
	return (&App{Home: h}).enrolling(cmd.Flags().Bool("defaults", true, "reserve the default list too"), cmd)
}

func (a *App) enrolling(withDefaults *bool, cmd *cobra.Command) *cobra.Command {
	var out string
	batch, l := own.NewEnrolment(a.Home, cmd), layout{read: []column{dataColumn}}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		s := &sheet{columns: []column{nameColumn}}
		if len(args) > 0 {
			s, err = a.read(args[0], l)
		} else if !*withDefaults {
			err = exit.Errorf(exit.Usage, "there is nothing to reserve: give a file of names")
		}
		if err != nil {
			return err
		}
		sheets := []*sheet{s}
		if *withDefaults {
			defaults, _ := parseSheet(defaultReserved, l)
			sheets = append(sheets, defaults)
		}
		return a.enrol(cmd.Context(), batch, sheets, out)
	}
	l.register(cmd)
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the claims to")
	return shell.Required(cmd, "out")
}

// enrol signs the rows of some sheets. A name that is in several has the data of the first.
func (a *App) enrol(ctx context.Context, batch *own.Batch, sheets []*sheet, out string) error {
	if _, err := os.Lstat(out); err == nil {
		return shell.ExplainExists(fmt.Errorf("%s: %w", out, os.ErrExist))
	}
	id, err := own.New(a.Home).EnrolmentID()
	if err != nil {
		return err
	}
	if err := batch.Open(false); err != nil {
		return err
	}
	var rows []*row
	listed := map[string]bool{}
	for _, s := range sheets {
		a.prepareChanges(s, batch)
		if err := a.refuseFaults(s, nothingWritten); err != nil {
			return err
		}
		for _, r := range s.rows {
			if !listed[r.name] {
				rows, listed[r.name] = append(rows, r), true
			}
		}
	}
	a.warnOf(rows, len(rows))
	lines, errs := make([]string, len(rows)), make([]error, len(rows))
	parallel.For(len(rows), true, func(i int) {
		if errs[i] = ctx.Err(); errs[i] == nil {
			lines[i], errs[i] = rows[i].change.Enrol(id)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	if err := files.Create(out, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
		return shell.ExplainExists(err)
	}
	a.Report(map[string]any{"names": len(rows), "file": out}, func() { a.Printf("Signed the claims of %s, in %s.", shell.Counted(len(rows), "name"), out) })
	return nil
}
