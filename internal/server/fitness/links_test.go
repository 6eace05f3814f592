package fitness_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/fitness"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// simulate runs a test on four operators whose lanes are narrow, and gives it what each link needs.
func simulate(t *testing.T, test func(t *testing.T, c *inproc.Cluster, need float64)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.ClaimBytes, rules.UpdateBytes = 100_000, 10_000
		c := inproc.StartSimulated(t, inproc.Options{Rules: &rules})
		test(t, c, fitness.NeedsOf(c.Genesis.Roster, fitness.Ledger{}).PeerBytes)
	})
}

// A narrowed connection shares a rate in each direction with others. A nil rate is no limit.
type narrowed struct {
	net.Conn
	up, down *rate.Limiter
}

const packet = 1500

func pipe(perSecond float64) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), packet) }

func (c narrowed) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, packet) {
		if c.up != nil {
			c.up.WaitN(context.Background(), len(part))
		}
		n, err := c.Conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c narrowed) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packet)])
	if c.down != nil {
		c.down.WaitN(context.Background(), n)
	}
	return n, err
}

// check measures from seat 0, with its connections to some seats narrowed, and returns the findings on upload and download.
func check(t *testing.T, c *inproc.Cluster, key record.PrivateKey, up, down *rate.Limiter, seats ...int) (_, _ fitness.Finding, _ []*fitness.Link) {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := c.Dial(ctx, addr)
		if err == nil && slices.ContainsFunc(seats, func(seat int) bool { return c.Genesis.Roster.Operators[seat].Addrs[0] == addr }) {
			conn = narrowed{conn, up, down}
		}
		return conn, err
	}
	prober := fitness.Prober{Verifier: cert.NewVerifier(c.Genesis), Key: key, Shards: []int{0}, Dial: dial, Note: func(string) {}}
	m := fitness.Measurements{Shards: make([]fitness.Shard, 1), Links: prober.Measure(t.Context())}
	findings := m.Judge(c.Genesis.Roster)
	return findings[len(findings)-2], findings[len(findings)-1], m.Links
}

func TestASlowLinkIsBlamedOnTheRightParty(t *testing.T) {
	for name, test := range map[string]struct {
		up, down         float64 // in what one link needs, or 0 for no limit
		seats            []int   // that share it
		upload, download fitness.Verdict
		advice           string
	}{
		"no limit":          {upload: fitness.Enough, download: fitness.Enough},
		"just enough":       {up: 3.3, down: 3.3, seats: []int{1, 2, 3}, upload: fitness.Enough, download: fitness.Enough},
		"a narrow uplink":   {up: 2.7, seats: []int{1, 2, 3}, upload: fitness.Short, download: fitness.Enough, advice: "own link is too narrow"},
		"a narrow downlink": {down: 2.7, seats: []int{1, 2, 3}, upload: fitness.Enough, download: fitness.Short, advice: "own link is too narrow"},
		"a trickle":         {up: 0.5, seats: []int{1, 2, 3}, upload: fitness.Short, download: fitness.Enough, advice: "3 peers get less"},
		"one slow peer":     {up: 0.2, seats: []int{2}, upload: fitness.Warning, download: fitness.Enough, advice: "with operator-2."},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *inproc.Cluster, need float64) {
				limit := func(needs float64) *rate.Limiter {
					if needs == 0 {
						return nil
					}
					return pipe(needs * need)
				}
				up, down, _ := check(t, c, c.Keys[0], limit(test.up), limit(test.down), test.seats...)
				if up.Verdict != test.upload || down.Verdict != test.download || !strings.Contains(up.Advice+down.Advice, test.advice) {
					t.Errorf("the findings are\n%+v\n%+v", up, down)
				}
			})
		})
	}
}

func TestALinkThatCannotBeTriedIsNotCalledEnough(t *testing.T) {
	simulate(t, func(t *testing.T, c *inproc.Cluster, _ float64) {
		if up, _, links := check(t, c, record.GenerateKey(), nil, nil); up.Verdict != fitness.Unmeasured || links[0].RoundTrip == 0 {
			t.Errorf("a key with no seat finds %+v and %+v", up, links[0])
		}
		c.Stop(3)
		if up, _, links := check(t, c, c.Keys[0], nil, nil); up.Verdict != fitness.Unmeasured || !strings.Contains(links[2].Problem, "cannot be reached") {
			t.Errorf("with a peer down it finds %+v and %+v", up, links[2])
		}
	})
}

// draw asks seat 1 for a download, confirms all that comes, and adds its bytes to a count. It returns the reply, once the connection has
// ended or the trial has been refused.
func draw(t *testing.T, c *inproc.Cluster, key *record.PrivateKey, drawn *atomic.Int64) (reply wire.Message) {
	host := c.Genesis.Roster.Operators[1]
	conn, err := transport.Dialer{Registry: c.Genesis.ID(), Key: key, TCP: c.Dial}.Dial(t.Context(), host.Addrs[0], 0, host.Key)
	if err != nil {
		t.Error(err)
		return nil
	}
	defer conn.Close()
	conn.Send(&wire.Trial{Download: true})
	reply, err = conn.Recv()
	for _, granted := reply.(*wire.Trial); granted && err == nil; {
		var m wire.Message
		if m, err = conn.Recv(); err == nil {
			drawn.Add(int64(m.(*wire.Padding).Size))
			conn.Send(&wire.Arrived{})
		}
	}
	return reply
}

func refusedAs(reason wire.Reason, m wire.Message) bool {
	refusal, refused := m.(*wire.Refusal)
	return refused && refusal.Reason == reason
}

func TestOnlyASeatIsGivenATrial(t *testing.T) {
	simulate(t, func(t *testing.T, c *inproc.Cluster, _ float64) {
		for _, key := range []*record.PrivateKey{nil, new(record.GenerateKey())} {
			if reply := draw(t, c, key, new(atomic.Int64)); !refusedAs(wire.BadRoster, reply) {
				t.Errorf("a stranger is told %#v", reply)
			}
		}
	})
}

func TestALiarDrawsOneLinksWorthAndSoonNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *inproc.Cluster, need float64) {
		var drawn atomic.Int64
		var liars sync.WaitGroup
		const seconds, spent = 110, 70 // by when its ration must be
		end := time.Now().Add(seconds * time.Second)
		for range 4 {
			liars.Go(func() {
				for time.Now().Before(end) {
					draw(t, c, &c.Keys[3], &drawn)
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		total := 0.0
		for second := range seconds {
			time.Sleep(time.Second)
			bytes := float64(drawn.Swap(0))
			if total += bytes; bytes > 1.5*need || second > spent && bytes > 0 {
				t.Errorf("in second %d it drew %.0f bytes, where a link needs %.0f", second, bytes, need)
			}
		}
		liars.Wait()
		if _, granted := draw(t, c, &c.Keys[2], &drawn).(*wire.Trial); total == 0 || !granted {
			t.Errorf("it drew %.0f bytes, and whether another seat still gets a trial is %v", total, granted)
		}
	})
}

func TestATrialGivesWayToWrites(t *testing.T) {
	simulate(t, func(t *testing.T, c *inproc.Cluster, _ float64) {
		const quiet, perSecond = time.Second, 80
		owner, key, began := c.Client(), record.GenerateKey(), time.Now()
		var rush sync.WaitGroup
		defer rush.Wait()
		for i := range 5 * perSecond {
			rush.Go(func() {
				time.Sleep(quiet + time.Duration(i)*time.Second/perSecond)
				if _, err := owner.Claim(t.Context(), fmt.Sprintf("n%d.ark", i), record.Sole(key.Public()), nil, key); err != nil {
					t.Error(err)
				}
			})
		}
		var drawn atomic.Int64
		draw(t, c, &c.Keys[3], &drawn)
		if took := time.Since(began); drawn.Load() == 0 || took > quiet+time.Second {
			t.Errorf("the trial drew %d bytes, and lasted %v", drawn.Load(), took)
		}
		if reply := draw(t, c, &c.Keys[3], &drawn); !refusedAs(wire.Overloaded, reply) {
			t.Errorf("in the rush a trial is told %#v", reply)
		}
	})
}

func TestATrialEndsWhenItsHostComplainsOfTheLeader(t *testing.T) {
	simulate(t, func(t *testing.T, c *inproc.Cluster, _ float64) {
		owner, key, began := c.Client(), record.GenerateKey(), time.Now()
		var trial sync.WaitGroup
		var drawn atomic.Int64
		var took time.Duration
		trial.Go(func() {
			draw(t, c, &c.Keys[3], &drawn)
			took = time.Since(began)
		})
		time.Sleep(time.Second)
		c.Stop(0)
		if _, err := owner.Claim(t.Context(), "a.ark", record.Sole(key.Public()), nil, key); err != nil {
			t.Error(err)
		}
		trial.Wait()
		if drawn.Load() == 0 || took > 5*time.Second {
			t.Errorf("the trial drew %d bytes, and lasted %v", drawn.Load(), took)
		}
	})
}
