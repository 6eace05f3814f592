// Package bulk has the commands that claim, change, transfer and look up all the names in a file. Package own judges each row as it
// judges a single command, and package owner writes it. This package reads the file, paces the rows, and keeps and reports their results.
package bulk

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// An App is one run of a command for many names.
type App struct {
	*home.Home
	job  own.Job
	verb owner.Verb // of a command that writes
	// drainedAt is when a slow link may be rid of the last lookups' spare answers, which other replies must wait behind.
	drainedAt time.Time
}

// A row is one row of the file, and what has become of it.
type row struct {
	number int // as a spreadsheet shows it
	cells  []string
	notes  strings.Builder // what a single command would have said beside its result

	name    string         // canonical
	place   uint64         // the start of the name's hash
	sameAs  *row           // an earlier row that asks the same, and has the result
	change  *own.Row       // nil for a lookup
	current *record.Record // once the name has been looked up
	seen    home.Sighting  // before that lookup
	inDoubt bool           // the name has had a signed record with no outcome

	isEarlier  bool   // an earlier run has given the row its result
	lostTo     uint64 // the winner's version, if that run has lost
	isReopened bool   // the stored result is not the last word: see readEarlier

	result  string // empty if the kind of err says it
	version uint64
	found   *shell.RecordView
	err     error
}

func (r *row) warnings() string {
	return strings.ReplaceAll("\n"+r.notes.String(), "\nark: ", "\n")[1:]
}

func (a *App) homeOf(r *row) *home.Home { return a.NotingTo(&r.notes) }

func (s *sheet) distinct() []*row {
	return slices.DeleteFunc(slices.Clone(s.rows), func(r *row) bool { return r.sameAs != nil })
}

func (a *App) read(path string, l layout) (*sheet, error) {
	a.Form = namefiles.Packed
	headroom.Tune()
	s, err := readSheet(path, l)
	if err == nil && s.note != "" {
		a.say("%s", s.note)
	}
	return s, err
}

// prepare calls understand for each row that is well formed, and then finds the rows that share a name.
func (a *App) prepare(s *sheet, understand func(*row, *home.Home) error) {
	parallel.For(len(s.rows), true, func(i int) {
		if r := s.rows[i]; r.err == nil {
			r.err = understand(r, a.homeOf(r))
		}
	})
	first := make(map[string]*row, len(s.rows))
	for _, r := range s.rows {
		switch earlier := first[r.name]; {
		case earlier == nil:
			first[r.name] = r
		case r.err != nil:
		case r.change == nil || r.change.Fingerprint() == earlier.change.Fingerprint():
			r.sameAs = earlier
		default:
			r.err = exit.Errorf(exit.Usage, "row %d asks something else of the same name. Give a name one row, with all of its records in one cell.", earlier.number)
		}
	}
}

const fileHelp = `

FILE is a list of names, or CSV with a header as a spreadsheet saves it, or - for standard input.
The results go to standard output, as CSV with one row for each row of FILE.`

const writeHelp = `

Every row is checked first, as the command for one name would check it. If any is faulty, all of those
are listed and nothing is written. Each run is a new request, unless --resume or --job ties it to an
earlier one. The exit code is 0 if every row is saved or was as it asks, 6 or 7 if the job needs to be
resumed, and otherwise the lowest code of any row.`

// Command returns "ark bulk".
func Command(h *home.Home) *cobra.Command {
	a := &App{Home: h}
	return shell.Group("bulk", "Claim, change, transfer or look up all the names in a file", "Work on up to a million names at once."+fileHelp,
		a.writeCommand(owner.Claim, layout{read: []column{dataColumn, fromColumn}}, "Register the names in a file",
			`Register names. The column "data" has a name's zone-file lines, and "from" the version of a release to
follow. Each claim is sealed.`),
		a.writeCommand(owner.Set, layout{read: []column{dataColumn, fromColumn}, required: []column{dataColumn}}, "Replace the data of the names in a file",
			`Replace all of each name's data with the zone-file lines in the column "data". They replace the version
in the column "from" or "version", or else the one that was last shown or written with this --home. So
the results of "ark bulk lookup" can be edited, and given to this command.`),
		a.writeCommand(owner.Transfer, layout{read: []column{toColumn, requestColumn, fromColumn}}, "Hand the names in a file to new owners",
			`Hand names to the owner that --to names, or each to the key in its column "to", or to whoever has signed
the file in its column "request". The column "from" has the version that a name must be at. This asks once.`),
		a.lookupCommand(), a.enrolCommand())
}

func (a *App) writeCommand(verb owner.Verb, l layout, short, long string) *cobra.Command {
	cmd := &cobra.Command{Use: string(verb) + " FILE", Short: short, Long: long + fileHelp + writeHelp, Args: cobra.ExactArgs(1)}
	batch := own.NewBatch(a.Home, verb, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return a.write(cmd, batch, args[0], l) }
	l.register(cmd)
	a.registerJob(cmd)
	if verb == owner.Claim {
		a.RegisterSponsor(cmd)
	}
	return cmd
}

func (l *layout) register(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&l.ignored, "ignore", nil, "the `heading` of a column to pass over; repeat for several")
}

func (a *App) lookupCommand() *cobra.Command {
	var private bool
	cmd := &cobra.Command{
		Use:   "lookup FILE",
		Short: "Show the names in a file, proven fresh",
		Long: `Look names up, and prove each answer fresh. The exit code is 6 if any cannot be read, and otherwise 4
if any has no owner.` + fileHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return a.lookup(cmd.Context(), args[0], private) },
	}
	cmd.Flags().BoolVar(&private, "private", true, "show no server a name that has never been claimed")
	return cmd
}
