package gate

import (
	"slices"

	"github.com/ark-registry/ark/spec/search"
)

const (
	// Misdated is the verdict on a date that is outside the honest clocks.
	Misdated search.Verdict = "misdated"
	// Undated is the verdict on a record with no date, although nine operators are heard and the log has not stalled.
	Undated search.Verdict = "undated"
)

// A date may lag by lag. A stall of the log takes longer than that.
const lag, stall, lastMoment = 1, 3, 12

// A dating is the newest clock of each seat, and what the last checkpoint has made of them. Five honest seats give
// receipts for a record before every checkpoint. Four more come and go together, and four lie together.
type dating struct {
	now, agreed, date uint8
	present, away     uint8 // The liars' newest clock is chosen afresh each time.
	steady            bool  // The judge's own: the checkpoint followed the one before in time, and nine were heard.
}

type dates struct{ rules }

func (m *dates) Start() dating { return dating{now: 1, agreed: 1, date: 1, present: 1, away: 1} }

func (m *dates) Steps(s dating, to func(dating, search.Step)) {
	for _, passed := range []uint8{1, stall} {
		if s.now+passed > lastMoment {
			continue
		}
		// The four were last heard before the checkpoint before, just after it, or now.
		for _, away := range []uint8{0, s.now, s.now + passed} {
			for lie := range uint8(lastMoment + stall) {
				for _, liarsHeard := range []bool{false, true} {
					to(m.strike(s, passed, away, lie, liarsHeard), search.Step{Actor: "the log", Verb: "ends", Object: "a checkpoint", Owed: true})
				}
			}
		}
	}
}

func (m *dates) strike(s dating, passed, away, lie uint8, liarsHeard bool) dating {
	n, heard := dating{now: s.now + passed, present: s.now + passed, away: max(s.away, away)}, 5
	if away != 0 {
		heard += 4
	}
	if liarsHeard {
		heard += 4
	}
	n.steady = passed <= lag && heard >= 9
	if heard < 9 && m.keeps("dates: fewer than nine make no median") || !m.keeps("dates: the median is of those who have been heard") {
		heard = 13
	}
	ranked := slices.Concat(slices.Repeat([]uint8{n.present}, 5), slices.Repeat([]uint8{n.away}, 4), slices.Repeat([]uint8{lie}, 4))
	slices.Sort(ranked)
	slices.Reverse(ranked)
	if n.agreed = max(s.agreed, ranked[heard/2]); n.agreed+lag >= ranked[4] || !m.keeps("dates: a time that lags five clocks dates nothing") {
		n.date = n.agreed
	}
	return n
}

func (m *dates) Judge(s *dating) search.Verdict {
	switch {
	case s.agreed > s.now || s.date != 0 && s.date+lag < s.now:
		return Misdated
	case s.date == 0 && s.steady:
		return Undated
	}
	return search.Holds
}

func (m *dates) Reduce(*dating) {}

func (m *dates) Goal(s *dating) bool { return s.now == lastMoment }

func dateCases() []search.Case {
	without := casesOf("dates beside liars and absent operators", func(r rules) search.Model[dating] { return &dates{r} })
	return []search.Case{
		without("", search.Holds),
		without("dates: the median is of those who have been heard", Undated),
		without("dates: fewer than nine make no median", Misdated),
		without("dates: a time that lags five clocks dates nothing", Misdated),
	}
}
