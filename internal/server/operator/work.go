package operator

import (
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Each peer has a budget of this operator's time, for each channel. A peer that overspends is simply read more slowly. The time
// is estimated from the message and not measured, since on a busy machine a measurement would charge the honest for waiting.

// workBurst is how many seconds' worth a peer can save up. It covers what a link holds after a stall.
const workBurst = 4

// workBudgets is one peer's budgets. They follow the rules, or a roster that raised those would have honest peers throttled until
// every operator had restarted.
type workBudgets struct {
	mu      sync.Mutex
	rules   roster.Rules // that the budgets were made for
	budgets [wire.Channels]admit.Budget
}

// of returns a channel's budget under the rules in force.
func (w *workBudgets) of(channel wire.Channel, rules roster.Rules) admit.Budget {
	w.mu.Lock()
	defer w.mu.Unlock()
	if rules != w.rules {
		w.rules, w.budgets = rules, newWorkBudgets(rules)
	}
	return w.budgets[channel]
}

// newWorkBudgets returns a peer's budgets, in microseconds a second. They are two to three times what an honest one needs at the
// highest rate that the rules allow.
func newWorkBudgets(rules roster.Rules) (budgets [wire.Channels]admit.Budget) {
	growing := float64(rules.ClaimBytes+rules.UpdateBytes) / 80
	perSecond := [wire.Channels]float64{wire.Votes: 50_000 + growing, wire.Records: 20_000 + growing, wire.Errands: 60_000, wire.Drafts: 10_000}
	for channel := range budgets {
		budgets[channel] = admit.NewBudgetWithBurst(perSecond[channel], workBurst*perSecond[channel])
	}
	return budgets
}

// work estimates the microseconds that a peer's message takes to verify and to hear.
func work(m wire.Message) int {
	const message, signature = 10, 50
	signatures := func(q *cert.Quorum) int {
		if q == nil {
			return 0
		}
		return signature * len(q.Members)
	}
	switch m := m.(type) {
	case *wire.Batch:
		return message + signature + 2*(len(m.Entries)+len(m.Runs)) + m.Said()/20
	case *wire.Bundle:
		bytes := 0
		for _, r := range m.Records {
			bytes += len(r.Bytes())
		}
		return message + signature + 2*len(m.Records) + bytes/500
	case *wire.Notices:
		return message + (len(m.Notices)+len(m.Flags))/10
	case *wire.Pulse:
		return message + signature*len(m.Headers)
	case *wire.Dossier:
		if m.Credential != nil {
			return message + signature + signatures(m.Quorum) + m.Size()/500
		}
		return message + signatures(m.Quorum) + m.Size()/500
	case *wire.Checkpoint:
		return message + signatures(m.Certified.Certificate)
	case *wire.Cleared:
		return message + signatures(m.Checkpoint.Certificate) + signature*len(m.Headers)
	case *wire.Evidence:
		return message + 2*signature*len(m.Cases)
	case *wire.Rejoin:
		return message + signature
	}
	return message
}
