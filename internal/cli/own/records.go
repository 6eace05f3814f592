package own

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

const revisionHelp = `

The change is made to the name's newest version, and shown as a diff. If somebody else writes to the
name before it is saved, nothing is written.` + rerunHelp

const redoHelp = `

The change is made to the name's newest version, and shown as a diff. Several such commands may run at
once: if another write comes first, the change is made again, to that version, unless --from is given.` + rerunHelp

func (a *App) AddCommand() *cobra.Command {
	return a.recordsCommand(&cobra.Command{
		Use:     "add NAME RECORD...",
		Short:   "Add DNS records to a name",
		Long:    "Add DNS records, and leave the rest of the name's data as it is. Quote each, if there are several." + redoHelp,
		Example: "  ark add example www A 192.0.2.1\n  ark add example '@ MX 10 mail' 'mail A 192.0.2.25'",
	}, a.addRecords)
}

func (a *App) RemoveCommand() *cobra.Command {
	return a.recordsCommand(&cobra.Command{
		Use:   "remove NAME HOST [TYPE [VALUE]]",
		Short: "Remove DNS records from a name",
		Long: "Remove one DNS record, or all of one type, or all of one host. The rest of the name's data stays as it is.\n" +
			"Quote each, if there are several." + redoHelp,
		Example: "  ark remove example www A 192.0.2.1\n  ark remove example '@ MX' mail",
	}, a.removeRecords)
}

func (a *App) addRecords(ctx context.Context, from *record.Record, lines []string) ([]byte, error) {
	name, data := from.Name, from.Data
	lines, warnings, err := compose.MendLines(name, data, lines)
	if a.warnOfRecords(warnings); err != nil {
		return nil, err
	}
	for _, line := range lines {
		if data, err = compose.Add(name, data, line); err != nil {
			return nil, err
		}
	}
	return data, a.refuseUnserved(ctx, from, lines)
}

// removeRecords removes the records that match some patterns. A record that is absent is no error, so that a script can
// run twice.
func (a *App) removeRecords(ctx context.Context, from *record.Record, patterns []string) ([]byte, error) {
	name, data := from.Name, from.Data
	for _, pattern := range patterns {
		// A variable that is not set leaves only a space inside the quotes, and the rest would match more than was meant.
		if strings.TrimSpace(pattern) != strings.TrimRight(pattern, "\r\n") {
			return nil, fmt.Errorf("%q begins or ends with a space, as when a script has not set a variable", pattern)
		}
		if words := strings.Fields(pattern); len(words) > 2 && compose.BeginsWithHost(words[1:]) {
			return nil, fmt.Errorf("%q has two hosts. Put each record in quotes", pattern)
		}
		switch rest, err := compose.Remove(name, data, pattern); {
		case errors.Is(err, compose.ErrNoMatch):
			a.Notef("%v", err)
			if err := a.refuseServedElsewhere(ctx, from, pattern); err != nil {
				return nil, err
			}
		case err != nil:
			return nil, err
		default:
			data = rest
		}
	}
	return data, nil
}

// A reviser returns a version's data with a command's change made to it.
type reviser func(ctx context.Context, from *record.Record, lines []string) ([]byte, error)

// recordsCommand is revisingCommand for a command whose arguments are records.
func (a *App) recordsCommand(cmd *cobra.Command, revise reviser) *cobra.Command {
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return fmt.Errorf("%w\nIf that is part of a record, put that text in quotes: @ TXT 'v=spf1 -all'", err)
	})
	return a.revisingCommand(cmd, func(args []string) ([]string, []byte, error) { return recordLines(args), nil, nil }, revise)
}

// A lineReader makes lines of a command's arguments after the name. It also returns change.given.
type lineReader func(args []string) (lines []string, given []byte, err error)

// revisingCommand completes a command that applies revise to the name's data, and to the lines that read gives.
func (a *App) revisingCommand(cmd *cobra.Command, read lineReader, revise reviser) *cobra.Command {
	var f writeFlags
	f.register(cmd)
	f.registerHarms(cmd)
	cmd.Args = cobra.MinimumNArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name, err := a.OwnedName(args[0])
		if err != nil {
			return err
		}
		lines, given, err := read(args[1:])
		if err != nil {
			return err
		}
		ch := change{Verb: set, Name: name, given: given, redoable: true, checksServers: true}
		ch.revise = func(from *record.Record) ([]byte, error) {
			data, err := revise(cmd.Context(), from, lines)
			if exit.Of(err) == exit.Unavailable {
				return nil, err
			} else if err != nil {
				return nil, exit.Errorf(exit.Usage, "nothing was written: %w", err)
			}
			return data, a.checkData(name, from.Data, data)
		}
		return a.write(cmd.Context(), &f, ch)
	}
	f.base.register(cmd)
	return cmd
}

// recordLines turns a command's arguments into lines of a zone file. Usually each argument is a line. But if the first
// is one word and the second continues it, all are the words of a single line, and a text with spaces gets back the
// quotes that the shell took from it.
func recordLines(args []string) []string {
	if len(strings.Fields(args[0])) != 1 || len(args) > 1 && compose.BeginsWithHost(strings.Fields(args[1])) {
		return args
	}
	words := slices.Clone(args)
	takesText := false
	for i, word := range words {
		if takesText && strings.ContainsAny(word, " ;") && !strings.ContainsAny(word, `"“„`) {
			words[i] = `"` + word + `"`
		}
		takesText = takesText || i > 0 && (slices.Contains([]string{"TXT", "CAA", "SPF", "URI", "HINFO", "NAPTR", "WALLET"}, strings.ToUpper(word)))
	}
	return []string{strings.Join(words, " ")}
}

func (a *App) EditCommand() *cobra.Command {
	var f writeFlags
	cmd := &cobra.Command{
		Use:   "edit NAME",
		Short: "Change a name's DNS records and text in your editor",
		Long:  "Open a name's data in $VISUAL or $EDITOR, and save it when that ends. If it cannot be saved, your text is kept.\nTo give up, leave the file empty.\nA script's editor would make its change twice in a retry, so without a terminal give --from." + revisionHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.OwnedName(args[0])
			if err != nil {
				return err
			}
			return a.edit(cmd.Context(), &f, name)
		},
	}
	f.register(cmd)
	f.registerHarms(cmd)
	f.base.register(cmd)
	return cmd
}

func (a *App) edit(ctx context.Context, f *writeFlags, name string) error {
	var path string // of the text, once there is one
	var emptied bool
	editor := strings.Fields(cmp.Or(strings.TrimSpace(os.Getenv("VISUAL")), strings.TrimSpace(os.Getenv("EDITOR")), defaultEditor))
	ch := change{Verb: set, Name: name, given: fmt.Appendf(nil, "%q", editor), showsData: true, checksServers: true}
	ch.revise = func(from *record.Record) ([]byte, error) {
		file, err := os.CreateTemp("", home.FileName(name)+".*.zone")
		if err != nil {
			return nil, err
		}
		path = file.Name()
		_, err = file.Write(from.Data)
		if err := cmp.Or(err, file.Close()); err != nil {
			return nil, err
		}
		data, err := runEditor(editor, path)
		if err != nil {
			return nil, err
		}
		if len(bytes.TrimSpace(data)) == 0 && len(bytes.TrimSpace(from.Data)) > 0 {
			emptied = true
			return nil, exit.Errorf(exit.Refused, "nothing was written, since the file was left empty.\nTo remove all the data: ark set %s --empty", name)
		}
		if bytes.Equal(data, from.Data) {
			return data, nil
		}
		return a.mendData(name, from.Data, data)
	}
	err := a.write(ctx, f, ch)
	if err != nil && path != "" && !emptied {
		return fmt.Errorf("%w\nYour text is kept in %s", err, path)
	}
	os.Remove(path)
	return err
}

// runEditor returns what a file holds once the user has edited it. The editor's name may be followed by arguments.
func runEditor(words []string, path string) ([]byte, error) {
	editor := exec.Command(words[0], append(words[1:], path)...)
	editor.Stdin, editor.Stdout, editor.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := editor.Run(); err != nil {
		return nil, fmt.Errorf("nothing was written, since the editor %s failed: %w", words[0], err)
	}
	return files.ReadText(path, files.MaxSmall)
}
