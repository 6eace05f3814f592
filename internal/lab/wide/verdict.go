package wide

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// examples is how many breaches of one promise are printed.
const examples = 4

// A verdict says how often each promise was checked, and how it was broken.
type verdict struct {
	checked  map[promise]int
	broken   map[promise][]string
	longest  map[promise]event       // of the checks that took time
	outcomes map[kind]map[string]int // by way and outcome
}

func newVerdict() verdict {
	return verdict{map[promise]int{}, map[promise][]string{}, map[promise]event{}, map[kind]map[string]int{kindWrite: {}, kindRead: {}, kindStale: {}}}
}

func (v verdict) require(p promise, kept bool, format string, args ...any) {
	if v.checked[p]++; !kept {
		v.broken[p] = append(v.broken[p], fmt.Sprintf(format, args...))
	}
}

func (v verdict) brokenPromises() []promise { return slices.Sorted(maps.Keys(v.broken)) }

func (v verdict) print(out io.Writer) {
	for _, kind := range []kind{kindWrite, kindRead, kindStale} {
		var counts []string
		for _, key := range slices.Sorted(maps.Keys(v.outcomes[kind])) {
			counts = append(counts, fmt.Sprint(key, " ", v.outcomes[kind][key]))
		}
		fmt.Fprintf(out, "%s: %s\n", kind, strings.Join(counts, ", "))
	}
	for _, p := range slices.Sorted(maps.Keys(v.checked)) {
		fmt.Fprintf(out, "  %-3v %-42s %7d checked %5d broken", p, titles[p], v.checked[p], len(v.broken[p]))
		if most, ok := v.longest[p]; ok {
			fmt.Fprintf(out, "   longest %.1f s: %s", most.took().Seconds(), most.Note)
		}
		fmt.Fprintln(out)
		for _, example := range v.broken[p][:min(examples, len(v.broken[p]))] {
			fmt.Fprintln(out, "        ", strings.Join(strings.Fields(example), " "))
		}
	}
}
