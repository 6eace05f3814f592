package gate

import "github.com/ark-registry/ark/spec/search"

// The verdicts of the model of an absence.
const (
	ShutOut   search.Verdict = "shut out"      // A window ends without an honest claim that was made as it began.
	Prolonged search.Verdict = "held too long" // One window outlasts its bound, or all together have waited more than their seats could ask.
)

// The rules, in checkpoints. The honest operator's one absence is the longest that a window promises to outlast.
const (
	plainWindow, mostExtension, stuckAfter, tallyLife = 3, 4, 2, 3
	longestAbsence                                    = mostExtension
	longestBoot                                       = mostExtension - stuckAfter
	windowsPlayed                                     = 4
)

// The two seats that a window may wait for.
const honest, liar = 0, 1

// An absence is the state of a model of some draws' windows. The liars give honest claims no good bit, so those need
// the receipt of one honest operator, which may be away.
type absence struct {
	age, extended uint8    // of the window: the checkpoints that count, and those that do not
	awaited       [2]uint8 // by seat
	away          bool
	booted        bool  // it gives no receipt until it has rejoined
	asking        bool  // it is back, and the log has its request, which the liars can stall for any time
	tally         uint8 // 1 more than the age of the honest claim's, or 0 if it has none

	// The fields from here on are only for the judge.
	beenAway, windows, waited uint8
	owed, shutOut             bool // the first while an honest claim is not due
}

type absences struct{ rules }

func (m *absences) Start() absence { return absence{} }

func (m *absences) Steps(s absence, to func(absence, search.Step)) {
	if s.windows == windowsPlayed {
		return
	}
	if n := s; s.booted && !s.asking {
		n.asking = true
		to(n, search.Step{Actor: "the operator", Verb: "asks", Object: "to rejoin", Owed: true})
	} else if s.away {
		n.booted, n.asking = false, false
		n.away, n.owed, n.tally = false, s.owed && s.tally == 0, 0
		to(n, search.Step{Actor: "the operator", Verb: "gives", Object: "its receipts again", Owed: true})
	} else if n.away = true; s.beenAway == 0 {
		to(n, search.Step{Actor: "the operator", Verb: "goes", Object: "away"})
		n.booted = true
		to(n, search.Step{Actor: "the operator", Verb: "boots", Object: "with no vouch"})
	}
	if n := s; s.away && s.age+s.extended == 0 && !s.owed {
		n.owed, n.tally = true, 1
		to(n, search.Step{Actor: "an honest seat", Verb: "bundles", Object: "a claim"})
	}
	if s.away && !s.booted && s.beenAway == longestAbsence || s.booted && !s.asking && s.beenAway == longestBoot {
		return
	}
	framed := !m.keeps("wait: a lying lane cannot make a seat seem missed")
	to(m.checkpoint(s, [2]bool{}), search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint", Owed: true})
	to(m.checkpoint(s, [2]bool{liar: true}), search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint, while a liar feigns absence"})
	to(m.checkpoint(s, [2]bool{honest: s.away || framed}), search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint, while a liar's bundle lacks the operator"})
}

func (m *absences) checkpoint(s absence, missed [2]bool) absence {
	if s.age++; s.away {
		s.beenAway = min(s.beenAway+1, longestAbsence)
	}
	if s.tally > 0 {
		missed[honest] = missed[honest] || s.tally >= stuckAfter
		if s.tally++; s.tally > tallyLife {
			if s.tally = 0; m.keeps("wait: a claim whose tally lapses is bundled again") {
				s.tally = 1
			}
		}
	}
	if s.asking && s.extended > 0 && s.awaited[honest] > 0 && m.keeps("wait: a window stands still for a stalled rejoin") {
		s.age--
	}
	if m.keeps("wait: a window begins again if a seat is missed") {
		s = m.extend(s, missed)
	}
	if s.age >= plainWindow {
		if s.asking && !s.owed { // Only a window that has waited for it stands still.
			s.away, s.booted, s.asking = false, false, false
		}
		s.age, s.extended, s.windows, s.shutOut = 0, 0, s.windows+1, s.owed
		for seat, awaited := range s.awaited {
			s.awaited[seat] -= min(awaited, 1)
		}
	}
	return s
}

func (m *absences) extend(s absence, missed [2]bool) absence {
	wanted, granted := s.age, uint8(0)
	if m.keeps("wait: each window has a bound") {
		wanted = min(wanted, mostExtension-s.extended)
	}
	for seat := range missed {
		account, wait := &s.awaited[seat], wanted
		if !m.keeps("wait: seats do not share their bounds") {
			account = &s.awaited[honest]
		}
		if m.keeps("wait: each seat has a bound") {
			wait = min(wait, mostExtension-*account)
		}
		if missed[seat] {
			*account, granted = *account+wait, max(granted, wait)
		}
	}
	s.age, s.extended, s.waited = s.age-granted, s.extended+granted, s.waited+granted
	return s
}

func (m *absences) Judge(s *absence) search.Verdict {
	switch {
	case s.shutOut:
		return ShutOut
	case s.extended > mostExtension, s.waited > 2*(mostExtension+s.windows):
		return Prolonged
	}
	return search.Holds
}

func (m *absences) Reduce(*absence) {}

func (m *absences) Goal(s *absence) bool { return s.windows == windowsPlayed }

func absenceCases() []search.Case {
	without := casesOf("an absence", func(r rules) search.Model[absence] { return &absences{r} })
	return []search.Case{
		without("", search.Holds),
		without("wait: a window begins again if a seat is missed", ShutOut),
		without("wait: a claim whose tally lapses is bundled again", ShutOut),
		without("wait: a lying lane cannot make a seat seem missed", ShutOut),
		without("wait: seats do not share their bounds", ShutOut),
		without("wait: a window stands still for a stalled rejoin", ShutOut),
		without("wait: each window has a bound", Prolonged),
		without("wait: each seat has a bound", Prolonged),
	}
}
