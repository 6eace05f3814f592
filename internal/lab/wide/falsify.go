package wide

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/record"
)

// This file checks that the judge can catch faults in a real recording. The judge's own tests use made-up recordings. A
// real one could still be too thin to show any fault, if the load left out what the judge goes by. So a real one is
// falsified too.

// A falsification changes one event of a recording, after which the judge must find a promise broken.
type falsification struct {
	breaks promise
	what   string
	fits   func(*event) bool
	change func(*event)
}

func flipped(raw []byte) []byte {
	raw = slices.Clone(raw)
	raw[len(raw)-40] ^= 1
	return raw
}

func falsifications(events []event) []falsification {
	histories, busySince := map[string][][]byte{}, map[string]time.Duration{}
	sendings := map[string]int{} // by token. A record that is sent again may land though one attempt was refused.
	for _, e := range events {
		if e.Kind == kindWrite && e.Sent != nil {
			sendings[tokenOf(get(record.Parse(e.Sent)))]++
		}
		if e.Kind == kindFinal {
			histories[e.Name] = e.Got
		}
		if e.Kind == kindWrite && e.Got != nil && busySince[e.Name] == 0 && get(record.Parse(e.Got[0])).Version > 20 {
			busySince[e.Name] = e.End
		}
	}
	// late picks an answer about a busy name, long after its first versions.
	late := func(way via) func(*event) bool {
		return func(e *event) bool {
			return e.Kind == kindRead && e.Via == way && e.Call == "" && e.Outcome == answered && busySince[e.Name] > 0 && e.Start > busySince[e.Name]+2*cacheFor
		}
	}
	first := func(e *event) *record.Record { return get(record.Parse(histories[e.Name][0])) }
	savedSet := func(e *event) bool {
		return e.Kind == kindWrite && e.Outcome == saved && e.Call == "set" && e.Via == viaGo && sendings[tokenOf(get(record.Parse(e.Sent)))] == 1
	}
	longHistory := func(e *event) bool {
		return e.Kind == kindFinal && len(e.Got) > 3 && !get(record.Parse(e.Got[len(e.Got)-2])).Owner.IsNobody()
	}
	list := []falsification{
		{certifiedOutcomes, "a certificate has a bit flipped", savedSet, func(e *event) { e.Proof = flipped(e.Proof) }},
		{nothingIsLost, "a history loses its end", longHistory, func(e *event) { e.Got = e.Got[:1] }},
		{oneRecordPerSlot, "a loser is shown its own record", func(e *event) bool { return e.Outcome == lost && e.Sent != nil }, func(e *event) { e.Got = [][]byte{e.Sent} }},
		{onlyOwnersChange, "an owner's signature is spoilt", longHistory, func(e *event) {
			last := len(e.Got) - 1
			e.Got = append(slices.Clone(e.Got[:last]), flipped(e.Got[last]))
		}},
		{freshLookups, "a lookup gives the first version", late(viaGo), func(e *event) { e.Got = histories[e.Name][:1] }},
		{noForgedAnswers, "DNS gives data that nobody wrote", late(viaDNS), func(e *event) { e.Token = "token-0" }},
		{refusedIsRefused, "a saved write is called refused", savedSet, func(e *event) { e.Outcome, e.Got = refused, nil }},
		{lostIsLost, "a saved write is called lost", savedSet, func(e *event) { e.Outcome = lost }},
		{freshnessNeedsAQuorum, "an outage is laid over fresh answers", func(e *event) bool { return e.Kind == kindServed }, func(e *event) { e.Kind = kindOutage }},
		{wholeHistories, "a history lacks its first version", func(e *event) bool { return len(e.Earlier) > 0 }, func(e *event) { e.Earlier = e.Earlier[1:] }},
		{freshDNS, "DNS gives the first version", late(viaDNS), func(e *event) { e.Token = tokenOf(first(e)) }},
		{boundedCache, "the cache gives the first version", late(viaCached), func(e *event) { e.Token = tokenOf(first(e)) }},
		{freshHTTP, "HTTP says that a name is absent", late(viaHTTP), func(e *event) { e.Got = nil }},
		{freshRDAP, "RDAP gives the first version", late(viaRDAP), func(e *event) { e.Unowned, e.Digest = false, fmt.Sprint(first(e).Digest()) }},
		{trueDynamicUpdates, "a dynamic update is saved to no effect", func(e *event) bool { return e.Via == viaUpdate && e.Outcome == saved }, func(e *event) { e.Token = "token-0" }},
		{trueZone, "a transfer has data that nobody wrote", func(e *event) bool { return e.Via == viaTransfer }, func(e *event) { e.Token = "token-0" }},
	}
	if !slices.ContainsFunc(events, func(e event) bool { return e.Kind == kindFeed }) {
		return list
	}
	return append(list, []falsification{
		{freshPrivateLookups, "a private lookup calls a busy name new", func(e *event) bool {
			return e.Call == callPrivate && e.Outcome == answered && busySince[e.Name] > 0 && e.Start > busySince[e.Name]
		}, func(e *event) { e.Got = nil }},
		{feedsOmitNothing, "a feed lacks a version", func(e *event) bool { return e.Kind == kindFeed && len(e.Got) > 2 }, func(e *event) {
			e.Got = slices.Concat(e.Got[:1], e.Got[2:])
		}},
		{freshCopies, "the copy gives the first version", late(viaCopy), func(e *event) { e.Token = tokenOf(first(e)) }},
	}...)
}

// falsify tries each falsification on a recording whose verdict is known, and returns an error unless the judge catches it.
func falsify(out io.Writer, events []event, before verdict) (err error) {
	for _, f := range falsifications(events) {
		i := slices.IndexFunc(events, func(e event) bool { return f.fits(&e) })
		caught := i >= 0 && len(before.broken[f.breaks]) == 0
		if caught {
			copied := slices.Clone(events)
			f.change(&copied[i])
			// It is quicker to judge only the name of that event, or for a window the names that are always busy.
			name := copied[i].Name
			copied = slices.DeleteFunc(copied, func(e event) bool {
				return e.Name != "" && e.Name != name && (name != "" || !strings.HasPrefix(e.Name, hotPrefix))
			})
			caught = len(judgeAll(copied).broken[f.breaks]) > 0
		}
		fmt.Fprintf(out, "  falsified: %-40s caught as %v: %t\n", f.what, f.breaks, caught)
		if !caught {
			err = errors.Join(err, fmt.Errorf("the judge is not shown to notice that %s", f.what))
		}
	}
	return err
}
