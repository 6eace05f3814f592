package operator_test

import (
	"context"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The change goes to the roster's own shard as a bare record, from a client that then says nothing more to anyone.
func TestAChangeReachesEveryShardByItself(t *testing.T) {
	const shards, replaced = 3, 3
	cluster := inproc.Start(t, inproc.Options{Shards: shards})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	genesis, signers := cluster.Genesis, append([]record.PrivateKey(nil), cluster.OfflineKeys...)
	content, err := genesis.Roster.Replace(replaced, cluster.Newcomer(replaced))
	if err != nil {
		t.Fatal(err)
	}
	change, err := content.Sign(genesis.ID(), genesis.Roster.Record, signers...)
	if err != nil {
		t.Fatal(err)
	}
	dial := func(seat, shard int) transport.Conn {
		o := genesis.Roster.Operators[seat]
		conn, err := transport.Dialer{Registry: genesis.ID()}.Dial(ctx, o.Addrs[shard], shard, o.Key)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial(0, change.Slot().Name.Shard(shards)).Send(&wire.Submit{Records: [][]byte{change.Bytes()}})

	for shard := range shards {
		conn := dial(1, shard)
		for known := uint64(1); known < change.Version; time.Sleep(20 * time.Millisecond) {
			conn.Send(&wire.GetStatus{})
			m, err := conn.Recv()
			if err != nil || ctx.Err() != nil {
				t.Fatalf("shard %d is still at roster %d: %v", shard, known, err)
			}
			if status, ok := m.(*wire.Status); ok {
				known = status.Roster
			}
		}
	}
	cluster.Restart(replaced)
	if err := cluster.AwaitLive(ctx); err != nil {
		t.Fatal(err)
	}
}
