package client_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A boastingConn is that of an operator which states a revision that it cannot run.
type boastingConn struct{ transport.Conn }

func (c boastingConn) Send(m wire.Message) {
	if status, ok := m.(*wire.Status); ok {
		boast := *status
		boast.Revision++
		m = &boast
	}
	c.Conn.Send(m)
}

// A revision cannot be undone, and no operator takes part under one that it cannot run. So if the submitter's check is fooled or left
// out, only the operators' votes keep the registry from stopping for good.
func TestOperatorsVoteForNoRevisionThatTheyCannotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return boastingConn{conn} }
		}})
		c, first := cluster.Client(), cluster.Genesis.Roster
		rules := first.Rules
		rules.Revision++
		next, err := first.Amend(rules)
		if err != nil {
			t.Fatal(err)
		}
		change, err := next.Sign(cluster.Genesis.ID(), first.Record, cluster.OfflineKeys...)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.ChangeRoster(t.Context(), change); !errors.Is(err, roster.ErrBadRoster) || errors.Is(err, client.ErrLagging) {
			t.Errorf("the change ended with: %v", err)
		}
		for _, s := range c.Status(t.Context()) {
			if s.State != "live" || s.Roster != 1 {
				t.Errorf("seat %d is %s, under roster %d", s.Seat, s.State, s.Roster)
			}
		}
	})
}
