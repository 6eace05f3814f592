package executor

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
)

const day = 24 * 60 * 60 * 1000

// setClocks has so many seats report a time, and ends a checkpoint.
func (l log) setClocks(seats int, clock uint64) {
	for seat := range seats {
		l.decide(seat, wire.Report{Clock: clock})
	}
	l.checkpoint()
}

func (l log) endEpoch() {
	for seat := range 9 {
		l.decide(seat, wire.Report{Done: true})
	}
}

func TestTheTimeIsTheMedianAndGoesBackOnlyWithANewRoster(t *testing.T) {
	l := newLog(t)
	for _, step := range []struct{ seats, clock, want int }{{6, 100, 0}, {7, 100, 100}, {13, 200, 200}, {6, 900, 200}, {7, 900, 900}, {13, 300, 900}} {
		if l.setClocks(step.seats, uint64(step.clock)); l.Clocks.Time != uint64(step.want) {
			t.Fatalf("after %+v the time is %d", step, l.Clocks.Time)
		}
	}
	for seat := range 5 {
		l.decide(seat, wire.Report{Change: true})
	}
	if l.endEpoch(); l.State.Epoch.Roster != 2 || l.Clocks.Time != 300 {
		t.Errorf("under roster %d the time is %d", l.State.Epoch.Roster, l.Clocks.Time)
	}
}

func TestInLegacyBlocksASeatsWaitDoublesAndStartsAfreshAfterAQuietDay(t *testing.T) {
	l := newLegacyLog(t)
	l.setClocks(13, day)
	waited := func(nonce int) uint64 {
		e := &l.State.Epoch
		l.receipt(0, bundle(0, 0), 0b11)
		l.decide(5, wire.Report{Rejoins: []*wire.Rejoin{l.Signer.Rejoin(e.Number, 0, [16]byte{byte(nonce)})}})
		for !e.Closing(l.Size) {
			l.checkpoint()
			l.receipt(0, bundle(0, byte(l.Ended)), 0b11)
		}
		defer l.endEpoch()
		return l.Ended - e.Number
	}
	for nonce, want := range []uint64{1, 0, 30, 60, 60, 60} {
		if got := waited(nonce); got != want {
			t.Fatalf("the epoch has had %d checkpoints before request %d is due, and not %d", got, nonce+1, want)
		}
	}
	l.setClocks(13, 2*day+1)
	if got := waited(99); got != 1 {
		t.Errorf("after a quiet day the epoch has had %d checkpoints", got)
	}
}

func TestACheckpointStatesTheTimeOfItsState(t *testing.T) {
	l := newLog(t)
	for _, want := range []uint64{0, day} {
		l.setClocks(13, want)
		state, k := codec.Append(nil, l.State), new(cert.Checkpoint)
		if Bind(k, state); k.Time != want {
			t.Errorf("the checkpoint has the time %d, and not %d", k.Time, want)
		}
		for _, k.Time = range []uint64{0, 1, day, day + 1} {
			if _, err := Restore(k, state, l.Verifier); errors.Is(err, cert.ErrInvalid) == (k.Time == want) {
				t.Errorf("a checkpoint of the time %d, with a state of the time %d: %v", k.Time, want, err)
			}
		}
	}
}

// A stored checkpoint holds the hash of its state, which must still encode as it did before there were clocks.
func TestAStateHasNoClocksInItsEncodingUntilAReportHasOne(t *testing.T) {
	l := newLegacyLog(t)
	l.checkpoint()
	untimed := codec.Append(nil, l.State)
	l.Clocks.Seats[3], l.State.Epoch.Due, l.State.Epoch.Rations[2].Used = 5, true, 3
	timed, again := codec.Append(nil, l.State), new(State)
	if len(untimed) != 6+16*17+50+2 || !bytes.HasPrefix(timed, untimed) {
		t.Errorf("the state has %d bytes without clocks, and %d with them", len(untimed), len(timed))
	}
	if err := codec.Decode(timed, again); err != nil || again.Clocks != l.Clocks || again.Epoch != l.State.Epoch {
		t.Errorf("it decodes as %+v: %v", again, err)
	}
}

// No roster has more than four liars, but the first roster's have left their clocks behind, and their successors have yet to report.
func TestTheClocksOfReplacedLiarsDoNotAddUpWithTheirSuccessors(t *testing.T) {
	l := newLog(t)
	l.setClocks(13, 100)
	l.setClocks(4, 900)
	for seat := range 5 {
		l.decide(seat, wire.Report{Change: true})
	}
	l.endEpoch()
	next := l.State.Epoch.Roster
	l.State.Epoch.Roster = 1 // The rig knows no other, and the executor reads its rules.
	for seat := 4; seat < 8; seat++ {
		l.decide(seat, wire.Report{Clock: 900})
	}
	if l.checkpoint(); next != 2 || l.Clocks.Time != 100 {
		t.Errorf("under roster %d the time is %d", next, l.Clocks.Time)
	}
}

// crash-leaves-versions-undated. All operators stop for a day, and the first five to return end the checkpoint.
func TestOnlyWhatBecomesDueWhileTheTimeLagsGoesWithoutADate(t *testing.T) {
	for _, dueAfterwards := range []bool{false, true} {
		l := newLog(t)
		l.setClocks(13, day)
		makeDue := func() {
			for seat := range 9 {
				l.receipt(seat, bundle(0, 0), 0b11)
			}
		}
		for seat := range 13 {
			l.decide(seat, wire.Report{Clock: day + 1})
		}
		if !dueAfterwards {
			makeDue()
		}
		for seat := range 5 {
			l.decide(seat, wire.Report{Clock: 2 * day})
		}
		if dueAfterwards {
			makeDue()
		}
		if l.checkpoint(); l.Clocks.Time != day+1 || (l.Clocks.date() == 0) != dueAfterwards {
			t.Errorf("the time is %d, and the date %d, if the items became due after the stop: %v", l.Clocks.Time, l.Clocks.date(), dueAfterwards)
		}
	}
}
