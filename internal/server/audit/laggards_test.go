package audit_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A showingConn is the liar's end of a connection. It shows strangers a forged ledger, once there is one.
type showingConn struct {
	transport.Conn
	forged *atomic.Pointer[ledger.Ledger]
}

func (c showingConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		forged := c.forged.Load()
		if err != nil || forged == nil || c.Remote().Key != (record.PublicKey{}) {
			return m, err
		}
		switch m := m.(type) {
		case *wire.Follow:
			c.Send(&wire.Checkpoint{Certified: forged.Checkpoint()})
		case *wire.Peek:
			a := &wire.Answer{ID: m.ID}
			a.Checkpoint, a.Items, _ = forged.Prove([]record.NameHash{m.Name})
			c.Send(a)
		default:
			return m, nil
		}
	}
}

// Among four seats, the liar in seat 0 and the retired key of seat 1 once led seat 2, which was cut off, to certify another ledger. Its
// signatures are made by hand here; TestAttackByAnAnswerFromTheLaggardsLedger in the simulator has honest operators make them. All are well now.
func TestALedgerThatALaggardOnceSignedDeceivesNobody(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var shown atomic.Pointer[ledger.Ledger]
	cluster := inproc.Start(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn {
			if s.Seat == 0 {
				return showingConn{conn, &shown}
			}
			return conn
		}
	}})
	c, id, thief := cluster.Client(), cluster.Genesis.ID(), record.GenerateKey()
	claim := func(name string, key record.PrivateKey) *record.Record {
		return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(id, nil, key))
	}
	alice := claim("alice.ark", record.GenerateKey())
	must(c.Save(ctx, alice))
	held := append([]record.PrivateKey(nil), cluster.Keys[:3]...)
	cluster.Rekey(ctx, c, 1)
	must(0, cluster.AwaitLive(ctx))
	time.Sleep(3 * time.Second)

	forged, stolen := must(ledger.Open(faultfs.NewMemory(), cert.NewVerifier(cluster.Genesis), 0)), claim(alice.Name, thief)
	commit := func(records ...*record.Record) {
		u := must(forged.Prepare(ledgertest.Sorted(records)))
		q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
		for seat, key := range held {
			q.Members = append(q.Members, cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat, Number: u.Checkpoint.Number}, []cert.Entry{q.Entry}).Signed(0).Member)
		}
		must(0, forged.Commit(u, q))
	}
	commit(stolen, must(stolen.Next().Sign(id, stolen, thief)))
	for range 500 {
		commit()
	}
	informed := func() *cert.Verifier { return must(cert.NewReader(cluster.Genesis, c.Verifier().Changes(0)...)) }
	owner := func(t *testing.T, f *audit.Follower) {
		k, err := f.Advance(ctx, nil)
		if err != nil {
			t.Fatal("the follower of a zone's primary stops: ", err)
		}
		for r, err := range f.Newest(0, k.Pages) {
			if must(r, err).Name == alice.Name && r.Digest() != alice.Digest() {
				t.Fatal("the follower gives the name to the thief")
			}
		}
	}
	for _, lies := range []bool{false, true} {
		if lies {
			shown.Store(forged)
		}
		t.Run(fmt.Sprint("audit, lies=", lies), func(t *testing.T) {
			if _, err := audit.Registry(ctx, informed(), 0, nil, nil); err != nil {
				t.Error(err)
			}
		})
		t.Run(fmt.Sprint("follower, lies=", lies), func(t *testing.T) {
			f := must(audit.Follow(faultfs.NewMemory(), informed(), 0))
			defer f.Close()
			owner(t, f)
		})
		t.Run(fmt.Sprint("stale lookup, lies=", lies), func(t *testing.T) {
			if r, err := c.LookupStale(ctx, alice.Name); err != nil {
				t.Error(err)
			} else if r.Record.Digest() != alice.Digest() {
				t.Errorf("a client that knows the newest roster, and reaches every operator, returns the thief's version %d", r.Record.Version)
			}
		})
	}
	shown.Store(nil)
	t.Run("a follower that was deceived, and now hears only the truth", func(t *testing.T) {
		dir, v := faultfs.NewMemory(), cert.NewVerifier(cluster.Genesis)
		deceived := must(ledger.Open(dir, v, 0))
		must(0, ledgertest.Copy(deceived, forged, forged.Checkpoint()))
		must(0, deceived.Close())
		f := must(audit.Follow(dir, v, 0))
		defer f.Close()
		must(0, f.AuditCopy(ctx))
		owner(t, f)
	})
}
