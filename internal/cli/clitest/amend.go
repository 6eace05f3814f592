package clitest

import (
	"time"

	"github.com/ark-registry/ark/roster"
)

// Amend raises the registry of NewUserBeforeAmendment to today's rules, and returns once it answers again.
func (u *User) Amend() {
	c, first := u.Cluster.Client(), u.Cluster.Genesis.Roster
	change := Must(Must(first.Amend(roster.DefaultRules())).Sign(u.Cluster.Genesis.ID(), first.Record, u.Cluster.OfflineKeys...))
	Must(c.ChangeRoster(u.Context(), change))
	for {
		if _, err := c.Lookup(u.Context(), "other"); err == nil {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
