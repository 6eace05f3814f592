// Spec searches the models of the core's rules, and fails unless every case ends as expected. README.md explains them.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/spec/names"
	"github.com/ark-registry/ark/spec/order"
	"github.com/ark-registry/ark/spec/search"
)

func main() {
	large := flag.Bool("large", false, "search the large worlds instead of the small ones")
	only := flag.String("run", "", "search only the cases whose names contain this `text`, and show how each breaks")
	parallel := flag.Int("parallel", runtime.GOMAXPROCS(0), "search so many `cases` at once")
	flag.Parse()

	cases := slices.DeleteFunc(slices.Concat(order.Cases(), names.Cases()), func(c search.Case) bool {
		return c.Large != *large || !strings.Contains(name(c), *only)
	})
	if len(cases) == 0 || flag.NArg() > 0 || *parallel < 1 {
		fmt.Fprintln(os.Stderr, "These arguments choose no case.")
		flag.Usage()
		os.Exit(2)
	}

	var (
		running sync.WaitGroup
		turns   = make(chan struct{}, *parallel)
		mu      sync.Mutex
		failed  int
	)
	for _, c := range cases {
		turns <- struct{}{}
		running.Go(func() {
			began := time.Now()
			result := c.Run()
			mu.Lock()
			defer mu.Unlock()
			if report(c, result, time.Since(began), *only != ""); result.Verdict != c.Want {
				failed++
			}
			<-turns
		})
	}
	running.Wait()
	if fmt.Printf("%d passed, %d failed\n", len(cases)-failed, failed); failed > 0 {
		os.Exit(1)
	}
}

func name(c search.Case) string {
	if c.Without == "" {
		return c.World
	}
	return fmt.Sprintf("%s, without %q", c.World, c.Without)
}

func report(c search.Case, r search.Result, took time.Duration, trace bool) {
	outcome, expected := "ok", ""
	if r.Verdict != c.Want {
		outcome, expected, trace = "FAIL", fmt.Sprintf(" (expected: %s)", c.Want), true
	}
	fmt.Printf("%-4s %9d states %4.0f s  %-14s  %s%s\n", outcome, r.States, took.Seconds(), r.Verdict, name(c), expected)
	for i := 0; trace && i < len(r.Trace); i++ {
		fmt.Printf("%8d. %s %s %s\n", i+1, r.Trace[i].Actor, r.Trace[i].Verb, r.Trace[i].Object)
	}
}
