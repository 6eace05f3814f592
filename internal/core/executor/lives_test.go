package executor

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// ask has the log take a request of seat 0, whose key the rig has.
func (l log) ask(life cert.Life, nonce byte) [16]byte {
	request := l.Signer.Rejoin(l.State.Epoch.Number, life, [16]byte{nonce})
	l.decide(5, wire.Report{Rejoins: []*wire.Rejoin{request}})
	return request.Nonce
}

// begin has the log take the birth of a seat's next life.
func (l log) begin(seat int) {
	l.decide(seat, wire.Report{Number: (cert.LifeOf(l.State.Log.Next[seat]) + 1).Start()})
}

// drain has some seats say that they have drained for a life of seat 0.
func (l log) drain(seats roster.Set, life cert.Life) {
	for seat := range seats.Seats() {
		l.decide(seat, wire.Report{Lives: wire.Lives{life}, Drained: 1})
	}
}

const nineOthers = roster.Set(1<<10 - 2)

func TestALifeIsGrantedOnceItHasBegunAndNineHaveDrained(t *testing.T) {
	for name, steps := range map[string][]func(log){
		"the birth comes last": {func(l log) { l.drain(nineOthers, 1) }, func(l log) { l.begin(0) }},
		"the ninth drain comes last": {
			func(l log) { l.begin(0) },
			func(l log) { l.drain(nineOthers.Without(9), 1) },
			func(l log) { l.drain(everyone, 0) },
			func(l log) { l.drain(1<<9, 1) },
		},
	} {
		l := newLog(t)
		nonce := l.ask(0, 7)
		for i, step := range steps {
			if step(l); l.Epoch.Grants(0, nonce) != (i == len(steps)-1) || l.Epoch.Closing(l.Size) {
				t.Errorf("%s: after step %d the seat stands at %+v", name, i+1, l.Epoch.Rejoins[0])
			}
		}
	}
}

func TestARequestEndsOneLifeAndDisplacesTheOneBefore(t *testing.T) {
	l := newLog(t)
	first := l.ask(0, 1)
	l.drain(nineOthers, 1)
	if l.ask(1, 2); l.Epoch.Rejoins[0].Nonce != first {
		t.Fatal("a seat has had two lives in one checkpoint")
	}
	l.checkpoint()
	if l.ask(0, 2); l.Epoch.Rejoins[0].Nonce != first {
		t.Fatal("a life has been ended twice")
	}
	second := l.ask(1, 2)
	l.begin(0)
	if l.begin(0); l.Epoch.Grants(0, first) || l.Epoch.Grants(0, second) {
		t.Fatal("the drains for one request have counted for the next")
	}
	if l.drain(nineOthers, 2); !l.Epoch.Grants(0, second) || l.Epoch.Grants(0, first) {
		t.Fatalf("the seat stands at %+v", l.Epoch.Rejoins[0])
	}
}

func TestABirthWithdrawsASeatsReceiptsAndMakesNothingDueTwice(t *testing.T) {
	l, key := newLog(t), bundle(1, 1)
	for seat := range 9 {
		l.receipt(seat, key, 0b01|0b10*uint64(min(seat, 1)))
	}
	for seat := range 9 {
		l.begin(seat)
	}
	for seat, want := range []uint64{8: 0b10, 12: 0} {
		if due := l.receipt(12-seat, key, 0b11); due != want {
			t.Fatalf("after the births, receipt %d made %02b due, and should have made %02b", seat+1, due, want)
		}
	}
}

func TestARequestThatWaitsInLegacyBlocksIsGivenALife(t *testing.T) {
	l := newLegacyLog(t)
	l.setClocks(13, day)
	l.Epoch.Rations[1].Used, l.Epoch.Rations[1].Last = 3, l.Clocks.Time
	l.receipt(0, bundle(0, 0), 0b11)
	nonce := l.ask(0, 7)
	l.legacy = false
	l.drain(nineOthers, 1)
	if l.begin(0); !l.Epoch.Grants(0, nonce) || l.Epoch.Number != 0 {
		t.Fatalf("the seat stands at %+v in epoch %d", l.Epoch.Rejoins[0], l.Epoch.Number)
	}
	l.legacy = true // A liar can still sign such reports.
	l.checkpoint()
	if l.ask(1, 8); l.Epoch.Rejoins[0].Life != 2 || l.Epoch.Closing(l.Size) {
		t.Fatal("the old rules hold again")
	}
}

func TestAWindowWaitsForAStalledRejoinOutsideItsBounds(t *testing.T) {
	l := newDraws(t)
	stuck := spell{away: 1, lanes: 1 << 3, good: nineOthers.Without(9)}
	l.ask(0, 7)
	for range 2 * roster.MostExtension {
		if l.live(t, stuck); l.Gate.extended == 0 && l.Ended > stuckAfter+1 {
			t.Fatalf("the window has ended at checkpoint %d", l.Ended)
		}
	}
	if l.Gate.extended > 2*stuckAfter {
		t.Fatalf("the wait has used up %d checkpoints", l.Gate.extended)
	}
	l.drain(nineOthers, 1) // The seat may be a liar that never begins its life.
	if length := l.window(t, stuck); length > roster.MostExtension+usualWindow {
		t.Errorf("the window has lasted for %d checkpoints more", length)
	}
}
