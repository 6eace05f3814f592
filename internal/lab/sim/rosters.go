package sim

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// changeRoster submits the change that gives a seat to a newcomer, and starts the newcomer's machines.
func (w *world) changeRoster(seat int, prepared bool) {
	current, member := w.referee.roster(), int(w.size)+len(w.changes)
	w.note("changes of roster", seat, prepared)
	w.install(seat, w.cast.keys[member], prepared)
	for _, m := range w.machines[len(w.machines)-w.shards:] { // Whoever sets it up hands it the changes so far.
		m.kept = w.referee.changes()
	}
	w.submitChange(must(current.Replace(seat, w.cast.operator(member))))
}

// anyFormer returns an honest machine that has lost its seat and kept its key and its memory, or nil.
func (w *world) anyFormer() *machine {
	former := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.seated() || w.adversary.keys[m.public] })
	if len(former) == 0 {
		return nil
	}
	if m := oneOf(w, former...); w.canSpare(m.seat) || !slices.ContainsFunc(former, func(m *machine) bool { return m.lost }) {
		return m
	}
	return nil
}

// seatAgain submits the change that gives a seat back to a key which has had it. Its machines may never have been switched off.
func (w *world) seatAgain(former *machine) {
	w.note("keys seated again", former)
	for _, m := range w.machines {
		if m.public == former.public && m.off {
			m.off = false
			m.crash(0)
		}
	}
	w.submitChange(must(w.referee.roster().Replace(former.seat, w.cast.operator(w.cast.member[former.public]))))
}

// amendRules submits a change that leaves every seat as it is, and sets other rates for the lanes.
func (w *world) amendRules() {
	w.note("changes of rules")
	rules := w.rules
	rules.ClaimBytes, rules.UpdateBytes = oneOf(w, 10_000, 100_000)+len(w.changes)+1, oneOf(w, 10_000, 100_000)
	w.submitChange(must(w.referee.roster().Amend(rules)))
}

func (w *world) submitChange(content record.Content) {
	change := must(content.Sign(w.cast.id, w.referee.roster().Record, w.cast.offline...))
	w.changes = append(w.changes, w.referee.meet(change, true))
	w.insist(change)
}

// seated reports whether a machine's key is in the newest roster.
func (m *machine) seated() bool { return m.referee.roster().Operators[m.seat].Key == m.public }

// sameKeys returns the seats that have the same key in two rosters.
func sameKeys(a, b *roster.Roster) (seats roster.Set) {
	for seat := range a.Operators {
		if a.Operators[seat].Key == b.Operators[seat].Key {
			seats = seats.With(seat)
		}
	}
	return seats
}

// serving returns the honest machines that are seated.
func (w *world) serving() (machines []*machine) {
	for _, m := range w.machines {
		if !m.lies && !m.off && m.seated() {
			machines = append(machines, m)
		}
	}
	return machines
}

// absent names an honest operator that has yet to take part under the newest roster, if there is one.
func (w *world) absent() string {
	for _, m := range w.serving() {
		if m.node == nil || m.lost || m.inForce != w.referee.roster().Version() || m.node.Status().State != wire.Live {
			return m.String() + " takes no part"
		}
	}
	return ""
}

// ousted reports whether a machine has lost its seat, and every honest operator has left the epochs in which it had one.
func (m *machine) ousted() bool {
	if m.seated() || m.verifier == nil || len(m.changes) == len(m.referee.rosters) {
		return false
	}
	return !slices.ContainsFunc(m.serving(), func(other *machine) bool {
		return other.lost || other.inForce == 0 || m.referee.rosters[other.inForce-1].Operators[m.seat].Key == m.public
	})
}

// coerce gives the adversary another operator, in place of a liar that has lost its seat.
func (w *world) coerce() {
	if m := w.anyone(); m.seated() && w.faulty().Len() < w.liars.Len() && w.canSpare(m.seat) && w.absent() == "" {
		w.note("operators coerced", m)
		w.adversary.corrupt(m.public)
	}
}

// reseat clears up after the last change of roster. Then it changes a seat or the rules, unless that has yet to be certified.
func (w *world) reseat() {
	w.adversary.inherit()
	w.coerce()
	if len(w.changes) < len(w.referee.rosters) && len(w.changes) < w.aged+maxChanges {
		seat := w.IntN(int(w.size))
		if liars := slices.Collect(w.adversary.seatsIn(w.referee.roster()).Seats()); len(liars) > 0 && w.chance(0.4) {
			seat = oneOf(w, liars...)
		}
		switch former := w.anyFormer(); {
		case w.chance(0.15):
			w.amendRules()
		case former != nil && w.chance(0.4):
			w.seatAgain(former)
		default:
			w.changeRoster(seat, !w.canSpare(seat) || w.chance(0.7))
		}
	}
}
