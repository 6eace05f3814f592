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

func TestAnOperatorThatHasBeenAwayAsksItsPeersBeforeItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		peek := func() wire.Message {
			conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.Dial}.Dial(t.Context(), c.Genesis.Roster.Operators[3].Addrs[0], 0, record.PublicKey{})
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Send(&wire.Peek{ID: 1, Name: record.HashName("a.ark")})
			m, _ := conn.Recv()
			return m
		}
		time.Sleep(10 * time.Second)
		c.Stop(3)
		key := record.GenerateKey()
		if _, err := c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		c.Stop(0, 1, 2)

		c.Restart(3)
		if answer, ok := peek().(*wire.Answer); ok {
			t.Errorf("it has heard from nobody yet, and answers from checkpoint %d", answer.Checkpoint.Number)
		}
		time.Sleep(5 * time.Second)
		if answer, ok := peek().(*wire.Answer); !ok || answer.Age < 120 || answer.Age > 180 {
			t.Errorf("it can reach nobody, and should answer from a checkpoint that is two minutes old: %+v", answer)
		}
	})
}
