package mirror_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestAMirrorsRostersOutliveItsData(t *testing.T) {
	simulate(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		id, first := cluster.Genesis.ID(), cluster.Genesis.Roster.Record
		must(cluster.Client().ChangeRoster(t.Context(), must(first.Next().Sign(id, first, cluster.OfflineKeys...))))

		var kept []*cert.Certified
		// rostersOfANewMirror runs one on an empty directory, and returns how many changes it shows.
		rostersOfANewMirror := func(dial transport.DialFunc) int {
			ctx, stop := context.WithCancel(t.Context())
			listener, stopped := cluster.Listen(), make(chan error)
			go func() {
				stopped <- mirror.Run(ctx, mirror.Config{
					Genesis: cluster.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: listener, Limits: admit.Default(), Dial: dial,
					Changes: kept, KeepChanges: func(changes []*cert.Certified) error { kept = changes; return nil },
				})
			}()
			defer func() { stop(); must(0, <-stopped) }()
			time.Sleep(10 * time.Second)
			conn := must(transport.Dialer{Registry: id, TCP: cluster.Dial}.Dial(ctx, listener.Addr().String(), 0, record.PublicKey{}))
			defer conn.Close()
			conn.Send(&wire.GetRosters{ID: 1, After: 1})
			return len(must(conn.Recv()).(*wire.Rosters).Changes)
		}
		rostersOfANewMirror(cluster.Dial)
		if rostersOfANewMirror(func(context.Context, string) (net.Conn, error) { return nil, errors.New("cut off") }) != 1 {
			t.Error("a mirror that has lost its data is back at the first roster")
		}
	})
}
