package mirror_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
)

func TestMirrorsSurveyEachOtherNoMoreOftenWithMoreShards(t *testing.T) {
	t.Parallel()
	dialsWith := func(shards int) int64 {
		var dials atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			inproc.StartSimulated(t, inproc.Options{Shards: shards, Mirrors: 3, Dial: func(c *inproc.Cluster, _ inproc.Server) transport.DialFunc {
				return func(ctx context.Context, addr string) (net.Conn, error) {
					if slices.Contains(c.Genesis.Mirrors, addr) {
						dials.Add(1)
					}
					return c.Dial(ctx, addr)
				}
			}})
			time.Sleep(time.Minute)
		})
		return dials.Load()
	}
	one, eight := dialsWith(1), dialsWith(8)
	if t.Logf("%d dials with one shard, and %d with eight", one, eight); eight > 4*one {
		t.Error("that is too many")
	}
}
