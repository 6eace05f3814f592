package read

import (
	"context"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// giveUp sets aside the home's certificates of the versions of a name that the registry does not have, so that they stop no write.
func (a *App) giveUp(ctx context.Context, typed string, paths []string) error {
	if len(paths) > 0 {
		return exit.Errorf(exit.Usage, "--give-up takes one name, and no files")
	}
	name, err := a.OwnedName(typed)
	if err != nil {
		return err
	}
	return a.Briefly(ctx, func(ctx context.Context, c *client.Client) error {
		// These are listed before the lookup, so that a write which is saved meanwhile is not among them.
		versions, err := a.KeptVersions(c.Verifier(), name)
		if err != nil {
			return err
		} else if len(versions) == 0 {
			return exit.Errorf(exit.Usage, "%s has no certificate of %s. Give the --home of the program whose write was refused.", a.Dir, name)
		}
		now, err := c.Lookup(ctx, name)
		if err != nil {
			return exit.Errorf(exit.Unavailable, "nothing was given up, since %s cannot be read: %w\nSee \"ark status\".", name, err)
		}
		moved := []string{}
		for _, version := range versions {
			if now.Record != nil && version <= now.Record.Version {
				continue
			}
			paths, err := a.GiveUpCertificates(c.Verifier(), name, version)
			if err != nil {
				return err
			}
			moved = append(moved, paths...)
		}
		a.Report(map[string]any{"given_up": moved}, func() {
			for _, path := range moved {
				a.Printf("Gave up a write, whose certificate is now %s.", path)
			}
			if len(moved) == 0 {
				a.Printf("Nothing to do: this home has no write of %s beyond its newest version.", name)
			}
		})
		return nil
	})
}
