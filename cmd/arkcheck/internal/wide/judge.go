package wide

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/cmd/arkcheck/internal/proof"
	"github.com/ark-registry/ark/record"
)

// titles are the promises that the judge can find broken, by their numbers in the list of promises.
var titles = map[int]string{
	1: "saved and lost come with a certificate", 3: "nothing certified is lost", 4: "one record for a slot", 5: "only the owner changes a name",
	6: "a lookup is fresh", 7: "no answer is forged", 9: "no write without a quorum", 10: "progress with 9 honest operators",
	11: "stale reads without a quorum", 12: "a race of 300 ends in seconds", 14: "operators agree", 19: "a mirror catches up before it answers",
	21: "refused is refused", 22: "lost is lost", 23: "every failure is a documented one", 24: "a change is applied once", 26: "Claim is current",
	27: "a released name is claimed anew", 28: "too few or former keys change nothing", 29: "a secret name is not stolen", 30: "no honest operator is accused",
	31: "nothing is fresh without a quorum", 33: "nothing crashes", 38: "calls end in time", 39: "lookups pass by bad mirrors", 40: "writes pass by bad relays",
	41: "bad leaders cost seconds", 43: "restarted operators return", 44: "wiped and rolled-back operators return", 45: "the registry recovers under load",
	46: "one slow operator stops nothing", 47: "status shows the live", 48: "mirrors and gateways return", 49: "a full disk stops a server", 50: "changes of roster verify",
	51: "changes of roster complete", 52: "sleepers follow the roster", 53: "Renew gives a current certificate", 56: "DNS is fresh", 57: "cached DNS is within its bound",
	60: "HTTP is fresh", 61: "HTTP's outcomes of updates are true", 62: "HTTP's outcomes of claims are true", 63: "RDAP is fresh",
	65: "the zone file is right", 67: "exit codes are true", 69: "the audit passes",
}

const (
	// grace is how late a call may end. It leaves room for a machine that is busy.
	grace = 3 * time.Second
	// staleLag is how far behind a mirror may have been when it lost its disk. Checkpoints are a second apart.
	staleLag = 5 * time.Second
)

type verdict struct {
	checked map[int]int
	broken  map[int][]string
	longest map[int]event
	counts  map[string]int
}

type judge struct {
	verdict
	registry *proof.Registry
	windows  []event
}

func (e *event) String() string {
	return fmt.Sprintf("%s %s %s of %s (%.3f to %.3f s) %s %s", e.Via, e.Kind, e.Call, e.Name, e.Start.Seconds(), e.End.Seconds(), e.Outcome, e.Note)
}

func (j *judge) require(promise int, kept bool, format string, args ...any) {
	if j.checked[promise]++; !kept {
		j.broken[promise] = append(j.broken[promise], fmt.Sprintf(format, args...))
	}
}

func judgeAll(events []event) verdict {
	j := &judge{verdict: verdict{map[int]int{}, map[int][]string{}, map[int]event{}, map[string]int{}}, registry: get(proof.NewRegistry(events[0].Genesis))}
	byName := map[string][]*event{}
	for i := range events {
		switch e := &events[i]; e.Kind {
		case kindRoster:
			err := j.registry.Change(e.Proof)
			j.require(50, err == nil, "a change of roster: %v", err)
		case kindCheck:
			j.require(e.Promise, e.Outcome == held, "at %.1f s, %s", e.End.Seconds(), e.Note)
			if most := j.longest[e.Promise]; e.End-e.Start > most.End-most.Start {
				j.longest[e.Promise] = *e
			}
		case kindOutage, kindParted, kindServed, kindOldDisks:
			j.windows = append(j.windows, *e)
		case kindWrite, kindRead, kindStale:
			j.counts[e.Kind+" "+e.Via+" "+e.Outcome]++
			fallthrough
		case kindOffer, kindFinal:
			byName[e.Name] = append(byName[e.Name], e)
		}
	}
	delete(byName, record.RosterName) // Its changes have been checked above.
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		j.name(byName[name])
	}
	for seat, what := range j.registry.Contradictions() {
		j.require(30, slices.Contains(events[0].Liars, seat), "the certificates show that honest seat %d signed %s", seat, what)
	}
	return j.verdict
}

// A version is one step of a name's final history. The first stands for the name before it was claimed.
type version struct {
	*record.Record
	token   string
	offered time.Duration // when we first sent it
	ours    bool
}

func (v version) unowned() bool { return v.Record == nil || v.Owner.IsNobody() }

var tokenIn = regexp.MustCompile(`token-\d+`)

func sameContent(a, b *record.Record) bool {
	return a.Version == b.Version && a.Prev == b.Prev && a.Owner.Equal(b.Owner) && bytes.Equal(a.Data, b.Data)
}

// A sighting is a moment by which a version was certified.
type sighting struct {
	*event
	version int
}

func (j *judge) name(events []*event) {
	chain, complete := j.history(events)
	if !complete {
		return
	}
	sent := map[*event]*record.Record{}
	tokens := map[string]time.Duration{}
	for _, e := range events {
		if e.Sent != nil {
			sent[e] = get(record.Parse(e.Sent))
		}
		if first, ok := tokens[e.Token]; e.Kind == kindWrite && e.Token != "" && (!ok || e.Start < first) {
			tokens[e.Token] = e.Start
		}
	}
	// landed returns the version that a write became, or 0.
	landed := func(e *event) int {
		if r := sent[e]; r == nil {
			return max(0, slices.IndexFunc(chain, func(v version) bool { return v.token == e.Token }))
		} else if int(r.Version) < len(chain) && sameContent(r, chain[r.Version].Record) {
			return int(r.Version)
		}
		return 0
	}
	mayLand := map[int]bool{}
	for _, e := range events {
		if e.Kind != kindWrite && e.Kind != kindOffer {
			continue
		}
		if n := landed(e); n > 0 {
			if v := &chain[n]; !v.ours || e.Start < v.offered {
				v.ours, v.offered = true, e.Start
			}
			mayLand[n] = mayLand[n] || e.Kind == kindWrite && e.Outcome != refused
		}
	}
	for n := 1; n < len(chain); n++ {
		v, before := chain[n], chain[n-1]
		j.require(5, v.ours || before.unowned() || !before.ours, "%s version %d is certified, but its owner never sent it", v.Name, n)
		if n == 1 && strings.HasPrefix(v.Name, secretPrefix) {
			j.require(29, v.ours, "%s went to a stranger", v.Name)
		}
		if n > 1 && before.unowned() {
			j.checked[27]++ // The verifier has checked that it is a claim.
		}
		if v.token != "" && v.token != before.token {
			again := slices.ContainsFunc(chain[:n], func(earlier version) bool { return earlier.token == v.token })
			// Claim signs anew when it finds the name released, and cannot know that it was its own claim that was released.
			reclaimed := before.unowned() && slices.ContainsFunc(events, func(e *event) bool { return e.Token == v.token && strings.HasPrefix(strings.ToLower(e.Call), "claim") })
			j.require(24, !again || reclaimed, "%s version %d repeats the change %s", v.Name, n, v.token)
		}
	}

	var sightings []sighting
	shown := map[*event][]int{}
	for _, e := range events {
		if e.Outcome == answered && e.Kind != kindFinal || e.Got != nil && e.Kind == kindWrite {
			shown[e] = candidates(e, chain)
			if e.Got != nil {
				j.require(3, len(shown[e]) > 0, "%v shows a record that is not in the final history", e)
			}
			if e.Kind != kindWrite {
				j.require(7, len(shown[e]) > 0, "%v shows what the name never was, or was not yet", e)
			}
			if len(shown[e]) > 0 {
				sightings = append(sightings, sighting{e, shown[e][0]})
			}
		} else if e.Kind == kindWrite && e.Outcome == saved {
			sightings = append(sightings, sighting{e, landed(e)})
		}
	}
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.End, b.End) })
	for i := 1; i < len(sightings); i++ { // Each now stands for the newest so far.
		if sightings[i].version <= sightings[i-1].version {
			sightings[i] = sightings[i-1]
		}
	}
	floor := func(at time.Duration) sighting {
		if i, _ := slices.BinarySearchFunc(sightings, at, func(s sighting, at time.Duration) int { return cmp.Compare(s.End, at) }); i > 0 {
			return sightings[i-1]
		}
		return sighting{}
	}
	current := func(promise int, e *event, slack time.Duration) {
		if versions, least := shown[e], floor(e.Start-slack); len(versions) > 0 {
			newest := versions[len(versions)-1]
			j.require(promise, newest >= least.version, "%v shows version %d, but version %d was shown by %v", e, newest, least.version, least.event)
		}
	}

	for _, e := range events {
		if e.Kind == kindOffer || e.Kind == kindFinal {
			continue
		}
		j.require(23, e.Outcome != undocumented, "%v", e)
		if e.Limit > 0 {
			j.require(38, e.End-e.Start < e.Limit+grace, "%v took longer than %v", e, e.Limit)
		}
		switch {
		case e.Kind == kindWrite:
			n := landed(e)
			j.write(e, n, mayLand[n], sent[e])
			if e.Call == "Claim" && e.Got != nil {
				current(26, e, 0)
			}
		case e.Kind == kindRead && e.Via == "cached":
			current(57, e, cacheFor)
		case e.Kind == kindRead:
			current(cmp.Or(map[string]int{"dns": 56, "http": 60, "rdap": 63, "cli": 67}[e.Via], 6), e, 0)
		case e.Kind == kindStale:
			for _, w := range j.windows {
				if w.Kind == kindOldDisks && e.Start > w.Start && e.Start < w.End {
					current(19, e, e.Start-w.Start+staleLag)
				}
			}
		}
		j.inWindows(e, chain, shown[e])
	}
}

// history checks that every record that was shown fits one chain, each step of which its owner signed, and returns that chain.
func (j *judge) history(events []*event) (chain []version, complete bool) {
	var final *event
	digests := map[uint64]proof.Digest{}
	for _, e := range events {
		if e.Kind == kindFinal && e.Outcome == answered {
			final = e
		}
		for _, raw := range e.Got {
			r := get(proof.ParseRecord(raw))
			first, seen := digests[r.Version]
			j.require(4, r.Name == e.Name && (!seen || first == r.Digest), "%v shows %v for version %d of %s, which is also %v", e, r.Digest, r.Version, r.Name, first)
			if !seen {
				digests[r.Version] = r.Digest
			}
		}
	}
	if final == nil {
		j.require(3, false, "the history of %s could not be read at the end", events[0].Name)
		return nil, false
	}
	chain = []version{{}}
	var prev *proof.Record
	for _, raw := range final.Got {
		r := get(proof.ParseRecord(raw))
		err := j.registry.Valid(r, prev)
		j.require(5, err == nil, "%s version %d is certified, but %v", r.Name, r.Version, err)
		parsed := get(record.Parse(raw))
		prev, chain = r, append(chain, version{Record: parsed, token: string(tokenIn.Find(parsed.Data))})
	}
	return chain, true
}

// candidates returns the versions that an answer may stand for, oldest first. None can be shown before it was sent.
func candidates(e *event, chain []version) (versions []int) {
	for n, v := range chain {
		var fits bool
		switch {
		case e.Got != nil:
			fits = n > 0 && bytes.Equal(v.Bytes(), e.Got[0])
		case e.Digest != "":
			if n > 0 {
				digest := v.Digest()
				fits = strings.HasPrefix(hex.EncodeToString(digest[:]), e.Digest)
			}
		case e.Unowned:
			fits = v.unowned()
		case e.Via == "dns" || e.Via == "cached":
			fits = v.token == e.Token
		default:
			fits = n == 0
		}
		if fits && v.offered <= e.End {
			versions = append(versions, n)
		}
	}
	return versions
}

// write judges an outcome, given the version that the write became, if any.
func (j *judge) write(e *event, landed int, mayLand bool, sent *record.Record) {
	promise := func(usual int) int {
		if e.Via == "http" && e.Call == "claims" {
			return 62
		}
		return cmp.Or(map[string]int{"http": 61, "cli": 67}[e.Via], usual)
	}
	isClaim := strings.HasPrefix(strings.ToLower(e.Call), "claim") && sent == nil
	if e.Wrong != "" {
		j.require(28, landed == 0, "%v was certified, though %s", e, e.Wrong)
	}
	switch e.Outcome {
	case saved:
		j.require(promise(3), landed > 0, "%v is not in the final history", e)
	case lost: // A claim that wins, and loses the name before it has looked, is rightly told so.
		j.require(promise(22), landed == 0 || isClaim, "%v is version %d all the same", e, landed)
	case refused:
		j.require(promise(21), landed == 0 || mayLand, "%v is version %d all the same", e, landed)
	}
	if e.Outcome != saved && e.Outcome != lost || e.Via == "cli" {
		return
	}
	certified, err := j.registry.Certified(e.Proof, e.Known)
	if j.require(1, err == nil, "%v: %v", e, err); err != nil {
		return
	}
	got := get(record.Parse(e.Got[0]))
	mine := sent != nil && sameContent(sent, got) || sent == nil && string(tokenIn.Find(got.Data)) == e.Token
	right := certified.Digest == proof.Digest(got.Digest()) && (sent == nil || sent.Slot() == got.Slot())
	if !right || e.Outcome == saved && !mine || e.Outcome == lost && mine && !isClaim {
		j.require(1, false, "%v came with the certificate of %v", e, got.Slot())
	}
}

func (j *judge) inWindows(e *event, chain []version, shown []int) {
	for _, w := range j.windows {
		began := w.Start
		if e.Via == "cached" {
			began += cacheFor + lookupLimit
		}
		switch within := e.End <= w.End; {
		case e.Start < began || e.Start > w.End || w.Kind == kindOldDisks:
		case w.Kind == kindServed:
			// HTTP and RDAP are the mirrors themselves, and a caller who gave up early or was paused is owed nothing.
			if e.Via == "http" || e.Via == "rdap" || e.Outcome == unreachable || strings.Contains(e.Call, "paused") || e.Via == "cli" && e.Kind == kindWrite {
				continue
			}
			if e.Kind == kindRead {
				j.require(39, e.Outcome == answered, "%v, while %s", e, w.Note)
			} else if e.Kind == kindWrite && e.Limit == writeLimit && e.Wrong == "" {
				j.require(40, e.Outcome == saved || e.Outcome == lost, "%v, while %s", e, w.Note)
			}
		case e.Kind == kindWrite: // An old certificate may be shown again, but none may be made.
			made := len(shown) > 0 && chain[shown[0]].offered >= w.Start
			j.require(9, !within || !made, "%v, while %s", e, w.Note)
		case e.Kind == kindRead && w.Kind == kindOutage:
			j.require(31, !within || e.Outcome != answered, "%v, while %s", e, w.Note)
		case e.Kind == kindStale && w.Kind == kindOutage && e.Via != "http":
			j.require(11, e.Outcome == answered, "%v, while %s", e, w.Note)
		}
	}
}

func (v verdict) print(out io.Writer) {
	for _, kind := range []string{kindWrite, kindRead, kindStale} {
		fmt.Fprintf(out, "%s:", kind)
		for _, key := range slices.Sorted(maps.Keys(v.counts)) {
			if rest, ok := strings.CutPrefix(key, kind+" "); ok {
				fmt.Fprintf(out, " %s %d,", rest, v.counts[key])
			}
		}
		fmt.Fprintln(out)
	}
	for _, promise := range slices.Sorted(maps.Keys(v.checked)) {
		fmt.Fprintf(out, "  P%-2d %-42s %7d checked %5d broken", promise, titles[promise], v.checked[promise], len(v.broken[promise]))
		if most, ok := v.longest[promise]; ok {
			fmt.Fprintf(out, "   longest %.1f s: %s", (most.End - most.Start).Seconds(), most.Note)
		}
		fmt.Fprintln(out)
		for _, example := range v.broken[promise][:min(4, len(v.broken[promise]))] {
			fmt.Fprintln(out, "        ", strings.Join(strings.Fields(example), " "))
		}
	}
}
