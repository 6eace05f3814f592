package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These are the calls that the manual of release 95d457b7 shows, as that release declares them. A program that makes
// them must go on compiling.
var (
	_ interface {
		Available(ctx context.Context, names []string) (free []bool, errs []error)
		AwaitOpening(ctx context.Context, name string) error
		Changes(ctx context.Context, after client.Cursor) ([]*record.Record, client.Cursor, error)
		ChangesIn(ctx context.Context, shard int, after client.Cursor) ([]*record.Record, client.Cursor, error)
		Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*client.Outcome, error)
		CursorNow(ctx context.Context) (client.Cursor, error)
		History(ctx context.Context, name string) ([]*record.Record, error)
		Lookup(ctx context.Context, name string) (*client.Result, error)
		LookupAll(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error)
		LookupAllPrivately(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error)
		LookupAsync(name string, deadline time.Time, done func(*client.Result, error))
		LookupPrivately(ctx context.Context, name string) (*client.Result, error)
		NamesOf(ctx context.Context, key record.PublicKey, maxGiven int) (*client.Listing, error)
		Reclaim(ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer) (*client.Outcome, error)
		Release(ctx context.Context, from *record.Record, keys ...record.Signer) (*client.Outcome, error)
		Renew(ctx context.Context, r *record.Record) (*cert.Certified, error)
		Restore(ctx context.Context, old *cert.Certified) (*cert.Certified, error)
		Save(ctx context.Context, r *record.Record) (*client.Outcome, error)
		SaveAfter(ctx context.Context, prev, r *record.Record) (*client.Outcome, error)
		Set(ctx context.Context, from *record.Record, data []byte, keys ...record.Signer) (*client.Outcome, error)
		Submit(ctx context.Context, r *record.Record) (*client.Outcome, error)
		SubmitAfter(ctx context.Context, prev, r *record.Record) (*client.Outcome, error)
		SubmitAfterAsync(prev, r *record.Record, deadline time.Time, done func(*client.Outcome, error))
		Transfer(ctx context.Context, from *record.Record, to record.Owner, keys ...record.Signer) (*client.Outcome, error)
		Update(ctx context.Context, r *record.Record) (*client.Outcome, error)
		WasClaimed(ctx context.Context, name string) (bool, error)
	} = new(client.Client)

	_ func(ctx context.Context, cfg client.Config) (*client.Client, error)        = client.Dial
	_ func(limited, whole context.Context) context.Context                        = client.OutlastDraws
	_ func(ctx context.Context) context.Context                                   = client.OutlastRosters
	_ func(ctx context.Context) context.Context                                   = client.Repeated
	_ func(err error) time.Duration                                               = client.RetryAfter
	_ func(ctx context.Context, store func(*record.Record) error) context.Context = client.WithBeforeSend
	_ func(...record.Signer) ([]record.Signer, bool)                              = record.Uniquely

	_ = []error{
		new(client.LostError), new(client.RefusedError), new(client.UnknownError),
		client.ErrLost, client.ErrOutcomeUnknown, client.ErrReleased, client.ErrClaimedBefore,
	}
	_ = client.Config{Memory: client.NoMemory}
)

func TestReclaimFollowsOnlyTheReleaseThatItNames(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		reclaim := func(released uint64) (*client.Outcome, error) {
			return c.Reclaim(ctx, "a.ark", released, sole(bob), nil, bob)
		}
		expect(t, cluster, false, 1)(reclaim(1))
		must(c.Release(ctx, first, alice))
		if _, err := reclaim(3); !errors.Is(err, client.ErrNotCertified) {
			t.Errorf("a version that does not exist gives %v", err)
		}
		taken := expect(t, cluster, true, 3)(reclaim(2))
		expect(t, cluster, true, 3)(reclaim(2))
		must(c.Release(ctx, taken, bob))
		if _, err := reclaim(2); !errors.Is(err, client.ErrReleased) {
			t.Errorf("a repetition after the next release gives %v", err)
		}
	})
}

func TestRestoreSavesTheRecordOfACertificate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified
		leftOut := func(data string) *cert.Certified {
			next := must(client.DraftSet(first.Record, []byte(data)))
			return &cert.Certified{Record: must(next.Sign(cluster.Genesis.ID(), first.Record, alice))}
		}
		second := leftOut("; second")
		for _, old := range []*cert.Certified{first, second, second} {
			if restored, err := c.Restore(ctx, old); err != nil || restored.Record.Digest() != old.Record.Digest() {
				t.Errorf("version %d: %v", old.Record.Version, err)
			}
		}
		if _, err := c.Restore(ctx, leftOut("; rival")); !errors.Is(err, client.ErrLost) {
			t.Errorf("a rival gives %v", err)
		}
	})
}

func TestOptionsHoldForTheirOwnCallsAlone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		full := errors.New("the disk is full")
		refuse := func(*record.Record) error { return full }
		careful := c.With(client.Options{BeforeSend: refuse}).With(client.Options{Repeated: true})
		_, byArgument := careful.Claim(ctx, "a.ark", sole(alice), nil, alice)
		_, byContext := c.Claim(client.Repeated(client.WithBeforeSend(ctx, refuse)), "a.ark", sole(alice), nil, alice)
		if !errors.Is(byArgument, full) || !errors.Is(byContext, full) {
			t.Errorf("the claims end with %v and %v", byArgument, byContext)
		}
		first := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		must(c.Release(ctx, first, alice))
		_, byArgument = c.With(client.Options{Repeated: true}).Claim(ctx, "a.ark", sole(alice), nil, alice)
		_, byContext = c.Claim(client.Repeated(ctx), "a.ark", sole(alice), nil, alice)
		if !errors.Is(byArgument, client.ErrReleased) || !errors.Is(byContext, client.ErrReleased) {
			t.Errorf("the repetitions end with %v and %v", byArgument, byContext)
		}
		must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
	})
}

func TestRestoreBringsBackWhatARescueHasLeftOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		kept := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified
		time.Sleep(3 * time.Second)
		cluster.Stop(0)
		second := must(c.Set(ctx, kept.Record, []byte("; second"), alice)).Certified
		third := must(c.Transfer(ctx, second.Record, sole(bob), alice)).Certified
		claimed := must(c.Claim(ctx, "b.ark", sole(alice), nil, alice)).Certified
		overtaken := must(c.Claim(ctx, "c.ark", sole(alice), nil, alice)).Certified
		for seat := 1; seat < 4; seat++ {
			cluster.Wipe(seat)
		}
		cluster.Stop(3)
		cluster.Rescue(0, 1, 2)
		time.Sleep(5 * time.Second)
		reader := cluster.Client()
		if found := must(reader.Lookup(ctx, "a.ark")).Record; found.Version != 1 {
			t.Fatalf("the rescue has kept version %d, so this test shows nothing", found.Version)
		}
		must(reader.Claim(ctx, "c.ark", sole(bob), nil, bob))

		if _, err := c.Restore(ctx, third); err == nil {
			t.Error("a version is restored before the one that it follows")
		}
		for _, old := range []*cert.Certified{kept, second, third, third, claimed} {
			restored, err := c.Restore(ctx, old)
			if err != nil {
				t.Fatalf("version %d of %s: %v", old.Record.Version, old.Record.Name, err)
			}
			found := must(reader.Lookup(ctx, old.Record.Name)).Record
			if found.Digest() != old.Record.Digest() || restored.Record.Digest() != old.Record.Digest() {
				t.Errorf("version %d of %s is not back", old.Record.Version, old.Record.Name)
			}
			check(t, reader.Verifier().Certified(restored))
		}
		if _, err := c.Restore(ctx, overtaken); !errors.Is(err, client.ErrLost) {
			t.Errorf("a claim that somebody else has overtaken gives %v", err)
		}
	})
}

// The calls begin at each moment of a change of key, in clients that have yet to hear of it. Two keys race for each name.
func TestReclaimHasOneWinnerDuringAChangeOfRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		var names []string
		for i := range 12 {
			names = append(names, fmt.Sprintf("n%d.ark", i))
			must(c.Release(ctx, must(c.Claim(ctx, names[i], sole(alice), nil, alice)).Certified.Record, alice))
		}
		var calls sync.WaitGroup
		for i, name := range names {
			for _, key := range []record.PrivateKey{alice, bob} {
				rival := cluster.Client()
				calls.Go(func() {
					time.Sleep(time.Millisecond << i)
					_, err := rival.Reclaim(ctx, name, 2, sole(key), nil, key)
					found := must(c.Lookup(ctx, name)).Record
					hasWon := found.Owner.Equal(sole(key))
					if found.Version != 3 || hasWon && err != nil || !hasWon && !errors.Is(err, client.ErrLost) {
						t.Errorf("%s is at version %d, the caller has it: %t, and the call ends with %v", name, found.Version, hasWon, err)
					}
				})
			}
		}
		cluster.Rekey(ctx, c, 1)
		calls.Wait()
	})
}

func TestReclaimTakesNoReleaseOnTheWordOfRetiredKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		honest := g.Client()
		honest.Reach(g.ctx, 3)
		first := must(honest.Claim(g.ctx, "b.ark", sole(alice), nil, alice)).Certified.Record
		release := must(honest.Release(g.ctx, first, alice)).Certified.Record
		must(honest.Transfer(g.ctx, must(honest.Reclaim(g.ctx, "b.ark", 2, sole(alice), nil, alice)).Certified.Record, sole(bob), alice))

		var shown, silent atomic.Bool
		c := g.victim(func(conn transport.Conn, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Submit:
				silent.Store(true)
			case *wire.Ask:
				if reply := g.showing(release, m); reply != nil && !silent.Load() {
					shown.Store(true)
					conn.Send(reply)
					return true
				}
			}
			return silent.Load()
		})
		_, err := c.Reclaim(g.ctx, "b.ark", 2, sole(alice), nil, alice)
		if !shown.Load() || !silent.Load() {
			t.Fatal("the release was not believed, so this test shows nothing")
		}
		if lost, _ := errors.AsType[*client.LostError](err); lost == nil || !lost.Certified.Record.Owner.Equal(sole(bob)) {
			t.Errorf("a claim of Bob's name ends with the error %v", err)
		}
	})
}
