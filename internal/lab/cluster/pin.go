package cluster

import (
	"fmt"
	"os"
	"runtime"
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
	return confine(os.Getpid(), cores)
}

// coresOf returns those that a process has to itself, if any. An operator's shards share them.
func (c *Cluster) coresOf(p *process) []int {
	if !p.isOperator() {
		return nil
	}
	return c.cores[p.Server.Seat]
}
