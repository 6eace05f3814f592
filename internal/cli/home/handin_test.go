package home_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// gateway-misses-a-halted-shard. One shard has lost its disks and halts, while the roster's shard still answers.
func TestAGatewayHandsInToAShardThatHaltsAlone(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{Shards: 2})
	shard, name, key := 1-record.HashName(record.RosterName).Shard(2), "shop.ark", record.GenerateKey()
	for i := 0; record.HashName(name).Shard(2) != shard; i++ {
		name = fmt.Sprintf("shop%d.ark", i)
	}
	saved := clitest.Must(cluster.Client().Claim(t.Context(), name, record.Sole(key.Public()), nil, key)).Certified

	dir, listener := faultfs.NewMemory(), clitest.Must(net.Listen("tcp", "127.0.0.1:0"))
	go rescue.Collect(t.Context(), listener, dir, cluster.Genesis, cluster.Keys[0], clitest.Must(rescue.Halt(dir, cluster.Genesis, shard, cluster.Keys[0])), nil)
	c := cluster.ClientWith(client.Config{Reveal: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		switch slices.IndexFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return o.Addrs[shard] == addr }) {
		case -1:
			return cluster.Dial(ctx, addr)
		case 0:
			return net.Dial("tcp", listener.Addr().String())
		}
		return nil, errors.New("it is down")
	}})
	h := &home.Home{Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}, Dir: t.TempDir()}
	clitest.Must(h.KeepCertificate(c.Verifier(), saved))
	defer h.HandInOnHalt(t.Context(), c)()
	for deadline := time.Now().Add(time.Minute); len(clitest.Must(rescue.Halt(dir.Clone(), cluster.Genesis, shard, cluster.Keys[0])).Certificates) == 0; {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the halted shard is handed nothing")
		}
	}
}
