package operator_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A forgery is a ledger that retired keys have certified, and the state that goes with it.
type forgery struct {
	*ledger.Ledger
	executorState []byte
}

// A forgersConn is a liar's. While there is a forgery, the liar says nothing but that, and nothing of any change of roster.
type forgersConn struct {
	transport.Conn
	forged *atomic.Pointer[forgery]
}

func (c forgersConn) Send(m wire.Message) {
	f := c.forged.Load()
	if f == nil {
		c.Conn.Send(m)
	} else if p, ok := m.(*wire.Heartbeat); ok {
		c.Conn.Send(&wire.Heartbeat{Run: p.Run, Serial: p.Serial, Remembers: true, Roster: 1, Checkpoint: f.Checkpoint().Number + 1})
		c.Conn.Send(&wire.Checkpoint{Certified: f.Checkpoint()})
		c.Conn.Send(&wire.Snapshot{Checkpoint: f.Checkpoint(), ExecutorState: f.executorState})
	}
}

func (c forgersConn) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if pages, ok := m.(*wire.GetPages); ok && c.forged.Load() != nil {
		c.Conn.Send(c.forged.Load().Pages(pages))
	}
	return m, err
}

// Of four seats the first lies, and two have had new keys, so the liar holds a quorum of the first roster. The last seat loses its
// data directory, and then hears only from the liar, who offers it a ledger in which a name is stolen.
func TestAnOperatorThatLosesItsDiskStillKnowsWhichKeysAreRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const victim = 3
		var offered atomic.Pointer[forgery]
		c := inproc.StartSimulated(t, inproc.Options{Guards: true, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			if s.Seat != 0 {
				return nil
			}
			return func(conn transport.Conn) transport.Conn { return forgersConn{conn, &offered} }
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		writer, id, held, owner := c.Client(), c.Genesis.ID(), slices.Clone(c.Keys[:3]), record.GenerateKey()
		must(writer.Claim(ctx, "alice.ark", record.Sole(owner.Public()), nil, owner))
		for _, seat := range []int{1, 2} {
			present, key := writer.Verifier().Roster(), record.GenerateKey()
			successor := present.Operators[seat]
			successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
			must(writer.HandOverSeat(ctx, must(must(present.Replace(seat, successor)).Sign(id, present.Record, c.OfflineKeys...))))
			time.Sleep(3 * time.Second)
			c.Keys[seat] = key
			c.Restart(seat)
			time.Sleep(10 * time.Second)
		}

		c.Stop(1, 2)
		c.Wipe(victim)
		offered.Store(forge(c.Genesis, held, "alice.ark"))
		c.Restart(victim)
		time.Sleep(10 * time.Second)
		if k, _ := ledger.Stored(c.Disks[victim][0].Clone(), writer.Verifier()); k != nil && k.Checkpoint == offered.Load().Checkpoint().Checkpoint {
			t.Fatal("the operator has taken a ledger on the word of retired keys")
		}

		offered.Store(nil)
		c.Restart(1, 2)
		if err := c.AwaitLive(ctx); err != nil {
			t.Fatalf("it does not come back by itself: %v", err)
		}
	})
}

// forge gives a name to a thief, with the keys of the first roster's first seats.
func forge(genesis *roster.Genesis, keys []record.PrivateKey, name string) *forgery {
	const number = 1_000_000
	id, thief := genesis.ID(), record.GenerateKey()
	f := &forgery{
		Ledger:        must(ledger.Open(faultfs.NewMemory(), cert.NewVerifier(genesis), 0)),
		executorState: codec.Append(nil, &executor.State{Epoch: epoch.Epoch{Number: number, Roster: 1}, Ended: number}),
	}
	u := must(f.Prepare([]*record.Record{must(record.Content{Name: name, Version: 1, Owner: record.Sole(thief.Public())}.Sign(id, nil, thief))}))
	u.Checkpoint.Number, u.Checkpoint.Fold = number, executor.Hash(f.executorState)
	q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
	for seat, key := range keys {
		q.Members = append(q.Members, cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat, Number: 1}, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	must(0, f.Commit(u, q))
	return f
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
