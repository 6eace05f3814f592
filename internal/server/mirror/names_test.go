package mirror_test

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestRequestsForNamesAreChargedToTheirSource(t *testing.T) {
	limits := admit.Default()
	limits.Lookups = 40 // One request a second, and no machine takes 200 s for 200.
	cluster := inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir(), Limits: &limits})
	conn := must(transport.Dialer{Registry: cluster.Genesis.ID(), TCP: cluster.Dial}.Dial(t.Context(), cluster.Genesis.Mirrors[0], 0, record.PublicKey{}))
	defer conn.Close()
	defer time.AfterFunc(5*time.Minute, func() { conn.Close() }).Stop()
	for range 200 {
		conn.Send(&wire.GetNames{Limit: 1})
		if refusal, ok := must(conn.Recv()).(*wire.Refusal); ok && refusal.Reason == wire.Overloaded {
			return
		}
	}
	t.Fatal("no request is refused")
}
