package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/record"
)

// This file has the claims that are signed without looking their name up, the liars' replays of them, and the referee's
// checks of the fields that the executor fills in for such a claim.

// filling is what the referee knows of the claims that the executor fills in.
type filling struct {
	filled     map[record.Digest]*record.Record // winners, by the digests that they were sent with
	releasedAt map[record.Digest]time.Duration  // when each release was certified
	blind      map[string][]*record.Record      // claims that have a Since, by name
}

// signBlind makes a claim as a client does that has seen some honest operator's checkpoint, however far behind that is.
func (w *world) signBlind(name string) *record.Record {
	content := w.content(name, nil)
	seen := w.anyone()
	for seen.shard != record.HashName(name).Shard(w.shards) {
		seen = w.anyone()
	}
	content.Format, content.Since = record.Format2, 1
	if _, isTrue := w.referee.checkpoints[place{shard: seen.shard, number: seen.checkpoint}]; isTrue {
		content.Since = seen.checkpoint + 1
	}
	claim := w.referee.meet(must(content.Sign(w.cast.id, nil, w.cast.owners...)), true)
	w.referee.blind[name] = append(w.referee.blind[name], claim)
	return claim
}

// raceFor has some clients claim a name without looking it up, if a release is still its newest record.
func (w *world) raceFor(release *record.Record) {
	for range oneOf(w, 0, 1, 2, 3) {
		if w.referee.newest[release.Slot().Name] == release {
			w.submit(w.signBlind(release.Name), w.someSeats())
		}
	}
}

// replay enters a name's earlier claims again once it has been released, both as they were sent and with a link.
func (a *adversary) replay(release *record.Record) {
	earlier := a.referee.blind[release.Name]
	for _, claim := range slices.Backward(earlier[max(len(earlier)-2, 0):]) {
		a.note("claims played again", claim.Name)
		a.submit(claim, a.size.All())
		a.submit(a.referee.meet(claim.PlacedAfter(release), false), a.size.All())
	}
}

// slotOf returns the slot that a claim competes for, by what is certified.
func (r *referee) slotOf(claim *record.Record) record.Slot {
	if newest := r.newest[claim.Slot().Name]; claim.Version == 1 && claim.MayFollow(newest) {
		return record.Slot{Name: newest.Slot().Name, Version: newest.Version + 1}
	}
	return claim.Slot()
}

// meetWinner returns what is known of a certified record, which the executor may have filled in, or else nil.
func (r *referee) meetWinner(winner *record.Record) *known {
	if sent := r.records[winner.AsSigned().Digest()]; sent != nil && sent.Digest() != winner.Digest() {
		r.filled[sent.Digest()], r.records[winner.Digest()] = winner, &known{winner, sent.valid, sent.made}
		r.meet(winner, sent.valid) // Nothing else may have been made for its slot.
		if winner.Held() {
			r.note("claims moved behind a release")
		}
	}
	return r.records[winner.Digest()]
}

// judgeTenure checks a new winner's tenure against the version before, which may be nil. It goes by the simulator's
// clock, and not by the numbers that the executor has compared.
func (r *referee) judgeTenure(winner, before *record.Record, made time.Duration) {
	if winner.Name != record.RosterName && winner.Authorised(r.cast.id, before) != nil {
		r.violate("version %d of %s is certified, and would fail an audit", winner.Version, winner.Name)
	}
	if before.Released() && made < r.releasedAt[before.Digest()] {
		r.violate("%s is taken by a claim from before its release", winner.Name)
	}
	if winner.Released() {
		if r.releasedAt[winner.Digest()] = r.now; len(r.blind[winner.Name]) > 0 {
			r.after(r.upTo(3*time.Second), func() { r.adversary.replay(winner) })
			r.after(r.upTo(3*r.limits.TickAfter), func() { r.raceFor(winner) })
		}
	}
}
