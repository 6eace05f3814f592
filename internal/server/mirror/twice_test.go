package mirror

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/pace/pacetest"
)

func TestAskingTwiceEndsOnTimeThoughTheClockIsSetBack(t *testing.T) {
	d, now := &double{wanted: make(chan struct{})}, time.Now()
	d.want(now)
	if !d.isWanted(now.Add(twiceFor/2)) || d.isWanted(pacetest.Stepped(now.Add(2*twiceFor), -3600)) {
		t.Error("questions are not asked twice for", twiceFor)
	}
}
