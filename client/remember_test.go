package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAProgramThatIsKilledRemembersTheRostersInItsDirectory(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, other := start(t, inproc.Options{})
		cfg := client.Config{Genesis: cluster.Genesis, Memory: filepath.Join(t.TempDir(), "state")}
		c := cluster.ClientWith(cfg)
		old := must(c.Save(ctx, claim(cluster, "a.ark", alice))).Certified
		cluster.Rekey(ctx, other, 1)
		must(c.Lookup(ctx, "a.ark"))

		restarted := cluster.ClientWith(cfg) // The first has not been closed, and this one has asked nobody.
		if err := restarted.Verifier().Certified(old); !errors.Is(err, cert.ErrRetired) {
			t.Errorf("after a restart, a certificate of the retired key gives %v", err)
		}

		stored := must(filepath.Glob(filepath.Join(cfg.Memory, "*", "*")))
		check(t, os.WriteFile(stored[0], []byte("rot"), 0o644))
		if _, err := client.Dial(ctx, cfg); err == nil {
			t.Error("a damaged memory is passed over")
		}
		if err := c.Close(); err == nil {
			t.Error("Close does not say that the roster is not stored")
		}
		check(t, os.Remove(stored[0]))
		if check(t, restarted.Close()); cluster.ClientWith(cfg).Verifier().Roster().Version() != 2 {
			t.Error("Close does not store the roster again")
		}
	})
}

func TestAProgramRemembersTheRostersByDefault(t *testing.T) {
	home := t.TempDir()
	t.Setenv("ARK_HOME", filepath.Join(home, "ark"))
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster, other := start(t, inproc.Options{})
		run := func() *client.Client {
			c := must(client.Dial(ctx, client.Config{Genesis: cluster.Genesis, Dial: cluster.Dial}))
			t.Cleanup(func() { c.Close() })
			return c
		}
		c := run()
		old := must(c.Save(ctx, claim(cluster, "a.ark", alice))).Certified
		if check(t, run().Close()); len(must(os.ReadDir(home))) > 0 {
			t.Error("the client writes although the roster has not changed")
		}
		cluster.Rekey(ctx, other, 1)
		must(c.Lookup(ctx, "a.ark"))
		if err := run().Verifier().Certified(old); !errors.Is(err, cert.ErrRetired) {
			t.Errorf("after a restart, a certificate of the retired key gives %v", err)
		}

		check(t, os.Setenv("ARK_HOME", filepath.Join(os.DevNull, "none")))
		must(run().Lookup(ctx, "a.ark"))
	})
}
