package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// release claims a name for Alice, gives it up, and returns the release.
func release(ctx context.Context, c *client.Client, name string) *record.Record {
	return must(c.Release(ctx, must(c.Claim(ctx, name, sole(alice), nil, alice)).Certified.Record, alice)).Certified.Record
}

// drafted returns a claim as it is made now, to be sent later.
func drafted(ctx context.Context, c *client.Client, name string, key record.PrivateKey) *record.Record {
	next := record.After(name, nil, record.Format2)
	next.Owner, next.Since = sole(key), must(c.Since(ctx, name))
	return must(next.Sign(c.Verifier().ID(), nil, key))
}

// awaitCheckpoint outlasts every proof that a Client holds.
func awaitCheckpoint() { time.Sleep(10 * time.Second) }

func TestAPlainClaimOfAReleasedNameSendsOneEnvelopeAndReadsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var mu sync.Mutex
		envelopes, reads := map[string]bool{}, 0
		spy := func(_ transport.Conn, m wire.Message) wire.Message {
			mu.Lock()
			defer mu.Unlock()
			switch m := m.(type) {
			case *wire.Submit:
				for _, e := range m.Envelopes {
					envelopes[string(e)] = true
				}
			case *wire.Ask, *wire.Peek, *wire.GetHistory, *wire.GetLeaves, *wire.Watch:
				reads++
			}
			return m
		}
		ctx, cluster, owner := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: spy} })})
		const names = 20
		for n := range names {
			release(ctx, owner, fmt.Sprint("n", n))
		}
		awaitCheckpoint()
		mu.Lock()
		envelopes, reads = map[string]bool{}, 0
		mu.Unlock()
		for n := range names {
			expect(t, cluster, true, 3)(cluster.PlainClient(client.Config{}).Claim(ctx, fmt.Sprint("n", n), sole(bob), nil, bob))
		}
		mu.Lock()
		defer mu.Unlock()
		if len(envelopes) != names || reads > 0 {
			t.Errorf("%d claims have sent %d envelopes, and made %d reads", names, len(envelopes), reads)
		}
	})
}

func TestAClaimThatHasWonOrLostCannotBePlayedAgainAfterARelease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		release(ctx, c, "a.ark")
		awaitCheckpoint()
		winner, loser := drafted(ctx, c, "a.ark", alice), drafted(ctx, c, "a.ark", bob)
		won := expect(t, cluster, true, 3)(c.Save(ctx, winner))
		expect(t, cluster, false, 3)(c.Save(ctx, loser))
		released := must(c.Release(ctx, won, alice)).Certified.Record
		for range 2 { // before the release is in a checkpoint, and after
			expect(t, cluster, true, 3)(c.Save(ctx, winner))
			expect(t, cluster, false, 4)(c.Save(ctx, loser))
			for _, old := range []*record.Record{winner, loser} { // Anybody who has seen a claim can give it a link.
				_, err := c.SaveAfter(ctx, released, old.PlacedAfter(released))
				wantRefused(t, err, record.ErrWrongParent)
			}
			awaitCheckpoint()
		}
		check(t, c.Verifier().History(must(c.History(ctx, "a.ark"))))

		// Its own record is found behind other tenures too.
		release(ctx, c, "a.ark")
		must(c.Claim(ctx, "a.ark", sole(bob), nil, bob))
		expect(t, cluster, true, 3)(c.Save(ctx, winner))
		expect(t, cluster, false, 7)(c.Save(ctx, loser))
	})
}

func TestALoserReadsNoHistory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var walked atomic.Bool
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.GetHistory); ok {
					walked.Store(true)
				}
				return m
			}}
		})})
		release(ctx, c, "a.ark")
		must(c.Set(ctx, must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record, []byte("; edited"), alice))
		awaitCheckpoint()
		walked.Store(false)
		if expect(t, cluster, false, 4)(c.Claim(ctx, "a.ark", sole(bob), nil, bob)); walked.Load() {
			t.Error("the loser has read the history")
		}
	})
}

// Every seat answers a claim that is sent as version 1 with the certificate of the name's first holder, and drops it,
// for the first five seconds.
func TestAnOldCertificateKeepsNoClaimFromAReleasedName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var old atomic.Pointer[wire.Outcome]
		var lied sync.Map
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if submit, ok := m.(*wire.Submit); ok && old.Load() != nil && len(submit.Envelopes) > 0 {
					if first, _ := lied.LoadOrStore(0, time.Now()); time.Since(first.(time.Time)) < 5*time.Second {
						conn.Send(old.Load())
						return nil
					}
				}
				return m
			}}
		})})
		first := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified
		must(c.Release(ctx, first.Record, alice))
		awaitCheckpoint()
		old.Store(&wire.Outcome{Slot: first.Record.Slot(), Certified: first})
		expect(t, cluster, true, 3)(c.Save(ctx, drafted(ctx, c, "a.ark", bob)))
	})
}

func TestAReleaseThatHasItsDateIsStillItsOwnersRecord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first := must(c.Save(ctx, claim(cluster, "a.ark", alice))).Certified.Record // in format 1
		signed := must(must(client.DraftRelease(first)).Sign(cluster.Genesis.ID(), first, alice))
		released := expect(t, cluster, true, 2)(c.Save(ctx, signed.Dated(1<<40)))
		if released.ReleasedIn == 0 || released.ReleasedIn == 1<<40 || !released.SameRequest(signed) {
			t.Errorf("the release has the date %d", released.ReleasedIn)
		}
	})
}
