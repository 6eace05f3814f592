package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
	})
}

func TestAProgramThatCouldNotRememberTheRostersDoesNotStart(t *testing.T) {
	unmounted := filepath.Join(t.TempDir(), "home") // It reads as empty, and not even root can write there.
	check(t, os.Symlink("missing", unmounted))
	t.Setenv("HOME", "")
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster, _ := start(t, inproc.Options{})
		for _, home := range []string{"", filepath.Join(os.DevNull, "none"), unmounted} {
			t.Setenv("ARK_HOME", home)
			c, err := client.Dial(ctx, client.Config{Genesis: cluster.Genesis, Dial: cluster.Dial})
			if err == nil {
				c.Close()
			}
			if err == nil || !strings.Contains(err.Error(), "Config.Memory") {
				t.Errorf("with the home %q, Dial gives %v", home, err)
			}
			must(cluster.ClientWith(client.Config{Memory: client.NoMemory}).Lookup(ctx, "a.ark"))
		}
	})
}

func TestARosterThatCouldNotBeStoredIsStoredOnceTheDiskWorks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, other := start(t, inproc.Options{})
		cfg := client.Config{Memory: filepath.Join(t.TempDir(), "state")}
		c := cluster.ClientWith(cfg)
		check(t, os.RemoveAll(cfg.Memory))
		check(t, os.WriteFile(cfg.Memory, nil, 0o600))
		cluster.Rekey(ctx, other, 1)
		must(c.Lookup(ctx, "a.ark"))

		check(t, os.Remove(cfg.Memory))
		time.Sleep(10 * time.Second)
		if version := cluster.ClientWith(cfg).Verifier().Roster().Version(); version != 2 { // The first has not been closed.
			t.Errorf("a program that is killed now restarts with roster %d", version)
		}
	})
}
