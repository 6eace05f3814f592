package serve

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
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
	var seat int
	cmd := &cobra.Command{
		Use:   "statement",
		Short: "Show what each sponsor has won and entered through the seat, to bill by",
		Long: `Show how many claims have won their names through this seat, for each sponsor and for the public,
and the units of the allowance that all their envelopes cost, won or lost. It adds up the shards
that --config names, and --csv has a row for each of them.
All operators count these together, so any of them can show the statement of any seat.

The period is the present month unless another is given. A date means its first moment in UTC,
and a time must be a whole hour of UTC. The operator may be running or stopped, but a period
that is over is shown only if the operator has seen it end.`,
		Example: `  ark operator statement -c /etc/ark --month 2030-01 --csv
  ark operator statement -c /etc/ark --from 2030-01-15 --to "2030-02-15 00:00 Europe/Zurich"`,
	}
	cmd.Flags().StringVar(&month, "month", "", "a `month` of UTC, such as 2030-01")
	cmd.Flags().StringVar(&from, "from", "", "the `date` or time at which the period begins")
	cmd.Flags().StringVar(&to, "to", "", "the `date` or time at which the next period begins (default: the end of the present hour)")
	cmd.Flags().IntVar(&seat, "seat", 0, "the `number` of the seat to show (default: this operator's)")
	// --csv only changes the form of the output. Give it for a spreadsheet.
	cmd.Flags().BoolVar(&asCSV, "csv", false, "write the statement as CSV")
	return configuredBy(readPublicSetup, cmd, func(_ context.Context, all Setups) error {
		if asCSV && a.JSON {
			return exit.Errorf(exit.Usage, "give either --csv or --json")
		}
		p, err := parsePeriod(month, from, to, time.Now())
		if err != nil {
			return exit.Errorf(exit.Usage, "%w", err)
		}
		q := sponsors.Query{From: p.from, To: p.to, Seat: seat}
		if !cmd.Flags().Changed("seat") {
			q.Seat = sponsors.OwnSeat
		} else if size := int(all[0].rosters.Size()); seat < 0 || seat >= size {
			return exit.Errorf(exit.Usage, "--seat is %d, and the seats are 0 to %d", seat, size-1)
		}
		return a.showStatement(all, q, asCSV)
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
	Claims  uint64 `json:"claims"` // to bill: those that won, and any that an earlier release has counted
	Won     uint64 `json:"won"`
	Units   uint64 `json:"units"`
}

// A statementView is the statement of one shard, or the sum of several.
type statementView struct {
	Shard    *int            `json:"shard,omitempty"`  // nil in a sum
	Shards   []statementView `json:"shards,omitempty"` // the parts of a sum
	From     time.Time       `json:"from"`
	To       time.Time       `json:"to"`
	AsOf     time.Time       `json:"as_of,omitzero"` // if the period is not over
	Sponsors []statementLine `json:"sponsors"`
	Damaged  []string        `json:"damaged"`

	hasEarlier bool // an earlier release has counted some of the claims
}

func (a *App) readStatement(s *OperatorSetup, q sponsors.Query) (view statementView, _ error) {
	// The list only supplies the sponsors' names, so an error in it need not hold up the bill. But a key that is
	// mistyped there is shown as the public's.
	if list, err := s.readSponsors(); err == nil {
		q.Listed = list
	}
	guard := s.Paths().Guard
	statement, err := sponsors.ReadStatement(disk.ReadOnly(guard), q)
	if errors.Is(err, fs.ErrNotExist) {
		return view, exit.Errorf(exit.Usage, "there is no %s, so this shard has not run with this keep", guard)
	} else if err != nil {
		return view, err
	}
	now := time.Now()
	statement.Behind = statement.Behind && q.From.Before(now) // Nothing can be missing of a period that has yet to begin.
	if isOver := !q.To.After(now); statement.Behind && (isOver || statement.Until.IsZero()) {
		return view, exit.Errorf(exit.Unavailable, "this operator has yet to catch up with the bills of that period: run it until it is live and has its history, "+
			"or have another operator give the statement with --seat")
	}
	for _, name := range statement.Damaged {
		a.Warn([]string{filepath.Join(guard, name) + " is damaged, so the use that it held is left out"})
	}
	view = statementView{Shard: &s.Shard, From: q.From, To: q.To, Sponsors: []statementLine{}, Damaged: append([]string{}, statement.Damaged...)}
	if statement.Behind {
		view.AsOf = statement.Until
	}
	for _, l := range statement.Lines {
		line := statementLine{Sponsor: l.Name, Claims: l.Claims(), Won: l.Won, Units: l.Units}
		if l.Key != (record.PublicKey{}) {
			line.Key = l.Key.Checksummed()
		}
		view.Sponsors, view.hasEarlier = append(view.Sponsors, line), view.hasEarlier || l.Earlier > 0
	}
	return view, nil
}

// sumStatements adds up each key's lines. The sum is as of the shard that is furthest behind.
func sumStatements(shards []statementView) statementView {
	if len(shards) == 1 {
		return shards[0]
	}
	sum := statementView{Shards: shards, From: shards[0].From, To: shards[0].To, Sponsors: []statementLine{}, Damaged: []string{}}
	for _, shard := range shards {
		for _, line := range shard.Sponsors {
			i := slices.IndexFunc(sum.Sponsors, func(l statementLine) bool { return l.Key == line.Key && (l.Key != "" || l.Sponsor == line.Sponsor) })
			if i < 0 {
				sum.Sponsors = append(sum.Sponsors, line)
				continue
			}
			l := &sum.Sponsors[i]
			l.Claims, l.Won, l.Units = l.Claims+line.Claims, l.Won+line.Won, l.Units+line.Units
		}
		if !shard.AsOf.IsZero() && (sum.AsOf.IsZero() || shard.AsOf.Before(sum.AsOf)) {
			sum.AsOf = shard.AsOf
		}
		sum.Damaged, sum.hasEarlier = append(sum.Damaged, shard.Damaged...), sum.hasEarlier || shard.hasEarlier
	}
	return sum
}

// showStatement shows nothing unless every shard's can be read, since a sum that lacked one would pass for the whole bill.
func (a *App) showStatement(all Setups, q sponsors.Query, asCSV bool) error {
	var shards []statementView
	err := a.Each(all, func(s *OperatorSetup) error {
		view, err := a.readStatement(s, q)
		shards = append(shards, view)
		return err
	})
	if err != nil {
		return err
	}
	if total := all[0].rosters.Shards(); len(all) < total {
		a.Notef("this covers %d of the registry's %d shards", len(all), total)
	}
	sum := sumStatements(shards)
	a.Report(sum, func() {
		if asCSV {
			a.printStatementRows(shards)
		} else {
			a.printStatement(all, sum)
		}
	})
	return nil
}

func (a *App) printStatementRows(shards []statementView) {
	rows := [][]string{{"from", "to", "shard", "sponsor", "key", "claims", "units"}}
	for _, s := range shards {
		if !s.AsOf.IsZero() { // A row must not claim a period that it does not cover.
			s.To = s.AsOf
			a.Notef("the period is not over, and the counts of shard %d are as of %s", *s.Shard, shell.DescribeMoment(s.AsOf))
		}
		for _, l := range s.Sponsors {
			rows = append(rows, []string{s.From.Format(time.RFC3339), s.To.Format(time.RFC3339), strconv.Itoa(*s.Shard), l.Sponsor, l.Key, fmt.Sprint(l.Claims), fmt.Sprint(l.Units)})
		}
	}
	csv.NewWriter(a.Stdout).WriteAll(rows)
}

func (a *App) printStatement(all Setups, s statementView) {
	heading := fmt.Sprint("Shard ", all[0].Shard)
	if len(all) > 1 {
		heading = "Shards " + shell.Ranges(all.Shards()) + " together"
	}
	a.Printf("%s, from %s until %s", heading, shell.DescribeMoment(s.From), shell.DescribeMoment(s.To))
	if !s.AsOf.IsZero() {
		a.Printf("That period is not over. These are the counts as of %s.", shell.DescribeMoment(s.AsOf))
	}
	if len(s.Sponsors) == 0 {
		a.Printf("The seat has paid for no claims.")
		return
	}
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SPONSOR\tCLAIMS\tUNITS\tKEY")
	for _, l := range s.Sponsors {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", l.Sponsor, l.Claims, l.Units, cmp.Or(l.Key, "-"))
	}
	table.Flush()
	a.Printf("CLAIMS are those that won their names. UNITS are what all envelopes cost, won or lost.")
	if s.hasEarlier {
		a.Printf("An earlier release has counted a part of this period, and its CLAIMS include those that lost.")
	}
}
