// Command cometbft is the rival design: the registry's writes on an ordered log. See journal/ordered-log.md.
//
//	go run . bench ../../workloads/landrush.json --wan ../../wan.json [--scale 0.1] [--silent 1,4,7,10]
//
// starts one process for each operator and one that delays every link, runs the workload's writes, verifies every
// outcome, and exits non-zero if one is wrong or missing. The commands node, load and merge do the same on separate machines.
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

const usage = `usage:
	cometbft bench WORKLOAD.json [--wan wan.json [--network packets --loss 0.1]]
	cometbft node --hosts H0,...,H12 --seat N --dir DIR
	cometbft load WORKLOAD.json --hosts H0,...,H12 --part I/N --start-at UNIXTIME --report FILE
	cometbft merge [--report FILE] REPORT...
"cometbft node -h" lists the flags of all four`

func run(args []string) error {
	go keepOnBBR()
	switch {
	case len(args) >= 2 && args[0] == "bench":
		return bench(parseOptions(args[1], args[2:]))
	case len(args) >= 1 && args[0] == "node":
		return runNode(parseOptions("", args[1:]))
	case len(args) >= 2 && args[0] == "load":
		return runPart(parseOptions(args[1], args[2:]))
	case len(args) >= 2 && args[0] == "merge":
		return merge(parseOptions("", args[1:]))
	case len(args) == 3 && args[0] == "child":
		return runChild(args[1], args[2])
	}
	return errors.New(usage)
}

// runChild runs an operator, or the relay, until the parent closes its standard input or dies.
func runChild(planFile, role string) error {
	var p plan
	if err := readJSON(planFile, &p); err != nil {
		return err
	}
	seat, err := strconv.Atoi(role)
	if err != nil {
		return runRelay(&p)
	}
	if _, err = startOperator(&p, seat); err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	return err
}

type options struct {
	plan
	workload, wan, report string
	scale, seconds        float64
	phase, preload, seat  int
	part                  part
	startAt               int64
	files                 []string
}

func parseOptions(workload string, args []string) *options {
	o := &options{workload: workload, part: part{0, 1}}
	f := flag.NewFlagSet("cometbft", flag.ExitOnError)
	// --wan, --network and --loss make the network more like a real one, and --silent adds faults. They gain no speed, and are off so that
	// a plain run needs no file and no root. Give the same as arklab has, for a comparison such as those of journal/ordered-log.md.
	f.StringVar(&o.wan, "wan", "", "delay every link by this matrix")
	f.Func("network", "packets: make the delays of --wan beneath the kernel's own TCP, which needs root", func(network string) error {
		if o.Packets = network == "packets"; !o.Packets {
			return errors.New("the only choice is packets")
		}
		return nil
	})
	f.Float64Var(&o.Loss, "loss", 0, "lose this percentage of the packets between cities")
	f.Func("hosts", "the 13 operators' machines, in the order of the seats", func(list string) error {
		o.Hosts = strings.Split(list, ",")
		return nil
	})
	f.IntVar(&o.seat, "seat", -1, "the operator that this node is")
	f.Func("part", "I/N: offer the writes of the cities whose number is I modulo N", func(text string) error {
		_, err := fmt.Sscanf(text, "%d/%d", &o.part.index, &o.part.of)
		return err
	})
	f.Int64Var(&o.startAt, "start-at", 0, "begin the first phase at this Unix time, which all parts must share")
	f.StringVar(&o.report, "report", "", "write a JSON report here")
	f.Float64Var(&o.scale, "scale", 1, "multiply the rates and the preload")
	f.IntVar(&o.phase, "phase", -1, "run only this phase, counting from 0")
	f.Float64Var(&o.seconds, "seconds", 0, "make each phase this long")
	f.IntVar(&o.preload, "preload", 50_000, "preload at most this many names, before scaling")
	f.IntVar(&o.BasePort, "port", 15400, "use the ports from this one: 33 on separate machines, and 500 on one")
	f.StringVar(&o.Dir, "dir", "", "keep the operators' data under this directory (default: the temporary one)")
	f.Func("silent", "operators that never start, as 1,4,7,10", func(list string) error {
		return json.Unmarshal([]byte("["+strings.TrimSpace(list)+"]"), &o.Silent)
	})
	f.BoolVar(&o.Push, "push", true, "send proposals and votes straight to every peer")
	f.BoolVar(&o.Skip, "skip", true, "do not wait for a proposer that has been silent (needs --push)")
	f.BoolVar(&o.Compact, "compact", true, "push a block with short hashes in place of its records")
	f.DurationVar(&o.Repair, "repair-after", time.Second, "gossip a block only to a peer that has lacked it for so long (needs --push)")
	// --big-buffers was meant to speed LevelDB up. It is off because it tripled the memory for no measured gain (journal/ordered-log.md).
	// Give it only to repeat that trial.
	f.BoolVar(&o.BigBuffers, "big-buffers", false, "give LevelDB 64 MB buffers and no compression")
	f.DurationVar(&o.Propose, "timeout-propose", 2*time.Second, "CometBFT's timeout_propose")
	f.DurationVar(&o.Prevote, "timeout-prevote", 100*time.Millisecond, "CometBFT's timeout_prevote")
	f.DurationVar(&o.Precommit, "timeout-precommit", time.Millisecond, "CometBFT's timeout_precommit")
	// A wait after each commit would let late votes and more writes gather. It is off because every write would wait
	// too. Give it only to see CometBFT as it is usually set up.
	f.DurationVar(&o.Commit, "timeout-commit", 0, "CometBFT's timeout_commit")
	f.DurationVar(&o.Gossip, "gossip", 500*time.Millisecond, "CometBFT's peer_gossip_sleep_duration")
	f.DurationVar(&o.Flush, "flush", time.Millisecond, "CometBFT's flush_throttle_timeout")
	f.Parse(args)
	o.files = f.Args()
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
