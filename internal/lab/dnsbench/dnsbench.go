// Package dnsbench measures DNS gateways beside Knot, with dnsperf, and checks their answers while they are under load.
// docs/dns.md has the figures.
package dnsbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/cluster"
)

// Knot stands for that server in Config.Servers.
const Knot = "knot"

// Config describes a measurement.
type Config struct {
	Cluster cluster.Config
	// Servers take turns. Each is Knot, or the path of an ark binary, followed by any flags for "ark dns".
	Servers []string
	// ServerCores and LoadCores are lists for taskset. If one is empty, those processes run wherever this one may.
	ServerCores, LoadCores string

	Rounds           int
	WarmUp, Duration time.Duration // of each turn
	Zipf             float64       // the exponent of the names' popularity
	AbsentShare      float64       // of the queries; no absent name is asked for twice
	Outstanding      int           // queries at a time
	Rate             int           // queries a second at most; 0 for no limit
	TCP              bool          // the load comes over two connections, one with the DO bit and one without
}

type bench struct {
	Config
	registry *cluster.Cluster
	client   *client.Client
}

// Run starts a registry and the servers, and writes a row to out for each turn. It returns an error if any answer was wrong.
func Run(ctx context.Context, cfg Config, out io.Writer) (err error) {
	switch {
	case len(cfg.Servers) == 0:
		return errors.New("name at least one server")
	case cfg.Cluster.Workload.PreloadNames <= updatedNames:
		return fmt.Errorf("the registry needs more than %d names", updatedNames)
	case cfg.Rounds < 1 || cfg.Duration < time.Second || cfg.Outstanding < 2 || cfg.Rate < 0:
		return errors.New("it takes at least one round, of a second, with two queries outstanding, at a rate that is not negative")
	case !(cfg.Zipf >= 0 && cfg.AbsentShare >= 0 && cfg.AbsentShare <= 1):
		return errors.New("the exponent must not be negative, and the share of absent names must be from 0 to 1")
	}
	if _, err := exec.LookPath("dnsperf"); err != nil {
		return err
	}
	b := &bench{Config: cfg}
	if b.registry, err = cluster.Start(ctx, cfg.Cluster); err != nil {
		return err
	}
	defer b.registry.Stop()
	if b.client, err = client.Dial(ctx, client.Config{Reveal: true, Genesis: b.registry.Genesis, Memory: client.NoMemory}); err != nil {
		return err
	}
	defer b.client.Close()
	var servers []*server
	for i, command := range cfg.Servers {
		s := &server{command: command, dir: filepath.Join(b.registry.Dir, fmt.Sprint("dns-", i))}
		defer s.stop()
		if err := b.start(ctx, s); err != nil {
			return fmt.Errorf("starting %s: %w", command, err)
		}
		servers = append(servers, s)
	}
	fmt.Fprintln(out, "answers/s  lost%  failed%  mean-ms  p99-ms  server-µs  operator-µs  signatures%  memory-MB  checked  updates  server")
	for range cfg.Rounds {
		for _, s := range servers {
			if err := b.turn(ctx, s, out); err != nil {
				return fmt.Errorf("%s: %w", s.command, err)
			}
		}
	}
	return b.registry.Crashes()
}

// turn warms a server up, and then measures it. Processor times and signatures are given for each answer.
func (b *bench) turn(ctx context.Context, s *server, out io.Writer) error {
	if b.WarmUp > 0 {
		if _, err := b.load(ctx, s, b.WarmUp); err != nil {
			return err
		}
	}
	check, err := b.newChecker(ctx, s)
	if err != nil {
		return err
	}
	before, err := b.usage(s)
	if err != nil {
		return err
	}
	var total tally
	group, running := errgroup.WithContext(ctx)
	checking, stop := context.WithCancel(running)
	group.Go(func() error { return check.run(checking) })
	group.Go(func() (err error) {
		defer stop()
		total, err = b.load(running, s, b.Duration)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	after, err := b.usage(s)
	if err != nil {
		return err
	}
	answers := total.answered + float64(check.checked.Load())
	fmt.Fprintf(out, "%9.0f  %5.2f  %7.2f  %7.1f  %6.1f  %9.1f  %11.2f  %11.1f  %9.0f  %7d  %7d  %s\n",
		total.perSecond, 100*(total.sent-total.replied)/total.sent, 100*(total.replied-total.answered)/total.sent, 1e3*total.waited/total.replied,
		1e3*check.slowWait().Seconds(), 1e6*(after.seconds-before.seconds)/answers, 1e6*(after.operatorSeconds-before.operatorSeconds)/answers,
		100*(after.signatures-before.signatures)/answers, after.residentBytes/1e6, check.checked.Load(), check.updates.Load(), s.command)
	if check.checked.Load() == 0 {
		return errors.New("it gave no answer that could be checked")
	}
	return nil
}
