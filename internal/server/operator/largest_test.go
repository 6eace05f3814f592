package operator_test

import (
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestAnOperatorTakesTheLargestStateFromAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(3)
		o := c.Genesis.Roster.Operators[0]
		conn := must(transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[3], TCP: c.DialFrom(1)}.Dial(t.Context(), o.Addrs[0], 0, o.Key))
		defer conn.Close()

		conn.Send(&wire.Snapshot{Checkpoint: new(cert.CertifiedCheckpoint), ExecutorState: make([]byte, wire.MaxState)})
		conn.Send(&wire.GetStatus{}) // It is answered once all that came before has been read.
		if _, err := conn.Recv(); err != nil {
			t.Fatal("the connection has ended:", err)
		}
	})
}
