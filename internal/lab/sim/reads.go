package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A read is one fresh lookup through a mirror that the adversary runs, with the honest statements that were gathered
// for it.
type read struct {
	floor      record.Slot // the newest that was certified when it began
	proof      proof       // of that
	liars      map[uint64]roster.Set
	statements []*cert.Statement
}

// read asks each operator about a name when the adversary likes, across any partition.
func (r *referee) read(name record.NameHash, spread time.Duration) {
	if r.newest[name] == nil {
		return
	}
	lookup := &read{floor: r.newest[name].Slot(), liars: map[uint64]roster.Set{}}
	lookup.proof, r.reads = r.proofs[lookup.floor], append(r.reads, lookup)
	question := &cert.Question{Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(name)}}}}
	if r.chance(0.7) {
		question.Checkpoint = max(cmp.Or(r.landed[lookup.floor], oneOf(r.world, r.machines...).checkpoint+1), 1) - 1
	}
	for _, m := range r.machines {
		r.after(r.upTo(spread), func() {
			if m.lies || m.node == nil || m.isUnwary() || m.shard != name.Shard(r.shards) {
				return
			}
			if m.doubled && m.verifier.Roster().Rules.Revision < roster.Revision4 { // It is a fault for readers there.
				return
			}
			if s := m.node.Statement(question); s != nil {
				if r.inspect(m); m.onForgery {
					r.violate("%v answers readers from a forged ledger, though it has heard of the changes of roster", m)
				}
				lookup.statements, lookup.liars[s.Roster] = append(lookup.statements, s), r.adversary.seatsIn(m.verifier.RosterAt(s.Roster))
			}
		})
	}
}

// judgeReads checks promise 3, that a fresh answer is never stale. For each read it tries to pass off the version
// before the floor, with the last checkpoint that lacks the floor, since that satisfies the most statements. It runs at
// the end, when that checkpoint is known.
func (r *referee) judgeReads() {
	for _, slot := range slices.SortedFunc(maps.Keys(r.horizons), record.Slot.Compare) {
		if r.landed[slot] > r.horizons[slot] {
			r.violate("%v is first in checkpoint %d, and an operator that had endorsed it told the horizon %d", slot, r.landed[slot], r.horizons[slot])
		}
	}
	for _, lookup := range r.reads {
		for _, known := range r.rosters {
			stale := &cert.Answer{Checkpoint: new(cert.CertifiedCheckpoint)}
			stale.Checkpoint.Number = r.landed[lookup.floor] - 1 // If it has not landed, any checkpoint will do.
			for _, s := range lookup.statements {
				if s.Roster == known.Version() {
					stale.Statements = append(stale.Statements, s)
				}
			}
			liars := lookup.liars[known.Version()]
			if len(stale.Statements) == 0 {
				continue
			}
			r.note("stale answers offered")
			vouchers, p := stale.Vouchers(0, lookup.floor.Version-1), lookup.proof
			if (vouchers | liars).Len() >= r.size.Quorum() {
				r.violate("a reader takes an older version for fresh, after %v was certified", lookup.floor)
			}
			if p.roster <= known.Version() && vouchers&p.honest != 0 {
				r.violate("seats %013b, or their successors, have endorsed %v and vouch for an older version", vouchers&p.honest, lookup.floor)
			}
		}
	}
}
