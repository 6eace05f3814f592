// Package cli is the ark command: its flags, its output, its exit codes and the files in its home directory. The commands
// that write and look up names reach the registry only through the public client package. The others start a server or a
// gateway, or work on a data directory.
package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/cli/spool"
	"github.com/ark-registry/ark/record"
)

// An app is one run of the command: its global flags and its output.
type app struct {
	home, genesisPath string
	mirrors           []string
	timeout           time.Duration
	json              bool

	interrupted  <-chan struct{}          // closed by Ctrl-C
	opened       map[string]record.Signer // keys, by file
	onProgress   func(client.Progress)    // client.Config.Progress for the command's write, if it makes one
	claimAt      time.Time                // when to send the command's claim; zero for at once
	lastProgress client.Progress          // the last that was shown
	handover     bool                     // the write is a change of roster whose new key takes over the old key's directory

	stdout, stderr io.Writer
	spools         []*spool.Writer // the same two, once the command has turned out to be a server
	began          bool            // the command line was understood
	reported       bool
	unprinted      error // why a result could not be written
}

// Main runs the command, and returns its exit code.
func Main(args []string) int {
	ctx, stop := watchSignals()
	defer stop()

	a := &app{stdout: os.Stdout, stderr: os.Stderr, interrupted: ctx.Done(), opened: map[string]record.Signer{}}
	defer a.flushOutput()
	root := a.root()
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !a.began {
		err = fail(exitUsage, "%w\nSee \"%s --help\".", err, cmd.CommandPath())
	}
	code := exitCode(err)
	fmt.Fprintln(a.stderr, "ark:", err)
	if a.json && !a.reported {
		a.report(map[string]any{"error": err.Error(), "kind": exits[code].kind, "exit": code}, nil)
	}
	return int(code)
}

func (a *app) root() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "ark",
		Short: "Own, read and serve names in the .ark registry",
		Long: `Own, read and serve names in the .ark registry. Thirteen independent operators run it,
and every answer is checked against the genesis file, so that four of them may lie.

To try it, run "ark dev", and then "ark keygen" and "ark claim example" beside it.

` + exitHelp(),
		SilenceUsage: true, SilenceErrors: true,
	}
	root.Version = buildinfo.Version()
	flags := root.PersistentFlags()
	flags.StringVar(&a.home, "home", defaultHome(), "`directory` for keys, certificates and the dev registry; also $ARK_HOME")
	flags.StringVar(&a.genesisPath, "genesis", os.Getenv("ARK_GENESIS"), "genesis `file`; also $ARK_GENESIS (default: genesis.json in --home, or else the dev registry's)")
	// --mirror sends lookups to a mirror of one's choice, and finds a registry whose addresses have all changed
	// (journal/bugs/all-keys-changed.md). It is off because the genesis file names servers already. Give it if you run a mirror nearby, or
	// those no longer answer. No gain was measured.
	flags.StringSliceVar(&a.mirrors, "mirror", nil, "`address` of a mirror to try before those in the genesis file")
	flags.DurationVar(&a.timeout, "timeout", 15*time.Second, "how long to wait for the registry")
	// --json only changes the form of the output. It is off because the usual reader is a person; give it in scripts. No gain was measured,
	// and no journal entry discusses it.
	flags.BoolVar(&a.json, "json", false, "write results, errors and logs as JSON")

	add := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	add("Try it:", a.devCommand())
	add("Own a name:", a.claimCommand(), a.addCommand(), a.removeCommand(), a.editCommand(), a.setCommand(), a.revertCommand(), a.listCommand(), a.watchCommand(),
		a.requestCommand(), a.transferCommand(), a.releaseCommand(), a.pageCommand())
	add("Keys:", a.keygenCommand(), a.pubkeyCommand(), a.passphraseCommand(), a.signCommand(), a.submitCommand())
	add("Read and check:", a.lookupCommand(), a.historyCommand(), a.verifyCommand(), a.renewCommand(), a.statusCommand(), a.evidenceCommand(), a.auditCommand(), a.zoneCommand())
	add("Serve:", a.dnsCommand(), a.updatesCommand(), a.mirrorCommand(), a.operatorCommand())
	add("Govern:", a.genesisCommand(), a.rosterCommand(), a.rescueCommand())
	a.markBeginnings(root)
	return root
}

// markBeginnings lets Main tell cobra's complaints about the command line from a command's own errors. It also makes a command
// fail whose result could not be printed.
func (a *app) markBeginnings(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			a.began = true
			err := run(cmd, args)
			return cmp.Or(err, a.unprinted)
		}
	}
	for _, child := range cmd.Commands() {
		a.markBeginnings(child)
	}
}

// group returns a command that only holds others.
func group(use, short, long string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Long: long, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

// required insists on flags that cmd has.
func required(cmd *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
	return cmd
}

// report writes a command's result: value under --json, or else whatever text prints.
//
// The result leaves in one write. A reader such as "head -1" goes away after the first line, and a second write would then end the
// command by SIGPIPE, with its result known and its pending record not yet forgotten.
func (a *app) report(value any, text func()) {
	a.reported = true
	var whole bytes.Buffer
	if a.json {
		encoder := json.NewEncoder(&whole)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		encoder.Encode(value)
	} else {
		stdout := a.stdout
		a.stdout = &whole
		text()
		a.stdout = stdout
	}
	if _, err := whole.WriteTo(a.stdout); err != nil {
		a.unprinted = fmt.Errorf("the result cannot be printed: %w", err)
	}
}

func (a *app) printf(format string, args ...any) { fmt.Fprintf(a.stdout, format+"\n", args...) }

// field prints a labelled value, which may have several lines.
func (a *app) field(label string, value any) { printField(a.stdout, label, value) }

func printField(out io.Writer, label string, value any) {
	for line := range strings.Lines(printable(fmt.Sprint(value))) {
		fmt.Fprintf(out, "  %-12s %s\n", label, strings.TrimSuffix(line, "\n"))
		label = ""
	}
}

// notef says something that is not part of the result.
func (a *app) notef(format string, args ...any) { fmt.Fprintf(a.stderr, "ark: "+format+"\n", args...) }

func (a *app) warn(warnings []string) {
	for _, warning := range warnings {
		a.notef("warning: %s", warning)
	}
}

// counted returns "1 liar" or "4 liars".
func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// explainExists explains the error of a write that would have replaced a file.
func explainExists(err error) error {
	if errors.Is(err, os.ErrExist) {
		return fail(exitUsage, "%w, and is never overwritten; choose another name", err)
	}
	return err
}
