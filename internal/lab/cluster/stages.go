package cluster

import (
	"cmp"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/report"
)

// Stages returns where the honest operators' time has gone since the accounts of so many seconds ago. It leaves out an operator
// that has been restarted meanwhile, since its counts have begun again.
func (all Accounts) Stages(earlier Accounts, seconds float64) (worst report.Stages) {
	for stage := range world.Stages {
		worst.Times = append(worst.Times, report.StageTime{Stage: stage.String()})
	}
	for i, now := range all {
		then := earlier[i]
		sameLife := now.Core != nil && then.Core != nil && now.Started.Equal(then.Started)
		if !now.Honest || !sameLife || seconds <= 0 {
			continue
		}
		for stage := range world.Stages {
			timing, t := now.Core.Stages[stage].Since(then.Core.Stages[stage]), &worst.Times[stage]
			t.P50, t.P99 = max(t.P50, timing.Quantile(0.5)), max(t.P99, timing.Quantile(0.99))
		}
		batches := float64(now.Core.Batches-then.Core.Batches) / seconds
		worst.Batches = min(batches, cmp.Or(worst.Batches, batches))
		worst.Loop = max(worst.Loop, (now.Strain.Busy-then.Strain.Busy)/seconds)
		worst.Cores = max(worst.Cores, (now.CPU-then.CPU)/seconds)
	}
	return worst
}
