// Package shell is ark's input and output: results as text or JSON, questions at the terminal, signals, and the way in which records and
// rosters are shown. It has no command, and knows nothing of the home directory.
package shell

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/spool"
	"github.com/ark-registry/ark/record"
)

// A Shell is the input and output of one run of a command.
type Shell struct {
	Stdout, Stderr io.Writer
	JSON           bool // the flag --json

	// DescribeKey gives a key with the user's label for it. If it is nil, keys are shown bare.
	DescribeKey func(record.PublicKey) string

	Reported  bool  // the command has given its result, so an error is not reported in its place
	Unprinted error // why a result could not be written

	interrupted <-chan struct{} // closed by Ctrl-C
	isOpening   atomic.Bool     // see Opening
	began       bool            // the command line was understood
	spools      []*spool.Writer // Stdout and Stderr, once the command has turned out to be a server
}

// Run carries out a command line, reports its error if it has one, and returns its exit code.
func (sh *Shell) Run(root *cobra.Command, args []string) exit.Code {
	ctx, stop := sh.watchSignals()
	defer stop()
	defer sh.flushOutput()
	sh.interrupted = ctx.Done()

	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exit.OK
	}
	if !sh.began {
		err = exit.Errorf(exit.Usage, "%w\nSee \"%s --help\".", err, cmd.CommandPath())
	}
	code := exit.Of(err)
	fmt.Fprintln(sh.Stderr, "ark:", err)
	if sh.JSON && !sh.Reported {
		sh.Report(map[string]any{"error": err.Error(), "kind": code.Kind(), "exit": code}, nil)
	}
	return code
}

// MarkBeginnings wraps each command so that Run can tell cobra's complaints about the command line from the command's
// own errors. The wrapper also refuses empty arguments, and makes a command fail if its result could not be printed.
func (sh *Shell) MarkBeginnings(cmd *cobra.Command) {
	watchForEmpty(cmd)
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			sh.began = true
			if err := refuseEmpty(cmd, args); err != nil {
				return err
			}
			if cmd.Annotations[serverNote] != "" {
				sh.becomeServer()
			}
			err := run(cmd, args)
			return cmp.Or(err, sh.Unprinted)
		}
	}
	for _, child := range cmd.Commands() {
		sh.MarkBeginnings(child)
	}
}

// Group returns a command that only holds others.
func Group(use, short, long string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Long: long, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

// Required insists on flags that cmd has.
func Required(cmd *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
	return cmd
}

// Report writes a command's result: value under --json, or else whatever text prints.
//
// The result leaves in one write. A reader such as "head -1" goes away after the first line, and a second write would then end the
// command by SIGPIPE, with its result known and its pending record not yet forgotten.
func (sh *Shell) Report(value any, text func()) {
	sh.Reported = true
	var whole bytes.Buffer
	if sh.JSON {
		encoder := json.NewEncoder(&whole)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		encoder.Encode(value)
	} else {
		sh.PrintTo(&whole, text)
	}
	if _, err := whole.WriteTo(sh.Stdout); err != nil {
		sh.Unprinted = fmt.Errorf("the result cannot be printed: %w", err)
	}
}

// PrintTo runs text, and sends all that it prints to out.
func (sh *Shell) PrintTo(out io.Writer, text func()) {
	stdout := sh.Stdout
	sh.Stdout = out
	text()
	sh.Stdout = stdout
}

// Printf prints one line of a result.
func (sh *Shell) Printf(format string, args ...any) { fmt.Fprintf(sh.Stdout, format+"\n", args...) }

// Field prints a labelled value, which may have several lines.
func (sh *Shell) Field(label string, value any) { PrintField(sh.Stdout, label, value) }

// PrintField is Field for any writer.
func PrintField(out io.Writer, label string, value any) {
	for line := range strings.Lines(Printable(fmt.Sprint(value))) {
		fmt.Fprintf(out, "  %-12s %s\n", label, strings.TrimSuffix(line, "\n"))
		label = ""
	}
}

// Notef says something that is not part of the result.
func (sh *Shell) Notef(format string, args ...any) {
	fmt.Fprintf(sh.Stderr, "ark: "+format+"\n", args...)
}

// Warn notes each of some warnings.
func (sh *Shell) Warn(warnings []string) {
	for _, warning := range warnings {
		sh.Notef("warning: %s", warning)
	}
}

// Counted returns "1 liar" or "4 liars".
func Counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// ExplainExists explains the error of a write that would have replaced a file.
func ExplainExists(err error) error {
	if errors.Is(err, os.ErrExist) {
		return exit.Errorf(exit.Usage, "%w, and is never overwritten; choose another name", err)
	}
	return err
}

// CheckFormat refuses a file that names any format but the one that this program writes.
func CheckFormat(path, named, known string) error {
	if named == known {
		return nil
	}
	return exit.Errorf(exit.Error, "%s has the format %q, and this program knows only %q. The file has been left as it is.", path, named, known)
}
