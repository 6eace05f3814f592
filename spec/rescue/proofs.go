package rescue

import "github.com/ark-registry/ark/spec/search"

// The verdicts of the model of proofs.
const (
	SavedAndLost search.Verdict = "saved and lost" // A plan is made without a saved write.
	Invented     search.Verdict = "invented"       // It has a record that no quorum has decided, or that the owner has not signed.
)

// A write is a record for the next version of a name. The owner has signed two.
type write uint8

const (
	neither write = iota
	sale
	update
	theft
)

var writes = [...]string{neither: "nothing", sale: "the sale", update: "the update", theft: "a theft"}

// A slot is that version. One honest signer of whatever was saved still has its disk, and so the proof.
type slot struct {
	retired    bool  // a key has left the first roster, and the liars have it
	saved      write // by the true log
	savedLater bool  // under the second roster
	forged     write // by the liars, that key and operators whom it has misled, under the first roster
	word       write // in the liars' surveys, with no proof

	planned bool
	carried write
}

type proofs struct{ rules }

func (m *proofs) Start() slot { return slot{} }

func (m *proofs) Steps(s slot, to func(slot, search.Step)) {
	if s.planned {
		return
	}
	step := func(actor, verb string, w write, change func(*slot)) {
		n := s
		change(&n)
		to(n, search.Step{Actor: actor, Verb: verb, Object: writes[w], Owed: n.planned})
	}
	if !s.retired {
		step("a key", "retires after", s.saved, func(n *slot) { n.retired = true })
	}
	if s.saved == neither {
		step("the log", "saves", sale, func(n *slot) { n.saved, n.savedLater = sale, s.retired })
	}
	for _, w := range []write{update, theft} {
		step("the liars", "claim to have endorsed", w, func(n *slot) { n.word = w })
		if s.retired && s.forged == neither {
			step("the liars", "forge a log with", w, func(n *slot) { n.forged = w })
		}
	}
	for _, w := range m.choices(s) {
		step("the parties", "carry over", w, func(n *slot) { n.planned, n.carried = true, w })
	}
}

// choices returns the records that a plan may carry over. If two logs contradict each other the plan stops, and the
// parties go on once they have left out the false one.
func (m *proofs) choices(s slot) []write {
	forged := s.forged
	if forged == theft && m.keeps("plan: the owner's signature is checked") {
		forged = neither
	}
	switch {
	case s.saved == neither && forged == neither && s.word == update && !m.keeps("plan: a survey's word counts for nothing"):
		return []write{s.word}
	case s.saved == neither:
		return []write{forged}
	case forged == neither:
	case s.savedLater && !m.keeps("plan: a later roster's proof outranks an earlier one's"),
		!s.savedLater && !m.keeps("plan: two logs that conflict stop it"):
		return []write{s.saved, forged}
	}
	return []write{s.saved}
}

func (m *proofs) Judge(s *slot) search.Verdict {
	switch {
	case !s.planned:
	case s.saved != neither && s.carried != s.saved:
		return SavedAndLost
	case s.carried == theft || s.carried != s.saved && s.carried != s.forged && s.carried != neither:
		return Invented
	}
	return search.Holds
}

func (m *proofs) Reduce(*slot) {}

func (m *proofs) Goal(s *slot) bool { return s.planned }
