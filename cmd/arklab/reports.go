package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/lab/plot"
	"github.com/ark-registry/ark/internal/lab/report"
)

const runsHelp = `Each RUN is a report file, or a quoted pattern for the reports of one run's parts, which are then merged. LABEL= before it
gives it a name.`

// merge reads the reports of one run's parts.
func merge(paths []string) (*report.Report, error) {
	whole := report.New()
	for _, path := range paths {
		part, err := report.Read(path)
		if err != nil {
			return nil, err
		}
		if err := whole.Merge(part); err != nil {
			return nil, err
		}
	}
	return whole, nil
}

// readRuns reads arguments as runsHelp describes them. A run that is given no label has none.
func readRuns(args []string) (runs []plot.Run, err error) {
	for _, arg := range args {
		label, pattern, labelled := strings.Cut(arg, "=")
		if !labelled {
			label, pattern = "", arg
		}
		paths, err := filepath.Glob(pattern)
		if err != nil || len(paths) == 0 {
			return nil, fmt.Errorf("no report is at %s", pattern)
		}
		whole, err := merge(paths)
		if err != nil {
			return nil, err
		}
		runs = append(runs, plot.Run{Label: label, Report: whole})
	}
	return runs, nil
}

func mergeCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Merge the reports of one run's parts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			whole, err := merge(paths)
			if err != nil {
				return err
			}
			return conclude(cmd, whole, out)
		},
	}
	cmd.Flags().StringVar(&out, "report", "", "write the merged report to `FILE`")
	return cmd
}

func verdictCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verdict [LABEL=]RUN...",
		Short: "Print one line for each phase of each run",
		Long: `Print one line for each phase of each run: the p99 in milliseconds of the worst class of claims, of updates, of lookups and of
the operations on the names that liars try to freeze; the share refused of claims, updates or lookups, whichever is worst; and the
number of operations that were left unresolved. A run's last line ends with whatever else should be known of it.

` + runsHelp,
		Example: "  arklab verdict before.json 'after=parts/r*.json'",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := readRuns(args)
			if err != nil {
				return err
			}
			width := len("run")
			for i := range runs {
				runs[i].Label = cmp.Or(runs[i].Label, strings.TrimSuffix(filepath.Base(args[i]), ".json"))
				width = max(width, len(runs[i].Label))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%-*s %s\n", width, "run", report.VerdictHeading)
			for _, run := range runs {
				run.Verdict(cmd.OutOrStdout(), fmt.Sprintf("%-*s", width, run.Label))
			}
			return nil
		},
	}
}

func breakdownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "breakdown RUN",
		Short: "Print where the time went in each phase of a run",
		Long: `Print where the time went in each phase of a run: what clients waited for, each stage at the honest operators, and how the machines
spent their cores. A figure of several machines is given for the middle one, for the one that 90% do not exceed, and for the last.

` + runsHelp,
		Example: "  arklab breakdown 'parts/r*.json'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := readRuns(args)
			if err == nil {
				runs[0].Breakdown(cmd.OutOrStdout())
			}
			return err
		},
	}
}

// checkPicture takes the place of checkOutputs, which lets only JSON be replaced.
func checkPicture(cmd *cobra.Command, _ []string) error {
	if out := cmd.Flag("out").Value.String(); filepath.Ext(out) != ".svg" {
		return fmt.Errorf("--out %s: choose a name that ends in .svg, since other files are never overwritten", out)
	}
	return nil
}

func curveCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "curve RUN... --out FILE.svg",
		Short: "Draw the rate and the latency of claims against the number of shards",
		Long: `Draw the rate and the latency of claims against the number of shards, with a column for each phase, and print the same figures as a
table. The runs must be of one workload, scaled by their numbers of shards.

` + runsHelp,
		Example:           "  arklab curve '1/r*.json' '4/r*.json' '16/r*.json' '32/r*.json' --out shards.svg",
		Args:              cobra.MinimumNArgs(2),
		PersistentPreRunE: checkPicture,
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := readRuns(args)
			if err != nil {
				return err
			}
			curve, err := plot.NewGrowth(runs)
			if err != nil {
				return err
			}
			var svg bytes.Buffer
			if err := curve.Draw(&svg); err != nil {
				return err
			}
			curve.Table(cmd.OutOrStdout())
			return os.WriteFile(out, svg.Bytes(), 0o644)
		},
	}
	cmd.Flags().StringVar(&out, "out", "curve.svg", "write to `FILE`")
	return cmd
}

func plotCommand() *cobra.Command {
	var options plot.Options
	var out string
	var marks []string
	cmd := &cobra.Command{
		Use:   "plot [LABEL=]RUN... --out FILE.svg",
		Short: "Draw runs second by second, side by side",
		Long: `Draw the latency and the rates of each second of some runs, side by side and to one scale, with their phases, faults and attacks.

` + runsHelp,
		Example:           "  arklab plot 'Two leaders die=parts/r*.json' --mark '10=both killed' --out leader.svg",
		Args:              cobra.MinimumNArgs(1),
		PersistentPreRunE: checkPicture,
		RunE: func(_ *cobra.Command, args []string) error {
			runs, err := readRuns(args)
			if err != nil {
				return err
			}
			for _, text := range marks {
				mark, err := parseMark(text)
				if err != nil {
					return err
				}
				for _, run := range runs {
					run.AddMarks(mark)
				}
			}
			var svg bytes.Buffer
			if err := plot.Draw(&svg, runs, options); err != nil {
				return err
			}
			return os.WriteFile(out, svg.Bytes(), 0o644)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "plot.svg", "write to `FILE`")
	// --mark and --undelayed only change the picture, which otherwise shows the whole run as it was recorded. Give them
	// for faults that were made by hand, and to see the cities that thieves leave alone.
	flags.StringArrayVar(&marks, "mark", nil, "mark a fault that the lab did not do itself, as `SECOND=TEXT` or FROM-UNTIL=TEXT; repeat for each")
	flags.BoolVar(&options.Undelayed, "undelayed", false, "leave out the cities whose clients the thieves delay")
	return cmd
}

func parseMark(text string) (report.Mark, error) {
	when, what, named := strings.Cut(text, "=")
	from, until, lasts := strings.Cut(when, "-")
	mark := report.Mark{What: what}
	var err error
	if mark.At, err = strconv.ParseFloat(from, 64); err == nil && lasts {
		mark.Until, err = strconv.ParseFloat(until, 64)
	}
	if err != nil || !named || lasts && mark.Until <= mark.At {
		return mark, fmt.Errorf("--mark %s: write it as in 10=killed, or 10-15=paused", text)
	}
	return mark, nil
}
