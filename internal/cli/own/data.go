package own

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// This file turns what an owner gives into a name's data, and checks that.

// readData returns the file's contents, and then the lines.
func (a *App) readData(f *dataFlags, name string, lines []string) (data []byte, err error) {
	switch {
	case f.imported != "":
		data, err = a.readImport(name, f)
	case f.origin != "":
		err = exit.Errorf(exit.Usage, "--origin is only for --import; the origin of other data is the name")
	case f.file != "":
		data, err = readInput(f.file, f.raw)
	}
	if err != nil {
		return nil, err
	}
	f.inFile = bytes.Clone(data)
	if len(lines) > 0 {
		if len(data) > 0 && !bytes.HasSuffix(data, []byte("\n")) {
			data = append(data, '\n')
		}
		data = append(data, strings.Join(lines, "\n")+"\n"...)
	}
	switch {
	case !f.raw && f.imported != "" && len(lines) == 0:
		return data, a.checkData(name, nil, data)
	case !f.raw:
		return a.mendData(name, nil, data)
	case len(data) > record.MaxData:
		return nil, exit.Errorf(exit.Usage, "a name has room for %d bytes, and this is %d", record.MaxData, len(data))
	}
	return data, nil
}

// readInput reads a file, or standard input for "-". Unless the bytes are wanted raw, it reads them as text.
func readInput(path string, raw bool) (data []byte, err error) {
	switch {
	case path == "-" && raw:
		data, err = files.ReadFrom("standard input", os.Stdin, files.MaxSmall)
	case path == "-":
		data, err = files.ReadFrom("standard input", AsText(os.Stdin), files.MaxSmall)
	case raw:
		data, err = files.Read(path, files.MaxSmall)
	default:
		data, err = files.ReadText(path, files.MaxSmall)
	}
	if _, ok := errors.AsType[*files.TooLargeError](err); ok {
		return nil, exit.Errorf(exit.Usage, "%w\nA name has room for %d bytes; delegate a larger zone with NS records.", err, record.MaxData)
	}
	return data, err
}

// AsText does for a stream what files.ReadText does for a file.
func AsText(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

func (a *App) readImport(name string, f *dataFlags) ([]byte, error) {
	path, origin := f.imported, f.origin
	file, err := readInput(path, false)
	if err != nil {
		return nil, err
	}
	imported, err := compose.Import(name, file, origin)
	if errors.Is(err, compose.ErrNoOrigin) {
		return nil, exit.Errorf(exit.Usage, "%s cannot be read as the records of %s: %w. Name that with --origin.", path, cmp.Or(origin, name), err)
	} else if err != nil {
		return nil, exit.Errorf(exit.Usage, "%s: %s", path, shell.Printable(err.Error()))
	}
	for _, note := range imported.Notes {
		a.Notef("%s: %s", path, shell.Printable(note))
	}
	for _, omission := range imported.Omissions {
		a.Notef("%s: %s", path, shell.Printable(omission.String()))
	}
	if len(imported.Omissions) > 0 && !f.partial {
		return nil, exit.Errorf(exit.Usage, "nothing was written, since %s of %s would be left out.\n"+
			"Correct the file, or add --partial to import the rest.", shell.Counted(len(imported.Omissions), "record"), path)
	}
	return imported.Data, nil
}

// mendData returns what typed text is meant to be, and says what it has changed. It fails unless that can be served.
func (a *App) mendData(name string, before, typed []byte) ([]byte, error) {
	data, warnings, err := compose.Mend(name, before, typed)
	a.warnOfRecords(warnings)
	return data, explainRecords(err)
}

// checkData fails unless data can be served, and warns of the flaws that were not in the data before.
func (a *App) checkData(name string, before, data []byte) error {
	warnings, err := compose.Review(name, before, data)
	a.warnOfRecords(warnings)
	return explainRecords(err)
}

func (a *App) warnOfRecords(warnings []string) {
	if a.hasWarned {
		return
	}
	for _, warning := range warnings {
		a.Notef("warning: %s", shell.Printable(warning))
	}
}

func explainRecords(err error) error {
	if err == nil {
		return nil
	}
	return exit.Errorf(exit.Usage, "%s\nNothing was written. Write zone-file lines, such as '@ A 192.0.2.1' or 'www CNAME @'. Free text goes after a ';'.", shell.Printable(err.Error()))
}

// checkServers fails if data newly delegates to a server in a .ark name that has no owner, since whoever claimed that
// name would answer for this one. An included name is checked likewise. The check does not reveal a free name to any
// server.
func (a *App) checkServers(ctx context.Context, name string, before, data []byte) error {
	if err := a.checkInclude(ctx, name, before, data); err != nil {
		return err
	}
	hosts := compose.NewServers(name, before, data)
	if len(hosts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	err := a.Connected(ctx, func(ctx context.Context, c *client.Client) error {
		warnings, err := compose.CheckServerOwners(ctx, &owner.Writer{Registry: c, Claimed: a.unlessKnown(c, c.WasClaimed)}, hosts)
		if a.warnOfRecords(warnings); err != nil {
			return exit.Errorf(exit.Unavailable, "nothing was written, since %w\nSee \"ark status\", and try again.", err)
		}
		return nil
	})
	if unowned, ok := errors.AsType[*compose.UnownedError](err); ok {
		return exit.Errorf(exit.Usage, "nothing was written, since %w.\nCorrect the server's name, or claim its name first.", unowned)
	}
	return err
}
