package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

func (a *app) zoneCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "zone",
		Short: "Export every name as a DNS zone file",
		Long: `Download the newest checkpoint of every shard, audit it, and write it as one zone file for an
ordinary name server. It is a snapshot: nothing proves it fresh.`,
		Example: "  ark zone --out ark.zone && named-checkzone ark ark.zone",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case out != "":
				return a.zoneFile(cmd.Context(), out)
			case !a.json:
				return a.exportZone(cmd.Context(), a.stdout)
			}
			var text strings.Builder
			if err := a.exportZone(cmd.Context(), &text); err != nil {
				return err
			}
			a.report(map[string]any{"zone": text.String()}, nil)
			return nil
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "a new `file` to write, instead of standard output")
	return cmd
}

func (a *app) zoneFile(ctx context.Context, path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return taken(err)
	}
	if err := errors.Join(a.exportZone(ctx, f), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path)) // part of a zone would deny the rest of the names
	}
	a.report(map[string]any{"file": path}, func() { a.printf("Wrote %s.", path) })
	return nil
}

func (a *app) exportZone(ctx context.Context, to io.Writer) error {
	v, err := a.verifier()
	if err != nil {
		return err
	}
	defer a.rememberRoster(v)
	buffered := bufio.NewWriter(to)
	if err := zone.Export(ctx, buffered, v, a.progress()); err != nil {
		return auditError(err)
	}
	return buffered.Flush()
}
