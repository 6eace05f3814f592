package world_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestARecapLeavesHelpForBlocksAtOnceAndForCopiesBeforeTheNextRecap(t *testing.T) {
	const peer = 1
	r := coretest.New(t, 0)
	r.Help(peer, new(wire.Bundle), world.AmountIn(4*r.FetchAfter, r.HelpBytes))
	if !r.MayProve(peer) {
		t.Error("a recap has used up the help for blocks")
	}
	if r.Pass(r.FetchAfter * 7 / 2); !r.MayHelp(peer) || r.MayRecap(peer) {
		t.Error("copies have no turn before the next recap")
	}
}
