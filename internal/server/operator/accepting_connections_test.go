package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// knock connects to seat 0 from one of several addresses, sends m, and returns the reply, or nil if it is hung up on.
func knock(t *testing.T, c *inproc.Cluster, from byte, dialer transport.Dialer, m wire.Message) wire.Message {
	t.Helper()
	dialer.Registry, dialer.TCP = c.Genesis.ID(), c.DialFrom(from)
	o := c.Genesis.Roster.Operators[0]
	conn, err := dialer.Dial(t.Context(), o.Addrs[0], 0, o.Key)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.Send(m)
	reply, _ := conn.Recv()
	return reply
}

func certified(c *inproc.Cluster, by record.PrivateKey) transport.Dialer {
	key := record.GenerateKey()
	w := warrant.Warrant{Mirror: key.Public(), Expires: uint64(time.Now().Unix() + 3600)}
	return transport.Dialer{Key: &key, Warrant: w.Sign(c.Genesis.ID(), by)}
}

func TestAFullOperatorStillLetsInPeersAndCertifiedMirrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := admit.Default()
		limits.Connections, limits.ConnectionsPerSource = 64, 64
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		c.Stop(3)
		var full *wire.Full
		for n := 0; full == nil; n++ {
			if n > limits.Connections {
				t.Fatal("nobody is turned away")
			}
			full, _ = knock(t, c, 1, transport.Dialer{}, &wire.GetStatus{}).(*wire.Full)
		}
		if full.RetryMS == 0 {
			t.Error("there is no time to retry")
		}
		for who, dialer := range map[string]transport.Dialer{
			"a peer": {Key: &c.Keys[3]}, "its own mirror": certified(c, c.Keys[0]), "another seat's mirror": certified(c, c.Keys[1]),
		} {
			if _, served := knock(t, c, 1, dialer, &wire.GetStatus{}).(*wire.Status); !served {
				t.Errorf("%s, at the mob's own address, is turned away", who)
			}
		}
		if _, full := knock(t, c, 1, certified(c, record.GenerateKey()), &wire.GetStatus{}).(*wire.Full); !full {
			t.Error("a stranger's warrant opens the door")
		}
		if _, served := knock(t, c, 2, transport.Dialer{}, &wire.GetStatus{}).(*wire.Status); !served {
			t.Error("no room is made for a client at another address")
		}
	})
}

func TestOnlyASeatsOwnMirrorsMayRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, m := inproc.StartSimulated(t, inproc.Options{}), &wire.Relay{Number: 7, Message: &wire.Submit{}}
		for who, dialer := range map[string]transport.Dialer{"a stranger": {}, "a peer": {Key: &c.Keys[1]}, "another seat's mirror": certified(c, c.Keys[1])} {
			if reply := knock(t, c, 1, dialer, m); reply != nil {
				t.Errorf("%s got %T", who, reply)
			}
		}
		if taken, _ := knock(t, c, 1, certified(c, c.Keys[0]), m).(*wire.Taken); taken == nil || taken.Number != 7 {
			t.Errorf("its own mirror got %v", taken)
		}
	})
}

// A peer that knows of a newer roster may be honest, and one that sends a bad signature is not.
func TestAPeerIsHungUpOnForALieButNotForNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(3)
		o := c.Genesis.Roster.Operators[0]
		for version, wantServed := range map[uint64]bool{1: false, 2: true} {
			conn, err := transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[3], TCP: c.Dial}.Dial(t.Context(), o.Addrs[0], 0, o.Key)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			header := cert.Header{Roster: version, Seat: 3, Number: 1}
			conn.Send(wire.NewBatch(c.Genesis.ID(), record.GenerateKey(), header, make([]cert.Entry, 1)))
			conn.Send(&wire.GetStatus{})
			if _, err := conn.Recv(); (err == nil) != wantServed {
				t.Errorf("after a stranger's signature under roster %d: %v", version, err)
			}
		}
	})
}
