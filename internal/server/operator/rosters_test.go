package operator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A ceremony changes the roster of a cluster with no client that would pass the news on.
type ceremony struct {
	*inproc.Cluster
	t       *testing.T
	ctx     context.Context
	signers []record.PrivateKey
}

func newCeremony(t *testing.T, shards int) *ceremony {
	cluster := inproc.Start(t, inproc.Options{OutgoingCalls: true, Shards: shards})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &ceremony{cluster, t, ctx, slices.Clone(cluster.OfflineKeys)}
}

func (c *ceremony) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// replace sends the change to one operator of the roster's own shard, as a bare record.
func (c *ceremony) replace(seat int, newcomer roster.Operator) {
	first := c.Genesis.Roster
	content, err := first.Replace(seat, newcomer)
	c.check(err)
	change, err := content.Sign(c.Genesis.ID(), first.Record, c.signers...)
	c.check(err)
	shard, to := change.Slot().Name.Shard(first.Shards()), first.Operators[0]
	conn, err := transport.Dialer{Registry: c.Genesis.ID()}.Dial(c.ctx, to.Addrs[shard], shard, to.Key)
	c.check(err)
	c.t.Cleanup(func() { conn.Close() })
	conn.Send(&wire.Submit{Updates: [][]byte{change.Bytes()}})
}

// awaitChange waits until each of an operator's disks shows that it takes part under the new roster. Asking over the network could carry the news.
func (c *ceremony) awaitChange(seat int) {
	for shard, disk := range c.Disks[seat] {
		for {
			synced := disk.Clone()
			synced.Crash(nil)
			frames, err := signer.Frames(synced)
			c.check(err)
			if frames[len(frames)-1].Roster == 2 {
				break
			}
			if c.ctx.Err() != nil {
				c.t.Fatalf("shard %d is still at roster 1", shard)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func TestAChangeReachesEveryShardByItself(t *testing.T) {
	c := newCeremony(t, 3)
	c.replace(3, c.Newcomer(3))
	c.awaitChange(1)
	c.Restart(3)
	c.check(c.AwaitLive(c.ctx))
}

// One operator of four is gone for good, so the old key is needed to end its epoch, and the new one for every write after that.
func TestANewKeyCarriesOnFromTheOldKeysDirectory(t *testing.T) {
	c := newCeremony(t, 2)
	c.Stop(3)
	key, rekeyed := record.GenerateKey(), c.Genesis.Roster.Operators[2]
	rekeyed.Key, rekeyed.SealingKey = key.Public(), roster.SealingKeyOf(key)
	c.replace(2, rekeyed)
	c.awaitChange(0)
	c.awaitChange(1)
	c.Keys[2] = key
	c.Restart(2)
	c.check(c.AwaitLive(c.ctx))

	writer, owner := c.Client(), record.GenerateKey()
	for i := range 8 {
		content := record.Content{Name: fmt.Sprintf("n%d.ark", i), Version: 1, Owner: record.Sole(owner.Public())}
		claim, err := content.Sign(c.Genesis.ID(), nil, owner)
		c.check(err)
		_, err = writer.Save(c.ctx, claim)
		c.check(err)
		_, err = writer.Lookup(c.ctx, claim.Name)
		c.check(err)
	}
}

// The power fails when every operator has heard of a change, and before the epoch has ended. One operator of four is gone for
// good, so the others can take that epoch up again only with the key that is on its way out.
func TestOperatorsThatRestartDuringAChangeStillHearTheOutgoingKey(t *testing.T) {
	c := newCeremony(t, 1)
	c.Stop(0, 1, 2, 3)
	first, key := c.Genesis.Roster, record.GenerateKey()
	rekeyed := first.Operators[2]
	rekeyed.Key, rekeyed.SealingKey = key.Public(), roster.SealingKeyOf(key)
	content, err := first.Replace(2, rekeyed)
	c.check(err)
	change, err := content.Sign(c.Genesis.ID(), first.Record, c.signers...)
	c.check(err)
	q := &cert.Quorum{Entry: cert.FastPathEntry(change)}
	for seat := range 3 {
		batch := cert.NewBatch(c.Genesis.ID(), c.Keys[seat], cert.Header{Roster: 1, Seat: seat}, []cert.Entry{q.Entry})
		q.Members = append(q.Members, batch.Signed(0).Member)
	}
	for seat := range 3 {
		c.check(members.SaveRosters(c.Disks[seat][0], []*cert.Certified{{Record: change, Certificate: q}}))
	}
	c.Restart(0, 1, 2)
	c.awaitChange(0)
}
