package bench

import (
	"context"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/wan"
)

// raiseMob schedules the attack of a mob that has no lying operator to run it. The first part of the load does so.
func (r *run) raiseMob(ctx context.Context) error {
	attack := r.workload.Mob
	if attack == nil || r.Part.Index > 0 {
		return nil
	}
	cfg, cities := cluster.GangConfig(r.workload, r.Genesis, attack.Behaviours), r.load.Network.Cities()
	for number := range r.workload.MobAddresses {
		cfg.Mob = append(cfg.Mob, r.load.Network.Dialer(wan.Host{Kind: wan.Mob, City: cities[number%len(cities)], Number: number}))
	}
	for cfg.Shard = range r.Genesis.Roster.Shards() {
		member, err := gang.New(cfg)
		if err != nil {
			return err
		}
		cluster.Schedule(ctx, member, *attack, r.start)
		r.mob = append(r.mob, member)
	}
	return nil
}

// callOff ends the determined attacks once the last outcomes are in. The last checks are of safety, and need answers.
func (r *run) callOff() {
	if r.cluster != nil {
		r.cluster.CallOff()
	}
	for _, member := range r.mob {
		member.Stop()
		r.report.Lies.Add(member.Lies())
	}
}
