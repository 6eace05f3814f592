package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A counter is a connection that counts what is sent on it.
type counter struct {
	transport.Conn
	sent int
}

func (c *counter) Send(wire.Message) { c.sent++ }

func newSender(t *testing.T) *Operator {
	return &Operator{ctx: t.Context(), toPeers: newOutbox(), toVoters: newOutbox()}
}

// empty sends what has been flushed to an outbox, and counts the batches.
func empty(box *outbox) (batches int) {
	for ; len(box.batches) > 0; batches++ {
		sendAll(<-box.batches)
	}
	return batches
}

func TestVotesGoOnEveryConnectionAndBundlesOnEachInTurn(t *testing.T) {
	o := newSender(t)
	for _, id := range linkIDs {
		link := &o.links[1][id.channel]
		link.conns = append(link.conns, new(counter))
	}
	bundles := &o.links[1][wire.Claims]
	bundles.remove(bundles.conns[0]) // It is down, so the others must carry its share.
	count := 2 * len(bundles.conns)
	for range count {
		for _, m := range []wire.Message{&wire.Heartbeat{}, &wire.Bundle{}} {
			env{o}.Send(roster.Set(0).With(1).With(2), m) // Seat 2 has no connection at all.
		}
	}
	if bundles, votes := empty(o.toPeers), empty(o.toVoters); bundles != count || votes != count {
		t.Errorf("the outboxes had %d and %d messages, so votes wait behind bundles or for the end of a turn", bundles, votes)
	}
	for channel, want := range map[wire.Channel]int{wire.Votes: count, wire.Claims: 2, wire.Unsealing: 0, wire.Copies: 0} {
		if slices.ContainsFunc(o.links[1][channel].conns, func(c transport.Conn) bool { return c.(*counter).sent != want }) {
			t.Errorf("a connection for %v did not carry %d messages", channel, want)
		}
	}
}

func TestAPeerThatOverspendsOneChannelIsReadMoreSlowlyOnThatAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budgets
		rules := roster.DefaultRules()
		took := func(channel wire.Channel, messages, size int) time.Duration {
			began, counted := time.Now(), time.Duration(0)
			for range messages {
				waited, err := b.spend(t.Context(), rules, channel, size)
				if err != nil {
					t.Fatal(err)
				}
				counted += waited
			}
			if counted != time.Since(began) {
				t.Errorf("of a wait of %v, %v was counted", time.Since(began), counted)
			}
			return counted.Round(100 * time.Millisecond)
		}
		if wait := took(wire.Votes, (budgetSeconds+1)*channelPlans[wire.Votes].messages, 1); wait != time.Second {
			t.Errorf("a second's worth of messages too many waited %v", wait)
		}
		perSecond := int(channelPlans[wire.Claims].bytes.under(rules))
		if wait := took(wire.Claims, budgetSeconds+2, perSecond); wait != 2*time.Second {
			t.Errorf("two seconds' worth of bytes too many waited %v", wait)
		}
		if wait := took(wire.Copies, 1, peerMessageBytes); wait != 0 {
			t.Errorf("the largest message waited %v, on a channel that had been idle", wait)
		}
		rules.ClaimBytes *= 10
		if wait := took(wire.Claims, budgetSeconds, rules.ClaimBytes); wait != 0 {
			t.Errorf("a full lane waited %v, once the roster had raised its rate", wait)
		}
	})
}

func TestVotesAndUpdatesDoNotWaitBehindBlocksAndClaims(t *testing.T) {
	o := newSender(t)
	var conns []*counter
	for _, id := range linkIDs {
		link, conn := &o.links[1][id.channel], new(counter)
		link.conns, conns = append(link.conns, conn), append(conns, conn)
	}
	messages := []wire.Message{&wire.Batch{}, &wire.Proposal{}, &wire.Bundle{Updates: make([]*record.Record, 1)}}
	for range channelPlans[wire.Claims].connections {
		messages = append(messages, &wire.Bundle{Envelopes: make([]seal.Envelope, 1)})
	}
	for _, m := range messages {
		env{o}.Send(roster.Set(0).With(1), m)
	}
	if sent := empty(o.toPeers) + empty(o.toVoters); sent != len(messages) {
		t.Errorf("%d messages were sent", sent)
	}
	if at := slices.IndexFunc(conns, func(c *counter) bool { return c.sent > 1 }); at >= 0 {
		t.Errorf("two of them shared a connection for %v", linkIDs[at].channel)
	}
}

// A connection ends if a message is sent while too much waits, and spares follow a column at once. Each retransmission would then end it again.
func TestTheSharesOfAFullWindowFitTheirQueueUnderTheNarrowestLanes(t *testing.T) {
	const column = executor.MostWaiting * seal.ShareSize
	if room := channelPlans[wire.Unsealing].queue.under(roster.Rules{}); room < 2*column {
		t.Errorf("%d bytes may wait, and a column and its retransmission have %d each", room, column)
	}
}
