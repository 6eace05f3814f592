package admit

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/pace/pacetest"
)

func TestAModestSourceStaysAheadWhenTheClockIsSetBack(t *testing.T) {
	var modest, greedy Usage
	now := time.Now()
	later := pacetest.Stepped(now.Add(time.Second), -3600)
	modest.addAt(now, time.Millisecond)
	greedy.addAt(later, time.Second)
	if modest.Compare(&greedy) >= 0 {
		t.Error("a source that had little before the step waits behind one that has had much since")
	}
}
