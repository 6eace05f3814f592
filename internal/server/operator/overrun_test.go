package operator_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A lane holds three seconds of its rate. The channel's own budget would let all of these through at once.
func TestALiarThatOverrunsItsLaneIsReadAtTwiceItsRateAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bundles, each = 250, 40
		rules := roster.DefaultRules()
		rules.UpdateBytes = 1_500_000
		c := inproc.StartSimulated(t, inproc.Options{Rules: &rules})
		writeHistory(t, c, "any", 1, 1000)
		update := must(c.Client().Lookup(t.Context(), "any.ark")).Record
		c.Stop(3)
		o := c.Genesis.Roster.Operators[0]
		conn := must(transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[3], TCP: c.DialFrom(1)}.Dial(t.Context(), o.Addrs[0], 0, o.Key))
		defer conn.Close()

		began := time.Now()
		for number := range uint64(bundles) {
			conn.Send(&wire.Bundle{Seat: 3, Number: number, Updates: slices.Repeat([]*record.Record{update}, each)})
		}
		conn.Send(&wire.GetStatus{}) // It is answered once all that came before has been read.
		must(conn.Recv())
		laneSeconds := float64(bundles*each*len(update.Bytes())) / float64(c.Genesis.Roster.Rules.UpdateBytes)
		if took := time.Since(began); laneSeconds < 6 || 2*took.Seconds() < laneSeconds-4 {
			t.Errorf("the bundles were read in %v", took)
		}
	})
}
