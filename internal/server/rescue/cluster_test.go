package rescue_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These clusters have 4 operators, so two lost disks stop them, and three make a rescue.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eventually repeats a step that may fail while servers start or catch up.
func eventually(t *testing.T, step func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for err := step(ctx); err != nil; err = step(ctx) {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// claimAll claims, for a new key, names that fall in both shards.
func claimAll(t *testing.T, c *client.Client, stem string) (saved []*cert.Certified) {
	t.Helper()
	key := record.GenerateKey()
	for i := 0; len(saved) < c.Verifier().Shards(); i++ {
		name := fmt.Sprint(stem, i, ".ark")
		if record.HashName(name).Shard(c.Verifier().Shards()) != len(saved) {
			continue
		}
		claim := must(must(client.DraftClaim(name, nil, record.Sole(key.Public()), nil)).Sign(c.Verifier().ID(), nil, key))
		eventually(t, func(ctx context.Context) error {
			outcome, err := c.Save(ctx, claim)
			if err == nil {
				saved = append(saved, outcome.Certified)
			}
			return err
		})
	}
	return saved
}

// awaitNames waits until an operator's checkpoints hold so many names in all.
func awaitNames(t *testing.T, c *client.Client, seat int, want uint64) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		var names uint64
		for _, s := range c.Status(ctx) {
			if s.Seat == seat && s.State == "live" && s.Checkpoint != nil {
				names += s.Checkpoint.Names
			}
		}
		if names != want {
			return fmt.Errorf("operator %d has %d names, and not %d", seat, names, want)
		}
		return nil
	})
}

func awaitRecords(t *testing.T, c *client.Client, want ...*cert.Certified) {
	t.Helper()
	for _, w := range want {
		eventually(t, func(ctx context.Context) error {
			found, err := c.Lookup(ctx, w.Record.Name)
			if err == nil && (found.Record == nil || found.Record.Digest() != w.Record.Digest()) {
				t.Fatalf("a fresh lookup of %s gives %v", w.Record.Name, found.Record)
			}
			return err
		})
	}
}

// mirrorOnly returns a client that can reach nothing but one of the cluster's mirrors.
func mirrorOnly(c *inproc.Cluster, mirror int) *client.Client {
	return c.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != c.Genesis.Mirrors[mirror] {
			return nil, errors.New("unreachable")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
}

func TestWhoeverWentPastTheCheckpointComesBack(t *testing.T) {
	t.Parallel()
	var starved atomic.Bool // the second mirror hears of checkpoints, but gets no pages
	c := inproc.Start(t, inproc.Options{Shards: 2, Mirrors: 2, Wrap: dropping(func(s inproc.Server, m wire.Message) bool {
		_, pages := m.(*wire.GetPages)
		return s.Mirror == 1 && pages && starved.Load()
	})})
	owner, reader := c.Client(), mirrorOnly(c, 0)
	auditor := must(audit.Follow(faultfs.NewMemory(), cert.NewVerifier(c.Genesis), 0))
	defer auditor.Close()
	audited := func(names uint64) func(context.Context) error {
		return func(ctx context.Context) error {
			k, err := auditor.Advance(ctx, nil)
			if err != nil && !errors.Is(err, audit.ErrUnreachable) {
				t.Fatal(err)
			}
			if err == nil && k.Names < names {
				return fmt.Errorf("%d names are audited", k.Names)
			}
			return err
		}
	}
	kept := claimAll(t, owner, "kept")
	awaitNames(t, owner, 0, 2)

	// The one disk that the rescue will have misses what follows. Operator 3, the mirror and the auditor do not.
	c.Stop(0)
	starved.Store(true)
	lost := claimAll(t, owner, "lost")
	awaitNames(t, owner, 3, 4)
	eventually(t, audited(2))
	for _, l := range lost {
		eventually(t, func(ctx context.Context) error {
			found, err := reader.LookupStale(ctx, l.Record.Name)
			if err == nil && (found.Record == nil || found.Certified().Certificate != nil) {
				return errors.New("the mirror's ledger lacks the record")
			}
			return err
		})
	}
	c.Wipe(1)
	c.Wipe(2)
	c.Rescue(0, 1, 2)

	awaitRecords(t, owner, kept...) // by which the owner hears of the rescue
	again := claimAll(t, owner, "lost")
	awaitRecords(t, reader, append(kept, again...)...)
	awaitNames(t, owner, 3, 7) // with the roster, and the rescue's stamp in each shard
	eventually(t, audited(3))
	starved.Store(false)
	awaitRecords(t, mirrorOnly(c, 1), append(kept, again...)...)

	v := owner.Verifier()
	if err := v.File(&cert.File{Certificates: append(lost, again...)}); !errors.Is(err, cert.ErrRescued) || errors.Is(err, cert.ErrRivals) {
		t.Errorf("the two certificates of one slot: %v", err)
	}
	eventually(t, func(ctx context.Context) error {
		_, err := owner.Renew(ctx, lost[0].Record)
		if !errors.Is(err, client.ErrLost) {
			return fmt.Errorf("renewing what was given up: %v", err)
		}
		_, err = owner.Renew(ctx, kept[0].Record)
		return err
	})

	// A second rescue rests on the one operator that took no part in the first, and an ordinary change follows it.
	c.Wipe(0)
	c.Wipe(1)
	c.Stop(2)
	c.Rescue(0, 1, 3)
	c.Restart(2)
	awaitRecords(t, mirrorOnly(c, 0), append(kept, again...)...)
	awaitRecords(t, owner, again...)
	amended := must(must(v.Roster().Amend(roster.DefaultRules())).Sign(v.ID(), v.Roster().Record, c.OfflineKeys[:3]...))
	eventually(t, func(ctx context.Context) error {
		_, err := owner.ChangeRoster(ctx, amended)
		return err
	})
	awaitRecords(t, reader, claimAll(t, owner, "last")...)
	awaitNames(t, owner, 2, 11)
	eventually(t, audited(5))
	eventually(t, func(ctx context.Context) error {
		_, err := owner.History(ctx, record.RosterName)
		return err
	})
	eventually(t, func(ctx context.Context) error {
		cases, err := owner.Evidence(ctx)
		if len(cases) > 0 {
			t.Fatal(cases[0])
		}
		return err
	})
	if got := len(v.Rescues()); got != 2 {
		t.Errorf("the owner knows of %d rescues", got)
	}
}

// A lossy connection does not send some messages.
type lossy struct {
	transport.Conn
	drops func(wire.Message) bool
}

func (l *lossy) Send(m wire.Message) {
	if !l.drops(m) {
		l.Conn.Send(m)
	}
}

func dropping(drops func(inproc.Server, wire.Message) bool) func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
	return func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn {
			return &lossy{conn, func(m wire.Message) bool { return drops(s, m) }}
		}
	}
}

func TestASurvivorKeepsTheCertificatesThatReachedNoCheckpoint(t *testing.T) {
	t.Parallel()
	core := limits.Default()
	c, checkpoint := startWithOneCheckpoint(t, inproc.Options{Core: &core})
	owner := c.Client()
	c.Stop(3)
	saved := claimAll(t, owner, "late")
	lie := new(cert.Evidence)
	for i, side := range []*cert.Signed{&lie.A, &lie.B} {
		header := cert.Header{Roster: 1, Seat: 3, Number: 1}
		side.Header = cert.NewBatch(c.Genesis.ID(), c.Keys[3], header, make([]cert.Entry, i)).Header
	}
	awaitStatus := func(what string, holds func(client.Status) bool) {
		eventually(t, func(ctx context.Context) error {
			if s := owner.Status(ctx)[0]; s.Err != nil || !holds(s) {
				return errors.New("operator 0 " + what)
			}
			return nil
		})
	}
	// The others must not go before the survivor has decided the slot too.
	eventually(t, func(ctx context.Context) error {
		conn, err := transport.Dialer{Registry: c.Genesis.ID()}.Dial(ctx, c.Genesis.Roster.Operators[0].Addrs[0], 0, c.Keys[0].Public())
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Send(&wire.Watch{Slots: []record.Slot{saved[0].Record.Slot()}})
		_, err = conn.Recv()
		return err
	})
	c.Wipe(1)
	c.Wipe(2)
	awaitStatus("still has a quorum", func(s client.Status) bool { return s.Present.Len() == 1 })
	core = limits.Default()
	c.Stop(0)
	must(0, members.SaveEvidence(c.Disks[0][0], []*cert.Evidence{lie}))

	plan := c.Rescue(0, 1, 2)
	if a := plan.Accounts[0]; plan.Restarts[0].From != checkpoint || a.Certified != 1 || a.Remembered != 1 {
		t.Errorf("from checkpoint %d: %+v", plan.Restarts[0].From, a)
	}
	awaitRecords(t, owner, saved...)
	awaitStatus("has pardoned a liar", func(s client.Status) bool { return s.Convicted.Has(3) })

	// The rescue cannot be applied again over the votes since, and an operator that has halted does not start.
	claimAll(t, owner, "since")
	c.Stop(0)
	fs := c.Disks[0][0]
	if _, err := rescue.Apply(fs, owner.Verifier(), 0, plan.Carried[0], nil); !errors.Is(err, rescue.ErrApplied) {
		t.Errorf("applying it again: %v", err)
	}
	must(rescue.Halt(fs, c.Genesis, 0, c.Keys[0]))
	if _, err := operator.New(operator.Config{Genesis: c.Genesis, Key: c.Keys[0], FS: fs}); !errors.Is(err, members.ErrHalted) {
		t.Errorf("starting after a halt: %v", err)
	}
}

func TestAMirrorForgetsTheCertificatesThatARescueGaveUp(t *testing.T) {
	t.Parallel()
	c, _ := startWithOneCheckpoint(t, inproc.Options{Mirrors: 1, Core: new(limits.Default())})
	c.Stop(0)
	lost, reader := claimAll(t, c.Client(), "lost"), mirrorOnly(c, 0)
	awaitRecords(t, reader, lost...)
	c.Wipe(1)
	c.Wipe(2)
	c.Stop(3)
	c.Rescue(0, 1, 2)
	eventually(t, func(ctx context.Context) error {
		found, err := reader.LookupStale(ctx, lost[0].Record.Name)
		if err == nil && found.Record != nil {
			return errors.New("the mirror still shows the record")
		}
		return err
	})
}

// startWithOneCheckpoint returns a cluster that has made the checkpoint for which operators ask as they start. It changes
// options.Core, so that they ask for no other for as long as a test can last.
// The number is 1, unless a founder was late and its rejoin has ended the first epoch.
func startWithOneCheckpoint(t *testing.T, options inproc.Options) (_ *inproc.Cluster, number uint64) {
	options.Core.TickAfter = time.Hour
	c := inproc.Start(t, options)
	watcher := c.Client()
	eventually(t, func(ctx context.Context) error {
		all := watcher.Status(ctx)
		for _, s := range all {
			if s.State != "live" || s.Checkpoint == nil || s.Checkpoint.Number <= s.Epoch {
				return fmt.Errorf("operator %d has made no checkpoint in its epoch", s.Seat)
			}
			if number = all[0].Checkpoint.Number; s.Checkpoint.Number != number {
				return fmt.Errorf("operator %d is not at checkpoint %d", s.Seat, number)
			}
		}
		return nil
	})
	return c, number
}
