package sim

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator that rejoins begins its new life from the checkpoint that grants it, and knows nothing else. If that
// checkpoint lacked a write, the operator could hide the write from a reader, or endorse its rival. Only a precise
// attack would show that, so the referee examines the checkpoint itself.

// A lifespan names one life of one seat.
type lifespan struct {
	shard, seat int
	epoch       uint64
	life        cert.Life
}

// grantLog is what the referee knows of rejoins.
type grantLog struct {
	asked   map[lifespan]time.Duration // when a block with a request for it was first seen, before which nobody can have drained
	granted map[lifespan]bool
	grants  []grant // the same, oldest first
}

type grant struct {
	lifespan
	checkpoint uint64 // the first in which some ledger showed it
}

func newGrantLog() grantLog {
	return grantLog{asked: map[lifespan]time.Duration{}, granted: map[lifespan]bool{}}
}

// meetBlock is called with each block that has been proposed.
func (r *referee) meetBlock(shard int, b *wire.Block) {
	if r.blocks[b.Digest()] == nil {
		for _, report := range b.Reports {
			for _, request := range report.Rejoins {
				if next := (lifespan{shard, request.Seat, request.Epoch, request.Life + 1}); r.rejoins.asked[next] == 0 {
					r.rejoins.asked[next] = r.now
				}
			}
		}
	}
	r.blocks[b.Digest()] = b
}

// learnGrants notes the grants in an epoch's state, at a checkpoint that a ledger has just reached.
func (r *referee) learnGrants(at place, e *epoch.Epoch) {
	for seat, rejoin := range e.Rejoins {
		if life := (lifespan{at.shard, seat, e.Number, rejoin.GrantedLife}); life.life > 0 && !r.rejoins.granted[life] {
			r.note("grants examined")
			r.rejoins.granted[life], r.rejoins.grants = true, append(r.rejoins.grants, grant{life, at.number})
		}
	}
}

// judgeGrants checks promise 1, that no saved write is lost, through rejoins. The checkpoint that grants a life must
// have settled every slot that the seat's earlier lives have ever endorsed, and every slot that anybody had endorsed or
// shown when the life was asked for.
func (r *referee) judgeGrants() {
	for _, g := range r.rejoins.grants {
		asked := r.rejoins.asked[g.lifespan]
		demand := func(slot record.Slot, because string) {
			if landed := r.landed[slot]; landed == 0 || landed > g.checkpoint {
				r.violate("checkpoint %d grants life %d of seat %d, and lacks %v, which %s", g.checkpoint, g.life, g.seat, slot, because)
			}
		}
		for _, t := range r.allTallies {
			if t.shard != g.shard || t.epoch != g.epoch {
				continue
			}
			for _, endorsed := range t.endorsed {
				if t.seats.Has(g.seat) && t.lives[g.seat] < g.life {
					demand(endorsed.Slot(), "an earlier life has endorsed")
				} else if t.since < asked {
					demand(endorsed.Slot(), "was endorsed before the request")
				}
			}
		}
		for _, slot := range r.owed {
			if shown, was := r.shown[slot]; was && shown.at < asked && slot.Name.Shard(r.shards) == g.shard {
				demand(slot, "was shown before the request")
			}
		}
	}
}
