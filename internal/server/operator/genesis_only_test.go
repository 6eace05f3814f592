package operator_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Every founder has since taken a new key, one at a time and as the guide says. All are up, at the addresses in the genesis file.
// Whoever has only that file must still find its way to the newest roster.
func TestTheGenesisFileIsEnoughAfterEveryKeyHasChanged(t *testing.T) {
	for name, try := range map[string]func(context.Context, *inproc.Cluster, *client.Client) error{
		"an operator that has lost its disk": func(ctx context.Context, c *inproc.Cluster, old *client.Client) error {
			c.Wipe(3)
			c.Restart(3)
			return awaitAllLive(ctx, old, 5)
		},
		"an operator with one bad byte in its file of rosters": func(ctx context.Context, c *inproc.Cluster, old *client.Client) error {
			c.Stop(3)
			c.Disks[3][0].Flip("rosters", 100)
			c.Restart(3)
			return awaitAllLive(ctx, old, 5)
		},
		"a new mirror": func(ctx context.Context, c *inproc.Cluster, _ *client.Client) error {
			ctx, stop := context.WithCancelCause(ctx)
			ready := errors.New("ready")
			err := mirror.Run(ctx, mirror.Config{
				Genesis: c.Genesis, FS: func(int) disk.FS { return faultfs.NewMemory() }, Listener: c.Listen(), Limits: admit.Default(),
				Dial: c.Dial, Ready: func() { stop(ready) },
			})
			if context.Cause(ctx) != ready {
				return errors.Join(err, errors.New("it never became ready"))
			}
			return err
		},
		"an audit": func(ctx context.Context, c *inproc.Cluster, _ *client.Client) error {
			_, err := audit.Registry(ctx, cert.NewVerifier(c.Genesis), 0, c.Dial, nil)
			return err
		},
		"a new client": func(ctx context.Context, c *inproc.Cluster, _ *client.Client) error {
			reader := c.Client()
			_, err := reader.Lookup(ctx, "a.ark")
			for err != nil && ctx.Err() == nil {
				time.Sleep(time.Second)
				_, err = reader.Lookup(ctx, "a.ark")
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := inproc.StartSimulated(t, inproc.Options{})
				old := c.Client()
				for seat := range c.Keys {
					if err := rekey(t.Context(), c, old, seat); err != nil {
						t.Fatalf("changing key %d: %v", seat, err)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				if err := try(ctx, c, old); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// rekey gives an operator a new key, on the same directory and at the same address.
func rekey(ctx context.Context, c *inproc.Cluster, signer *client.Client, seat int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	current, key := signer.Verifier().Roster(), record.GenerateKey()
	o := current.Operators[seat]
	o.Key, o.SealingKey = key.Public(), roster.SealingKeyOf(key)
	content, err := current.Replace(seat, o)
	if err != nil {
		return err
	}
	change, err := content.Sign(c.Genesis.ID(), current.Record, c.OfflineKeys...)
	if err != nil {
		return err
	}
	if _, err := signer.ChangeRoster(ctx, change); err != nil {
		return err
	}
	time.Sleep(5 * time.Second) // for the epoch to end
	c.Stop(seat)
	c.Keys[seat] = key
	c.Restart(seat)
	return awaitAllLive(ctx, signer, change.Version)
}

func awaitAllLive(ctx context.Context, observer *client.Client, version uint64) error {
	for ; ; time.Sleep(time.Second) {
		var behind error
		for _, s := range observer.Status(ctx) {
			if s.State != "live" || s.Roster != version {
				behind = errors.Join(errors.New(s.Operator.Name+" is not live: "+s.State), s.Err)
			}
		}
		if behind == nil || ctx.Err() != nil {
			return behind
		}
	}
}
