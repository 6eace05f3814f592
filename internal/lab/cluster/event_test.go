package cluster

import (
	"encoding/json"
	"testing"

	"github.com/ark-registry/ark/internal/core/node"
)

func TestAnOperatorsAccountCanBeSentToItsSupervisor(t *testing.T) {
	line, err := json.Marshal(event{Stats: &Stats{Core: &node.Stats{Behind: 7}}})
	var got event
	if err != nil || json.Unmarshal(line, &got) != nil || got.Stats.Core.Behind != 7 {
		t.Errorf("it is sent as %s: %v", line, err)
	}
}
