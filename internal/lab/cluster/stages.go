package cluster

import (
	"cmp"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/report"
)

// sameLife reports whether two accounts can be compared. A restart begins the counts again.
func (a Account) sameLife(earlier Account) bool {
	return !a.Started.IsZero() && a.Started.Equal(earlier.Started)
}

// Stages returns where the honest operators' time has gone since the accounts of so many seconds ago. It leaves out an operator
// that has been restarted meanwhile.
func (all Accounts) Stages(earlier Accounts, seconds float64) (stages report.Stages) {
	for stage := range world.Stages {
		stages.Times = append(stages.Times, report.StageTime{Stage: stage.String()})
	}
	for i, now := range all {
		then := earlier[i]
		if !now.Honest || now.Core == nil || !now.sameLife(then) || seconds <= 0 {
			continue
		}
		own := report.OperatorStages{Seat: now.Number, Shard: now.Shard, Loop: (now.Strain.Busy - then.Strain.Busy) / seconds}
		for stage := range world.Stages {
			timing, worst := now.Core.Stages[stage].Since(then.Core.Stages[stage]), &stages.Times[stage]
			t := report.StageTime{Stage: stage.String(), P50: timing.Quantile(0.5), P99: timing.Quantile(0.99)}
			own.Times, worst.P50, worst.P99 = append(own.Times, t), max(worst.P50, t.P50), max(worst.P99, t.P99)
		}
		batches := float64(now.Core.Batches-then.Core.Batches) / seconds
		stages.Batches = min(batches, cmp.Or(stages.Batches, batches))
		stages.Loop = max(stages.Loop, own.Loop)
		stages.Cores = max(stages.Cores, (now.CPU-then.CPU)/seconds)
		stages.Operators = append(stages.Operators, own)
	}
	return stages
}

// Machines returns how the machines of the honest operators and of the mirrors have spent a phase, at whose start the earlier accounts were taken.
func (all Accounts) Machines(earlier Accounts, phase int, seconds float64) (machines []report.Machine) {
	for i, now := range all {
		if then := earlier[i]; now.Honest && now.sameLife(then) && now.Machine != (report.Reading{}) {
			m := now.Machine.Since(then.Machine, seconds)
			if m.Phase, m.Role, m.Number = phase, report.Mirror, now.Number; now.Shard >= 0 {
				m.Role, m.Shard = report.HonestOperator, now.Shard
			}
			machines = append(machines, m)
		}
	}
	return machines
}
