package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// checkpointAged returns a checkpoint that the first roster's operators have certified, and whose time is so long ago.
func (d *fakeSeats) checkpointAged(age time.Duration) *cert.CertifiedCheckpoint {
	return d.certifyCheckpoint(cert.Checkpoint{Number: 1, Time: uint64(time.Now().Add(-age).UnixMilli())})
}

func (d *fakeSeats) certifyCheckpoint(k cert.Checkpoint) *cert.CertifiedCheckpoint {
	return &cert.CertifiedCheckpoint{Checkpoint: k, Certificate: d.quorum(k.Shard, k.Entry())}
}

// firstOffer has a new client make a claim, and returns how long that took to reach a seat.
func (d *fakeSeats) firstOffer() time.Duration {
	began := time.Now()
	must(d.client().Submit(d.t.Context(), d.claim("a.ark")))
	return d.seen()[0].at.Sub(began)
}

func TestOnlyARecentCheckpointInTheHandshakeProvesTheRoster(t *testing.T) {
	aged := func(age time.Duration) func(*fakeSeats) *cert.CertifiedCheckpoint {
		return func(d *fakeSeats) *cert.CertifiedCheckpoint { return d.checkpointAged(age) }
	}
	for name, test := range map[string]struct {
		shown  func(*fakeSeats) *cert.CertifiedCheckpoint
		proves bool
	}{
		"of this moment": {aged(0), true},
		"29 s old":       {aged(29 * time.Second), true},
		"29 s ahead":     {aged(-29 * time.Second), true},
		"31 s old":       {aged(31 * time.Second), false},
		"31 s ahead":     {aged(-31 * time.Second), false},
		"with no time":   {func(d *fakeSeats) *cert.CertifiedCheckpoint { return d.certifyCheckpoint(cert.Checkpoint{Number: 1}) }, false},
		"of another shard": {func(d *fakeSeats) *cert.CertifiedCheckpoint {
			return d.certifyCheckpoint(cert.Checkpoint{Shard: 1, Number: 1, Time: d.checkpointAged(0).Time})
		}, false},
		"with a time that was not signed": {func(d *fakeSeats) *cert.CertifiedCheckpoint {
			k := d.checkpointAged(time.Hour)
			k.Time = d.checkpointAged(0).Time
			return k
		}, false},
		"with no certificate": {func(d *fakeSeats) *cert.CertifiedCheckpoint {
			return &cert.CertifiedCheckpoint{Checkpoint: d.checkpointAged(0).Checkpoint}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, 50*ms)
				d.proofTakes, d.greeting = time.Second, test.shown(d)
				if waited := d.firstOffer(); (waited < 2*hop) != test.proves || !test.proves && waited < d.proofTakes {
					t.Errorf("the claim left after %v", waited)
				}
			})
		})
	}
}

func TestANewcomersClaimCostsOneRaceAndNoLookup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 500*ms)
		d.greeting = d.checkpointAged(5 * time.Second)
		d.firstOffer()
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.dials != 13 || d.handshakes != 5 || slices.Max(d.proofs[:]) > 0 {
			t.Errorf("it made %d dials and %d handshakes, and asked for %v proofs", d.dials, d.handshakes, d.proofs)
		}
	})
}

// The seats refuse the claim and answer no lookup. Each new connection shows the same checkpoint, until that is too old.
func TestAClaimGoesToNoFurtherSeatOnceItsCheckpointIsNotRecent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofTakes, d.greeting = 10*time.Second, d.checkpointAged(28*time.Second)
		d.direct(func(o *offer) { o.conn.Close() }, everySeat...)
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		d.client().Save(ctx, d.claim("a.ark"))
		if offers := d.seen(); len(offers) < 2 || offers[len(offers)-1].at.Sub(began) > 2*time.Second {
			t.Errorf("the envelope was handed out %d times, or with no proof of its roster", len(offers))
		}
	})
}

// The change keeps every key, so the checkpoint still verifies.
func TestARecentCheckpointOfAnEarlierRosterProvesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.proofTakes, d.greeting = time.Second, d.checkpointAged(0)
		c, first := d.client(), d.roster
		check(t, c.Verifier().Follow(d.certify(must(first.Record.Next().Sign(d.genesis.ID(), first.Record, d.offline...)))))
		check(t, c.Verifier().Checkpoint(d.greeting, 0))
		d.roster = c.Verifier().Roster()
		d.direct(refusing(wire.BadSignature), everySeat...)
		began := time.Now()
		c.Submit(t.Context(), d.claim("a.ark"))
		if waited := d.seen()[0].at.Sub(began); waited < d.proofTakes {
			t.Errorf("the claim left after %v, so without a proof", waited)
		}
	})
}

func TestOperatorsAndRelaysSpareANewcomerEveryLookup(t *testing.T) {
	for name, options := range map[string]inproc.Options{
		"operators": {Shards: 2},
		"relays":    {Shards: 2, Mirrors: 4, Certified: true, Relays: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var asks atomic.Int64
				options.Wrap = tapped(func(inproc.Server) tap {
					return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
						if _, isAsk := m.(*wire.Ask); isAsk {
							asks.Add(1)
						}
						return m
					}}
				})
				cluster := inproc.StartSimulated(t, options)
				time.Sleep(2 * time.Minute) // The log is at rest, and its checkpoints are as old as they get.
				for _, name := range []string{"one.ark", "two.ark", "three.ark", "four.ark"} {
					key := record.GenerateKey()
					expect(t, cluster, true, 1)(cluster.Client().Claim(t.Context(), name, sole(key), nil, key))
				}
				if asks.Load() > 0 {
					t.Errorf("the newcomers made %d lookups", asks.Load())
				}
			})
		})
	}
}

// Each relay answers pings and passes writes on, but hears nothing from any operator. So it neither refuses a write nor has its outcome.
func TestWritesGetPastRelaysThatHaveJustGoneDeaf(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var deaf atomic.Bool
		cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if deaf.Load() && s.Mirror >= 0 && conn.Remote().Key != (record.PublicKey{}) {
					return nil
				}
				return m
			}}
		})})
		time.Sleep(settleClocks)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		first := expect(t, cluster, true, 1)(cluster.Client().Claim(ctx, "a.ark", sole(alice), nil, alice))
		deaf.Store(true)
		expect(t, cluster, true, 1)(cluster.Client().Claim(ctx, "b.ark", sole(alice), nil, alice))
		expect(t, cluster, true, 2)(cluster.Client().Set(ctx, first, []byte("edited"), alice))
	})
}
