package executor

import "testing"

// Liars have kept one bundle from this operator. The later blocks were opened at once, and have only waited their turn.
func TestBlocksThatWaitBehindAMissingBundleAreNoSignOfTrailing(t *testing.T) {
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	l.Pass(l.FetchAfter)
	first := &job{height: 1, items: 1, opening: opening{stage: awaitingShares}}
	ex.jobs = []*job{first}
	for height := uint64(2); height <= 3; height++ {
		ex.jobs = append(ex.jobs, &job{height: height, items: drawnAtOnce, triedAt: l.Now, overtakenAt: l.Now, opening: opening{stage: opened}})
	}
	l.Pass(2 * l.FetchAfter)
	ex.Tick()
	first.stage, first.triedAt = opened, l.Now
	for len(ex.jobs) > 0 {
		ex.Tick()
	}
	if ex.Trails() {
		t.Error("the operator takes itself to be short of processor, and refuses claims")
	}
}
