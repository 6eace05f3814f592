package load

import (
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

// Tally adds to a report who has won each slot. The report must already have its phases. Tally goes by all that the
// checker has seen, so after Sweep it also counts the thefts that their victims never heard of.
func (l *Load) Tally(out *report.Report, gang record.PublicKey) {
	drawn := l.drawsWithinWindows()
	for name, slot := range l.Checker.Slots() {
		phase, race, contested := l.raceOf(name)
		byGang := contested && (slot.Owner == gang || l.wonByFriend(name, slot))
		if d := drawn[name]; d != nil && d.won && slot.Version == 1 && !byGang {
			out.Phases[phase].Races.Drawn.AddWinner(d.city)
		}
		// Every part sees a race's outcome, and the part of its first claimant counts it.
		if slot.Imported || contested && !l.Part.owns(race*claimants(&l.Workload.Phases[phase])) {
			continue
		}
		if slot.Owner == gang {
			out.WonByLiars++
		}
		switch {
		case slot.Version != 1:
		case contested:
			races := &out.Phases[phase].Races
			if races.Add(byGang); drawn[name] != nil {
				races.Drawn.Add(byGang)
				races.Drawn.GangsShare = l.gangsShare(phase)
			}
		case l.stolen(name, slot):
			out.Stolen++
		}
	}
}

// wonByFriend reports whether a race went to the liars' friend. They have one only if they mean to rig races.
func (l *Load) wonByFriend(name string, slot check.Slot) bool {
	return l.Workload.HasBehaviour("rig") && slot.Owner == l.Workload.Key(name, workload.Friend).Public()
}

// stolen reports whether an uncontested name went to any key but its claimant's. Only the gang can have learnt the name.
func (l *Load) stolen(name string, slot check.Slot) bool {
	claimant, unsaved := l.unsaved.Load(name)
	return unsaved && claimant != slot.Owner
}
