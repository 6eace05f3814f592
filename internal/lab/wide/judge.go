package wide

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/lab/proof"
	"github.com/ark-registry/ark/record"
)

const (
	// grace is how late a call may end. It leaves room for a machine that is busy.
	grace = 3 * time.Second
	// staleLag is how far behind a mirror may have been when it lost its disk. It allows for several checkpoints, which
	// are a second apart.
	staleLag = 5 * time.Second
	// dateLag is how far the operators' agreed time may be behind the true one.
	dateLag = time.Second
	// dnsTimeout is how long a DNS gateway waits for a proof, by default.
	dnsTimeout = 2 * time.Second
)

// A judge checks a recording against the promises. It verifies certificates and owners' signatures with arkcheck's own
// verifier.
type judge struct {
	verdict
	registry *proof.Registry
	windows  []event
	feeds    map[string][]*event // by name
	spent    map[purse]int
}

func judgeAll(events []event) verdict {
	j := &judge{verdict: newVerdict(), registry: get(proof.NewRegistry(events[0].Genesis)), feeds: map[string][]*event{}, spent: map[purse]int{}}
	byName := map[string][]*event{}
	for _, e := range events {
		switch e.Kind {
		case kindRoster:
			err := j.registry.Change(e.Proof)
			j.require(changesVerify, err == nil, "a change of roster: %v", err)
		case kindCheck:
			j.require(e.Promise, e.Outcome == held, "at %.1f s, %s", e.End.Seconds(), e.Note)
			if most := j.longest[e.Promise]; e.took() > most.took() {
				j.longest[e.Promise] = e
			}
		case kindFeed:
			j.feeds[e.Name] = append(j.feeds[e.Name], &e)
		case kindOutage, kindParted, kindServed, kindOldDisks, kindAlone, kindRescue, kindClosed, kindDrawing, kindRationed:
			j.windows = append(j.windows, e)
		case kindWrite, kindRead, kindStale:
			j.outcomes[e.Kind][fmt.Sprint(e.Via, " ", e.Outcome)]++
			fallthrough
		case kindOffer, kindFinal:
			byName[e.Name] = append(byName[e.Name], &e)
		}
	}
	delete(byName, record.RosterName) // Its changes have been checked above.
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		j.judgeName(j.forgiveRescues(byName[name]))
	}
	j.closeOpenings()
	for seat, what := range j.registry.Contradictions() {
		j.require(noFalseAccusation, slices.Contains(events[0].Liars, seat), "the certificates show that honest seat %d signed %s", seat, what)
	}
	return j.verdict
}

// forgiveRescues removes from one name's events what a rescue has listed as given up, and nothing else. A write of such
// a version is left with no outcome, since its owner may send it again. An answer without a record does not say which
// version it shows.
func (j *judge) forgiveRescues(events []*event) []*event {
	for _, rescue := range j.windows {
		first, listed := rescue.GivenUp[events[0].Name]
		if !listed {
			continue
		}
		events = slices.DeleteFunc(events, func(e *event) bool {
			if e.Start > rescue.End || e.Kind == kindOffer || e.Got != nil && get(record.Parse(e.Got[0])).Version < first {
				return false
			}
			if e.Kind == kindWrite && (e.Outcome == saved || e.Outcome == lost) {
				e.Outcome, e.Got, e.Proof = unknown, nil, nil
			}
			return e.Kind != kindWrite
		})
	}
	return events
}

func (j *judge) judgeName(events []*event) {
	if len(events) == 0 {
		return
	}
	j.oneRecordPerSlot(events)
	h := j.finalHistory(events)
	if h == nil {
		return
	}
	j.onlyWhatWasSent(h)
	for _, feed := range j.feeds[events[0].Name] {
		j.wholeFeed(h, feed)
	}
	for i := range j.windows {
		j.underOpening(h, &j.windows[i])
	}
	for _, e := range events {
		if e.Kind == kindOffer || e.Kind == kindFinal {
			continue
		}
		j.require(documentedFailures, e.Outcome != undocumented && j.blamesARuleInForce(e), "%v", e)
		if e.Limit > 0 {
			j.require(callsEndInTime, e.took() < e.Limit+grace, "%v took longer than %v", e, e.Limit)
		}
		if e.Got != nil {
			j.require(nothingIsLost, len(h.shown[e]) > 0, "%v shows a record that is not in the final history", e)
		}
		if e.Kind == kindWrite {
			j.write(h, e)
		} else if e.Outcome == answered {
			j.answer(h, e)
		}
		for i := range j.windows {
			j.duringWindow(h, e, &j.windows[i])
		}
	}
}

func (j *judge) oneRecordPerSlot(events []*event) {
	digests := map[uint64]proof.Digest{}
	for _, e := range events {
		for _, raw := range e.Got {
			r := get(proof.ParseRecord(raw))
			if _, seen := digests[r.Version]; !seen {
				digests[r.Version] = r.Digest
			}
			first := digests[r.Version]
			j.require(oneRecordPerSlot, r.Name == e.Name && first == r.Digest, "%v shows %v for version %d of %s, which is also %v", e, r.Digest, r.Version, r.Name, first)
		}
	}
}

// finalHistory checks that the rightful owner signed each step of what the name was at the end. It returns nil if that is not known.
func (j *judge) finalHistory(events []*event) *timeline {
	read := slices.DeleteFunc(slices.Clone(events), func(e *event) bool { return e.Kind != kindFinal })
	if len(read) == 0 {
		j.require(nothingIsLost, false, "the history of %s could not be read at the end", events[0].Name)
		return nil
	}
	first, final := read[0], read[len(read)-1]
	var prev *proof.Record
	for _, raw := range final.Got {
		r, p := get(proof.ParseRecord(raw)), onlyOwnersChange
		if prev != nil && prev.Unowned() {
			p = releasedNamesAreFree
		}
		err := j.registry.Valid(r, prev)
		j.require(p, err == nil, "%s version %d is certified, but %v", r.Name, r.Version, err)
		prev = r
	}
	h := newTimeline(final.Got, events)
	if h.audited = len(first.Got); final != first {
		j.savedSince(h, first, final)
	}
	return h
}

// savedSince checks that the versions which a second reading adds to a history were saved after the first reading
// began. Otherwise the first was stale. A date in the future shows nothing, since wrong clocks have then moved the
// agreed time.
func (j *judge) savedSince(h *timeline, first, second *event) {
	seen := h.newestBefore(first.Start)
	j.require(nothingIsLost, seen.version <= h.audited, "%v has %d versions, but version %d was shown by %v", first, h.audited, seen.version, seen.event)
	datedSince := second.AsOf >= first.Start-dateLag && second.AsOf <= second.End+stall
	j.require(wholeHistories, len(second.Got) > h.audited && datedSince,
		"%v has %d versions, and a later one %d, of which the next is dated %.1f s", first, h.audited, len(second.Got), second.AsOf.Seconds())
}

// onlyWhatWasSent checks that each version of a name that was ours is one that we sent, and that no change is there twice.
func (j *judge) onlyWhatWasSent(h *timeline) {
	for n := 1; n < len(h.versions); n++ {
		v, before := h.versions[n], h.versions[n-1]
		j.require(onlyOwnersChange, v.ours || before.unowned() || !before.ours, "%s version %d is certified, but its owner never sent it", v.Name, n)
		if n == 1 && strings.HasPrefix(v.Name, secretPrefix) {
			j.require(secretsAreNotStolen, v.ours, "%s went to a stranger", v.Name)
		}
		if v.token == "" || v.token == before.token { // A transfer keeps the data.
			continue
		}
		again := slices.ContainsFunc(h.versions[:n], func(earlier version) bool { return earlier.token == v.token })
		j.require(appliedOnce, !again, "%s version %d repeats the change %s", v.Name, n, v.token)
	}
}

// wholeFeed checks that a feed has brought an unbroken run of a name's versions, which ends with the last and has every one that was
// sent after the feed began. A liar may have added to the name since its history was read.
func (j *judge) wholeFeed(h *timeline, feed *event) {
	versions := h.versions[:min(h.audited+1, len(h.versions))]
	first := len(versions)
	if len(feed.Got) > 0 {
		first = min(first, int(get(record.Parse(feed.Got[0])).Version))
	}
	owed, missed := versions[first:], versions[first-1]
	whole := len(feed.Got) >= len(owed) && (first == 1 || feed.Start > 0 && missed.offered <= feed.Start)
	for i, raw := range feed.Got {
		whole = whole && int(get(record.Parse(raw)).Version) == first+i && (i >= len(owed) || bytes.Equal(raw, owed[i].Bytes()))
	}
	j.require(feedsOmitNothing, whole, "%v has %d records from version %d on, and the history has %d versions", feed, len(feed.Got), first, len(versions)-1)
}

// isNewClaim reports whether a write is a later run of "ark claim". Each run is a new request, so it loses a name that has moved on
// since an earlier run was saved. It must never take that name back.
func (e *event) isNewClaim() bool { return e.Rerun && strings.HasPrefix(e.Call, "claim") }

// answer checks that a lookup shows something that the name was, and nothing older than it has to.
func (j *judge) answer(h *timeline, e *event) {
	authentic := noForgedAnswers
	if e.Via == viaTransfer {
		authentic = trueZone
	}
	j.require(authentic, len(h.shown[e]) > 0, "%v shows what the name never was, or was not yet", e)
	if shown := h.shown[e]; e.Key != "" && len(shown) > 0 {
		v := h.versions[shown[0]]
		j.require(trueLists, !v.unowned() && slices.ContainsFunc(v.Owner.Keys, func(k record.PublicKey) bool { return k.Checksummed() == e.Key }), "%v is not a name of %s", e, e.Key)
	}
	switch {
	case e.Via == viaTransfer:
		j.zoneNeverGoesBack(h, e)
	case e.Kind == kindStale:
	case e.Call == callHistory:
		j.noOlderThan(wholeHistories, h, e, e.Start)
		if shown := h.shown[e]; len(shown) > 0 {
			same := func(raw []byte, v version) bool { return bytes.Equal(raw, v.Bytes()) }
			j.require(wholeHistories, slices.EqualFunc(e.Earlier, h.versions[1:max(1, shown[0])], same), "%v has other versions than the final history", e)
		}
	case e.Call == callPrivate || e.Call == callAvailable:
		j.noOlderThan(freshPrivateLookups, h, e, e.Start)
	case e.Via == viaCached:
		j.noOlderThan(boundedCache, h, e, e.Start-cacheFor)
	default:
		j.noOlderThan(cmp.Or(freshnessBy[e.Via], freshLookups), h, e, e.Start)
	}
}

// zoneNeverGoesBack compares a zone transfer with those before it. A zone need not be fresh, but an older one, or an
// empty one, would take from the secondaries what they had.
func (j *judge) zoneNeverGoesBack(h *timeline, e *event) {
	for _, earlier := range h.events {
		if now, then := h.shown[e], h.shown[earlier]; earlier.Via == viaTransfer && earlier.End <= e.Start && len(now) > 0 && len(then) > 0 && slices.Max(now) < then[0] {
			j.require(trueZone, false, "%v shows version %d, but version %d was shown by %v", e, slices.Max(now), then[0], earlier)
			return
		}
	}
}

var freshnessBy = map[via]promise{viaDNS: freshDNS, viaCopy: freshCopies, viaIncluded: freshInclusions, viaHTTP: freshHTTP, viaRDAP: freshRDAP, viaCLI: trueExitCodes, viaList: trueLists}

// noOlderThan checks that an event shows no older version than the newest that anybody had been shown by some moment.
func (j *judge) noOlderThan(p promise, h *timeline, e *event, moment time.Duration) {
	if shown, least := h.shown[e], h.newestBefore(moment); len(shown) > 0 {
		newest := shown[len(shown)-1]
		j.require(p, newest >= least.version, "%v shows version %d, but version %d was shown by %v", e, newest, least.version, least.event)
	}
}

var outcomesBy = map[via]promise{viaHTTP: trueHTTPUpdates, viaCLI: trueExitCodes, viaUpdate: trueDynamicUpdates, viaBulk: bulkJobsResume, viaEPP: trueEPP}

// write checks the outcome that a write's caller was told against what became of the write.
func (j *judge) write(h *timeline, e *event) {
	landed, gateway := h.landed(e), outcomesBy[e.Via]
	if e.Via == viaHTTP && e.Call == "claims" {
		gateway = trueHTTPClaims
	}
	if e.Wrong != "" {
		j.require(cmp.Or(gateway, wrongKeysChangeNothing), landed == 0, "%v was certified, though %s", e, e.Wrong)
	}
	switch e.Outcome {
	case saved:
		if e.Duplicate {
			j.require(trueExitCodes, e.Rerun, "%v names another run, though it is the first", e)
		}
		j.require(cmp.Or(gateway, nothingIsLost), landed > 0, "%v is not in the final history", e)
		if e.Version > 0 {
			j.require(gateway, landed == e.Version, "%v is version %d, and not %d as it says", e, landed, e.Version)
		}
	case lost:
		j.require(cmp.Or(gateway, lostIsLost), landed == 0 || e.isNewClaim() && h.wasOvertaken(landed, e.End), "%v is version %d all the same", e, landed)
	case refused:
		j.require(cmp.Or(gateway, refusedIsRefused), landed == 0 || h.versions[landed].mayLand, "%v is version %d all the same", e, landed)
	}
	if (e.Outcome == saved || e.Outcome == lost) && !slices.Contains([]via{viaCLI, viaUpdate, viaBulk, viaEPP}, e.Via) {
		err := j.certificate(e)
		j.require(certifiedOutcomes, err == nil, "%v: %v", e, err)
	}
	if e.Call == "Claim" {
		j.noOlderThan(claimIsCurrent, h, e, e.Start)
	}
}

// certificate checks the proof that came with "saved" or "lost": it verifies, and it is of the write itself or of a rival.
func (j *judge) certificate(e *event) error {
	certified, err := j.registry.Certified(e.Proof, e.Known)
	if err != nil {
		return err
	}
	got := get(record.Parse(e.Got[0]))
	mine, inPlace := tokenOf(got) == e.Token, true
	if e.Sent != nil {
		sent := get(record.Parse(e.Sent))
		mine, inPlace = e.mayHaveMade(got), sent.Slot() == got.Slot()
	}
	if certified.Digest != proof.Digest(got.Digest()) || !inPlace || e.Outcome == saved && !mine || e.Outcome == lost && mine {
		return fmt.Errorf("it came with the certificate of %v", got.Slot())
	}
	return nil
}

// duringWindow checks what a request is owed, or must not be given, because of the state that the registry was in.
func (j *judge) duringWindow(h *timeline, e, w *event) {
	if w.Kind == kindRescue {
		if e.Outcome == saved && e.Start < w.End {
			j.require(rescuesKeepOrList, h.landed(e) > 0, "%v is gone, and the rescue did not list it", e)
		}
		return
	}
	if e.Start < w.Start || e.Start > w.End {
		return
	}
	switch w.Kind {
	case kindOldDisks, kindAlone:
		switch {
		case e.Kind != kindStale || e.Via == viaTransfer:
		case w.Kind == kindOldDisks || e.Via != viaHTTP:
			j.noOlderThan(cmp.Or(w.Promise, mirrorsCatchUpFirst), h, e, w.Start-staleLag)
		case e.AsOf != 0: // A mirror that reaches nobody owes an answer all the same, but must not call it newer than it is.
			j.noOlderThan(mirrorsCatchUpFirst, h, e, e.AsOf-staleLag)
		}
	case kindServed:
		j.owedAnAnswer(e, w)
	case kindOutage:
		j.duringOutage(e, w)
		fallthrough
	case kindParted:
		if e.Kind == kindWrite { // An old certificate may be shown again, but none may be made.
			made := len(h.shown[e]) > 0 && h.versions[h.shown[e][0]].offered >= w.Start
			p := writesNeedAQuorum
			if w.Promise == newcomersAwaitTheTrueEnd {
				p = w.Promise
			}
			j.require(p, e.End > w.End || !made, "%v, while %s", e, w.Note)
		}
	}
}

// owedAnAnswer checks that a request was answered, in a window in which the operators were well, whatever happened to
// the mirrors.
func (j *judge) owedAnAnswer(e, w *event) {
	switch {
	case e.Via == viaHTTP || e.Via == viaRDAP || e.Outcome == unreachable: // These are the mirrors and gateways themselves.
	case strings.Contains(e.Call, "paused"):
	case e.Kind == kindRead:
		j.require(cmp.Or(w.Promise, lookupsPassBadMirrors), e.Outcome == answered, "%v, while %s", e, w.Note)
	case e.Kind == kindWrite && e.Limit == writeLimit && e.Wrong == "": // A caller who gave up early is owed nothing.
		j.require(cmp.Or(w.Promise, writesPassBadRelays), e.Outcome == saved || e.Outcome == lost, "%v, while %s", e, w.Note)
	}
}

func (j *judge) duringOutage(e, w *event) {
	if e.Via == viaCached { // This gateway is not harmed in an outage, so every query has its reply.
		j.require(promptServfail, e.Outcome != unreachable && e.took() < dnsTimeout+grace, "%v, while %s", e, w.Note)
		if e.Start < w.Start+cacheFor+lookupLimit {
			return
		}
	}
	if e.Kind == kindRead {
		j.require(freshnessNeedsAQuorum, e.End > w.End || e.Outcome != answered, "%v, while %s", e, w.Note)
	} else if e.Kind == kindStale && e.Via != viaHTTP {
		// While a seat is between two keys, every checkpoint is of a roster that has lost a key. A reader who was
		// handed the change must refuse those. Any other reader may refuse too, if the liars leave too few operators
		// that agree.
		betweenKeys := w.Promise == retiredKeysCountForNothing && e.Outcome == refused && strings.Contains(e.Note, "has left the roster")
		j.require(staleReadsInOutages, e.Outcome == answered || betweenKeys, "%v, while %s", e, w.Note)
		if w.Promise == retiredKeysCountForNothing && e.Via != viaTransfer && e.Known >= w.Known && e.End <= w.End {
			j.require(retiredKeysCountForNothing, e.Outcome != answered, "%v rests on a roster that has lost a key, while %s", e, w.Note)
		}
	}
}
