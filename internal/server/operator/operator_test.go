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
		if o.work(20 * time.Millisecond); done != 20 {
			t.Errorf("%d events of 1 ms were run after a tick of 20", done)
		}
	})
}
