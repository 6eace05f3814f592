package client_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/roster"
)

// The change is signed by a quorum of offline keys, and made by a program that checks nothing.
func TestOperatorsRefuseAChangeOfRosterThatCanOnlyBeASlip(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first, rules := cluster.Genesis.Roster, cluster.Genesis.Roster.Rules
		rules.RejoinCheckpoints = 30_000_000
		change := must(must(first.Amend(rules)).Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...))
		if _, err := c.Save(ctx, change); !errors.Is(err, roster.ErrBadRoster) {
			t.Errorf("the change ends in %v", err)
		}
	})
}
