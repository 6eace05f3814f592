package conn

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace/pacetest"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A recorder keeps what is sent on it.
type recorder struct {
	transport.Conn
	sent []wire.Message
}

func (c *recorder) Send(m wire.Message) { c.sent = append(c.sent, m) }

// Other goroutines may send on a connection as soon as it is attached. If a lookup went first, its answer could end the call before
// an honest server's news of the roster had come.
func TestNoRequestOvertakesTheOneForChangesOfRoster(t *testing.T) {
	var operators []roster.Operator
	for range 4 {
		key := record.GenerateKey()
		operators = append(operators, roster.Operator{
			Key: key.Public(), SealingKey: roster.SealingKeyOf(key), OfflineKey: record.GenerateKey().Public(), Addrs: []string{"127.0.0.1:1"},
		})
	}
	first, err := roster.New("test", operators)
	if err != nil {
		t.Fatal(err)
	}
	pool := NewPool(t.Context(), Config{Verifier: cert.NewVerifier(&roster.Genesis{Roster: first})})
	defer pool.Close()
	s, conn := pool.Shards[0].Operators[0], new(recorder)
	s.Attach(conn, 0)
	s.Send(&wire.Ask{})
	if _, forNews := conn.sent[0].(*wire.GetRosters); !forNews {
		t.Errorf("the first request is a %T", conn.sent[0])
	}
}

func TestASilentServerIsNoticedAfterTheClockIsSetBack(t *testing.T) {
	s, spoke := new(Server), time.Now()
	s.Hear(spoke)
	later := pacetest.Stepped(spoke.Add(time.Minute), -3600)
	if quiet := s.QuietFor(later); quiet != time.Minute {
		t.Errorf("after a minute, it has been quiet for %v", quiet)
	}
	if quiet := s.QuietFor(pacetest.Stepped(spoke, 3600)); quiet != time.Hour {
		t.Errorf("after an hour's suspension, it has been quiet for %v", quiet)
	}
}

func (*recorder) Remote() transport.Remote { return transport.Remote{} }
