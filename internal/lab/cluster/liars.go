package cluster

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// lastOutcomes is how long after the last phase its clients may still be waiting.
const lastOutcomes = 30 * time.Second

// GangConfig returns what every member of a workload's gang knows. It is for one without a seat, who commands no addresses.
func GangConfig(w *workload.Workload, genesis *roster.Genesis, behaviours []string) gang.Config {
	cfg := gang.Config{
		Config:  liar.Config{Genesis: genesis, Seat: -1, Gang: map[int]record.PrivateKey{}, Behaviours: behaviours, Seed: w.Seed},
		Victims: w.Victims(), Floods: w.Floods, Stake: w.Stake(),
	}
	for _, l := range w.Liars {
		cfg.Gang[l.Operator] = w.OperatorKey(l.Operator)
	}
	return cfg
}

// recruit returns the wrapper that makes this server a liar, or nil for an honest server.
func (s *Server) recruit() (wrap func(transport.Conn) transport.Conn, err error) {
	role := s.Workload.Liar(s.City())
	newcomer := s.Key.Public() != s.Genesis.Roster.Operators[s.City()].Key
	if role == nil || newcomer {
		return nil, nil
	}
	cfg := GangConfig(s.Workload, s.Genesis, role.Behaviours)
	cfg.RoundTrip = s.network.RoundTrip
	cfg.OnClaim = func(r *record.Record) { s.emit(event{Claim: &Claim{r.Name, r.Digest()}}) }
	if s.Mirror < 0 {
		cfg.Seat, cfg.Shard, cfg.Key, cfg.Diary = s.Seat, s.Shard, s.Key, filepath.Join(s.Dir, "liars-diary")
	}
	if s.Mirror < 0 && role.Determined() {
		s.shareMob(&cfg)
	}
	s.liar, err = gang.New(cfg)
	if err != nil {
		return nil, err
	}
	if s.Orders == nil {
		attack := role.Attack
		if attack.Until == 0 && attack.Determined() && len(s.Workload.Phases) > 0 {
			attack.Until = workload.Seconds((s.Workload.Duration() + lastOutcomes).Seconds())
		}
		Schedule(s.life, s.liar, attack, s.Start)
	}
	return s.liar.Wrap, nil
}

// shareMob gives a determined liar its share of the mob, in its own city. All its shards command the same addresses.
func (s *Server) shareMob(cfg *gang.Config) {
	members := slices.DeleteFunc(slices.Clone(s.Workload.Liars), func(l workload.Liar) bool { return !l.Determined() })
	cfg.Members = len(members)
	cfg.Place = slices.IndexFunc(members, func(l workload.Liar) bool { return l.Operator == s.Seat })
	for number := cfg.Place; number < s.Workload.MobAddresses && s.Workload.Mob == nil; number += cfg.Members {
		cfg.Mob = append(cfg.Mob, s.network.Dialer(wan.Host{Kind: wan.Mob, City: s.City(), Number: number}))
	}
}

// Schedule has a member attack at the times that count from start, unless ctx has ended by then.
func Schedule(ctx context.Context, member *gang.Member, attack workload.Attack, start time.Time) {
	go func() {
		select {
		case <-time.After(time.Until(start.Add(attack.From.Duration()))):
			member.Start(ctx)
		case <-ctx.Done():
		}
		if attack.Until > 0 {
			time.AfterFunc(time.Until(start.Add(attack.Until.Duration())), member.Stop)
		}
	}()
}

// CallOff ends the attacks of the determined liars, so that a run can make its last checks. Other liars go on lying.
func (c *Cluster) CallOff() {
	for _, p := range c.processes {
		if role := c.Workload.Liar(p.Server.City()); role != nil && role.Determined() {
			c.order(p, func(o *Orders) { o.Relent = true })
		}
	}
}
