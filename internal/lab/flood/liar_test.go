//go:build linux

package flood

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

var (
	liarSeeds = flag.Uint64("liar-seeds", 8, "how many seeds TestALiarCannotFillAnOperator runs")
	liarFrom  = flag.Uint64("liar-from", 1, "the first of them")
)

// What one liar may add to its victim, under the default rules. In the midst of things that includes the messages on
// their way, at both ends of all its connections. Afterwards it is only what the core has kept.
const mostMeanwhile, mostAfterwards, mostLog = 256 << 20, 64 << 20, 60 << 20

// A leak is a few messages that leave a little more behind each time that they are repeated. So each seed picks some
// subjects, and the liar repeats their messages in bouts, as fast as the victim reads them. Each bout draws new habits
// for the messages' fields. The liar has a real key, signs all with one nonce, and leads the log in odd seeds.
//
// The seed fixes the liar's choices, but not how the servers' goroutines interleave.
func TestALiarCannotFillAnOperator(t *testing.T) {
	for seed := *liarFrom; seed < *liarFrom+*liarSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { playLiar(t, seed) })
		})
	}
}

const victim = 1

func playLiar(t *testing.T, seed uint64) {
	const lasts, bout = 20 * time.Second, 500 * time.Millisecond
	c := inproc.StartSimulated(t, inproc.Options{Liars: []int{0, 3}})
	l := newLiar(t, c, seed)
	weigh := func() int { // The disks are in memory too.
		synctest.Wait()
		held := int(memory())
		for _, disks := range c.Disks {
			held -= int(disks[0].Used())
		}
		return held
	}
	calm, meanwhile, log := weigh(), 0, 0
	for bouts, end := 1, time.Now().Add(lasts); time.Now().Before(end); bouts++ {
		l.play(bout)
		if log = max(log, logBytes(c)); bouts%20 == 0 {
			meanwhile = max(meanwhile, weigh()-calm)
		}
	}
	l.hangUp()
	time.Sleep(10 * time.Second) // The victim works off what its open connections have brought.
	afterwards := weigh() - calm
	t.Logf("%s: the liar sent %d MiB; the heap grew by %d MiB, and %d afterwards; the log reached %d MiB",
		l.plan, l.sent>>20, meanwhile>>20, afterwards>>20, log>>20)
	if meanwhile > mostMeanwhile || afterwards > mostAfterwards || log > mostLog {
		t.Errorf("the bounds are %d, %d and %d MiB", mostMeanwhile>>20, mostAfterwards>>20, mostLog>>20)
	}

	// Every honest operator is needed for this, so none has stopped.
	c.Stop(l.seat)
	owner := c.Client()
	insist(t, "a claim", func(ctx context.Context) error {
		return saved(owner.Claim(ctx, "after.ark", record.Sole(l.owner.Public()), nil, l.owner))
	})
}

func logBytes(c *inproc.Cluster) (bytes int) {
	fs := c.Disks[victim][0].Clone()
	for _, name := range must(fs.List()) {
		if strings.HasPrefix(name, "wal-") {
			bytes += int(must(fs.Open(name)).Size())
		}
	}
	return bytes
}

// A keyedLiar speaks for one seat. While it leads, that seat's own process runs beside it, and keeps the view alive.
type keyedLiar struct {
	*rand.Rand
	t       *testing.T
	cluster *inproc.Cluster
	seat    int
	owner   record.PrivateKey
	plan    string

	subjects []subject
	redials  bool // it sends its messages on ever new connections, and does not wait for the victim
	habits   map[string]int

	conns    map[int]transport.Conn // by seat
	spent    []transport.Conn       // oldest first
	status   *wire.Status           // the victim's, at the start of the bout
	sent     int
	serial   uint64
	reported uint64
	newest   []*record.Record
	envelope []byte
}

func newLiar(t *testing.T, c *inproc.Cluster, seed uint64) *keyedLiar {
	l := &keyedLiar{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, cluster: c, owner: record.GenerateKey(), conns: map[int]transport.Conn{}}
	t.Cleanup(l.hangUp)
	l.claimNames()
	l.plan, l.redials = "leading", seed%4 == 0
	if seed%2 == 0 {
		l.seat, l.plan = 3, "following"
		c.Stop(l.seat)
	}
	if l.redials {
		l.plan += ", on new connections"
	}
	picked := l.Perm(len(subjects))[:2]
	if at := int(seed-1) / 2; at < len(subjects) { // The first seeds take each subject alone, both leading and following.
		picked = []int{at}
	}
	for _, at := range picked {
		l.subjects, l.plan = append(l.subjects, subjects[at]), l.plan+", "+subjects[at].name
	}
	return l
}

// play is one bout. A liar that follows also uses its lanes as an honest seat would, so that its reports become proofs.
func (l *keyedLiar) play(span time.Duration) {
	const step, stepBytes, mostRounds = 20 * time.Millisecond, 160_000, 6
	l.habits, l.status = map[string]int{}, l.ask()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(step) {
		if l.seat != 0 {
			l.useLanes(step)
		}
		if l.redials {
			l.redial()
		}
		for round, until := 0, l.sent+stepBytes; round < mostRounds && l.sent < until; round++ {
			for _, s := range l.subjects {
				for _, m := range s.messages(l) {
					l.send(victim, m)
				}
			}
		}
		if !l.redials {
			l.ask()
		}
	}
}

func (l *keyedLiar) conn(seat int) transport.Conn {
	for l.conns[seat] == nil {
		o := l.cluster.Genesis.Roster.Operators[seat]
		dialer := transport.Dialer{Registry: l.cluster.Genesis.ID(), Key: &l.cluster.Keys[l.seat], TCP: l.cluster.Dial}
		conn, err := dialer.Dial(l.t.Context(), o.Addrs[0], 0, o.Key)
		if err != nil {
			l.t.Fatalf("operator %d cannot be reached: %v", seat, err)
		}
		l.conns[seat] = conn
	}
	return l.conns[seat]
}

// redial leaves the connection to the victim open, and makes another. It hangs up on those that the victim has surely closed.
func (l *keyedLiar) redial() {
	l.spent = append(l.spent, l.conn(victim))
	if delete(l.conns, victim); len(l.spent) > 100 {
		l.spent[0].Close()
		l.spent = l.spent[1:]
	}
}

func (l *keyedLiar) hangUp() {
	for _, conn := range slices.AppendSeq(l.spent, maps.Values(l.conns)) {
		conn.Close()
	}
	l.spent = nil
	clear(l.conns)
}

func (l *keyedLiar) send(seat int, m wire.Message) {
	encoded, err := wire.Append(nil, m)
	if err != nil {
		l.t.Fatalf("the liar has made a message that is not well formed: %v", err)
	}
	l.sent += len(encoded)
	transport.SendEncoded(l.conn(seat), encoded)
}

// ask returns the victim's status, once it has read all that came before on the connection, or has hung up.
func (l *keyedLiar) ask() *wire.Status {
	for {
		conn := l.conn(victim)
		conn.Send(&wire.GetStatus{})
		for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
			if status, isStatus := m.(*wire.Status); isStatus {
				return status
			}
		}
		conn.Close()
		delete(l.conns, victim)
	}
}
