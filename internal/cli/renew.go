package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
)

func (a *app) renewCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "renew [FILE...]",
		Short: "Renew certificates from before an operator was replaced",
		Long: `When an operator's key leaves the roster, all earlier certificates stop verifying. This replaces
each with one from today's operators, for the same version of the same name. It needs no key, and
writes nothing to the registry. Without FILE it renews all the certificates in --home.

The name itself is never affected: names do not expire. A rescue of the registry also ends every
certificate, and may have given up the last writes before it. This then exits with 3, and names them.`,
		Example: "  ark renew\n  ark renew example.cert",
		RunE: func(cmd *cobra.Command, paths []string) error {
			return a.connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.renew(ctx, c, paths) })
		},
	}
}

func (a *app) renew(ctx context.Context, c *client.Client, paths []string) error {
	// Only the newest roster says which keys have retired.
	brief, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	if _, err := newestRoster(brief, c); err != nil {
		return err
	}
	if len(paths) == 0 {
		for _, name := range a.namesWith(c.Verifier(), "*.cert") {
			paths = append(paths, a.filesOf(c.Verifier(), name, "*.cert")...)
		}
	}
	renewed, current := []string{}, []string{}
	var failures []error // one bad file does not keep the others from being renewed
	for _, path := range paths {
		changed, err := a.renewFile(ctx, c, path)
		switch {
		case err != nil:
			failures = append(failures, err)
		case changed:
			renewed = append(renewed, path)
		default:
			current = append(current, path)
		}
	}
	a.report(map[string]any{"renewed": renewed, "current": current}, func() {
		for _, path := range renewed {
			a.printf("Renewed %s.", path)
		}
		a.printf("%d renewed, and %d needed no renewal.", len(renewed), len(current))
	})
	return errors.Join(failures...)
}

func (a *app) renewFile(ctx context.Context, c *client.Client, path string) (changed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	v := c.Verifier()
	file, err := parseCertFile(path)
	if err != nil {
		return false, err
	}
	if len(file.Certificates) == 0 {
		return false, fail(exitUsage, "%s holds no certificate. A saved lookup speaks of a moment that is past, and cannot be renewed.", path)
	}
	for i, old := range file.Certificates {
		err := v.Certified(old)
		if err == nil {
			continue
		}
		if !errors.Is(err, cert.ErrRetired) {
			return false, fail(exitInvalid, "%s is not valid in registry %.16s: %w", path, v.ID(), err)
		}
		rescued := errors.Is(err, cert.ErrRescued)
		file.Certificates[i], err = c.Renew(ctx, old.Record)
		switch gone := isAny(err, client.ErrLost, client.ErrNotCertified); {
		case gone && rescued:
			return false, fail(exitLost, "%s version %d was given up when the registry was rescued, and %s is left as it is.\n"+
				"See \"ark lookup %[1]s\", and make the change again if it is missing and you still want it. Then remove that file.",
				old.Record.Name, old.Record.Version, path)
		case gone:
			return false, fail(exitInvalid, "%s is left as it is, because the registry contradicts it: %w.\n%s", path, err, brokenRegistry(v))
		case err != nil:
			return false, fail(exitUnavailable, "%s cannot be renewed now: %w\nSee \"ark status\".", path, err)
		}
		changed = true
	}
	if !changed {
		return false, nil
	}
	return true, writeCertFile(v, path, file)
}
