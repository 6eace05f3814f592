package serve

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// readSponsors reads the operator's list. Only the file that is looked for by default may be missing.
func (s *OperatorSetup) readSponsors() (sponsors.List, error) {
	list, err := s.sponsors.Read()
	if s.Sponsors != "" && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("the setting \"sponsors\" names %s, and there is no such file", s.Sponsors)
	}
	return list, err
}

// checkSponsors returns how the operator divides its allowance, in words, and whatever in that may not be meant.
func (s *OperatorSetup) checkSponsors() (summary string, warnings []string, _ error) {
	list, err := s.readSponsors()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", nil, err
	}
	rules, total := s.rosters.Roster().Rules, list.Total()
	switch {
	case list.Equal(sponsors.List{}):
		return "", nil, nil
	case !rules.Rationed():
		return shell.Counted(len(list.Sponsors), "sponsor"), []string{"the roster gives seats no allowance, so no quota applies and no use is counted"}, nil
	case total > int64(rules.ClaimsPerDay):
		warnings = append(warnings, fmt.Sprintf("the quotas add up to more than the seat's allowance, so each gets %d%% of what is listed", 100*int64(rules.ClaimsPerDay)/total))
	}
	for _, sponsor := range list.Sponsors {
		if quota := int64(sponsor.ClaimsPerDay); quota > 0 && quota*int64(rules.ClaimsBurst) < max(total, int64(rules.ClaimsPerDay)) {
			warnings = append(warnings, fmt.Sprintf("%s can claim nothing, since its part of the seat's burst of %d is below 1", sponsor.Name, rules.ClaimsBurst))
		}
	}
	return fmt.Sprintf("%s, and quotas for %d of the seat's %d claims a day", shell.Counted(len(list.Sponsors), "sponsor"), total, rules.ClaimsPerDay), warnings, nil
}

func (a *App) statementCommand() *cobra.Command {
	var month, from, to string
	var asCSV bool
	cmd := &cobra.Command{
		Use:   "statement",
		Short: "Show what each sponsor has used of the seat's allowance, to bill by",
		Long: `Show how many claims this seat has paid for in one shard, for each sponsor and for the public,
and their price in units of the allowance. A claim counts whether or not it won.

The period is the present month unless another is given. A date means its first moment in UTC,
and a time must be a whole hour of UTC. The operator may be running or stopped.`,
		Example: `  ark operator statement -c /etc/ark/0.toml --month 2030-01 --csv
  ark operator statement -c /etc/ark/0.toml --from 2030-01-15 --to "2030-02-15 00:00 Europe/Zurich"`,
	}
	cmd.Flags().StringVar(&month, "month", "", "a `month` of UTC, such as 2030-01")
	cmd.Flags().StringVar(&from, "from", "", "the `date` or time at which the period begins")
	cmd.Flags().StringVar(&to, "to", "", "the `date` or time at which the next period begins (default: the end of the present hour)")
	// --csv only changes the form of the output. Give it for a spreadsheet.
	cmd.Flags().BoolVar(&asCSV, "csv", false, "write the statement as CSV")
	return configuredBy(readPublicSetup, cmd, func(_ context.Context, s *OperatorSetup) error {
		if asCSV && a.JSON {
			return exit.Errorf(exit.Usage, "give either --csv or --json")
		}
		p, err := parsePeriod(month, from, to, time.Now())
		if err != nil {
			return exit.Errorf(exit.Usage, "%w", err)
		}
		return a.showStatement(s, p, asCSV)
	})
}

// A period includes its first moment, and not its last.
type period struct{ from, to time.Time }

func parsePeriod(month, from, to string, now time.Time) (p period, err error) {
	const yearAndMonth = "2006-01"
	switch {
	case month != "" && from+to != "":
		return p, errors.New("give either --month, or --from and --to")
	case from == "" && to != "":
		return p, errors.New("--to needs --from")
	case from == "":
		if month == "" {
			month = now.UTC().Format(yearAndMonth)
		}
		if p.from, err = time.Parse(yearAndMonth, month); err != nil {
			return p, fmt.Errorf("--month is %q: give a year and a month, such as 2030-01", month)
		}
		return period{p.from, p.from.AddDate(0, 1, 0)}, nil
	}
	p.to = now.UTC().Truncate(time.Hour).Add(time.Hour)
	if p.from, err = parseHour("--from", from, now); err == nil && to != "" {
		p.to, err = parseHour("--to", to, p.from)
	}
	if err == nil && !p.from.Before(p.to) {
		err = errors.New("the period is empty: it ends where --to begins, so for one day give the next as --to")
	}
	return p, err
}

func parseHour(flag, text string, start time.Time) (time.Time, error) {
	at, err := time.Parse(time.DateOnly, text)
	if err != nil {
		if at, err = shell.ParseMoment(text, start); err != nil {
			return at, fmt.Errorf("%s is %q, which is no date such as 2030-01-31: %w", flag, text, err)
		}
	}
	if !at.Equal(at.Truncate(time.Hour)) {
		return at, fmt.Errorf("%s is %s, but use is counted by whole hours of UTC", flag, shell.DescribeMoment(at))
	}
	return at.UTC(), nil
}

type statementLine struct {
	Sponsor string `json:"sponsor"`
	Key     string `json:"key,omitempty"`
	Claims  uint64 `json:"claims"`
	Units   uint64 `json:"units"`
}

func (a *App) showStatement(s *OperatorSetup, p period, asCSV bool) error {
	keep := s.Paths().Keep
	statement, err := sponsors.ReadStatement(disk.ReadOnly(keep), p.from, p.to)
	if errors.Is(err, fs.ErrNotExist) {
		return exit.Errorf(exit.Usage, "there is no %s, so this shard has not run with this keep", keep)
	} else if err != nil {
		return err
	}
	for _, name := range statement.Damaged {
		a.Warn([]string{filepath.Join(keep, name) + " is damaged, so the use that it held is left out"})
	}
	lines := []statementLine{}
	for _, l := range statement.Lines {
		line := statementLine{Sponsor: l.Name, Claims: l.Claims, Units: l.Units}
		if l.Key != (record.PublicKey{}) {
			line.Key = l.Key.Checksummed()
		}
		lines = append(lines, line)
	}
	a.Report(map[string]any{"shard": s.Shard, "from": p.from, "to": p.to, "sponsors": lines, "damaged": append([]string{}, statement.Damaged...)}, func() {
		if asCSV {
			rows := [][]string{{"from", "to", "shard", "sponsor", "key", "claims", "units"}}
			for _, l := range lines {
				rows = append(rows, []string{p.from.Format(time.RFC3339), p.to.Format(time.RFC3339), strconv.Itoa(s.Shard), l.Sponsor, l.Key, fmt.Sprint(l.Claims), fmt.Sprint(l.Units)})
			}
			csv.NewWriter(a.Stdout).WriteAll(rows)
			return
		}
		a.Printf("Shard %d, from %s until %s", s.Shard, shell.DescribeMoment(p.from), shell.DescribeMoment(p.to))
		if len(lines) == 0 {
			a.Printf("The seat has paid for no claims.")
			return
		}
		table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "SPONSOR\tCLAIMS\tUNITS\tKEY")
		for _, l := range lines {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", l.Sponsor, l.Claims, l.Units, cmp.Or(l.Key, "-"))
		}
		table.Flush()
	})
	return nil
}
