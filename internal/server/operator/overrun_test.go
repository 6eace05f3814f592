package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A lane takes 50 bundles a second, and holds about 150. The channel's own budget would let all of these through at once.
func TestALiarThatOverrunsItsLaneIsReadNoFasterThanTheLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bundles, held, perSecond = 250, 170, 50
		c := inproc.StartSimulated(t, inproc.Options{})
		writeHistory(t, c, "any", 1, 8)
		update := must(c.Client().Lookup(t.Context(), "any.ark")).Record
		c.Stop(3)
		o := c.Genesis.Roster.Operators[0]
		conn := must(transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[3], TCP: c.DialFrom(1)}.Dial(t.Context(), o.Addrs[0], 0, o.Key))
		defer conn.Close()

		began := time.Now()
		for number := range uint64(bundles) {
			conn.Send(&wire.Bundle{Seat: 3, Number: number, Updates: []*record.Record{update}})
		}
		conn.Send(&wire.GetStatus{}) // It is answered once all that came before has been read.
		must(conn.Recv())
		if took := time.Since(began); took.Seconds()*perSecond < bundles-held {
			t.Errorf("the bundles were read in %v", took)
		}
	})
}
