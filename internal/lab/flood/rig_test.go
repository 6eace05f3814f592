//go:build linux

package flood

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// -full floods the limits that are shipped, and not a sixteenth of them. Only that showed replies which took 2,332 MiB
// (journal/hostile-clients.md). It is off by default because it needs 10,000 file descriptors. Give it after a change
// to the limits on connections or buffers.
var full = flag.Bool("full", false, "use the default limits; needs 10,000 file descriptors")

// patience is when an honest client counts as starved.
const patience = 40 * time.Second

// A rig is four operators, of which one is down so that every write and lookup needs each of the others, and a mirror.
// No address is trusted.
type rig struct {
	*testing.T
	*inproc.Cluster
	limits    admit.Limits
	operators []string // the addresses of those that are up
	mirror    string
	key       record.PrivateKey // owns "big.ark", which has a history of large records

	ctx       context.Context // ends the flood
	attackers sync.WaitGroup
	sources   int          // addresses that they have used
	sent      atomic.Int64 // bytes
	calm      uint64       // memory in use before the flood
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, limits: admit.Default(), key: record.GenerateKey()}
	if !*full {
		r.limits.Connections, r.limits.BufferBytes = r.limits.Connections/16, r.limits.BufferBytes/16
	}
	r.Cluster = inproc.Start(t, inproc.Options{Mirrors: 1, Limits: &r.limits, Dial: func(_ *inproc.Cluster, s inproc.Server) transport.DialFunc {
		return from(1, 2+s.Seat)
	}})
	for _, o := range r.Genesis.Roster.Operators[:3] {
		r.operators = append(r.operators, o.Addrs[0])
	}
	r.mirror = r.Genesis.Mirrors[0]
	owner, content := r.client(from(2, 1)), record.Content{Name: "big.ark", Version: 1, Owner: record.Sole(r.key.Public()), Data: make([]byte, record.MaxData)}
	var prev *record.Record
	for range 8 {
		prev = must(content.Sign(r.Genesis.ID(), prev, r.key))
		r.insist("the first writes", func(ctx context.Context) error { return saved(owner.Submit(ctx, prev)) })
		content = prev.Next()
	}
	r.insist("a checkpoint", func(ctx context.Context) error {
		if k := owner.Status(ctx)[0].Checkpoint; k == nil || k.Pages == 0 {
			return errors.New("none yet")
		}
		return nil
	})
	r.Stop(3)
	var stop context.CancelFunc
	r.ctx, stop = context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); r.attackers.Wait() })
	r.calm = memory()
	return r
}

// from dials from the n-th address of a network.
func from(network byte, n int) transport.DialFunc {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, network, byte(n>>8), byte(n))}}
	return func(ctx context.Context, addr string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }
}

func (r *rig) client(dial transport.DialFunc) *client.Client {
	c := must(client.Dial(r.Context(), client.Config{Reveal: true, Genesis: r.Genesis, Memory: client.NoMemory, Dial: dial}))
	r.Cleanup(func() { c.Close() })
	return c
}

// only lets a client reach the mirror alone, or the operators alone.
func (r *rig) only(mirror bool, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if (addr == r.mirror) != mirror {
			return nil, errors.New("out of reach")
		}
		return dial(ctx, addr)
	}
}

// insist does what an honest client would: it tries again when it is told to. It returns how often it had to.
func (r *rig) insist(what string, try func(context.Context) error) (retries int) {
	r.Helper()
	return insist(r.T, what, try)
}

func insist(t *testing.T, what string, try func(context.Context) error) (retries int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if retries++; ctx.Err() != nil {
			t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return retries
}

// survive has clients that connect in the middle of the flood update, claim and look up, and then weighs the process.
// Besides connections and buffers it may hold so many bytes of work: lookups under way, open slots and the ledger.
func (r *rig) survive(work int) {
	r.Helper()
	owner, claimant, reader := r.client(r.only(false, from(2, 2))), r.client(r.only(false, from(2, 3))), r.client(r.only(true, from(2, 4)))
	peak, retries, began := memory(), 0, time.Now()
	for i := range 3 {
		data := fmt.Appendf(make([]byte, record.MaxData-1), "%d", i)
		retries += r.insist("an update", func(ctx context.Context) error {
			now, err := owner.Lookup(ctx, "big.ark")
			if err != nil {
				return err
			}
			return saved(owner.Set(ctx, now.Record, data, r.key))
		})
		retries += r.insist("a lookup at the mirror", func(ctx context.Context) error {
			result, err := reader.Lookup(ctx, "big.ark")
			if err == nil && (!result.Fresh || string(result.Record.Data) != string(data)) {
				r.Fatal("the lookup missed the update")
			}
			return err
		})
		retries += r.insist("a claim", func(ctx context.Context) error {
			return saved(claimant.Claim(ctx, fmt.Sprint("honest", i), record.Sole(r.key.Public()), nil, r.key))
		})
	}
	took, grown := time.Since(began), int(max(peak, memory(), r.calm)-r.calm)
	r.Logf("9 honest calls in %v with %d retries; the attackers sent %d MiB; memory grew by %d MiB", took.Round(time.Millisecond), retries, r.sent.Load()>>20, grown>>20)
	// Both ends of each connection are in this process.
	if most := r.limits.BufferBytes + r.limits.Connections*(128<<10) + work; grown > most {
		r.Errorf("memory grew by %d MiB, where %d are allowed", grown>>20, most>>20)
	}
}

// memory returns what the collector found in use. The heap's size would also count the garbage made since, which in a
// flood can be twice as much. All that is allocated while the collector marks counts as in use too, so it is given no slack:
// whoever allocates meanwhile must first help it to finish.
func memory() uint64 {
	defer debug.SetGCPercent(debug.SetGCPercent(1))
	runtime.GC()
	runtime.GC() // empties the pools
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(used)
	return used[0].Value.Uint64() + used[1].Value.Uint64()
}

// attack keeps up connections from some new sources, and runs do on each. It returns once all have had a first try.
func (r *rig) attack(addr string, sources, each int, do func(net.Conn)) {
	var tried sync.WaitGroup
	defer tried.Wait()
	for i := range sources * each {
		tried.Add(1)
		once := sync.OnceFunc(tried.Done)
		source := from(3, 1+r.sources+i%sources)
		r.attackers.Go(func() {
			for r.ctx.Err() == nil {
				conn, err := source(r.ctx, addr)
				if once(); err == nil {
					conn.(*net.TCPConn).SetReadBuffer(64 << 10)
					conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
					stop := context.AfterFunc(r.ctx, func() { conn.Close() })
					do(conn)
					stop()
					conn.Close()
				}
				r.pause(500 * time.Millisecond)
			}
		})
	}
	r.sources += sources
}

// await returns when the attackers have sent most of so many bytes, or can send little more.
func (r *rig) await(bytes int) {
	for last := int64(-bytes); r.sent.Load() < int64(bytes)*7/8 && r.sent.Load() > last+int64(bytes)/100; r.pause(500 * time.Millisecond) {
		last = r.sent.Load()
	}
}

func (r *rig) pause(d time.Duration) {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
}

// secure returns a connection that shakes hands when it is first used.
func (r *rig) secure(conn net.Conn) net.Conn {
	id := r.Genesis.ID()
	return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{fmt.Sprintf("ark/%d/%x/0", wire.Version, id[:8])}})
}

func (r *rig) write(conn net.Conn, data []byte) bool {
	n, err := conn.Write(data)
	r.sent.Add(int64(n))
	return err == nil
}

// repeat sends messages as fast as the server takes them, and throws the replies away.
func (r *rig) repeat(next func() []byte) func(net.Conn) {
	return func(raw net.Conn) {
		conn := r.secure(raw)
		r.attackers.Go(func() { io.Copy(io.Discard, conn) })
		for r.write(conn, next()) {
		}
	}
}

func frames(messages ...wire.Message) (out []byte) {
	for _, m := range messages {
		body := must(wire.Append(nil, m))
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(body))), body...)
	}
	return out
}

func saved(_ *client.Outcome, err error) error { return err }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
