package audit_test

import (
	"context"
	"errors"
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
	"github.com/ark-registry/ark/roster"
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
	deceived := func() (*audit.Follower, *cert.Verifier) {
		dir, v := faultfs.NewMemory(), cert.NewVerifier(cluster.Genesis)
		copied := must(ledger.Open(dir, v, 0))
		must(0, ledgertest.Copy(copied, forged, forged.Checkpoint()))
		must(0, copied.Close())
		return must(audit.Follow(dir, v, 0)), v
	}
	t.Run("a follower that was deceived, and has only heard of the change", func(t *testing.T) {
		f, v := deceived()
		defer f.Close()
		if !f.Stands(forged.Checkpoint()) {
			t.Fatal("before the change is known, the false ledger should pass")
		}
		if must(0, v.Follow(c.Verifier().Changes(0)...)); f.Stands(forged.Checkpoint()) {
			t.Error("the false ledger still stands")
		}
	})
	t.Run("a follower that was deceived, and now hears only the truth", func(t *testing.T) {
		f, _ := deceived()
		defer f.Close()
		must(0, f.AuditCopy(ctx))
		owner(t, f)
	})
}

func TestPagesFromBeforeAChangeOfKeyStandOnlyOnceTheNewRosterHasCertifiedThem(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster := inproc.Start(t, inproc.Options{})
	c, v := cluster.Client(), cert.NewVerifier(cluster.Genesis)
	f := must(audit.Follow(faultfs.NewMemory(), v, 0))
	defer f.Close()
	before := must(f.Advance(ctx, nil))
	for before.Number == 0 {
		time.Sleep(100 * time.Millisecond)
		before = must(f.Advance(ctx, nil))
	}

	// Without seat 3, the three others cannot certify anything once the old key of seat 0 has stopped.
	cluster.Stop(3)
	first, key := cluster.Genesis.Roster, record.GenerateKey()
	successor := first.Operators[0]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	must(c.HandOverSeat(ctx, must(must(first.Replace(0, successor)).Sign(v.ID(), first.Record, cluster.OfflineKeys...))))
	if _, err := f.Advance(ctx, nil); !errors.Is(err, audit.ErrUnreachable) || f.Stands(before) {
		t.Errorf("between the keys, the follower gives %v, and its pages stand: %v", err, f.Stands(before))
	}
	if _, err := audit.Registry(ctx, cert.NewVerifier(cluster.Genesis), 0, nil, nil); !errors.Is(err, audit.ErrUnreachable) {
		t.Errorf("between the keys, an audit gives %v", err)
	}

	cluster.Restart(3)
	for _, err := f.Advance(ctx, nil); err != nil; _, err = f.Advance(ctx, nil) {
		if !errors.Is(err, audit.ErrUnreachable) || ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if !f.Stands(before) {
		t.Error("the new roster has certified the same pages, and they do not stand")
	}
}
