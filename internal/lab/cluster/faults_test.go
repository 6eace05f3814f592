package cluster

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/workload"
)

func TestALateFaultDoesNotShrinkTheNextToNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, times := time.Now(), []time.Duration{}
		faults := []workload.Fault{{At: 1, Do: workload.Snapshot}, {At: 1, Do: workload.Partition}, {At: 3, Do: workload.Heal}, {At: 20, Do: workload.Kill}}
		err := inTurn(t.Context(), start, faults, func(f workload.Fault) error {
			times = append(times, time.Since(start))
			if f.Do == workload.Snapshot {
				time.Sleep(8 * time.Second)
			}
			return nil
		})
		if got := fmt.Sprint(times); err != nil || got != "[1s 9s 10s 20s]" {
			t.Error(got, err)
		}
	})
}
