package gate

import "github.com/ark-registry/ark/spec/search"

// The verdicts of the model of quotas.
const (
	Bounced    search.Verdict = "cannot pay"  // The executor throws out a bundle that an honest admission controller has taken.
	CrowdedOut search.Verdict = "crowded out" // The sponsor has less than its own claims have left of its quota.
)

// The seat's two accounts.
const public, sponsor = 0, 1

// The seat's allowance holds so many claims, and earns one for each account whenever it fills.
const seatsBurst = 4

// A books is the state of the model of quotas. It holds one honest seat's allowance as the executor has it, and the
// accounts into which its admission controller divides that. The executor knows nothing of those accounts, so only the
// admission controller keeps the public from spending what a sponsor has been promised.
type books struct {
	allowance          int8
	burst, level, sent [2]int8 // by account. The last counts the claims that are not due yet.
	promised           int8    // the judge's own reckoning of the sponsor's level
	bounced            bool
}

type quotas struct{ rules }

func (m *quotas) Start() books {
	parts := [2]int8{public: seatsBurst - 1, sponsor: 1}
	return books{allowance: seatsBurst, burst: parts, level: parts, promised: 1}
}

func (m *quotas) Steps(s books, to func(books, search.Step)) {
	for account, whose := range []string{public: "the public's claim", sponsor: "the sponsor's claim"} {
		if n := s; m.left(&s, account) > 0 && s.sent[account] <= seatsBurst {
			n.sent[account]++
			to(n, search.Step{Actor: "the admission controller", Verb: "bundles", Object: whose})
		}
		if n := s; s.sent[account] > 0 {
			n.sent[account]--
			to(n, search.Step{Actor: "the log", Verb: "lets lapse", Object: whose})
			n.bounced = s.allowance == 0
			n.allowance--
			if n.level[account]--; account == sponsor {
				n.promised = max(n.promised-1, 0)
			}
			to(n, search.Step{Actor: "the log", Verb: "takes the ninth receipt of", Object: whose, Owed: true})
		}
	}
	n := s
	n.allowance, n.promised = min(n.allowance+2, seatsBurst), min(n.promised+1, n.burst[sponsor])
	for account := range n.level {
		n.level[account] = min(n.level[account]+1, n.burst[account])
	}
	to(n, search.Step{Actor: "the gate", Verb: "fills", Object: "the allowance", Owed: true})
	if s.burst[public] > 1 && s.sent == [2]int8{} {
		to(m.raise(s), search.Step{Actor: "the operator", Verb: "raises", Object: "the sponsor's quota"})
	}
}

// left returns how many more claims the admission controller would take from an account.
func (m *quotas) left(s *books, account int) int8 {
	sent := s.sent
	if !m.keeps("quota: a claim holds its price until it is due") {
		sent = [2]int8{}
	}
	left := s.allowance - sent[public] - sent[sponsor]
	if m.keeps("quota: an account covers only its own claims") {
		left = min(left, s.level[account]-sent[account])
	}
	return left
}

// raise moves a part of the public's quota to the sponsor. Each account goes on owing what it did, if it is still that large.
func (m *quotas) raise(s books) books {
	s.burst[public], s.level[public] = s.burst[public]-1, max(s.level[public]-1, 0)
	s.burst[sponsor], s.level[sponsor] = s.burst[sponsor]+1, s.level[sponsor]+1
	if m.keeps("quota: a raised one gains only what no other has") {
		s.level[sponsor] = min(s.level[sponsor], s.allowance-s.level[public])
	}
	s.promised = s.level[sponsor]
	return s
}

func (m *quotas) Judge(s *books) search.Verdict {
	switch {
	case s.bounced:
		return Bounced
	case m.left(s, sponsor) < s.promised-s.sent[sponsor]:
		return CrowdedOut
	}
	return search.Holds
}

func (m *quotas) Reduce(*books) {}

func (m *quotas) Goal(s *books) bool { return s.sent == [2]int8{} }

func quotaCases() []search.Case {
	without := casesOf("a sponsor and a mob", func(r rules) search.Model[books] { return &quotas{r} })
	return []search.Case{
		without("", search.Holds),
		without("quota: a claim holds its price until it is due", CrowdedOut),
		without("quota: an account covers only its own claims", CrowdedOut),
		without("quota: a raised one gains only what no other has", CrowdedOut),
	}
}
