package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// contraband returns a bundle that no honest seat would send.
func (a *adversary) contraband(seat, shard int, epoch uint64) *wire.Bundle {
	b, name := &wire.Bundle{Epoch: epoch, Seat: seat, Number: a.Uint64N(1000)}, oneOf(a.world, names...)
	prev, sealed := a.referee.newest[record.HashName(name)], a.chance(0.3)
	for range 1 + a.IntN(3) {
		r := oneOf(a.world, a.forge, a.sign, a.sign)(name, prev)
		if sealed && a.chance(0.2) {
			b.Envelopes = append(b.Envelopes, a.spoil(a.misdeal(r), a.fewSeats()))
		} else if sealed {
			b.Envelopes = append(b.Envelopes, a.spoil(a.seal(r), a.fewSeats()))
		} else {
			b.Updates = append(b.Updates, r)
		}
	}
	// An envelope that has been seen is sent again, in any shard or epoch, and with fewer good shares.
	if len(a.heard) > 0 && sealed {
		if seen, ok := oneOf(a.world, a.heard...).Message.(*wire.Bundle); ok && len(seen.Envelopes) > 0 {
			e := oneOf(a.world, seen.Envelopes...)
			if whole := a.wholes[e.Identity()]; whole != nil { // Its claimant may have handed it to a liar too.
				e = whole
			}
			b.Envelopes = append(b.Envelopes, a.spoil(e, a.someSeats()))
		}
	}
	b.Priced = sealed && a.rules.Rationed() && a.chance(0.9)
	return b
}

// aLiar returns a seat that a liar holds, as far as a machine knows.
func (a *adversary) aLiar(to *machine) (seat int, ok bool) {
	if to.node == nil || a.has(silent) {
		return 0, false
	}
	seats := slices.Collect(a.seatsIn(to.node.Roster()).Seats())
	if len(seats) == 0 {
		return 0, false
	}
	return oneOf(a.world, seats...), true
}

// smuggle shows some operators a bundle of rivals, forgeries or spoilt envelopes.
func (a *adversary) smuggle() {
	first := a.anyone()
	seat, ok := a.aLiar(first)
	if !ok {
		return
	}
	a.note("bundles smuggled")
	b, to := a.contraband(seat, first.shard, first.node.Status().Epoch), a.size.All()&^a.fewSeats()
	if len(a.smuggled) > 0 && a.chance(0.3) { // The same writes come again, when their first tally may have lapsed.
		again := oneOf(a.world, a.smuggled...)
		b.Priced, b.Envelopes, b.Updates = again.Priced, again.Envelopes, again.Updates
	}
	if a.chance(0.3) { // They are shown to too few to fall due.
		to = a.fewSeats().With(first.seat)
	}
	a.smuggled = append(a.smuggled, b)
	for _, m := range a.machines {
		if to.Has(m.seat) && m.shard == first.shard {
			a.after(a.upTo(oneOf(a.world, 0, 0, 8*time.Second)), func() { a.tell(m, seat, handOf(b, m.seat)) })
		}
	}
}

// overspend shows every operator a bundle of good claims, whatever the liar's allowance.
func (a *adversary) overspend() {
	first := a.anyone()
	seat, ok := a.aLiar(first)
	if !ok {
		return
	}
	e := a.seal(a.sign(a.coin(first.shard), nil))
	b := &wire.Bundle{Epoch: first.node.Status().Epoch, Seat: seat, Priced: true, Envelopes: slices.Repeat([]seal.Envelope{e}, oneOf(a.world, 12, 100))}
	for i := range b.Envelopes { // It puts the claims down to other seats' sponsors, or to more sponsors than it has.
		b.Tags = append(b.Tags, oneOf(a.world, tagOf(first.seat, oneOf(a.world, sponsors...)), wire.Tag{byte(i)}))
	}
	for _, m := range a.machines {
		if m.shard == first.shard {
			a.tell(m, seat, b)
		}
	}
}

// handOf returns the copy of a liar's bundle that one seat is shown. Most seats get only their own shares, so one
// envelope is opened in several forms.
func handOf(b *wire.Bundle, seat int) *wire.Bundle {
	if (b.Number+uint64(seat))%3 == 0 {
		return b
	}
	return b.CopyFor(seat)
}

// nag claims a name, and shows the release of one that it has claimed before to just one operator. No seat repairs a
// release, so that operator's mark binds it only until the tally lapses.
func (a *adversary) nag() {
	to := a.anyone()
	seat, ok := a.aLiar(to)
	if !ok {
		return
	}
	claim := a.sign(a.coin(to.shard), nil)
	a.submit(claim, a.size.All())
	to.later(time.Second, func() {
		if to.node != nil && a.referee.hasWon(claim.Digest()) {
			a.note("releases shown to one operator")
			release := a.release(claim)
			a.nagged[to] = append(a.nagged[to], release)
			a.tell(to, seat, &wire.Bundle{Epoch: to.node.Status().Epoch, Seat: seat, Updates: []*record.Record{release}})
		}
	})
}

// nagAgain shows an operator all those releases again, just after it has resumed and has read its marks back from disk.
func (a *adversary) nagAgain(to *machine) {
	if len(a.nagged[to]) == 0 {
		return
	}
	to.later(50*ms, func() {
		if seat, ok := a.aLiar(to); ok {
			a.tell(to, seat, &wire.Bundle{Epoch: to.node.Status().Epoch, Seat: seat, Number: a.Uint64N(1 << 32), Updates: slices.Clone(a.nagged[to])})
		}
	})
}

// bait offers an operator a true checkpoint to resume from. It may be an old one, or one whose pages only the liars have.
func (a *adversary) bait() {
	to := a.anyone()
	seat, ok := a.aLiar(to)
	if s := a.referee.snapshots[place{shard: to.shard, number: to.checkpoint + a.Uint64N(2*uint64(a.limits.Kept))}]; ok && s != nil {
		a.note("snapshots offered as bait")
		a.tell(to, seat, s)
	}
}

// babble sends an operator something that was overheard, from any shard or epoch: as it was, with bytes changed, or signed
// again with absurd numbers.
func (a *adversary) babble() {
	to := a.anyone()
	seat, ok := a.aLiar(to)
	if !ok || len(a.heard) == 0 {
		return
	}
	absurd := func(n uint64) uint64 { return oneOf(a.world, n, n, n+1, max(n, 1)-1, 0, n+1000, 1<<20, 1<<63-1) }
	message := oneOf(a.world, a.heard...).Message
	switch m := message.(type) {
	case *wire.Batch:
		entries := slices.Clone(m.Entries)
		for i := range entries {
			e := &entries[i]
			e.Number, e.Round, e.Digest[0] = absurd(e.Number), absurd(e.Round), e.Digest[0]^byte(a.IntN(2))
		}
		fastPath := slices.Clone(m.FastPath)
		for i := range fastPath {
			fastPath[i].Bundle = oneOf(a.world, m.FastPath...).Bundle
		}
		if a.keys[a.referee.rosters[m.Header.Roster-1].Operators[seat].Key] {
			message = a.endorse(*m.Header, seat, fastPath, entries...)
		}
	case *wire.Reports:
		if len(m.Reports) == 0 {
			break
		}
		h := *m.Reports[0].Member.Header
		r := &wire.Report{Number: absurd(m.Reports[0].Number), Tick: absurd(to.checkpoint), Done: true, Change: true}
		key := wire.BundleKey{Seat: a.IntN(roster.MaxSeats), Count: a.IntN(wire.MaxBundle + 1)}
		r.Receipts = []wire.Receipt{{Bundle: key, Good: wire.All(key.Count), First: wire.All(key.Count)}}
		r.Rejoins = []*wire.Rejoin{{Epoch: h.Epoch, Seat: a.IntN(roster.MaxSeats)}}
		if a.keys[a.referee.rosters[h.Roster-1].Operators[seat].Key] {
			r.Member = a.say(h, seat, r.Entry()).Signed(0).Member
			message = &wire.Reports{Reports: []*wire.Report{r}}
		}
	}
	encoded, err := wire.Append(nil, message)
	if err != nil {
		return
	}
	for range a.IntN(3) {
		encoded[a.IntN(min(len(encoded), oneOf(a.world, 24, 1<<20)))] ^= 1 << a.IntN(8)
	}
	if message, err = wire.Decode(encoded); err == nil {
		a.note("garbage from peers")
		a.tell(to, seat, message)
	}
}
