package read

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/roster"
)

func TestAProofOfTheRosterDoesNotWaitForTheHorizon(t *testing.T) {
	for number := range roster.MaxShards {
		hash := (&reads{Shard: &conn.Shard{Number: number}}).nobodysName()
		if crowd.IsHorizon(cert.PrefixOf(hash)) || hash.Shard(roster.MaxShards) != number {
			t.Errorf("shard %d is asked for %x", number, hash)
		}
	}
}
