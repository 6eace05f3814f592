package gang

import "github.com/ark-registry/ark/record"

// rig has the gang's friend win its races, by the means of steal. The friend has left the gang a copy of its claim, which the
// gang uses only once it has seen that the race is on.
type rig struct{ steal }

func newRig(a *aim) tactic { return rig{steal{a}} }

func (r rig) meet(seen sighting) *part {
	if seen.record == nil || seen.slot.Version != 1 || r.cfg.Friend == nil {
		return nil
	}
	return r.champion(r.cfg.Friend(seen.record.Name))
}

// submitted passes on to the targets all that is not a race, unless steal does so. They would be found late otherwise.
func (r rig) submitted(rec *record.Record) {
	if r.aims["steal"] != nil || r.voice.spoken(rec.Slot()) {
		return
	}
	if r.meet(sighting{slot: rec.Slot(), record: rec}) == nil {
		r.hand(r.targets(), rec)
	}
}
