// Package wide checks the promises on a whole deployment: real "ark" processes on hosts of their own, several shards, mirrors,
// relays and gateways, with the lab's liars among them. See cmd/arkcheck/README.md.
//
// A plan describes a cluster, and names the episodes that a script is to put it through. All the while a load of owners and
// readers writes what it sends and gets back into a recording. The judge then reads that recording, and nothing else.
package wide

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A failure means that the check itself could not go on, which says nothing of the promises. Nearly every step of an episode can
// fail in that way, so steps panic with it, and Main turns that into an error.
type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func get[T any](value T, err error) T { must(err); return value }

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
	switch {
	case err != nil:
		return err
	case len(recordings) > 0:
		for _, path := range recordings {
			err = errors.Join(err, o.report(out, path))
		}
		return err
	case os.Getenv(inside) != "":
		return o.runPlan(ctx, out)
	}
	return o.runEachPlan(ctx, args, out)
}

// runEachPlan starts this program again for each plan, in a network namespace of its own.
func (o options) runEachPlan(ctx context.Context, args []string, out io.Writer) (err error) {
	if o.dir == "" {
		o.dir = get(os.MkdirTemp("", "arkcheck-wide-"))
	} else {
		must(os.Mkdir(o.dir, 0o755))
	}
	defer os.Remove(o.dir) // if nothing has been kept
	if o.bin == "" {
		o.bin = filepath.Join(o.dir, "bin")
		defer os.RemoveAll(o.bin)
	}
	dir, bin := get(filepath.Abs(o.dir)), get(filepath.Abs(o.bin))
	for _, p := range o.chosenPlans() {
		words := slices.Concat(strings.Fields(p.flags), args)
		whole, _, _ := parse(words) // Both parts are known to parse.
		must(buildMissing(ctx, bin, whole.programs()))
		fmt.Fprintf(out, "\nThe plan %q, with seed %d: %s\n", p.name, o.seed, p.flags)
		words = append(words, "--seed", fmt.Sprint(o.seed), "--dir", filepath.Join(dir, p.name), "--bin", bin)
		cmd := exec.CommandContext(ctx, get(os.Executable()), append([]string{"wide"}, words...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), out, os.Stderr, isolated()
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGINT) }
		if refusal := cmd.Start(); refusal != nil {
			return fmt.Errorf("%s: %w", NoNamespaces, refusal)
		}
		if cmd.Wait() != nil {
			err = errors.Join(err, fmt.Errorf("the plan %q failed; its logs and recording are in %s", p.name, filepath.Join(o.dir, p.name)))
		}
	}
	return err
}

func (o options) runPlan(ctx context.Context, out io.Writer) error {
	must(os.Mkdir(o.dir, 0o755))
	for _, path := range []*string{&o.wan, &o.older} {
		if *path != "" {
			*path = get(filepath.Abs(*path))
			get(os.Stat(*path))
		}
	}
	path := filepath.Join(o.dir, "record.jsonl")
	o.record(ctx, out, path)
	err := o.report(out, path)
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
	c.memories = get(os.MkdirTemp("/dev/shm", "arkcheck-"))
	defer c.close()
	c.commands = c.program(ark)
	c.found()
	c.rec.add(event{Kind: kindRun, Genesis: get(os.ReadFile(c.path("genesis.json"))), Liars: c.liars, Note: c.rec.Began.Format(time.RFC3339Nano)})
	fmt.Fprintln(out, "The recording begins at", c.rec.Began.Format("15:04:05.000"))
	s := &script{load: newLoad(ctx, c), rng: rand.New(rand.NewPCG(o.seed, 0)), out: out, latest: "the start"}
	s.play()
}

// report judges a recording, and returns an error if it breaks a promise.
func (o options) report(out io.Writer, path string) (err error) {
	events := get(readRecording(path))
	v := judgeAll(events)
	v.print(out)
	broken := slices.DeleteFunc(v.brokenPromises(), func(p promise) bool { return o.unhurried && slices.Contains(hurried, p) })
	if len(broken) > 0 {
		err = fmt.Errorf("%s breaks the promises %v", path, broken)
	}
	if o.falsify {
		err = errors.Join(err, falsify(out, events, v))
	}
	return err
}
