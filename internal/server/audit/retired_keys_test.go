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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A forgery is a ledger that a liar and two retired keys have certified under the first roster, of four seats. Every record in it
// has its owner's signature, but the name that Alice owns was claimed there by a thief.
type forgery struct {
	cluster *inproc.Cluster
	alice   *record.Record
	ledger  atomic.Pointer[ledger.Ledger] // once the liar serves it
}

// A strangersConn is an operator's end of a connection. The liar in seat 0 answers strangers at once, and the honest are farther away.
type strangersConn struct {
	transport.Conn
	*forgery
	lies bool
}

func (c strangersConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		forged := c.ledger.Load()
		switch {
		case err != nil || forged == nil || c.Remote().Key != record.PublicKey{}:
			return m, err
		case !c.lies:
			time.Sleep(200 * time.Millisecond)
			return m, nil
		}
		switch m := m.(type) {
		case *wire.GetRosters:
			c.Send(&wire.Rosters{ID: m.ID})
		case *wire.Follow:
			c.Send(&wire.Checkpoint{Certified: forged.Checkpoint()})
		case *wire.GetPages:
			c.Send(forged.Pages(m))
		}
	}
}

func forge(t *testing.T) (context.Context, *forgery) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	f := new(forgery)
	f.cluster = inproc.Start(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return strangersConn{conn, f, s.Seat == 0} }
	}})
	cluster, c, id := f.cluster, f.cluster.Client(), f.cluster.Genesis.ID()
	claim := func(name string) *record.Record {
		key := record.GenerateKey()
		return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(id, nil, key))
	}
	f.alice = claim("alice.ark")
	must(c.Save(ctx, f.alice))
	held := append([]record.PrivateKey(nil), cluster.Keys[:3]...)
	for _, seat := range []int{1, 2} {
		cluster.Rekey(ctx, c, seat)
		must(0, cluster.AwaitLive(ctx))
	}

	forged := must(ledger.Open(faultfs.NewMemory(), cert.NewVerifier(cluster.Genesis), 0))
	for i := range 10 {
		name := fmt.Sprintf("filler-%d.ark", i)
		if i == 0 {
			name = f.alice.Name
		}
		u := must(forged.Prepare([]*record.Record{claim(name)}))
		u.Checkpoint.Number += 1_000_000
		q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
		for seat, key := range held {
			q.Members = append(q.Members, cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat, Number: 1}, []cert.Entry{q.Entry}).Signed(0).Member)
		}
		must(0, forged.Commit(u, q))
	}
	f.ledger.Store(forged)
	return ctx, f
}

// judge fails if a follower would publish the thief's record.
func (f *forgery) judge(t *testing.T, follower *audit.Follower, v *cert.Verifier, k *cert.CertifiedCheckpoint) {
	for r, err := range follower.Newest(0, k.Pages) {
		if must(r, err).Name == f.alice.Name && r.Digest() != f.alice.Digest() {
			t.Fatalf("the follower knows roster %d, and gives %s to a thief by checkpoint %d, of which its own verifier says: %v",
				v.Roster().Version(), r.Name, k.Number, v.Checkpoint(k, 0))
		}
	}
}

// Nothing is cut off, and every honest operator brings the changes of roster. The liar is merely the first to answer.
func TestAFollowerTakesNoCheckpointOfKeysThatItKnowsToBeRetired(t *testing.T) {
	t.Parallel()
	ctx, f := forge(t)
	v := cert.NewVerifier(f.cluster.Genesis)
	follower := must(audit.Follow(faultfs.NewMemory(), v, 0))
	defer follower.Close()
	f.judge(t, follower, v, must(follower.Advance(ctx, nil)))
}

// A follower that has reached only liars cannot have known better. It must replace that ledger once the honest have been heard.
func TestAFollowerDoesNotKeepALedgerThatRetiredKeysHaveForged(t *testing.T) {
	t.Parallel()
	ctx, f := forge(t)
	dir, v := faultfs.NewMemory(), cert.NewVerifier(f.cluster.Genesis)
	deceived, forged := must(ledger.Open(dir, v, 0)), f.ledger.Load()
	must(0, ledgertest.Copy(deceived, forged, forged.Checkpoint()))
	must(0, deceived.Close())

	follower := must(audit.Follow(dir, v, 0))
	defer follower.Close()
	f.judge(t, follower, v, must(follower.Advance(ctx, nil)))
}
