package wide

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ark-registry/ark/record"
)

// doctor falsifies one event of a recording at a time, and demands that the judge then finds the right promise broken.
func doctor(out io.Writer, events []event, before verdict) (err error) {
	histories := map[string][][]byte{}
	for _, e := range events {
		if e.Kind == kindFinal {
			histories[e.Name] = e.Got
		}
	}
	// late reports whether e is an answer about a busy name, long after its first versions.
	firstSeen := map[string]time.Duration{}
	late := func(e *event, via string) bool {
		return e.Kind == kindRead && e.Via == via && e.Outcome == answered && firstSeen[e.Name] > 0 && e.Start > firstSeen[e.Name]+2*cacheFor
	}
	for _, e := range events {
		if e.Kind == kindWrite && e.Got != nil && firstSeen[e.Name] == 0 && get(record.Parse(e.Got[0])).Version > 20 {
			firstSeen[e.Name] = e.End
		}
	}
	first := func(e *event) *record.Record { return get(record.Parse(histories[e.Name][0])) }
	isSaved := func(e *event) bool {
		return e.Kind == kindWrite && e.Outcome == saved && e.Call == "set" && e.Via == "go"
	}
	isLong := func(e *event) bool { return e.Kind == kindFinal && len(e.Got) > 3 }
	for _, lie := range []struct {
		promise int
		what    string
		fits    func(*event) bool
		change  func(*event)
	}{
		{1, "a certificate has a bit flipped", isSaved, func(e *event) { e.Proof = slices.Clone(e.Proof); e.Proof[len(e.Proof)-40] ^= 1 }},
		{3, "a history loses its end", isLong, func(e *event) { e.Got = e.Got[:1] }},
		{4, "a loser is shown its own record", func(e *event) bool { return e.Outcome == lost && e.Sent != nil }, func(e *event) { e.Got = [][]byte{e.Sent} }},
		{5, "an owner's signature is spoilt", isLong, func(e *event) {
			e.Got = slices.Clone(e.Got)
			last := slices.Clone(e.Got[len(e.Got)-1])
			last[len(last)-40] ^= 1
			e.Got[len(e.Got)-1] = last
		}},
		{6, "a lookup gives the first version", func(e *event) bool { return late(e, "go") }, func(e *event) { e.Got = histories[e.Name][:1] }},
		{7, "DNS gives data that nobody wrote", func(e *event) bool { return late(e, "dns") }, func(e *event) { e.Token = "token-0" }},
		{21, "a saved write is called refused", isSaved, func(e *event) { e.Outcome, e.Got = refused, nil }},
		{22, "a saved write is called lost", isSaved, func(e *event) { e.Outcome = lost }},
		{31, "an outage is laid over fresh answers", func(e *event) bool { return e.Kind == kindServed }, func(e *event) { e.Kind = kindOutage }},
		{56, "DNS gives the first version", func(e *event) bool { return late(e, "dns") }, func(e *event) { e.Token = string(tokenIn.Find(first(e).Data)) }},
		{57, "the cache gives the first version", func(e *event) bool { return late(e, "cached") }, func(e *event) { e.Token = string(tokenIn.Find(first(e).Data)) }},
		{60, "HTTP says that a name is absent", func(e *event) bool { return late(e, "http") }, func(e *event) { e.Got = nil }},
		{63, "RDAP gives the first version", func(e *event) bool { return late(e, "rdap") }, func(e *event) { e.Unowned, e.Digest = false, fmt.Sprint(first(e).Digest()) }},
	} {
		i := slices.IndexFunc(events, func(e event) bool { return lie.fits(&e) })
		if i < 0 {
			fmt.Fprintf(out, "  doctored: %s: the recording has no such event\n", lie.what)
			continue
		}
		// Only the events of that name are judged again, which is quicker.
		changed := events[i]
		lie.change(&changed)
		copied := slices.Concat(events[:i], []event{changed}, events[i+1:])
		busy := slices.MaxFunc(events, func(a, b event) int { return len(a.Got) - len(b.Got) }).Name
		copied = slices.DeleteFunc(copied, func(e event) bool {
			return e.Kind == kindCheck || e.Name != "" && e.Name != changed.Name && (changed.Name != "" || e.Name != busy && len(histories[e.Name]) < 20)
		})
		caught := len(before.broken[lie.promise]) == 0 && len(judgeAll(copied).broken[lie.promise]) > 0
		fmt.Fprintf(out, "  doctored: %-38s caught as P%d: %t\n", lie.what, lie.promise, caught)
		if !caught {
			err = errors.Join(err, fmt.Errorf("the judge is not shown to notice that %s", lie.what))
		}
	}
	return err
}
