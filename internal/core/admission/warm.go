package admission

import (
	"runtime"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// This file only prefetches memory, and changes no result. A write's item and tickets have left the processor's cache
// by the time that its next news comes, and each is found through the one before. So a turn with much news first reads
// those of many writes, one step at a time, and the waits for memory overlap.

// warmedAtOnce is how many writes are prefetched together. It is few enough to stay in the cache.
const warmedAtOnce = 256

// warm prefetches the table entries of some writes, so that the lookups which follow are quick.
func (ac *Controller) warm(digests []record.Digest) {
	ac.glimpses.warm(digests)
	ac.items.Warm(len(digests), func(i int) record.Digest { return digests[i] })
}

// Expect prefetches what Submit will look up for some envelopes. It changes nothing.
func (ac *Controller) Expect(envelopes []*seal.Hashed) {
	digests := make([]record.Digest, len(envelopes))
	for i, e := range envelopes {
		digests[i] = e.Identity()
	}
	ac.warm(digests)
}

func (ac *Controller) warmVerdicts(verdicts []*executor.Verdict) {
	ac.items.Warm(len(verdicts), func(i int) record.Digest { return verdicts[i].Item })
	firsts := make([]*ticket, 0, warmedAtOnce)
	for _, v := range verdicts {
		if it := ac.items.Get(v.Item); it != nil && len(it.tickets) > 0 {
			firsts = append(firsts, it.tickets[0])
		}
	}
	warmTickets(firsts)
}

func warmReplies(some []notifier.Reply) {
	tickets := make([]*ticket, 0, warmedAtOnce)
	for _, reply := range some {
		tickets = append(tickets, reply.For.(*ticket))
	}
	warmTickets(tickets)
}

// warmTickets prefetches some tickets, and then their items and places.
func warmTickets(tickets []*ticket) {
	touched := 0
	for _, t := range tickets {
		touched += int(t.began) + t.inItem
	}
	for _, t := range tickets {
		if t.item != nil && t.place.share != nil {
			touched += t.item.bundles + len(t.item.tickets) + int(t.item.asked) + t.place.amount
		}
	}
	runtime.KeepAlive(touched)
}
