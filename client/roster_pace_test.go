package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// One shard's log stands still while two seats of four are handed over, which is like five of thirteen. Every outgoing operator
// runs until it has retired, and one liar falls silent afterwards. The second change may be refused, but the shard must go on.
func TestChangesOfRosterCannotOutrunAShard(t *testing.T) {
	simulate(t, func(t *testing.T) {
		slow := 1 - record.HashName(record.RosterName).Shard(2)
		var flowing atomic.Bool
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2, OutgoingCalls: true, Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, isBlock := m.(*wire.Proposal); isBlock && s.Shard == slow && !flowing.Load() {
					return nil
				}
				return m
			}}
		})})
		c, keys := cluster.Client(), []record.PrivateKey{record.GenerateKey(), record.GenerateKey()}
		handOver := func(seat int) error {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			current := c.Verifier().Roster()
			next := current.Operators[seat]
			next.Key, next.SealingKey = keys[seat].Public(), roster.SealingKeyOf(keys[seat])
			_, err := c.HandOverSeat(ctx, must(must(current.Replace(seat, next)).Sign(cluster.Genesis.ID(), current.Record, cluster.OfflineKeys...)))
			time.Sleep(2 * time.Second)
			return err
		}
		check(t, handOver(0))
		if err := handOver(1); err != nil {
			if _, refused := errors.AsType[*client.RefusedError](err); !refused {
				t.Fatal(err)
			}
		}
		cluster.Stop(3)
		flowing.Store(true)

		inForce := func() uint64 { // the roster under which an operator that keeps its seat takes part in that shard
			synced := cluster.Disks[2][slow].Clone()
			synced.Crash(nil)
			frames := must(signer.Frames(synced))
			return frames[len(frames)-1].Roster
		}
		for seat := range int(c.Verifier().Roster().Version()) - 1 {
			for deadline := time.Now().Add(90 * time.Second); inForce() < uint64(seat)+2; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatalf("shard %d has three honest operators of roster %d running, and cannot end their epoch", slow, inForce())
				}
			}
			time.Sleep(time.Second)
			cluster.Wipe(seat)
			for _, fs := range cluster.Disks[seat] {
				check(t, operator.Init(fs))
			}
			cluster.Keys[seat] = keys[seat]
			cluster.Vouch(seat) // With seat 3 silent, too few are left to let the newcomer in.
			cluster.Restart(seat)
		}
		name := "a.ark"
		for i := 0; record.HashName(name).Shard(2) != slow; i++ {
			name = fmt.Sprintf("a%d.ark", i)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		_, err := c.Save(ctx, claim(cluster, name, alice))
		check(t, err)
	})
}
