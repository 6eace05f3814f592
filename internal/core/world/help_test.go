package world_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestARetransmissionLeavesHelpForBlocksAtOnceAndForCopiesBeforeTheNextRetransmission(t *testing.T) {
	const peer = 1
	r := coretest.New(t, 0)
	r.Help(peer, new(wire.Bundle), world.AmountIn(4*r.FetchAfter, r.HelpBytes))
	if !r.MayProve(peer) {
		t.Error("a retransmission has used up the help for blocks")
	}
	if r.Pass(r.FetchAfter * 7 / 2); !r.MayHelp(peer) || r.MayRetransmit(peer) {
		t.Error("copies have no turn before the next retransmission")
	}
}

func TestInARushAPeerThatAlwaysAsksDrawsOnlyItsRation(t *testing.T) {
	const liar, laggard, each = 1, 2, 100_000
	r := coretest.New(t, 0)
	draw := func(peer int, span time.Duration) (perSecond int) {
		for until := r.Now + span; r.Now < until; r.Pass(10 * time.Millisecond) {
			if r.MayRetransmit(peer) || r.MayHelp(peer) && r.HasRation(peer) {
				r.Help(peer, new(wire.Snapshot), each)
				perSecond += each
			}
		}
		return perSecond / int(span.Seconds())
	}
	r.Rushing = true
	if draw(liar, 5*time.Second); draw(liar, time.Minute) > r.HelpBytes/9 {
		t.Error("the liar draws more than its ration")
	}
	if !r.MayHelp(liar) || !r.MayProve(liar) {
		t.Error("a peer that has used its ration gets no copies, or no paths")
	}
	if got := draw(laggard, 2*time.Second); got < r.HelpBytes {
		t.Errorf("a peer that has seldom asked gets only %d a second", got)
	}
	if r.Rushing = false; draw(liar, 2*time.Second) < r.HelpBytes {
		t.Error("help is rationed although the rush has stopped")
	}
}
