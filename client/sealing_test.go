package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// nearestFirst returns a way to dial in which so many of the first seats are 20 ms nearer than any other server.
func nearestFirst(cluster *inproc.Cluster, seats int) func(context.Context, string) (net.Conn, error) {
	return distantly(cluster, func(addr string) time.Duration {
		if slices.ContainsFunc(cluster.Genesis.Roster.Operators[:seats], func(o roster.Operator) bool { return o.Addrs[0] == addr }) {
			return 0
		}
		return 20 * ms
	})
}

// A liar has been replaced and has kept its key, and four operators lie now: that is five keys of the first roster. Nothing is cut off.
// The liars are nearest to the clients, and tell them nothing of the change.
func TestNoClaimLeavesSealedForARosterThatHasBeenReplaced(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const liars, ousted = 4, 4
		var mu sync.Mutex
		var changed bool
		var handed []seal.Envelope
		ctx, cluster, c := start(t, inproc.Options{Operators: 13, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				mu.Lock()
				defer mu.Unlock()
				if s.Seat >= liars || !changed || conn.Remote().Key != (record.PublicKey{}) {
					return m
				}
				if submit, ok := m.(*wire.Submit); ok {
					for _, e := range submit.Envelopes {
						handed = append(handed, slices.Clone(e))
					}
				}
				return nil
			}}
		})})
		stranger := func() *client.Client { return cluster.ClientWith(client.Config{Dial: nearestFirst(cluster, liars)}) }

		first, keys, signers := cluster.Genesis.Roster, slices.Clone(cluster.Keys), slices.Clone(cluster.OfflineKeys)
		must(c.ChangeRoster(ctx, must(must(first.Replace(ousted, cluster.Newcomer(ousted))).Sign(cluster.Genesis.ID(), first.Record, signers...))))
		mu.Lock()
		changed = true
		mu.Unlock()
		cluster.Restart(ousted)
		time.Sleep(6 * time.Second)

		var claims sync.WaitGroup
		claimer, saver, submitter := stranger(), stranger(), stranger()
		claims.Go(func() { must(claimer.Claim(ctx, "claimed.ark", sole(alice), nil, alice)) })
		claims.Go(func() { must(saver.Save(ctx, claim(cluster, "saved.ark", alice))) })
		claims.Go(func() { must(submitter.Submit(ctx, claim(cluster, "submitted.ark", alice))) })
		claims.Wait()

		mu.Lock()
		defer mu.Unlock()
		if len(handed) == 0 {
			t.Fatal("the liars were handed nothing")
		}
		opener := func(seat int) *seal.Opener { return seal.NewOpener(cluster.Genesis.ID(), first, 0, seat, keys[seat]) }
		for _, e := range handed {
			opening, enough := opener(0).Begin(e), false
			for seat := range liars + 1 {
				share, _ := opener(seat).Share(e)
				enough = opening.Offer(seat, share)
			}
			if enough {
				t.Errorf("the liars read %s from an envelope that no operator would order", opener(0).Open([]seal.Opening{opening})[0].Name)
			}
		}
	})
}

func TestAProofOfTheRosterLapses(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofTakes = 300 * ms
		c := d.connected()
		time.Sleep(6 * time.Second)
		began := time.Now()
		must(c.Submit(t.Context(), d.claim("a.ark")))
		if waited := d.seen()[0].at.Sub(began); waited < d.proofTakes {
			t.Errorf("the claim left after %v, so without a new proof", waited)
		}
	})
}

// The first seats may have lost the envelope, and the roster may have changed while the claimant's machine was asleep or cut off.
func TestAClaimGoesToNoFurtherSeatOnceItsProofHasLapsed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.direct(refusing(wire.NotReady), everySeat...)
		c := d.connected()
		setProofTakes := func(takes time.Duration) {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.proofTakes = takes
		}
		setProofTakes(10 * time.Second) // No lookup waits for so long.
		var saving sync.WaitGroup
		saving.Go(func() { must(c.Save(t.Context(), d.claim("a.ark"))) })
		time.Sleep(7 * time.Second)
		if len(d.seen()) == 0 {
			t.Error("the claim has not left under its proof")
		}
		time.Sleep(time.Minute)
		if late := d.seen(); len(late) > 0 {
			t.Errorf("the envelope was handed out %d times with no proof of its roster", len(late))
		}
		setProofTakes(0)
		d.direct(honest, everySeat...)
		saving.Wait()
	})
}

// Whoever chose a nonce may have had it answered long ago.
func TestAnAnswerToSomebodyElsesNonceProvesNoRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.reading, d.proofTakes = true, 30*time.Second
		c := d.client()
		must(c.LookupWithNonce(t.Context(), "other.ark", [16]byte{1}))
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		defer cancel()
		_, err := c.Save(ctx, d.claim("a.ark"))
		if wantRefused(t, err, client.ErrUnavailable); ctx.Err() == nil || len(d.seen()) > 0 {
			t.Fatal("the claim should have waited until its deadline, and never left")
		}
	})
}

func TestAClientThatKeepsOnClaimingWaitsForOneProofAndAsksForFew(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofTakes = 300 * ms
		c := d.connected()
		const claims, every = 60, 500 * ms
		for i := range claims {
			began := time.Now()
			must(c.Submit(t.Context(), d.claim(fmt.Sprintf("n%d.ark", i))))
			if waited := d.seen()[0].at.Sub(began); waited > hop {
				t.Errorf("claim %d waited %v", i, waited)
			}
			time.Sleep(every - time.Since(began))
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if slices.Max(d.proofs[:]) > claims/5 { // One in three seconds is enough.
			t.Errorf("it asked the seats for %v proofs", d.proofs)
		}
	})
}

func TestOneSeatIsEnoughToProveTheRosterAndToClaim(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, inproc.Options{Shards: 2})
		c := cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if !slices.Contains(cluster.Genesis.Roster.Operators[2].Addrs, addr) {
				return neverAnswers(ctx, addr)
			}
			return cluster.Dial(ctx, addr)
		}})
		for _, name := range []string{"one.ark", "two.ark", "three.ark", "four.ark"} {
			must(c.Claim(ctx, name, sole(alice), nil, alice))
		}
	})
}

func TestAClaimThatWillNotWaitIsShedWithItsProof(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofsShed = time.Now().Add(3 * time.Second)
		_, err := d.client().Submit(t.Context(), d.claim("a.ark"))
		wantRefused(t, err, client.ErrOverloaded)
		must(d.client().Save(t.Context(), d.claim("a.ark")))
	})
}

// In a rush a crowd of new clients each need a proof. If a slow one cost more handshakes, it would make all the others slower.
func TestASlowProofCostsANewClientNoMoreConnections(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofTakes = time.Second
		must(d.client().Submit(t.Context(), d.claim("a.ark")))
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.dials != 13 || d.handshakes != 5 {
			t.Errorf("it made %d dials and %d handshakes", d.dials, d.handshakes)
		}
	})
}
