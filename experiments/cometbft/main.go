// Command cometbft is the rival design: the registry's writes on an ordered log. See journal/ordered-log.md.
//
//	go run . bench ../../workloads/landrush.json --wan ../../wan.json [--scale 0.1] [--silent 1,4,7,10]
//
// starts one process for each operator and one that delays every link, runs the workload's writes, verifies every
// outcome, and exits non-zero if one is wrong or missing.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "cometbft:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) >= 2 && args[0] == "bench":
		return bench(parseOptions(args[1], args[2:]))
	case len(args) == 3 && args[0] == "child":
		return child(args[1], args[2])
	}
	return errors.New("usage: cometbft bench WORKLOAD.json [flags]; put -h after the workload for the flags")
}

// child runs an operator, or the relay, until the parent closes its standard input or dies.
func child(planFile, role string) error {
	var p plan
	if err := readJSON(planFile, &p); err != nil {
		return err
	}
	seat, err := strconv.Atoi(role)
	if err == nil {
		err = startOperator(&p, seat)
	} else {
		err = startRelay(&p)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	return err
}

type options struct {
	plan
	workload, wan, report string
	scale, seconds        float64
	phase, preload        int
}

func parseOptions(workload string, args []string) *options {
	o := &options{workload: workload}
	f := flag.NewFlagSet("bench", flag.ExitOnError)
	f.StringVar(&o.wan, "wan", "", "delay every link by this matrix")
	f.StringVar(&o.report, "report", "", "write a JSON report here")
	f.Float64Var(&o.scale, "scale", 1, "multiply the rates and the preload")
	f.IntVar(&o.phase, "phase", -1, "run only this phase, counting from 0")
	f.Float64Var(&o.seconds, "seconds", 0, "make each phase this long")
	f.IntVar(&o.preload, "preload", 50_000, "preload at most this many names, before scaling")
	f.IntVar(&o.BasePort, "port", 23000, "use 500 loopback ports from this one")
	f.StringVar(&o.Dir, "dir", "", "keep the operators' data under this directory (default: the temporary one)")
	f.Func("silent", "operators that never start, as 1,4,7,10", func(list string) error {
		return json.Unmarshal([]byte("["+strings.TrimSpace(list)+"]"), &o.Silent)
	})
	f.BoolVar(&o.Push, "push", true, "send proposals and votes straight to every peer")
	f.BoolVar(&o.Skip, "skip", true, "do not wait for a proposer that has been silent (needs --push)")
	f.BoolVar(&o.BigBuffers, "big-buffers", false, "give LevelDB 64 MB buffers and no compression")
	f.DurationVar(&o.Propose, "timeout-propose", 700*time.Millisecond, "CometBFT's timeout_propose")
	f.DurationVar(&o.Prevote, "timeout-prevote", 100*time.Millisecond, "CometBFT's timeout_prevote")
	f.DurationVar(&o.Precommit, "timeout-precommit", time.Millisecond, "CometBFT's timeout_precommit")
	f.DurationVar(&o.Commit, "timeout-commit", 0, "CometBFT's timeout_commit")
	f.DurationVar(&o.Gossip, "gossip", 3*time.Second, "CometBFT's peer_gossip_sleep_duration")
	f.DurationVar(&o.Flush, "flush", time.Millisecond, "CometBFT's flush_throttle_timeout")
	f.Parse(args)
	return o
}

func readJSON(path string, v any) error {
	raw, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(raw, v)
}

func writeJSON(path string, v any) error {
	raw, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(raw, '\n'), 0o644)
}
