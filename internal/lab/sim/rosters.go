package sim

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// changeRoster submits the change that gives a seat to a newcomer, and starts the newcomer's machines.
func (w *world) changeRoster(seat int, prepared bool) {
	current, member := w.referee.roster(), int(w.size)+len(w.changes)
	w.note("changes of roster", seat, prepared)
	w.install(seat, w.cast.keys[member], prepared)
	w.submitChange(must(current.Replace(seat, w.cast.operator(member))))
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

// reseat switches off the operators that have retired, and has the adversary make up for any liar that has been ousted. Then it
// changes a seat or the rules, unless the last change has yet to be certified.
func (w *world) reseat() {
	for _, m := range w.machines {
		if !m.lies && !m.off && m.ousted() {
			m.switchOff()
		}
	}
	if m := w.anyone(); m.seated() && w.faulty().Len() < w.liars.Len() && w.canSpare(m.seat) && w.absent() == "" {
		w.note("operators coerced", m)
		w.adversary.corrupt(m.public)
	}
	if len(w.changes) < len(w.referee.rosters) && len(w.changes) < maxChanges {
		seat := w.IntN(int(w.size))
		if liars := slices.Collect(w.adversary.seatsIn(w.referee.roster()).Seats()); len(liars) > 0 && w.chance(0.4) {
			seat = oneOf(w, liars...)
		}
		if w.chance(0.15) {
			w.amendRules()
		} else {
			w.changeRoster(seat, !w.canSpare(seat) || w.chance(0.7))
		}
	}
}
