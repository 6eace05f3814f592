package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/wan"
)

func bench(o *options) error {
	w, err := o.readInputs()
	if err != nil {
		return err
	}
	if o.Packets && o.WAN == nil {
		return errors.New("--network packets needs --wan")
	}
	if o.Packets && os.Getenv(isolated) == "" {
		return benchInNamespace()
	}
	debug.SetGCPercent(400)
	l := newLoad(w, o.scale, part{0, 1}, "bench")
	if o.Dir, err = os.MkdirTemp(o.Dir, "ark-cometbft"); err != nil {
		return err
	}
	defer os.RemoveAll(o.Dir)
	var c cluster
	defer c.stop()
	if err := c.start(&o.plan); err != nil {
		return err
	}
	r, err := c.measure(&o.plan, l)
	if err != nil {
		return err
	}
	r.PeakRSS = map[string]int64{"operator": c.stop()}
	r.Tuning = &o.tuning
	return o.finish(r, w)
}

// isolated is set in the environment of a run that has a network namespace to itself.
const isolated = "ARK_COMETBFT_ISOLATED"

func benchInNamespace() error {
	again := child.Self(os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), isolated+"=1"), os.Stdout, os.Stderr
	p, err := packets.Isolate(again)
	if err != nil {
		return fmt.Errorf("--network packets: %w", err)
	}
	return p.Wait()
}

func (o *options) finish(r *report, w workload) error {
	r.Scale, r.Preloaded, r.Silent = o.scale, w.Preload, o.Silent
	return r.publish(o.report)
}

func (o *options) readInputs() (w workload, err error) {
	if err = readJSON(o.workload, &w); err == nil {
		o.WAN, err = wan.Read(o.wan, seats)
	}
	if err != nil {
		return w, err
	}
	if o.phase >= len(w.Phases) || len(o.live()) < 9 {
		return w, errors.New("no such phase, or more than 4 silent")
	}
	if o.phase >= 0 {
		w.Phases = w.Phases[o.phase : o.phase+1]
	}
	for i := range w.Phases {
		if o.seconds > 0 {
			w.Phases[i].Seconds = o.seconds
		}
	}
	w.Preload = max(seats, int(float64(min(w.Preload, o.preload))*o.scale))
	return w, nil
}

// A cluster is the relay's process, then the operators'.
type cluster []process

type process struct {
	*exec.Cmd
	stdin io.Closer
}

func (c *cluster) start(p *plan) error {
	planFile := filepath.Join(p.Dir, "plan.json")
	if err := writeJSON(planFile, p); err != nil {
		return err
	}
	live := p.live()
	for offset := 0; offset < ports && !p.Packets; offset++ { // Otherwise the load might go to some other program.
		listener, err := net.Listen("tcp", p.address(loopback, offset))
		if err != nil {
			return fmt.Errorf("%w; try another --port", err)
		}
		listener.Close()
	}
	if err := c.spawn(planFile, "relay", p.clientRoute(seats-1, live[len(live)-1])); err != nil {
		return err
	}
	for _, seat := range live {
		if err := c.spawn(planFile, fmt.Sprint(seat), p.clientAddress(seat)); err != nil {
			return err
		}
	}
	return nil
}

// spawn starts a child and waits until it listens at address.
func (c *cluster) spawn(planFile, role, address string) error {
	cmd := exec.Command(must(os.Executable()), "child", planFile, role)
	cmd.Env, cmd.Stderr = append([]string{"GOGC=300", "GOMAXPROCS=8"}, os.Environ()...), os.Stderr
	cmd.Stdout = os.Stdout
	stdin := must(cmd.StdinPipe())
	if err := cmd.Start(); err != nil {
		return err
	}
	*c = append(*c, process{cmd, stdin})
	return awaitListener(address, 20*time.Second)
}

// stop returns the largest operator's peak memory, in MB.
func (c *cluster) stop() (peak int64) {
	if len(*c) == 0 {
		return 0
	}
	relay, operators := (*c)[0], (*c)[1:]
	for _, p := range operators {
		p.Process.Signal(syscall.SIGSTOP) // so that none logs the others' deaths
	}
	for _, p := range operators {
		p.Process.Kill()
		p.Wait()
		peak = max(peak, p.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	}
	relay.stdin.Close()
	relay.Wait()
	*c = nil
	return peak
}

func (c cluster) measure(p *plan, l *load) (*report, error) {
	t := newTally()
	clients, err := l.prepare(p, t)
	if err != nil {
		return nil, err
	}
	time.Sleep(4 * time.Second) // for the preload to pass

	byPhase, before := make(chan []map[string]float64), c.cpu(nil)
	go func() {
		var used []map[string]float64
		for _, phase := range l.Phases {
			from := c.cpu(nil)
			time.Sleep(time.Duration(phase.Seconds * float64(time.Second)))
			used = append(used, c.cpu(from))
		}
		byPhase <- used
	}()
	r := l.measure(clients, t, time.Now())
	r.CPU = c.cpu(before)
	r.PhaseCPU = <-byPhase
	return r, nil
}

// cpu returns the CPU seconds that each kind of process has used since an earlier reading.
func (c cluster) cpu(since map[string]float64) map[string]float64 {
	used := map[string]float64{"load": cpuSeconds(os.Getpid()), "relay": cpuSeconds(c[0].Process.Pid)}
	for _, cmd := range c[1:] {
		used["operators"] += cpuSeconds(cmd.Process.Pid)
	}
	for kind := range used {
		used[kind] -= since[kind]
	}
	return used
}

func cpuSeconds(pid int) float64 {
	stat := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))))
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')'):])
	return float64(must(strconv.Atoi(fields[12]))+must(strconv.Atoi(fields[13]))) / 100
}
