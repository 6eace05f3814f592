package operator

import (
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Each peer has a budget of this operator's time, for each channel. A peer that overspends is simply read more slowly. A
// measurement alone would charge the honest for waiting on a busy machine. An estimate alone would charge them for signatures that
// had been seen before, and cost nothing. So verifying is charged at the lower of the two, and hearing by estimate, and
// afterwards by measurement too, up to the most that a liar could make it take.

// dearest is how many times its estimate the hearing of a message can be charged.
const dearest = 30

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
	perSecond := [wire.Channels]float64{wire.Votes: 50_000 + growing, wire.Records: 40_000 + growing, wire.Errands: 100_000, wire.Drafts: 10_000}
	for channel := range budgets {
		budgets[channel] = admit.NewBudgetWithBurst(perSecond[channel], workBurst*perSecond[channel])
	}
	return budgets
}

// verifying returns the most microseconds that it should take to verify a peer's message.
func verifying(m wire.Message) int {
	const signature, hash = 60, 1
	members := func(q *cert.Quorum) int {
		if q == nil {
			return 0
		}
		return len(q.Members)
	}
	switch m := m.(type) {
	case *wire.Batch:
		return signature + hash*m.Header.Count
	case *wire.Bundle:
		return signature + hash*len(m.Records)
	case *wire.Pulse:
		return signature * len(m.Headers)
	case *wire.Dossier:
		return signature*(1+members(m.Quorum)) + m.Size()/500
	case *wire.Checkpoint:
		return signature * members(m.Certified.Certificate)
	case *wire.Cleared:
		return signature * (members(m.Checkpoint.Certificate) + len(m.Headers))
	case *wire.Evidence:
		return 2 * signature * len(m.Cases)
	}
	return signature
}

// hearing estimates the microseconds that a peer's message takes to decode, and in the loop.
func hearing(m wire.Message) int {
	const message = 10
	switch m := m.(type) {
	case *wire.Batch:
		return message + len(m.Entries) + len(m.Runs) + m.Said()/10
	case *wire.Bundle:
		return message + recordsHearing(m.Records)
	case *wire.Notices:
		return message + (len(m.Notices)+len(m.Flags))/10
	case *wire.Pledges:
		return message + recordsHearing(m.Claims)
	case *wire.Dossier:
		return message + m.Size()/500
	}
	return message
}

func recordsHearing(records []*record.Record) int {
	bytes := 0
	for _, r := range records {
		bytes += len(r.Bytes())
	}
	return 2*len(records) + bytes/500
}
