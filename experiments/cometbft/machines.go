package main

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"runtime/debug"
	"strconv"
	"time"
)

// runNode runs one operator on a machine of its own, until it is killed. It says how it is doing every five seconds.
func runNode(o *options) error {
	if len(o.Hosts) != seats || o.Dir == "" || o.seat < 0 || o.seat >= seats {
		return errors.New("a node needs --hosts with 13 names, --seat and --dir")
	}
	if o.isSilent(o.seat) {
		log.Printf("seat %d is silent, so it does not start", o.seat)
		return nil
	}
	debug.SetGCPercent(300)
	n, err := startOperator(&o.plan, o.seat)
	if err != nil {
		return err
	}
	for range time.Tick(5 * time.Second) {
		log.Printf("height %d, %d of %d peers, %.1f s of CPU", n.BlockStore().Height(), n.Switch().Peers().Size(), len(o.live())-1, cpuSeconds(os.Getpid()))
	}
	return nil
}

func awaitListener(address string, patience time.Duration) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.DialTimeout("tcp", address, 3*time.Second); err == nil {
			return conn.Close()
		}
	}
	return fmt.Errorf("nothing listens at %s", address)
}

// runPart offers the writes of some of the cities to operators that are already running. Every part draws the same schedule, so the
// claimants of a race start together on different machines.
func runPart(o *options) error {
	if len(o.Hosts) != seats || o.startAt == 0 || o.part.index < 0 || o.part.index >= o.part.of || o.part.of > seats {
		return errors.New("a load needs --hosts with 13 names, --start-at, and --part I/N with N at most 13")
	}
	w, err := o.readInputs()
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	l, t := newLoad(w, o.scale, o.part, strconv.FormatInt(o.startAt, 36)), newTally()
	clients, err := l.prepare(&o.plan, t)
	if err != nil {
		return err
	}
	start := time.Unix(o.startAt, 0)
	if late := time.Since(start); late > 0 {
		return fmt.Errorf("the preload ended %v after --start-at; give a later time", late)
	}
	before := cpuSeconds(os.Getpid())
	r := l.measure(clients, t, start)
	r.CPU = map[string]float64{"load": cpuSeconds(os.Getpid()) - before}
	r.StartAt, r.Parts = o.startAt, []string{partName(o.part, o.startAt)}
	return o.finish(r, w)
}

// merge adds up the reports of all the parts of one run.
func merge(o *options) error {
	whole := new(report)
	for i, file := range o.files {
		r := new(report)
		if err := readJSON(file, r); err != nil {
			return err
		}
		switch {
		case i == 0:
			whole = r
		case len(r.Phases) != len(whole.Phases):
			return fmt.Errorf("%s is of another workload", file)
		default:
			whole.add(r)
		}
	}
	if len(whole.Parts) == 0 {
		return errors.New("merge needs the reports of \"cometbft load\"")
	}
	if err := whole.checkParts(); err != nil {
		return err
	}
	return whole.publish(o.report)
}
