package report

import (
	"strings"
	"testing"
	"time"
)

// A fate is how an operation ends: after a wait, or as one of these two.
type fate = time.Duration

const refused, unresolved fate = -1, -2

// besieged returns the report of 90 s with an attack from 10 s until 70 s. Operations take 1 s, or 5 s under the attack, except
// that those of one class meet another fate in one second.
func besieged(class Class, second int, other fate) *Report {
	recorder, r := NewRecorder(1, 2*time.Minute), New()
	for s := range 90 {
		for c := range classes {
			ticket, end := Ticket{Class: c, Due: time.Duration(s) * time.Second}, time.Second
			if c == class && s == second {
				end = other
			} else if s >= 9 && s < 78 {
				end = 5 * time.Second
			}
			switch recorder.Offer(ticket); end {
			case refused:
				recorder.Refuse(ticket)
			case unresolved:
			default:
				recorder.Complete(ticket, ticket.Due+end)
			}
		}
	}
	r.Seconds = 90
	r.AddMarks(Mark{What: Attack, At: 10, Until: 70})
	r.AddPeriods(recorder.Periods())
	return r
}

func TestEachDemandOfASiegeIsJudged(t *testing.T) {
	spoilt := func(spoil func(*Report)) *Report {
		r := besieged(Lookup, 0, time.Second)
		spoil(r)
		return r
	}
	if err := besieged(ClaimLost, 30, refused).Outlasted(); err != nil {
		t.Errorf("a claim may be refused under attack, yet: %v", err)
	}
	for want, r := range map[string]*Report{
		"victim_update: 89 of 90":     besieged(VictimUpdate, 30, refused),
		"victim_lookup: 89 of 90":     besieged(VictimLookup, 30, unresolved),
		"1 of 270 claims got neither": besieged(ClaimLost, 30, unresolved),
		"the p99 of updates grew":     besieged(Update, 69, 8*time.Second),
		"only 29 of 30 claims":        besieged(ClaimWon, 80, refused),
		"the p99 of lookups was":      besieged(Lookup, 80, 2*time.Second),
		"stolen":                      spoilt(func(r *Report) { r.Stolen = 1 }),
		"the load or the forwarder":   spoilt(func(r *Report) { r.Counts[SentLate] = 100 }),
		"proves nothing":              spoilt(func(r *Report) { r.Packets = &Packets{Missed: 1} }),
		"needs an attack":             spoilt(func(r *Report) { r.Marks = nil }),
	} {
		if err := r.Outlasted(); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("in place of %q alone, the verdict was: %v", want, err)
		}
	}
}
