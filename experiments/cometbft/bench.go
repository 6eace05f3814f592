package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func bench(o *options) error {
	w, err := o.readInputs()
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	l := newLoad(w, o.scale)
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
	r.Scale, r.Preloaded, r.Silent, r.Tuning = o.scale, w.Preload, o.Silent, o.tuning
	if r.print(); o.report != "" {
		err = writeJSON(o.report, r)
	}
	if r.Violations+r.Unresolved > 0 {
		return errors.New("outcomes are wrong or missing")
	}
	return err
}

func (o *options) readInputs() (w workload, err error) {
	if err = readJSON(o.workload, &w); err == nil && o.wan != "" {
		err = readJSON(o.wan, &o.WAN)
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
type cluster []*exec.Cmd

func (c *cluster) start(p *plan) error {
	p.Genesis = time.Now()
	planFile := filepath.Join(p.Dir, "plan.json")
	if err := writeJSON(planFile, p); err != nil {
		return err
	}
	live := p.live()
	if err := c.spawn(planFile, "relay", p.clientRelay(seats-1, live[len(live)-1])); err != nil {
		return err
	}
	for i := range live { // last first, since each dials those after it
		seat := live[len(live)-1-i]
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
	must(cmd.StdinPipe())
	if err := cmd.Start(); err != nil {
		return err
	}
	*c = append(*c, cmd)
	for range 1000 {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn.Close()
		}
		time.Sleep(20 * time.Millisecond)
	}
	return fmt.Errorf("process %q did not start; try another --port", role)
}

// stop returns the largest operator's peak memory, in MB.
func (c *cluster) stop() (peak int64) {
	for _, cmd := range *c {
		cmd.Process.Signal(syscall.SIGSTOP) // so that none logs the others' deaths
	}
	for i, cmd := range *c {
		cmd.Process.Kill()
		if cmd.Wait(); i > 0 {
			peak = max(peak, cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
		}
	}
	*c = nil
	return peak
}

func (c cluster) measure(p *plan, l *load) (*report, error) {
	t := newTally()
	var clients []*client
	for city := range seats {
		client, err := dialClient(p, city, t)
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	if l.play(l.preload, clients, t, time.Minute); t.report(l.preload, 1).Unresolved > 0 {
		return nil, errors.New("the preload did not finish")
	}
	time.Sleep(4 * time.Second) // for the last links to come up
	t.mu.Lock()
	clear(t.rounds)
	t.mu.Unlock()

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
	l.play(l.steps, clients, t, 30*time.Second)
	used := c.cpu(before)
	r := t.report(l.steps, len(l.Phases))
	r.CPU, r.PhaseCPU = used, <-byPhase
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
