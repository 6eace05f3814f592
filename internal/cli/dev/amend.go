package dev

import (
	"context"
	"path/filepath"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Amend brings a running registry that an earlier release has made to the newest revision of the rules, and reports whether it had to.
// In a real registry the parties do that, once all have upgraded. Here all run this release, and their offline keys are at hand.
func (c *Cluster) Amend(ctx context.Context) (amended bool, _ error) {
	if c.Genesis.Roster.Rules.Revision >= roster.NewestRevision {
		return false, nil
	}
	registry, err := client.Dial(ctx, client.Config{Genesis: c.Genesis, Memory: filepath.Dir(c.Dir)})
	if err != nil {
		return false, err
	}
	defer registry.Close()
	// The lookup brings any changes of roster.
	if _, err := registry.With(client.Options{OutlastRosters: true}).Lookup(ctx, record.RosterName); err != nil {
		return false, err
	}
	current := registry.Verifier().Roster()
	rules := current.Rules
	if rules.Revision >= roster.NewestRevision {
		return false, nil
	}
	rules.Revision = roster.NewestRevision
	next, err := current.Amend(rules)
	if err != nil {
		return false, err
	}
	var keys []record.PrivateKey
	for _, seat := range seats { // Any quorum of their keys will do.
		if key, err := keyfile.Read(filepath.Join(c.Dir, seat.name, "offline.key")); err == nil {
			keys = append(keys, key)
		}
	}
	change, err := next.Sign(c.Genesis.ID(), current.Record, keys...)
	if err == nil {
		_, err = registry.ChangeRoster(ctx, change)
	}
	return err == nil, err
}
