package cluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
)

// shareCores sets Config.Pin cores apart for each honest operator, and confines this process to the rest. The liars, the mirrors and the
// forwarder inherit that.
func (c *Cluster) shareCores() error {
	if c.Pin <= 0 {
		return nil
	}
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	honest := int(c.Workload.Size()) - len(c.Workload.Liars)
	if honest*c.Pin >= len(cores) {
		return fmt.Errorf("%d cores for each of %d honest operators leave none of this machine's %d for the load", c.Pin, honest, len(cores))
	}
	for seat := range int(c.Workload.Size()) {
		if c.Workload.Liar(seat) == nil {
			cores, c.cores[seat] = cores[:len(cores)-c.Pin], cores[len(cores)-c.Pin:]
		}
	}
	runtime.GOMAXPROCS(len(cores))
	c.Procs = max(c.Procs, len(cores)/2)
	return confine(cores)
}

// coresOf returns those that a process has to itself, if any. An operator's shards share them.
func (c *Cluster) coresOf(p *process) []int {
	if !p.isOperator() {
		return nil
	}
	return c.cores[p.Server.Seat]
}

// onCores has a command run on some cores, unless there are none. The runtime counts its cores as it starts, so they cannot be set later.
func onCores(cmd *exec.Cmd, cores []int) *exec.Cmd {
	if len(cores) == 0 {
		return cmd
	}
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	return exec.Command("taskset", append([]string{"--cpu-list", list, cmd.Path}, cmd.Args[1:]...)...)
}
