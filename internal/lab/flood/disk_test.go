//go:build linux

package flood

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// unsyncable is a disk on which fsync fails once broken is set.
type unsyncable struct {
	*faultfs.Memory
	broken atomic.Bool
}

type unsyncableFile struct {
	disk.File
	fs *unsyncable
}

func (u *unsyncable) Open(name string) (disk.File, error) {
	f, err := u.Memory.Open(name)
	return unsyncableFile{f, u}, err
}

func (f unsyncableFile) Sync() error {
	if f.fs.broken.Load() {
		return syscall.EIO
	}
	return f.File.Sync()
}

// tap notes the newest header that an operator has let out in a batch, or in an outcome. The operator is in seat 0.
type tap struct {
	transport.Conn
	newest *atomic.Pointer[cert.Header]
}

func (c tap) Send(m wire.Message) {
	switch m := m.(type) {
	case *wire.Batch:
		c.note(m.Header)
	case *wire.Outcome:
		if m.Certified != nil && m.Certified.Certificate != nil {
			for _, member := range m.Certified.Certificate.Members {
				c.note(member.Header)
			}
		}
	}
	c.Conn.Send(m)
}

func (c tap) note(h *cert.Header) {
	for h.Seat == 0 {
		last := c.newest.Load()
		if last != nil && last.Compare(h) >= 0 || c.newest.CompareAndSwap(last, h) {
			return
		}
	}
}

// relayed sends calls for seat 0 to another address, while there is one: the test runs that operator itself.
func relayed(seat0 *atomic.Pointer[string]) func(*inproc.Cluster, inproc.Server) transport.DialFunc {
	return func(c *inproc.Cluster, _ inproc.Server) transport.DialFunc {
		return func(ctx context.Context, addr string) (net.Conn, error) {
			if moved := seat0.Load(); moved != nil && addr == c.Genesis.Roster.Operators[0].Addrs[0] {
				addr = *moved
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
}

func TestAFailingDiskStopsTheOperator(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(cause.Error(), func(t *testing.T) {
			var seat0 atomic.Pointer[string]
			var newest atomic.Pointer[cert.Header]
			c := inproc.Start(t, inproc.Options{Dial: relayed(&seat0)})
			c.Stop(0)
			fs, listener, metrics := &unsyncable{Memory: c.Disks[0][0]}, must(net.Listen("tcp", "127.0.0.1:0")), prometheus.NewRegistry()
			seat0.Store(new(listener.Addr().String()))
			op := must(operator.New(operator.Config{
				Genesis: c.Genesis, Key: c.Keys[0], FS: fs, Listener: listener, Dial: relayed(&seat0)(c, inproc.Server{}), Metrics: metrics,
				Wrap: func(conn transport.Conn) transport.Conn { return tap{conn, &newest} },
			}))
			ended := make(chan error, 1)
			go func() { ended <- op.Run(t.Context()) }()
			owner, key := c.Client(), record.GenerateKey()
			// This one reaches seat 0 alone, which so has outcomes to send.
			neighbour := c.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != c.Genesis.Roster.Operators[0].Addrs[0] {
					return nil, errors.New("out of reach")
				}
				return c.Dial(ctx, listener.Addr().String())
			}})
			claim := func(through *client.Client, name string) func(context.Context) error {
				return func(ctx context.Context) error {
					return saved(through.Claim(ctx, name, record.Sole(key.Public()), nil, key))
				}
			}
			insist(t, "going live", func(context.Context) error {
				if op.Status().State != wire.Live {
					return errors.New("not live")
				}
				return nil
			})
			insist(t, "a claim", claim(neighbour, "before"))
			if gathered := fmt.Sprint(must(metrics.Gather())); !strings.Contains(gathered, "ark_mirror_lookups") || !strings.Contains(gathered, "ark_operator_state") {
				t.Error("the operator's metrics, or its mirror's, are missing")
			}

			if fs.broken.Store(cause == syscall.EIO); cause == syscall.ENOSPC {
				fs.SetCapacity(fs.Used() + 10)
			}
			go claim(neighbour, "stranded")(t.Context())
			insist(t, "a claim without the operator", claim(owner, "after"))
			select {
			case err := <-ended:
				if !errors.Is(err, cause) {
					t.Fatalf("Run returned %v", err)
				}
			case <-time.After(patience):
				t.Fatal("the operator carries on")
			}
			fs.Crash(nil)
			fs.SetCapacity(0)
			if !slices.ContainsFunc(must(signer.Frames(fs.Clone())), func(f *signer.Frame) bool { return f.Batch != nil && f.Batch.Header.Compare(newest.Load()) >= 0 }) {
				t.Error("it sent a batch that is not on its disk")
			}

			seat0.Store(nil)
			c.Restart(0)
			rejoin(t, c)
			insist(t, "a claim with the mended operator", claim(owner, "mended"))
		})
	}
}

// rejoin waits for every operator, and stops one so that the rest of the test depends on seat 0.
func rejoin(t *testing.T, c *inproc.Cluster) {
	t.Helper()
	insist(t, "rejoining", c.AwaitLive)
	if cases := must(c.Client().Evidence(t.Context())); len(cases) > 0 {
		t.Fatal("an honest operator is convicted:", cases[0])
	}
	c.Stop(3)
}

func TestFlippedBytes(t *testing.T) {
	rules := roster.DefaultRules()
	rules.RejoinCheckpoints = 1 // One seat loses its memory three times, and would otherwise wait half a minute for each turn.
	c := inproc.Start(t, inproc.Options{Rules: &rules})
	owner, key := c.Client(), record.GenerateKey()
	seat0 := c.Genesis.Roster.Operators[0].Addrs[0]
	reader := must(client.Dial(t.Context(), client.Config{Reveal: true, Genesis: c.Genesis, Memory: client.NoMemory, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != seat0 {
			return nil, errors.New("out of reach")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	defer reader.Close()
	write := func(name string) {
		insist(t, "a claim", func(ctx context.Context) error {
			return saved(owner.Claim(ctx, name, record.Sole(key.Public()), []byte(name), key))
		})
	}
	var names []string
	for _, damage := range []struct {
		file    string
		percent int64
	}{{"wal-", 1}, {"wal-", 50}, {"wal-", 100}, {"ledger-pages", 1}, {"ledger-pages", 100}, {"ledger-checkpoint", 50}} {
		names = append(names, fmt.Sprintf("name%d.ark", len(names)))
		write(names[len(names)-1])
		insist(t, "a checkpoint", func(ctx context.Context) error {
			if k := owner.Status(ctx)[0].Checkpoint; k == nil || k.Names < uint64(len(names)) {
				return errors.New("not yet")
			}
			return nil
		})
		c.Restart(3)
		insist(t, "the spare", c.AwaitLive)
		c.Stop(0)
		fs := c.Disks[0][0]
		files := slices.DeleteFunc(must(fs.List()), func(name string) bool { return !strings.HasPrefix(name, damage.file) })
		if file := files[len(files)-1]; !fs.Flip(file, (must(fs.Open(file)).Size()-1)*damage.percent/100) {
			t.Fatal("nothing to damage in", file)
		}
		c.Restart(0)
		rejoin(t, c)
		for _, name := range names {
			insist(t, fmt.Sprint("a lookup at the operator after damage to ", damage), func(ctx context.Context) error {
				result, err := reader.Lookup(ctx, name)
				if err == nil && (result.Record == nil || string(result.Record.Data) != name) {
					t.Fatalf("after damage to %v, %s is %v", damage, name, result.Record)
				}
				return err
			})
		}
		thief := record.GenerateKey()
		insist(t, "a second claim", func(ctx context.Context) error {
			_, err := owner.Claim(ctx, names[len(names)-1], record.Sole(thief.Public()), nil, thief)
			if err == nil {
				t.Fatal("a name was claimed twice")
			}
			if errors.Is(err, client.ErrLost) {
				return nil
			}
			return err
		})
	}
	write("last.ark")
}
