package executor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

func TestABacklogIsDrawnOverSeveralTurnsWithNoPause(t *testing.T) {
	const blocks, perTurn = 12, 4
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	for height := range uint64(blocks) {
		ex.jobs = append(ex.jobs, &job{height: 1 + height, items: drawnAtOnce / perTurn, opening: opening{stage: opened}})
	}
	l.Wake()
	for want := uint64(perTurn); want <= blocks; want += perTurn {
		ex.Tick()
		wake := l.Wake()
		if ex.drawn != want || want < blocks && wake != l.Now+1 || want == blocks && wake != world.Never {
			t.Fatalf("%d blocks are drawn, want %d, and the next turn is in %v", ex.drawn, want, wake-l.Now)
		}
	}
}

func TestALoopThatSeldomTicksDrawsMoreEachTime(t *testing.T) {
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	for height := range uint64(40) {
		ex.jobs = append(ex.jobs, &job{height: 1 + height, items: drawnAtOnce, opening: opening{stage: opened}})
	}
	for _, turn := range []struct {
		after  time.Duration
		blocks uint64
	}{{time.Second, 1}, {time.Millisecond, 1}, {30 * time.Millisecond, 6}, {time.Second, 16}, {time.Millisecond, 1}} {
		before := ex.drawn
		l.Now += turn.after
		ex.Tick()
		if l.Wake(); ex.drawn-before != turn.blocks {
			t.Fatalf("a turn after %v has drawn %d blocks, want %d", turn.after, ex.drawn-before, turn.blocks)
		}
	}
}

// Retransmissions are rationed, so an operator whose room is full of the shares of later blocks must not need one for each earlier block.
func TestTheSharesOfEveryBlockThatIsDueHaveRoom(t *testing.T) {
	const blocks = 5
	l := newLog(t)
	ex, peer := New(l.Session, l.Signer, nil, l.State), (l.Self+1)%int(l.Size)
	for height := range uint64(blocks) {
		ex.jobs = append(ex.jobs, &job{height: 1 + height, items: 1})
	}
	isKept := func(height uint64, bytes int) bool {
		ex.Shares(peer, &wire.Shares{Epoch: l.Session.Epoch, Height: height, Column: make([]byte, bytes)})
		return len(ex.columns[height]) > 0
	}
	if !isKept(100, l.AheadBytes) || isKept(101, seal.ShareSize) {
		t.Fatal("one large column should have filled the peer's room")
	}
	for height := uint64(blocks); height > 0; height-- {
		if isKept(height, 2*seal.ShareSize) {
			t.Errorf("block %d has one item, and a column of two shares is kept", height)
		} else if !isKept(height, seal.ShareSize) {
			t.Errorf("the shares of block %d are dropped", height)
		}
	}
}

// One candidate loses here, so the first turn leaves some winners whose list is not full.
func TestAWinnerCanBeAskedForWhileItsBlockIsBeingDrawn(t *testing.T) {
	l := newLog(t)
	ex, j := New(l.Session, l.Signer, nil, l.State), &job{height: 1, items: drawnAtOnce + 1, opening: opening{stage: opened}}
	j.envelopes = []lanes.Item{{Bundle: &lanes.Bundle{Bundle: new(wire.Bundle)}}}
	j.dockets = make([]docket, 1)
	for i := range j.items {
		j.candidates = append(j.candidates, candidate{winner: newWinner(l.Claim(fmt.Sprint("name", max(i, 1))))})
	}
	slot := j.candidates[drawnAtOnce-1].Slot()
	ex.jobs = []*job{j}
	if ex.Tick(); !ex.Settled(slot) || ex.Certificate(slot) != nil || len(ex.Certificates()) > 0 {
		t.Error("the slot should have a winner, and no certificate")
	}
}

func TestAJobThatHasWaitedLeavesOutALiarWhoWasCaughtMeanwhile(t *testing.T) {
	const liar = 0
	l := newLog(t)
	openerOf := func(seat int) *seal.Opener { return seal.NewOpener(l.Verifier.ID(), l.Roster, 0, seat, l.Keys[seat]) }
	ex, e := New(l.Session, l.Signer, openerOf(l.Self), l.State), seal.NewSealer(l.Verifier.ID(), l.Roster).Seal(l.Claim("example"))
	var columns []column
	for seat := range l.Size.OneHonest() + 1 {
		share, _ := openerOf(seat).Share(e)
		columns = append(columns, column{seat, share[:]})
	}
	columns[liar].shares[0]++
	begin := func(columns []column) *job {
		j := &job{opening: opening{envelopes: []lanes.Item{inLane(1)}, openings: []seal.Opening{ex.opener.Begin(e.CopyFor(l.Self))}}}
		ex.unseal(j, columns)
		return j
	}
	begin(slices.Concat(columns[1:], columns[:1])) // The false column comes last here, and is refuted.
	finishFirst := l.StartWork()
	second := begin(columns)
	finishFirst()
	if l.Work(); !ex.caught.Has(liar) || second.stage != opened {
		t.Errorf("the seats %v are caught, and the second job has the doubts %v", ex.caught, second.doubtful)
	}
}
