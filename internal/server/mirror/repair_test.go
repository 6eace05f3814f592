package mirror_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

func TestAMirrorMendsAPageThatALookupFindsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key, fs := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey(), faultfs.NewMemory()
		must(c.Client().Claim(t.Context(), "a.ark", record.Sole(key.Public()), make([]byte, 2000), key)) // too large for the ledger's cache
		ctx, stop := context.WithCancel(t.Context())
		listener, stopped := c.Listen(), make(chan error)
		go func() {
			stopped <- mirror.Run(ctx, mirror.Config{Genesis: c.Genesis, FS: func(int) disk.FS { return fs }, Listener: listener, Limits: admit.Default(), Dial: c.Dial})
		}()
		time.Sleep(10 * time.Second)
		sound := fs.Contents()["ledger-pages"]
		fs.Flip("ledger-pages", 1000)
		must(c.ClientWith(client.Config{Mirrors: []string{listener.Addr().String()}}).Lookup(ctx, "a.ark"))
		time.Sleep(time.Second)
		stop()
		if err := <-stopped; err != nil || len(sound) < 1000 || fs.Contents()["ledger-pages"] != sound {
			t.Error("the page is not mended:", err)
		}
	})
}
