package epp

import (
	"context"
	"testing"
	"time"
)

func TestCheckpointsCountThatPassWhileADeleteWaitsForItsTurn(t *testing.T) {
	sh, came := newShards(1)[0], time.Now()
	before := sh.lastPass.Load()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range feedCheckpoints + 1 {
		sh.addPass(&pass{began: came.Add(feedLag + time.Duration(i)*time.Second), checkpoint: uint64(7 + i)})
		if err := sh.awaitFeed(over, before, came, true); (err == nil) != (i == feedCheckpoints) {
			t.Errorf("after %d more checkpoints: %v", i, err)
		}
	}
}
