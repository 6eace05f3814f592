package client

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/roster"
)

func TestAProofOfTheRosterDoesNotWaitForTheHorizon(t *testing.T) {
	for number := range roster.MaxShards {
		hash := (&shard{number: number}).nobodysName()
		if crowd.IsHorizon(cert.PrefixOf(hash)) || hash.Shard(roster.MaxShards) != number {
			t.Errorf("shard %d is asked for %x", number, hash)
		}
	}
}
