package mirror_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
)

// The mirror that follows the first shard is out of reach, so the changes must come from one that serves only the second.
func TestANewMirrorFindsOperatorsThatHaveAllMovedThroughTheMirrorsOfTheGenesisFile(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Shards: 2, Mirrors: 2, OneShardEach: true})
		owner := c.Client()
		for seat := range c.Keys {
			c.Replace(t.Context(), owner, seat)
		}
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == c.Genesis.Mirrors[0] {
				return nil, errors.New("no route")
			}
			return c.Dial(ctx, addr)
		}
		ctx, stop := context.WithCancelCause(t.Context())
		defer time.AfterFunc(time.Minute, func() { stop(errors.New("it never became ready")) }).Stop()
		err := mirror.Run(ctx, mirror.Config{
			Genesis: c.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: c.Listen(), Limits: admit.Default(),
			Dial: dial, Ready: func() { stop(nil) },
		})
		if cause := context.Cause(ctx); err != nil || cause != context.Canceled {
			t.Fatal(errors.Join(err, cause))
		}
	})
}
