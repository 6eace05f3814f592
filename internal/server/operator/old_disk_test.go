package operator_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// peek returns what the operator in seat 3 says of a.ark.
func peek(t *testing.T, c *inproc.Cluster) wire.Message {
	conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.Dial}.Dial(t.Context(), c.Genesis.Roster.Operators[3].Addrs[0], 0, record.PublicKey{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Send(&wire.Peek{ID: 1, Name: record.HashName("a.ark")})
	m, _ := conn.Recv()
	return m
}

func TestAnOperatorThatHasBeenAwayAsksItsPeersBeforeItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		time.Sleep(10 * time.Second)
		c.Stop(3)
		key := record.GenerateKey()
		if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		c.Stop(0, 1, 2)

		c.Restart(3)
		if answer, ok := peek(t, c).(*wire.Answer); ok {
			t.Errorf("it has heard from nobody yet, and answers from checkpoint %d", answer.Checkpoint.Number)
		}
		time.Sleep(5 * time.Second)
		if answer, ok := peek(t, c).(*wire.Answer); !ok || answer.Age < 120 || answer.Age > 180 {
			t.Errorf("it can reach nobody, and should answer from a checkpoint that is two minutes old: %+v", answer)
		}
	})
}

func TestOnePeerThatIsAheadAndServesNoPagesCannotSilenceAnOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var withheld atomic.Bool
		wrap := func(conn transport.Conn) transport.Conn { return pageless{conn, &withheld} }
		c := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn { return wrap }})
		time.Sleep(10 * time.Second)
		c.Stop(3)
		key := record.GenerateKey()
		if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		c.Stop(1, 2)
		withheld.Store(true)
		c.Restart(3)
		time.Sleep(20 * time.Second)
		if m, refused := peek(t, c).(*wire.Refusal); refused {
			t.Errorf("it has nobody to catch up from, and still says: %v", m.Reason.Err())
		}
	})
}
