package bulk

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/parallel"
)

// formulaStarts are the characters with which a spreadsheet takes a cell for a formula, and the apostrophe that prevents it.
const formulaStarts = "=+-@\t\r\n '"

// disarmed escapes a cell so that a spreadsheet does not run it as a formula. Anybody can choose a name's data, and
// most of it begins with @.
func disarmed(cell string) string {
	if cell != "" && strings.IndexByte(formulaStarts, cell[0]) >= 0 {
		return "'" + cell
	}
	return cell
}

// rearmed undoes disarmed.
func rearmed(cell string) string {
	if rest, ok := strings.CutPrefix(cell, "'"); ok && disarmed(rest) == cell {
		return rest
	}
	return cell
}

// A rowView is one row's result.
type rowView struct {
	Row     int               `json:"row"`
	Name    string            `json:"name"`
	Result  string            `json:"result"`
	Version uint64            `json:"version,omitempty"`
	Earlier bool              `json:"earlier,omitempty"` // the result is that of an earlier run
	Record  *shell.RecordView `json:"record,omitempty"`  // of a lookup
	Message string            `json:"message,omitempty"`
}

func (s *sheet) view(r *row) rowView {
	done, messages := cmp.Or(r.sameAs, r), []string{}
	if r.sameAs != nil {
		messages = append(messages, fmt.Sprintf("This repeats row %d.", done.number))
	}
	view := rowView{Row: r.number, Name: cmp.Or(r.name, s.cell(r, nameColumn)), Result: done.result, Version: done.version, Record: done.found}
	if view.Earlier = done.isEarlier; done.err != nil {
		view.Result, messages = cmp.Or(done.result, exit.Of(done.err).Kind()), append(messages, done.err.Error())
	}
	view.Message = shell.OneLine(strings.Join(append(messages, done.warnings()), " "))
	return view
}

func (v rowView) cells() []string {
	var version, owner, data string
	if v.Version > 0 {
		version = strconv.FormatUint(v.Version, 10)
	}
	if v.Record != nil && v.Record.Owner != nil {
		owner = shell.OneLine(shell.DescribeOwner(&v.Record.Owner.Owner))
		var fits bool
		if data, fits = cellFor(v.Record); !fits {
			data, v.Message = "", strings.TrimSpace("The data is not plain text: see it with --json. "+v.Message)
		}
	}
	cells := []string{strconv.Itoa(v.Row), shell.OneLine(v.Name), v.Result, version, owner, strings.TrimSuffix(data, "\n"), v.Message}
	for i := range cells {
		cells[i] = disarmed(cells[i])
	}
	return cells
}

// cellFor returns a record's data, and whether a cell can hold that unaltered. If not, the cell is left empty, which
// "ark bulk set" refuses. Data that was altered for showing would be saved like that.
func cellFor(r *shell.RecordView) (data string, fits bool) {
	data = strings.ReplaceAll(r.Data, "\r\n", "\n")
	return data, r.Binary == nil && shell.Printable(data) == data
}

// report gives one result for each row, as CSV with the file's own separator, which is the one that the user's spreadsheet expects.
func (a *App) report(s *sheet, withRecords bool) {
	views, counts := make([]rowView, len(s.rows)), map[string]int{}
	parallel.For(len(views), true, func(i int) { views[i] = s.view(s.rows[i]) })
	for i := range views {
		counts[views[i].Result]++
	}
	a.Report(struct {
		Job    string         `json:"job,omitempty"`
		Counts map[string]int `json:"counts"`
		Rows   []rowView      `json:"rows"`
	}{a.job.Word, counts, views}, func() {
		table := csv.NewWriter(a.Stdout)
		table.Comma = s.separator
		lines := make([][]string, len(views))
		parallel.For(len(views), true, func(i int) { lines[i] = views[i].cells() })
		for _, cells := range slices.Insert(lines, 0, []string{"row", "name", "result", "version", "owner", "data", "message"}) {
			if !withRecords {
				cells = slices.Delete(cells, 4, 6)
			}
			_ = table.Write(cells) // Report gives it a buffer.
		}
		table.Flush()
	})
	var tally []string
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		tally = append(tally, fmt.Sprint(counts[result], " ", result))
	}
	a.say("%s: %s.", shell.Counted(len(views), "row"), strings.Join(tally, ", "))
}

// refuseFaults lists every row that has an error, and fails if there is one.
func (a *App) refuseFaults(s *sheet, undone string) error {
	var faults []rowView
	var text strings.Builder
	for _, r := range s.rows {
		if r.err != nil {
			view := s.view(r)
			faults = append(faults, view)
			fmt.Fprintf(&text, "row %d (%.80s): %s\n", r.number, shell.OneLine(view.Name), view.Message)
		}
	}
	if len(faults) == 0 {
		return nil
	}
	fmt.Fprint(a.Stderr, text.String())
	code, advice := lowestCode(s.rows), ""
	if strings.Contains(text.String(), "--from") {
		advice = "\nGive a version for --from in a column \"from\"."
	}
	err := exit.Errorf(code, "%s, because of %d of %s.%s", undone, len(faults), shell.Counted(len(s.rows), "row"), advice)
	if a.JSON {
		a.Report(map[string]any{"error": err.Error(), "kind": code.Kind(), "exit": code, "rows": faults}, nil)
	}
	return err
}

// lowestCode returns the lowest exit code among the rows that have an error.
func lowestCode(rows []*row) (lowest exit.Code) {
	for _, r := range rows {
		if r.err != nil && (lowest == exit.OK || exit.Of(r.err) < lowest) {
			lowest = exit.Of(r.err)
		}
	}
	return lowest
}

// maxWarnings bounds the warnings that are shown before the writes begin. The results have them all.
const maxWarnings = 20

func (a *App) warnOf(rows []*row, most int) {
	warned := 0
	for _, r := range rows {
		if text := r.warnings(); text != "" {
			if warned++; warned <= most {
				a.say("row %d (%s): %s", r.number, r.name, shell.OneLine(text))
			}
		}
	}
	if warned > most {
		a.say("%d more rows have warnings, which are in the results.", warned-most)
	}
}

// say tells the user how the command is getting on.
func (a *App) say(format string, args ...any) { fmt.Fprintf(a.Stderr, format+"\n", args...) }
