package dnsbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/lab/workload"
)

// absent is the rank of a name that nobody has.
const absent = -1

// A traffic draws the names that are asked for. No two draw the same sequence.
type traffic struct {
	random      *rand.Rand
	zipf        workload.Zipf
	absentShare float64
	unread      []byte
}

func (b *bench) newTraffic() *traffic {
	return &traffic{random: rand.New(rand.NewPCG(rand.Uint64(), 0)), zipf: workload.NewZipf(b.Cluster.Workload.PreloadNames, b.Zipf), absentShare: b.AbsentShare}
}

func (t *traffic) draw() (name string, rank int) {
	if t.random.Float64() < t.absentShare {
		return workload.Name("absent-", t.random.Int()), absent
	}
	rank = t.zipf.Draw(t.random)
	return workload.PreloadName(rank), rank
}

// Read gives dnsperf's input, without end.
func (t *traffic) Read(p []byte) (int, error) {
	for len(t.unread) < len(p) {
		name, _ := t.draw()
		t.unread = append(append(t.unread, name...), " A\n"...)
	}
	t.unread = append(t.unread[:0], t.unread[copy(p, t.unread):]...)
	return len(p), nil
}

// A tally adds up dnsperf's reports. Only NOERROR and NXDOMAIN count as answered.
type tally struct {
	sent, replied, answered float64
	waited                  float64 // seconds, by all that got a reply
	perSecond               float64
}

func (t *tally) add(report []byte) {
	figure := func(label string) (value float64) {
		if match := regexp.MustCompile(label + `\s+([0-9.]+)`).FindSubmatch(report); match != nil {
			value, _ = strconv.ParseFloat(string(match[1]), 64)
		}
		return value
	}
	replied, answered := figure("Queries completed:"), figure("NOERROR")+figure("NXDOMAIN")
	t.sent, t.replied, t.answered = t.sent+figure("Queries sent:"), t.replied+replied, t.answered+answered
	t.waited += replied * figure(`Average Latency \(s\):`)
	t.perSecond += answered / figure(`Run time \(s\):`)
}

// load runs two of dnsperf at once, since one sets the DO bit in all of its queries or in none.
func (b *bench) load(ctx context.Context, s *server, duration time.Duration) (total tally, _ error) {
	host, port, _ := net.SplitHostPort(s.addr)
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	for _, kind := range []string{"-e", "-D"} {
		args := []string{kind, "-s", host, "-p", port, "-l", fmt.Sprint(duration.Seconds()), "-q", fmt.Sprint(b.Outstanding / 2), "-t", "3", "-b", "4096"}
		if b.TCP {
			args = append(args, "-m", "tcp")
		} else {
			args = append(args, "-c", "8", "-T", fmt.Sprint(max(1, countCores(b.LoadCores)/4))) // Each -T has a thread to send and one to receive.
		}
		if b.Rate > 0 {
			args = append(args, "-Q", fmt.Sprint((b.Rate+1)/2))
		}
		group.Go(func() error {
			cmd := pinned(ctx, b.LoadCores, "dnsperf", args...)
			cmd.Stdin = b.newTraffic()
			report, err := cmd.CombinedOutput()
			if err != nil {
				return fmt.Errorf("dnsperf: %w\n%s", err, report[max(0, len(report)-500):])
			}
			mu.Lock()
			defer mu.Unlock()
			total.add(report)
			return nil
		})
	}
	err := group.Wait()
	return total, err
}
