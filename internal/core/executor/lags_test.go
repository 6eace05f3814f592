package executor

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (l log) endorse(ex *Executor, e cert.Entry, seats ...int) {
	for _, seat := range seats {
		ex.Vote(l.Vote(seat, e))
	}
}

func TestSeatsAreAbsentIfTheyLetACertificateWaitAndDoNotEndorseWithinAWindow(t *testing.T) {
	for _, kind := range []cert.Kind{cert.KindWinners, cert.KindCheckpoint} {
		for _, c := range []struct {
			ninthAfter time.Duration
			want       roster.Set
		}{{0, 0}, {400 * time.Millisecond, roster.Set(0).With(10).With(11).With(12)}} {
			l := newLog(t)
			ex, e := New(l.Session, l.Signer, nil, l.State), cert.Entry{Kind: kind, Number: 1}
			l.endorse(ex, e, 0, 1, 2, 3, 4, 5, 6, 7)
			l.Pass(c.ninthAfter)
			l.endorse(ex, e, 8, 9)
			l.endorse(ex, cert.Entry{Kind: kind, Number: 1, Digest: record.Digest{1}}, 10)
			if ex.Tick(); ex.Absent != 0 {
				t.Errorf("%013b are absent before they have had a window's time", ex.Absent)
			}
			l.Pass(l.Window - c.ninthAfter)
			if ex.Tick(); ex.Absent != c.want {
				t.Errorf("after a wait of %v for %v, %013b are absent", c.ninthAfter, kind, ex.Absent)
			}
		}
	}
}

func TestBlocksThatPeersHaveCertifiedHoldNoWindowShut(t *testing.T) {
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	ex.jobs = []*job{{height: 1, opening: opening{stage: working}}}
	l.endorse(ex, cert.Entry{Kind: cert.KindWinners, Number: 1}, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	if ex.Finished() != 0 || ex.Passed() != 1 {
		t.Errorf("it has finished block %d, and the registry block %d", ex.Finished(), ex.Passed())
	}
}

func TestAnOperatorTrailsIfABlockThatEightHaveEndorsedWaitsForItsCores(t *testing.T) {
	for _, c := range []struct {
		peers        []int
		endsAWindow  bool
		wantTrailing bool
	}{{[]int{1, 2, 3, 4, 5, 6, 7, 8}, false, true}, {[]int{1, 2, 3, 4, 5, 6, 7}, false, false}, {[]int{1, 2, 3, 4, 5, 6, 7, 8}, true, false}} {
		l := newLog(t)
		ex := New(l.Session, l.Signer, nil, l.State)
		ex.jobs = []*job{{height: 1, waited: c.endsAWindow, triedAt: l.Now, opening: opening{stage: working}}}
		l.endorse(ex, cert.Entry{Kind: cert.KindWinners, Number: 1}, c.peers...)
		l.Pass(2 * l.FetchAfter)
		if ex.Tick(); ex.Trails() != c.wantTrailing {
			t.Errorf("%+v: Trails is %v", c, ex.Trails())
		}
	}
}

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
