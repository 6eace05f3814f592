package operator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A channelPlan says how one class of messages travels between two operators. Every connection carries messages one way, from
// the operator that dialled it.
type channelPlan struct {
	// connections is how many the channel has to each peer. A lost packet holds up all that follows it on a connection, so package
	// fec spreads a bundle of claims over many, and can do without any one. Votes must keep their order, and have one.
	connections int
	// queue bounds the bytes that wait on one connection for a peer that does not read. The connection is then dropped, and what
	// still matters is sent again on the next.
	queue allotment
	// warm is the rate, in bytes a second, for which each connection's TCP window is kept open. It is at least three
	// times what the connection carries at 20,000 writes a second under the default rules, and more where a backlog
	// must cross it at once. The kernel spreads a message over the time that it takes at that rate.
	warm int
	// messages and bytes are what one peer may send in a second, on all its connections together, before it is read more slowly.
	// They are several times what an honest peer needs, even while liars make it pass on all that they may.
	messages int
	bytes    allotment
}

// An allotment is a number of bytes that grows with the roster's rates: a fixed part, plus some seconds' worth of one
// full lane.
type allotment struct{ fixed, laneSeconds int }

func (a allotment) under(rules roster.Rules) int64 {
	return int64(a.fixed) + int64(a.laneSeconds)*(int64(rules.ClaimBytes)+int64(rules.UpdateBytes))
}

const mib = 1 << 20

var channelPlans = [wire.Channels]channelPlan{
	wire.Votes:     {connections: 1, queue: allotment{16 * mib, 0}, warm: 1_000_000, messages: 10_000, bytes: allotment{8 * mib, 0}},
	wire.Proposals: {connections: 1, queue: allotment{16 * mib, 0}, warm: 2_500_000, messages: 1_000, bytes: allotment{8 * mib, 0}},
	wire.Updates:   {connections: 1, queue: allotment{4 * mib, 1}, warm: 1_000_000, messages: 1_000, bytes: allotment{4 * mib, 1}},
	wire.Claims:    {connections: 9, queue: allotment{2 * mib, 1}, warm: 700_000, messages: 1_000, bytes: allotment{4 * mib, 1}},
	wire.Unsealing: {connections: 1, queue: allotment{2 * largestColumn, 1}, warm: 3_000_000, messages: 1_000, bytes: allotment{4 * mib, 1}},
	wire.Copies:    {connections: 1, queue: allotment{wire.MaxSnapshot, 0}, warm: 2_000_000, messages: 2_000, bytes: allotment{12 * mib, 1}},
}

const (
	// peerMessageBytes has room for the largest state of the executor.
	peerMessageBytes = wire.MaxSnapshot
	// largestColumn is the size of one operator's shares at the end of a full window. They are one message, however narrow the lanes are.
	largestColumn = executor.MostWaiting * seal.ShareSize
	// newsMessageBytes bounds the changes of roster that come back on one of the connections on which this operator speaks
	// to a peer. The others take no more than a stranger's, or a liar could leave that much half sent on each.
	newsMessageBytes = 16 * mib
	// budgetSeconds is how many seconds' worth of its budgets a peer can save up. That covers what a link holds after a stall.
	budgetSeconds = 4
)

// A linkID names one of the connections on which an operator speaks to a peer.
type linkID struct {
	channel wire.Channel
	index   int
}

// linkIDs lists every connection that an operator makes to one peer.
var linkIDs = func() (ids []linkID) {
	for channel := range wire.Channels {
		for index := range channelPlans[channel].connections {
			ids = append(ids, linkID{channel, index})
		}
	}
	return ids
}()

// budgets are what one peer may send on each channel. They follow the roster's rules. If they were fixed at the start,
// a roster that raised the lanes' rates would have honest peers throttled until every operator had restarted. They are
// safe for concurrent use.
type budgets struct {
	mu              sync.Mutex
	rules           roster.Rules // the rules for which the budgets were made
	messages, bytes [wire.Channels]admit.Budget
}

// spend waits until the peer's budget covers a message of the given size, and returns how long the budget required it
// to wait. Extra delay on a busy machine is not counted, or honest peers would seem to overspend.
func (b *budgets) spend(ctx context.Context, rules roster.Rules, channel wire.Channel, size int) (waited time.Duration, _ error) {
	b.mu.Lock()
	if rules != b.rules {
		b.rules = rules
		for c, plan := range channelPlans {
			messages, bytes := float64(plan.messages), float64(plan.bytes.under(rules))
			b.messages[c] = admit.NewBudgetWithBurst(messages, budgetSeconds*messages)
			b.bytes[c] = admit.NewBudgetWithBurst(bytes, budgetSeconds*bytes)
		}
	}
	messages, bytes := b.messages[channel], b.bytes[channel]
	b.mu.Unlock()
	affordable, began := messages.Left() > 0 && bytes.Left() >= size, time.Now()
	err := errors.Join(messages.Wait(ctx), bytes.WaitFor(ctx, size))
	if affordable {
		return 0, err
	}
	return time.Since(began), err
}

// A meter counts the bytes that are read from a socket.
type meter struct {
	*admit.Conn
	read int // Only the goroutine that reads may use it.
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	m.read += n
	return n, err
}

// take returns the count since it was last called. After each message, that is the message's size, give or take what is read ahead.
func (m *meter) take() (bytes int) {
	bytes, m.read = m.read, 0
	return bytes
}
