package sim

import (
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// This file checks the rules of an opening. The referee goes by the shares that honest operators send, the decided
// blocks and the true time. It does not use the executor's own gate, since that is what could be wrong.

// A gateLog is what the referee remembers in order to check the rules of an opening.
type gateLog struct {
	envelopes map[seal.Share]record.Digest // the identity of each share's
	carriers  map[record.Digest]roster.Set // the lanes that have carried each envelope
	opened    map[place]uint64             // the blocks in which envelopes were, each with the number of checkpoints that its epoch had then
	spent     [2][roster.MaxSeats]int      // by shard and lane: the opened envelopes that no other lane has carried

	sponsored map[patronage]map[record.Digest]record.Slot // the claims that have been brought
}

func newGateLog() gateLog {
	return gateLog{
		envelopes: map[seal.Share]record.Digest{}, carriers: map[record.Digest]roster.Set{}, opened: map[place]uint64{},
		sponsored: map[patronage]map[record.Digest]record.Slot{},
	}
}

func (g *gateLog) carry(b *wire.Bundle) {
	for _, identity := range b.Digests()[:len(b.Envelopes)] {
		g.carriers[identity] = g.carriers[identity].With(b.Seat)
	}
}

// judgeGate checks that an honest operator sends shares no sooner than the bell, the draws and the allowances permit.
// It uses the true time, since the agreed time is never ahead of that.
func (r *referee) judgeGate(from *machine, m *wire.Shares) {
	rules, block, now := r.rules.Opening, place{from.shard, m.Epoch, m.Height}, founded.Add(r.now).Unix()
	if _, judged := r.gate.opened[block]; judged || !rules.Rationed() || r.roster().Rules.Opening != rules || r.decided[block].IsZero() {
		return
	}
	if now < rules.OpensAt {
		r.violate("%v opens envelopes before the bell", from)
	}
	checkpoints, ends := r.checkpointsUpTo(block)
	if now < rules.DrawUntil {
		var last uint64
		for earlier, had := range r.gate.opened {
			if earlier.shard == block.shard && earlier.epoch == block.epoch && earlier.number < block.number {
				last = max(last, had)
			}
		}
		if r.note("draws judged"); !ends || checkpoints < last+uint64(rules.DrawCheckpoints) {
			r.violate("%v opens envelopes in block %d, which ends no whole window", from, m.Height)
		}
	}
	r.gate.opened[block] = checkpoints
	r.charge(from, m)
}

// checkpointsUpTo counts the checkpoints that an epoch's ticks have ended up to a block, and reports whether that block
// has ended the last of them.
func (r *referee) checkpointsUpTo(block place) (count uint64, ends bool) {
	var ticks roster.Set
	for at := (place{block.shard, block.epoch, 1}); at.number <= block.number; at.number++ {
		for _, report := range r.blocks[r.decided[at]].Reports {
			if report.Tick == block.epoch+count+1 {
				ticks = ticks.With(report.Seat())
			}
		}
		if ends = ticks.Len() > r.size.Liars(); ends {
			count, ticks = count+1, 0
		}
	}
	return count, ends
}

// charge checks that no lane has had more envelopes opened than its allowance could have paid for.
func (r *referee) charge(from *machine, m *wire.Shares) {
	most := r.rules.ClaimsBurst + int(float64(r.rules.ClaimsPerDay)*r.now.Seconds()/(24*time.Hour).Seconds())
	for at := 0; at < len(m.Column); at += seal.ShareSize {
		lanes := r.gate.carriers[r.gate.envelopes[seal.Share(m.Column[at:])]]
		if lanes.Len() != 1 {
			continue
		}
		for lane := range lanes.Seats() {
			if r.gate.spent[from.shard][lane]++; r.gate.spent[from.shard][lane] > most {
				r.violate("lane %d has had more claims opened than the %d that it could pay for", lane, most)
			}
		}
	}
}
