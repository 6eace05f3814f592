// Package wide checks the promises on a whole deployment: real "ark" processes on hosts of their own, several shards, mirrors,
// relays and gateways, with the lab's liars among them. It records what clients send and get back while all of those fail,
// and judges the record. See docs/promises.md.
package wide

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const usage = `Check the promises on real processes, with shards, mirrors, relays and gateways. Exit with 1 if any is broken.

  arkcheck wide [--seed N]                     run every plan of the suite, and show that the judge can fail
  arkcheck wide --only PLAN,...                run some of them
  arkcheck wide --episodes A,B,... [flags]     run a plan of your own
  arkcheck wide RECORD...                      judge recordings again
  arkcheck wide --doctor RECORD                falsify a good recording in many ways, and demand that each is caught

It needs Linux, ip, unshare, nsenter and prlimit, and either root or user namespaces. All its traffic stays in namespaces of its own.
`

// A plan is one cluster, and what is done to it.
type plan struct {
	seed                            uint64
	shards, mirrors, rate, rushRate int
	relays, wan                     string
	lanes                           float64
	lab                             bool
	liars                           []int
	lies, episodes                  []string
}

type options struct {
	plan
	dir, bin, only string
	doctor, keep   bool
}

// suite is what one command runs. The seed picks the victims and the moments.
var suite = [][2]string{
	{"readers", "--shards 2 --episodes calm,mirrors-killed,gateways-paused,mirrors-paused,mirrors-silent,mirrors-power-cut,outage,race"},
	{"disks", "--lab --episodes kill-all,roll-back-in-turn,roll-back-and-restart-all,roll-back-a-moment,power-cut-and-wipe,wipe-in-turn,kill-at-rejoin,damage,ancient-disks"},
	{"rosters", "--shards 2 --liars 3,8 --episodes replace,rekey,amend,power-cut-some,partition,sleepers,chaos"},
	{"liars", "--liars 0,3,6,10 --episodes calm,race,kill-all,replace,slow-operator,outage,chaos"},
	{"leaders", "--episodes leaders-killed,leaders-deaf,leaders-mute,leader-paused,blip,overload"},
	{"relays", "--rate 60 --mirrors 13 --relays all --episodes relays-lonely,mirrors-old,power-cut,disks-full"},
	{"keys", "--rate 20 --mirrors 2 --relays none --episodes outage-in-change,rekey-all"},
	{"starved", "--lab --wan wan.json --rate 30 --mirrors 2 --relays none --rush 2000 --episodes starved-operator"},
}

func words(into *[]string) func(string) error {
	return func(list string) error { *into = strings.Split(list, ","); return nil }
}

func parse(args []string) (o options, rest []string, err error) {
	flags := flag.NewFlagSet("arkcheck wide", flag.ContinueOnError)
	flags.Uint64Var(&o.seed, "seed", rand.Uint64N(1e6), "decides the keys, the victims and the moments (default: a new one)")
	flags.IntVar(&o.shards, "shards", 1, "groups of 13 processes")
	flags.IntVar(&o.mirrors, "mirrors", 4, "standalone mirrors; every second has the one before as its upstream, and those in a liar's city lie")
	flags.StringVar(&o.relays, "relays", "half", "which mirrors are relays: all, half or none")
	flags.IntVar(&o.rate, "rate", 100, "actions a second, of about two requests each")
	flags.IntVar(&o.rushRate, "rush", 600, "claims a second in the episodes that have a rush")
	flags.Float64Var(&o.lanes, "lanes", 1, "multiplies the rates of the lanes")
	flags.BoolVar(&o.lab, "lab", false, "run the honest operators with arklab, so that a kill drops what they had not synced")
	flags.StringVar(&o.wan, "wan", "", "with --lab, delay the operators' links by the round trips in this `file`")
	flags.Func("liars", "the `seats` that lie, such as 2,8,11", func(list string) error {
		for word := range strings.SplitSeq(list, ",") {
			seat, err := strconv.Atoi(word)
			if err != nil || seat < 0 || seat >= seats {
				return errors.New("want seats from 0 to 12")
			}
			o.liars = append(o.liars, seat)
		}
		return nil
	})
	o.lies = []string{"equivocate+forge+stale", "withhold+replay", "erase+censor+stale", "slow+equivocate+steal"}
	flags.Func("lies", "the `behaviours` of each liar in turn (default "+strings.Join(o.lies, ",")+")", words(&o.lies))
	flags.Func("episodes", "some `of`: "+strings.Join(slices.Sorted(maps.Keys(episodes)), ", "), words(&o.episodes))
	flags.StringVar(&o.only, "only", "", "the `plans` of the suite to run: readers, disks, rosters, liars, leaders, relays, keys, starved")
	flags.StringVar(&o.dir, "dir", "", "a new `directory` for data, logs and recordings (default: a temporary one, kept on failure)")
	flags.StringVar(&o.bin, "bin", "", "the `directory` that has ark and arklab (default: build them)")
	flags.BoolVar(&o.keep, "keep", false, "keep the logs and the recording of a run that passes")
	flags.BoolVar(&o.doctor, "doctor", false, "also show that the judge catches falsified copies of the recording")
	flags.Usage = func() { fmt.Fprint(os.Stderr, usage, "\n"); flags.PrintDefaults() }
	if err := flags.Parse(args); err != nil {
		return o, nil, err
	}
	for _, name := range o.episodes {
		if episodes[name] == nil {
			return o, nil, fmt.Errorf("there is no episode %q", name)
		}
	}
	if o.shards < 1 || o.shards > 9 || o.mirrors < 1 || o.mirrors > 52 || o.rate < 1 {
		return o, nil, errors.New("want 1 to 9 shards, 1 to 52 mirrors, and some rate")
	}
	return o, flags.Args(), nil
}

// inside marks the copy of this program that runs in a network namespace of its own.
const inside = "ARKCHECK_WIDE_INSIDE"

// Main is "arkcheck wide".
func Main(ctx context.Context, args []string, out io.Writer) (err error) {
	defer func() {
		if caught := recover(); caught != nil {
			failed, ours := caught.(failure)
			if !ours {
				panic(caught)
			}
			err = failed.error
		}
	}()
	o, recordings, err := parse(args)
	must(err)
	if len(recordings) > 0 {
		for _, path := range recordings {
			err = errors.Join(err, report(out, path, o.doctor))
		}
		return err
	}
	if os.Getenv(inside) != "" {
		return o.run(ctx, out)
	}
	if o.dir == "" {
		o.dir = get(os.MkdirTemp("", "arkcheck-wide-"))
	} else {
		must(os.Mkdir(o.dir, 0o755))
	}
	defer os.Remove(o.dir) // if nothing has been kept
	if o.bin == "" {
		o.bin = filepath.Join(o.dir, "bin")
		defer os.RemoveAll(o.bin)
		const module = "github.com/ark-registry/ark/cmd/"
		if text, err := exec.Command("go", "build", "-o", o.bin+"/", module+"ark", module+"arklab").CombinedOutput(); err != nil {
			return fmt.Errorf("building ark and arklab (run this in the repository, or give --bin): %w: %s", err, text)
		}
	}
	plans := [][2]string{{"run", ""}}
	if o.episodes == nil {
		plans = slices.DeleteFunc(slices.Clone(suite), func(p [2]string) bool { return o.only != "" && !slices.Contains(strings.Split(o.only, ","), p[0]) })
	}
	for _, p := range plans {
		fmt.Fprintln(out, "\narkcheck wide --seed", o.seed, p[1], strings.Join(args, " "))
		cmd := exec.CommandContext(ctx, get(os.Executable()), slices.Concat([]string{"wide"}, strings.Fields(p[1]), args, []string{"--seed", fmt.Sprint(o.seed),
			"--dir", filepath.Join(get(filepath.Abs(o.dir)), p[0]), "--bin", get(filepath.Abs(o.bin)), fmt.Sprint("--doctor=", o.doctor || p[0] == "readers")})...)
		cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), out, os.Stderr, isolated()
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGINT) }
		if cmd.Run() != nil {
			err = errors.Join(err, fmt.Errorf("the plan %q failed; its logs and recording are in %s", p[0], filepath.Join(o.dir, p[0])))
		}
	}
	return err
}

func (o options) run(ctx context.Context, out io.Writer) error {
	must(os.Mkdir(o.dir, 0o755))
	if o.wan != "" {
		o.wan = get(filepath.Abs(o.wan))
	}
	path := filepath.Join(o.dir, "record.jsonl")
	o.record(ctx, out, path)
	err := report(out, path, o.doctor)
	if err == nil && !o.keep {
		return os.RemoveAll(o.dir)
	}
	for _, pattern := range []string{"data-*", "old-*", "home*"} {
		for _, dir := range get(filepath.Glob(filepath.Join(o.dir, pattern))) {
			must(os.RemoveAll(dir))
		}
	}
	return err
}

func (o options) record(ctx context.Context, out io.Writer, path string) {
	c := &cluster{network: get(newNetwork()), plan: o.plan, dir: o.dir, bin: o.bin, rec: newRecorder(path)}
	defer c.rec.close()
	defer c.close()
	defer func() {
		c.kill(slices.Concat(c.all(), c.retired)...)
		time.Sleep(100 * time.Millisecond) // for the last words of the watchers
	}()
	c.found()
	c.rec.add(event{Kind: kindRun, Genesis: get(os.ReadFile(c.path("genesis.json"))), Liars: c.liars, Note: c.rec.began.Format(time.RFC3339Nano)})
	fmt.Fprintln(out, "The recording begins at", c.rec.began.Format("15:04:05.000"))
	s := &script{load: newLoad(ctx, c), rng: rand.New(rand.NewPCG(o.seed, 0)), out: out, latest: "the start"}
	for seat := range s.offline {
		s.offline[seat] = c.secrets.Key("@offline", uint64(seat))
	}
	if s.recover() {
		stop := make(chan struct{})
		var loading sync.WaitGroup
		loading.Go(func() { s.load.run(stop) })
		s.sleep(3 * time.Second)
		s.snapshot(s.mirrors...)
		for _, name := range o.episodes {
			if episodes[name](s); !s.recover() {
				break
			}
			s.sleep(2 * time.Second)
		}
		close(stop)
		loading.Wait()
	}
	s.note("audit")
	s.audit()
}

func report(out io.Writer, path string, doctored bool) error {
	events := readRecording(path)
	v := judgeAll(events)
	v.print(out)
	var err error
	if len(v.broken) > 0 {
		err = fmt.Errorf("%s breaks the promises %v", path, slices.Sorted(maps.Keys(v.broken)))
	}
	if doctored {
		err = errors.Join(err, doctor(out, events, v))
	}
	return err
}
