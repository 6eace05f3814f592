package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A localRig is a Local that has caught up with a cluster, and an owner who writes there.
type localRig struct {
	*testing.T
	*mirror.Local
	cluster *inproc.Cluster
	key     record.PrivateKey
	stop    func()
	disk    *faultfs.Memory // of shard 0
}

// startLocal passes all that the Local sends through edit, unless that is nil.
func startLocal(t *testing.T, options inproc.Options, edit func(wire.Message) wire.Message) *localRig {
	cluster := inproc.StartSimulated(t, options)
	cfg := mirror.LocalConfig{Verifier: cert.NewVerifier(cluster.Genesis), Dial: cluster.Dial, Metrics: prometheus.NewRegistry()}
	var disks []*faultfs.Memory
	for range cfg.Verifier.Shards() {
		disks = append(disks, faultfs.NewMemory())
	}
	cfg.FS = func(shard int) disk.FS { return disks[shard] }
	if edit != nil {
		cfg.Wrap = func(conn transport.Conn) transport.Conn { return &filter{conn, edit} }
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	r := &localRig{t, mirror.NewLocal(cfg), cluster, record.GenerateKey(), func() { cancel(); running.Wait() }, disks[0]}
	running.Go(func() { must(0, r.Local.Run(ctx)) })
	t.Cleanup(r.stop)
	time.Sleep(2 * time.Second)
	return r
}

// write gives a name its next version, whose data is text.
func (r *localRig) write(name, text string) {
	c := r.cluster.Client()
	if held := must(c.Lookup(r.Context(), name)).Record; held != nil {
		must(c.Set(r.Context(), held, []byte(text), r.key))
	} else {
		must(c.Claim(r.Context(), name, record.Sole(r.key.Public()), []byte(text), r.key))
	}
}

// begin starts a lookup, and returns a function that waits for the name's data, or for "absent".
func (r *localRig) begin(name string) func() (string, error) {
	return r.beginKnowing(name, record.Digest{})
}

func (r *localRig) beginKnowing(name string, known record.Digest) func() (string, error) {
	data, ended := "absent", make(chan error, 1)
	r.Lookup(record.HashName(name), known, time.Now().Add(time.Second), func(found *record.Record, err error) {
		if found != nil {
			data = string(found.Data)
		}
		ended <- err
	})
	return func() (string, error) { err := <-ended; return data, err }
}

func (r *localRig) expect(name, want string) {
	r.Helper()
	if got, err := r.begin(name)(); got != want || err != nil {
		r.Fatalf("%s is %q, %v; want %q", name, got, err, want)
	}
}

func withoutPages(m wire.Message) wire.Message {
	if _, ok := m.(*wire.GetPages); ok {
		return nil
	}
	return m
}

func TestALocalLookupShowsEveryWriteThatWasSavedBefore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startLocal(t, inproc.Options{Shards: 2}, nil)
		for i := range 4 {
			name := fmt.Sprintf("name%d.ark", i)
			r.expect(name, "absent")
			for _, text := range []string{"one", "two", "three"} {
				r.write(name, text)
				r.expect(name, text)
			}
		}
		r.cluster.Rekey(t.Context(), r.cluster.Client(), 1)
		time.Sleep(15 * time.Second)
		r.write("name0.ark", "four")
		r.expect("name0.ark", "four")
		r.stop()
		if data, err := r.begin("name0.ark")(); err == nil {
			t.Errorf("a Local that has stopped answers %q", data)
		}
	})
}

func TestALocalThatCannotGetTheNewestRecordRefusesByTheDeadline(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var starved atomic.Bool
		r := startLocal(t, inproc.Options{}, func(m wire.Message) wire.Message {
			if _, watch := m.(*wire.Watch); !starved.Load() {
				return m
			} else if watch {
				return nil
			}
			return withoutPages(m)
		})
		r.write("a.ark", "old")
		time.Sleep(3 * time.Second)
		starved.Store(true)
		r.write("a.ark", "new")
		began, held := time.Now(), r.begin("a.ark")
		r.expect("b.ark", "absent")
		if data, err := held(); !errors.Is(err, cert.ErrNotFresh) || time.Since(began) > 1100*time.Millisecond {
			t.Errorf("after %v the lookup gives %q, %v", time.Since(began), data, err)
		}
	})
}

func TestARecordIsUnchangedOnlyIfItIsFreshAndOnlyForWhoKnowsIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var starved atomic.Bool
		r := startLocal(t, inproc.Options{}, func(m wire.Message) wire.Message {
			if starved.Load() {
				return withoutPages(m)
			}
			return m
		})
		r.write("a.ark", "old")
		time.Sleep(3 * time.Second)
		known := must(r.cluster.Client().Lookup(t.Context(), "a.ark")).Record.Digest()
		if data, err := r.beginKnowing("a.ark", known)(); err != mirror.ErrUnchanged {
			t.Errorf("a record that is known gives %q, %v", data, err)
		}
		r.begin("b.ark")
		synctest.Wait() // The next two lookups share the round that follows this one's.
		r.beginKnowing("a.ark", known)
		r.expect("a.ark", "old")
		starved.Store(true) // The ledger keeps the old record.
		r.write("a.ark", "new")
		if data, err := r.beginKnowing("a.ark", known)(); data != "new" || err != nil {
			t.Errorf("after an update the lookup gives %q, %v", data, err)
		}
	})
}

func TestALocalAnswersOnlyWithAQuorum(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startLocal(t, inproc.Options{}, nil)
		r.write("a.ark", "one")
		r.cluster.Stop(0)
		r.expect("a.ark", "one")
		r.cluster.Stop(1)
		if data, err := r.begin("a.ark")(); err == nil {
			t.Errorf("two operators of four have vouched for %q", data)
		}
		r.cluster.Restart(0, 1)
		must(0, r.cluster.AwaitLive(t.Context()))
		time.Sleep(10 * time.Second)
		r.expect("a.ark", "one")
	})
}

// A lateStatements holds back an operator's statements after they are signed, for as long as its test says.
type lateStatements struct {
	transport.Conn
	delay *atomic.Int64
}

func (c lateStatements) Send(m wire.Message) {
	if _, ok := m.(*wire.Statement); ok && c.delay.Load() > 0 {
		time.AfterFunc(time.Duration(c.delay.Load()), func() { c.Conn.Send(m) })
	} else {
		c.Conn.Send(m)
	}
}

func TestALocalLookupNeverSharesStatementsFromBeforeItBegan(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var delay atomic.Int64
		r := startLocal(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			return func(conn transport.Conn) transport.Conn { return lateStatements{conn, &delay} }
		}}, nil)
		r.write("a.ark", "old")
		time.Sleep(3 * time.Second)
		delay.Store(int64(900 * time.Millisecond))
		began, first := time.Now(), r.begin("a.ark")
		time.Sleep(100 * time.Millisecond)
		delay.Store(0)
		r.write("a.ark", "new")
		if time.Since(began) >= 900*time.Millisecond {
			t.Fatal("the first lookup's statements are no longer on their way")
		}
		r.expect("a.ark", "new")
		must(first())
	})
}

func TestLocalLookupsOfOneNameCostTheOperatorsOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var asked atomic.Int64
		r := startLocal(t, inproc.Options{}, func(m wire.Message) wire.Message {
			if q, ok := m.(*wire.Question); ok {
				asked.Add(int64(q.Names()))
			}
			return m
		})
		r.write("a.ark", "one")
		var waits []func() (string, error)
		for i := range 2 * cert.MaxQuestion {
			waits = append(waits, r.begin([]string{"a.ark", "b.ark"}[i%2]))
		}
		for i, wait := range waits {
			if data, err := wait(); data != []string{"one", "absent"}[i%2] || err != nil {
				t.Fatalf("lookup %d gives %q, %v", i, data, err)
			}
		}
		if asked.Load() > 40 {
			t.Errorf("four operators were asked for %d names in all", asked.Load())
		}
	})
}

func TestALocalShowsNothingThatARescueHasGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startLocal(t, inproc.Options{}, nil)
		r.write("a.ark", "kept")
		time.Sleep(3 * time.Second)
		r.cluster.Stop(0)
		time.Sleep(15 * time.Second)
		r.write("a.ark", "lost")
		time.Sleep(3 * time.Second)
		r.write("b.ark", "lost") // This one is in no checkpoint.
		r.expect("a.ark", "lost")
		r.expect("b.ark", "lost")
		r.cluster.Wipe(1)
		r.cluster.Wipe(2)
		r.cluster.Stop(3)
		r.cluster.Rescue(0, 1, 2)
		for range 100 {
			for _, name := range []string{"a.ark", "b.ark"} {
				if data, err := r.begin(name)(); err == nil && data == "lost" {
					t.Fatalf("%s still has what was given up", name)
				}
			}
			time.Sleep(300 * time.Millisecond)
		}
		r.expect("a.ark", "kept")
		r.expect("b.ark", "absent")
	})
}

func TestALocalCopyComesBackOnceItsDiskHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startLocal(t, inproc.Options{}, nil)
		r.write("a.ark", "before")
		time.Sleep(2 * time.Second)
		r.disk.SetCapacity(1)
		r.write("a.ark", "while it is full")
		time.Sleep(90 * time.Second) // It is opened again once in vain.
		if data, err := r.begin("a.ark")(); err == nil {
			t.Fatalf("a copy that can store nothing has answered %q", data)
		}
		r.disk.SetCapacity(1 << 40)
		time.Sleep(time.Minute)
		r.expect("a.ark", "while it is full")
		r.write("a.ark", "after")
		r.expect("a.ark", "after")
	})
}
