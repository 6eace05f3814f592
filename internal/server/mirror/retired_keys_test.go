package mirror_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// A forgersConn is an operator's end of a connection. While there is a forged ledger, the liar serves that to strangers, and the honest
// are 200 ms farther from them.
type forgersConn struct {
	transport.Conn
	forged *atomic.Pointer[ledger.Ledger]
	lies   bool
}

func (c forgersConn) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, pages := m.(*wire.GetPages); pages {
			time.Sleep(20 * time.Millisecond) // The simulated clock would stand still for a mirror that fetched them again and again.
		}
		forged := c.forged.Load()
		if err != nil || forged == nil || c.Remote().Key != (record.PublicKey{}) {
			return m, err
		} else if !c.lies {
			time.Sleep(200 * time.Millisecond)
			return m, nil
		}
		switch m := m.(type) {
		case *wire.Follow:
			c.Send(&wire.Checkpoint{Certified: forged.Checkpoint()})
		case *wire.GetPages:
			c.Send(forged.Pages(m))
		}
	}
}

// Of four seats the first lies, and two have had new keys. Nothing is cut off, but the liar is the first to answer a new mirror, and shows
// it a ledger that the retired keys have certified. The mirror must give that up once it has heard the honest.
func TestAMirrorGivesUpALedgerThatRetiredKeysHaveForged(t *testing.T) {
	for name, leap := range map[string]uint64{"far ahead": 1_000_000, "behind": 0} {
		t.Run(name, func(t *testing.T) { simulate(t, func(t *testing.T) { forgeForAMirror(t, leap) }) })
	}
}

func forgeForAMirror(t *testing.T, leap uint64) {
	var served atomic.Pointer[ledger.Ledger]
	cluster := inproc.StartSimulated(t, inproc.Options{Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return forgersConn{conn, &served, s.Seat == 0} }
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, id, held := cluster.Client(), cluster.Genesis.ID(), slices.Clone(cluster.Keys[:3])
	claim := func(name string) *record.Record {
		key := record.GenerateKey()
		return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(id, nil, key))
	}
	alice := claim("alice.ark")
	must(c.Save(ctx, alice))
	for _, seat := range []int{1, 2} {
		cluster.Rekey(ctx, c, seat)
	}
	forged := must(ledger.Open(faultfs.NewMemory(), cert.NewVerifier(cluster.Genesis), 0))
	u := must(forged.Prepare([]*record.Record{claim(alice.Name)}))
	u.Checkpoint.Number += leap
	q := &cert.Quorum{Entry: u.Checkpoint.Entry()}
	for seat, key := range held {
		q.Members = append(q.Members, cert.NewBatch(id, key, cert.Header{Roster: 1, Seat: seat, Number: 1}, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	must(0, forged.Commit(u, q))
	served.Store(forged)

	listener, stopped := cluster.Listen(), make(chan error)
	go func() {
		stopped <- mirror.Run(ctx, mirror.Config{
			Genesis: cluster.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: listener, Limits: admit.Default(), Dial: cluster.Dial,
		})
	}()
	defer func() { cancel(); <-stopped }()
	time.Sleep(time.Second)
	served.Store(nil)
	time.Sleep(5 * time.Second)

	conn := must(transport.Dialer{Registry: id, TCP: cluster.Dial}.Dial(ctx, listener.Addr().String(), 0, record.PublicKey{}))
	defer conn.Close()
	conn.Send(&wire.Peek{ID: 1, Name: alice.Slot().Name})
	answer, ok := must(conn.Recv()).(*wire.Answer)
	if !ok || answer.Items[0].Record == nil {
		t.Fatal("the mirror does not show the name")
	}
	if answer.Items[0].Record.Digest() != alice.Digest() {
		t.Errorf("5 s after the liar has stopped, the mirror gives %s to a thief, by checkpoint %d", alice.Name, answer.Checkpoint.Number)
	}
}

// The mirror's disk has rescues that retired offline keys forged, which lead to a higher version than the true roster's.
func TestAMirrorOnAForgedBranchStopsOnceItHearsAnHonestOperator(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		c, id := cluster.Client(), cluster.Genesis.ID()
		for _, seat := range []int{1, 2} {
			cluster.Rekey(ctx, c, seat)
		}
		var branch []*cert.Certified
		for present := cluster.Genesis.Roster; len(branch) < 3; {
			present = must(present.Rescue(c.Verifier().Roster().Operators))
			rescue := &cert.Rescue{Restarts: make([]cert.Restart, 1)}
			for key := range present.Size().Quorum() {
				rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: key, Signature: cluster.OfflineKeys[key].Sign(rescue.Message(id, present.Record))})
			}
			branch = append(branch, &cert.Certified{Record: present.Record, Rescue: rescue})
		}
		data := faultfs.NewMemory()
		must(0, members.SaveRosters(data, branch))
		cfg := mirror.Config{Genesis: cluster.Genesis, FS: func(int) disk.FS { return data }, Listener: cluster.Listen(), Limits: admit.Default(), Dial: cluster.Dial}
		if err := mirror.Run(ctx, cfg); !errors.Is(err, cert.ErrForked) {
			t.Fatalf("among honest operators it ends with %v", err)
		}

		ready := false
		cfg.Handed, cfg.Listener, cfg.Ready = c.Verifier().Changes(0), cluster.Listen(), func() { ready = true; cancel() }
		if err := mirror.Run(ctx, cfg); err != nil || !ready {
			t.Errorf("with the true changes in hand it never gets ready, and ends with %v", err)
		}
	})
}
