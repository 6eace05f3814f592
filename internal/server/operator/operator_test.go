package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/roster"
)

func TestOnlyASeatWithRelaysKeepsItsLinkFromReaders(t *testing.T) {
	r := coretest.New(t, 0)
	r.Roster.Operators[1].Relays = []string{"relay:1"}
	verifier := cert.NewVerifier(&roster.Genesis{Roster: r.Roster})
	for seat, few := range []bool{false, true} {
		o := &Operator{cfg: Config{Key: r.Keys[seat]}, verifier: verifier}
		if capacity := o.readCapacity(); (capacity == lookupsBehindRelays) != few {
			t.Errorf("seat %d serves %v lookups a second", seat, capacity)
		}
	}
}

func TestEventsGetAsMuchTimeAsTheLastTickTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, done := &Operator{agenda: newAgenda(), started: time.Now()}, 0
		for range 100 {
			o.post(func() { time.Sleep(time.Millisecond); done++ })
		}
		o.clock()
		chancesToVote := 0
		if o.work(timeForEvents(20*time.Millisecond, false), func() { chancesToVote++ }); done != 20 || chancesToVote != 20 {
			t.Errorf("%d events of 1 ms were run after a tick of 20, with %d chances to vote", done, chancesToVote)
		}
	})
}

func TestVotesThatHaveComeDuringALongEventGoBeforeTheTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, heard, others := &Operator{agenda: newAgenda(), started: time.Now()}, 0, 0
		o.post(func() {
			time.Sleep(10 * time.Millisecond)
			o.agenda.add(writers, nil, 1, func() { others++ })
			o.agenda.add(votesOf(1), nil, 1, func() { heard++ })
		})
		o.clock()
		if o.work(time.Millisecond, func() {}); heard != 1 || others != 0 {
			t.Errorf("%d votes and %d other events were run when the time was up", heard, others)
		}
	})
}

// The rules and the link are those of the siege on one machine, in cmd/arklab/README.md.
func TestNarrowLanesAreNotKeptWarmForMoreThanTheirLinkCarries(t *testing.T) {
	const peers, link = 12, 7_300_000
	usual, narrow := roster.DefaultRules(), roster.Rules{ClaimBytes: 120_000, UpdateBytes: 15_000}
	ready := 0
	for _, id := range linkIDs {
		plan := channelPlans[id.channel]
		if ready += peers * warmUnder(narrow, plan.warm); warmUnder(usual, plan.warm) != plan.warm {
			t.Errorf("under the default rules, %v is kept ready for %d bytes a second", id.channel, warmUnder(usual, plan.warm))
		}
	}
	if ready > link {
		t.Errorf("the connections are kept ready for %d bytes a second", ready)
	}
}
