package main

import (
	"fmt"
	"io"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/judge"
)

const examples = 5

// report judges the recording at path, and returns an error if a promise is broken.
func report(out io.Writer, path string) error {
	h, err := history.Read(path)
	if err != nil {
		return err
	}
	verdict, err := judge.Check(h)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	summarize(out, h)
	for _, promise := range judge.Promises {
		broken := verdict.Broken[promise]
		fmt.Fprintf(out, "  %-13s %8d checked %6d broken\n", promise, verdict.Checked[promise], len(broken))
		for _, example := range broken[:min(examples, len(broken))] {
			fmt.Fprintln(out, "      ", example)
		}
	}
	if len(verdict.Broken) > 0 {
		return fmt.Errorf("%s (seed %d) breaks %d of the promises", path, h.Seed, len(verdict.Broken))
	}
	return nil
}

func summarize(out io.Writer, h *history.History) {
	outcomes := map[history.Kind]map[history.Outcome]int{history.Write: {}, history.Lookup: {}, history.Stale: {}}
	longest := map[history.Kind]time.Duration{}
	for _, e := range h.Events {
		if counts := outcomes[e.Kind]; counts != nil {
			counts[e.Outcome]++
		}
		longest[e.Kind] = max(longest[e.Kind], (e.End - e.Start).Round(time.Millisecond))
	}
	fmt.Fprintf(out, "Writes %v, lookups %v, stale lookups %v\n", outcomes[history.Write], outcomes[history.Lookup], outcomes[history.Stale])
	fmt.Fprintf(out, "Longest lookup %v, wait for recovery %v, wait for progress %v\n",
		longest[history.Lookup], longest[history.Recovered], longest[history.Calm])
}
