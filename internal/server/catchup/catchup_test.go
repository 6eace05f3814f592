package catchup

import (
	"context"
	"errors"
	"flag"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// These tests run in simulated time, so what they measure is the scheduling alone, on any machine.

const seats = 13

// A behaviour turns the true reply into what a peer sends, if anything. It may sleep.
type behaviour func(get *wire.GetPages, truth *wire.Pages) wire.Message

// A network has round trips of 100 to 250 ms, the nearest peers first, and one shared link in.
type network struct {
	*ledgertest.Registry
	source    *ledger.Ledger
	bytesPerS float64
	liars     []behaviour // by seat
	dials     atomic.Int64

	mu   sync.Mutex
	busy time.Time // until when the link in is
}

type conn struct {
	*network
	seat   int
	in     chan wire.Message
	closed context.Context
	close  context.CancelFunc
}

func (n *network) dial(ctx context.Context, seat int) (transport.Conn, error) {
	n.dials.Add(1)
	c := &conn{network: n, seat: seat, in: make(chan wire.Message)}
	c.closed, c.close = context.WithCancel(ctx)
	c.sleep(2 * c.roundTrip())
	return c, nil
}

func (c *conn) roundTrip() time.Duration {
	return time.Duration(100+c.seat*150/(seats-1)) * time.Millisecond
}

func (c *conn) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-c.closed.Done():
	}
}

func (c *conn) Send(m wire.Message) {
	go func() {
		get := m.(*wire.GetPages)
		c.sleep(c.roundTrip())
		truth := c.source.Pages(get)
		var reply wire.Message = truth
		if c.seat < len(c.liars) {
			reply = c.liars[c.seat](get, truth)
		}
		if reply == nil {
			return
		}
		c.sleep(c.queue(reply))
		select {
		case c.in <- reply:
		case <-c.closed.Done():
		}
	}()
}

// queue returns how long m takes to cross the link in.
func (n *network) queue(m wire.Message) time.Duration {
	size := 0
	if pages, ok := m.(*wire.Pages); ok {
		for _, page := range pages.Pages {
			size += len(page)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	wait := max(0, time.Until(n.busy)) + time.Duration(float64(size)/n.bytesPerS*float64(time.Second))
	n.busy = time.Now().Add(wait)
	return wait
}

func (c *conn) Recv() (wire.Message, error) {
	select {
	case m := <-c.in:
		return m, nil
	case <-c.closed.Done():
		return nil, net.ErrClosed
	}
}

func (c *conn) Close() error           { c.close(); return nil }
func (*conn) Remote() transport.Remote { return transport.Remote{} }

func (n *network) fetcher(t *testing.T, l *ledger.Ledger) *Fetcher {
	f := New(l, n.dial, seats, -1, nil)
	t.Cleanup(func() { f.Close(); time.Sleep(time.Hour) }) // for liars to wake up
	return f
}

// reach returns how long it took.
func reach(t *testing.T, f *Fetcher, k *cert.CertifiedCheckpoint) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	began := time.Now()
	if err := f.Reach(ctx, k); err != nil || f.ledger.Checkpoint().Checkpoint != k.Checkpoint {
		t.Fatal("did not reach the checkpoint:", err)
	}
	return time.Since(began)
}

func TestIdleCheckpointsAreReachedWithoutAskingAnyone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 1)
		n := &network{Registry: g, source: g.Open(faultfs.NewMemory()), bytesPerS: 1e9}
		f := n.fetcher(t, g.Open(faultfs.NewMemory()))
		reach(t, f, g.Commit(n.source, g.Claims(0, 3, 10)...))
		requests := f.lastID
		for _, skipped := range []int{0, 0, 50} {
			for range skipped {
				g.Commit(n.source)
			}
			reach(t, f, g.Commit(n.source))
		}
		if f.lastID != requests {
			t.Errorf("it made %d requests", f.lastID-requests)
		}
	})
}

func lies(source *ledger.Ledger) map[string]behaviour {
	return map[string]behaviour{
		"none": func(_ *wire.GetPages, m *wire.Pages) wire.Message { return m },
		"forge": func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			m.Pages[0][9] ^= 1
			return m
		},
		"omit": func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			m.Pages = m.Pages[1:]
			return m
		},
		"old state": func(get *wire.GetPages, _ *wire.Pages) wire.Message {
			return source.Pages(&wire.GetPages{ID: get.ID, First: get.First, Count: get.Count, Size: get.Size - 1})
		},
		"one page": func(get *wire.GetPages, _ *wire.Pages) wire.Message {
			return source.Pages(&wire.GetPages{ID: get.ID, First: get.First, Count: 1, Size: get.Size})
		},
		"unasked": func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			m.ID += 1 << 20
			return m
		},
		"refuse":  func(get *wire.GetPages, _ *wire.Pages) wire.Message { return &wire.Refusal{ID: get.ID} },
		"silence": func(*wire.GetPages, *wire.Pages) wire.Message { return nil },
		"drip": func(_ *wire.GetPages, m *wire.Pages) wire.Message {
			time.Sleep(1800 * time.Millisecond)
			return m
		},
		"turn silent": func(get *wire.GetPages, m *wire.Pages) wire.Message {
			if get.First > get.Size/2 {
				return nil
			}
			return m
		},
	}
}

// The limits are for the whole state. The race detector would take minutes over that, and cannot change a simulated time,
// so its short run only has to fetch a tenth of the state from the same liars.
func TestLiarsCostLittle(t *testing.T) {
	const names = 600_000
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	if testing.Short() {
		g.Import(fs, names/10)
	} else {
		g.Import(fs, names)
	}
	source := g.Open(fs)
	run := func(name string, n *network, limit time.Duration) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, err := ledger.Open(faultfs.NewMemory(), g.Verifier, 0)
				g.Must(err)
				f := n.fetcher(t, l)
				took := reach(t, f, source.Checkpoint())
				_, _, bytes := f.Progress()
				ratio := float64(bytes) / float64(fs.Used())
				t.Logf("%v, %.2f times the state", took, ratio)
				if !testing.Short() && (took > limit || ratio > 1.3) {
					t.Errorf("want at most %v, and 1.3 times", limit)
				}
			})
		})
	}
	for name, lie := range lies(source) {
		run(name, &network{source: source, bytesPerS: 125e6, liars: slices.Repeat([]behaviour{lie}, 4)}, names*time.Second/200_000)
	}
	const narrow = 1e6
	run("narrow link", &network{source: source, bytesPerS: narrow}, time.Duration(1.3*float64(fs.Used())/narrow)*time.Second)
}

func newNetwork(t *testing.T) *network {
	g := ledgertest.New(t, 1)
	return &network{Registry: g, source: g.Open(faultfs.NewMemory()), bytesPerS: 125e6}
}

func TestFollowingSettlesOnAnHonestPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		lie := lies(n.source)
		n.liars = []behaviour{lie["forge"], lie["silence"], lie["drip"], lie["refuse"]}
		f := n.fetcher(t, n.Open(faultfs.NewMemory()))
		var times []time.Duration
		for i := range 200 {
			times = append(times, reach(t, f, n.Commit(n.source, n.Unsigned(10*i, 10*i+10, 130)...)))
			time.Sleep(time.Second)
		}
		times = slices.Sorted(slices.Values(times[30:]))
		if p95 := times[len(times)*95/100]; p95 > 260*time.Millisecond || n.dials.Load() > 2*seats {
			t.Errorf("p95 %v, and %d dials", p95, n.dials.Load())
		}
	})
}

func TestPagesOfMixedSizes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, next := newNetwork(t), 0
		for i := range 900 {
			count := 1
			if i%300 == 299 {
				count = 6000
			}
			n.Commit(n.source, n.Unsigned(next, next+count, 4000)...)
			next += count
		}
		f := n.fetcher(t, n.Open(faultfs.NewMemory()))
		took := reach(t, f, n.source.Checkpoint())
		if _, _, bytes := f.Progress(); took > 5*time.Second || float64(bytes) > 1.3*4100*float64(next) {
			t.Errorf("%v, %d bytes", took, bytes)
		}
	})
}

func TestResumesAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, fs := newNetwork(t), faultfs.NewMemory()
		n.bytesPerS = 10e6
		k := n.Commit(n.source, n.Unsigned(0, 20_000, 4000)...)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		if err := n.fetcher(t, n.Open(fs)).Reach(ctx, k); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		fs.Crash(nil)
		k = n.Commit(n.source, n.Unsigned(20_000, 20_010, 10)...)
		f := n.fetcher(t, n.Open(fs))
		reach(t, f, k)
		if have, want, bytes := f.Progress(); have != want || int64(bytes) > fs.Used()*3/4 {
			t.Errorf("fetched %d of %d bytes again", bytes, fs.Used())
		}
	})
}

func TestOneHonestPeerIsEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		lie := lies(n.source)
		n.liars = slices.Repeat([]behaviour{lie["forge"], lie["silence"], lie["omit"], lie["refuse"]}, 3)
		reach(t, n.fetcher(t, n.Open(faultfs.NewMemory())), n.Commit(n.source, n.Unsigned(0, 5000, 4000)...))
	})
}

func TestReachEndsWithTheDiskOrOnClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, fs := newNetwork(t), faultfs.NewMemory()
		k, f := n.Commit(n.source, n.Unsigned(0, 10, 10)...), n.fetcher(t, n.Open(fs))
		fs.FailStep(1, faultfs.Lost)
		if err := f.Reach(t.Context(), k); !errors.Is(err, faultfs.ErrInjected) {
			t.Error(err)
		}
		f = n.fetcher(t, n.Open(faultfs.NewMemory()))
		time.AfterFunc(time.Millisecond, f.Close)
		if err := f.Reach(t.Context(), k); !errors.Is(err, ErrClosed) {
			t.Error(err)
		}
	})
}

var sourceDir = flag.String("dir", "", "a directory from the ledger's benchmarks of size, to fetch in place of 2 million names")

// BenchmarkReach runs in real time, into a real directory, with three liars. The peers share its cores; there is no TLS.
func BenchmarkReach(b *testing.B) {
	g, fs := ledgertest.New(b, 1), disk.FS(disk.ReadOnly(*sourceDir))
	if *sourceDir != "" {
		g.Adopt(fs)
	} else {
		fs = faultfs.NewMemory()
		g.Import(fs, 2_000_000)
	}
	n := &network{source: g.Open(fs), bytesPerS: 125e6}
	lie := lies(n.source)
	n.liars = []behaviour{lie["forge"], lie["drip"], lie["omit"]}
	var fetched uint64
	var indexing time.Duration
	pages, err := fs.Open("ledger-pages")
	g.Must(err)
	k := n.source.Checkpoint()
	for b.Loop() {
		dir, err := disk.OpenDir(b.TempDir())
		g.Must(err)
		l, err := ledger.OpenToServe(dir, g.Verifier, 0, nil)
		g.Must(err)
		f := New(l, n.dial, seats, seats-1, nil)
		go Tend(f.ctx, l)
		g.Must(f.Fetch(b.Context(), &k.Checkpoint))
		came := time.Now()
		g.Must(f.Reach(b.Context(), k))
		indexing += time.Since(came)
		g.Must(l.Close())
		f.Close()
		fetched += f.bytes.Load()
	}
	b.ReportMetric(indexing.Seconds()/float64(b.N), "s-after-last-page")
	b.ReportMetric(float64(b.N)*float64(k.Names)/b.Elapsed().Seconds(), "names/s")
	b.ReportMetric(float64(fetched)/float64(b.N)/float64(pages.Size()), "states")
}
