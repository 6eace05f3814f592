package limits

import (
	"reflect"
	"testing"
	"time"
)

func TestTheDefaultsPassAndNoneMayBeLeftOut(t *testing.T) {
	defaults := Default()
	if err := defaults.Check(); err != nil {
		t.Fatal(err)
	}
	for field := range reflect.TypeFor[Limits]().Fields() {
		l := Default()
		if reflect.ValueOf(&l).Elem().FieldByName(field.Name).SetZero(); l.Check() == nil {
			t.Errorf("a %s of 0 passes", field.Name)
		}
	}
}

func TestALanesQueueMustHoldAnAdmissionControllersRoomTwice(t *testing.T) {
	for over, passes := range map[time.Duration]bool{0: true, 1: false} {
		l := Default()
		if l.Room = l.LaneQueue/2 + over; (l.Check() == nil) != passes {
			t.Errorf("a Room of %v: %v", l.Room, l.Check())
		}
	}
}

func TestPeersMustKeepTheLogForAsLongAsItTakesToAskForIt(t *testing.T) {
	l := Default()
	if l.Kept, l.TickAfter, l.TallyLife = 2, l.TickAfter/4, 4*l.TallyLife; l.Check() == nil {
		t.Errorf("peers may keep %d checkpoints of %v each, and a request may take %v", l.Kept, l.TickAfter, l.FetchAfter)
	}
}
