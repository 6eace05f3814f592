package wide

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/record"
)

// A timeline is what one name was at the end of a run, with each event of the run put in its place.
type timeline struct {
	versions  []version // by number. The first stands for the name before it was claimed.
	audited   int       // how many versions the audit's first reading had
	events    []*event
	shown     map[*event][]int // the versions that an answer or a certificate may stand for, oldest first
	sightings []sighting       // by the time of their ends, each of a newer version than the one before
}

type version struct {
	*record.Record
	token   string
	ours    bool          // whether we sent it
	offered time.Duration // when we first did
	mayLand bool          // whether some attempt to write it was not refused
}

func (v version) unowned() bool { return v.Record == nil || v.Owner.IsNobody() }

// A sighting is an event by whose end a version was certified.
type sighting struct {
	*event
	version int
}

// A gateway does not say which version it serves. So each write has a token in its data, which no other write has.
var tokenIn = regexp.MustCompile(`token-\d+`)

func tokenOf(r *record.Record) string { return string(tokenIn.Find(r.Data)) }

func sameContent(a, b *record.Record) bool {
	return a.Version == b.Version && a.Prev == b.Prev && a.Owner.Equal(b.Owner) && bytes.Equal(a.Data, b.Data)
}

// leavesIDToLibrary reports whether the client has signed the write itself, under a request id that was not recorded.
func (e *event) leavesIDToLibrary() bool {
	return slices.Contains([]string{"set", "transfer", "release"}, e.Call)
}

// mayHaveMade reports whether a record may be that of a write which has recorded what it sent. Two owners' releases of
// one version differ only in their request ids.
func (e *event) mayHaveMade(r *record.Record) bool {
	sent := get(record.Parse(e.Sent))
	return sameContent(sent, r) && (sent.Request == r.Request || e.leavesIDToLibrary())
}

func newTimeline(records [][]byte, events []*event) *timeline {
	h := &timeline{versions: []version{{}}, events: events, shown: map[*event][]int{}}
	for _, raw := range records {
		r := get(record.Parse(raw))
		h.versions = append(h.versions, version{Record: r, token: tokenOf(r)})
	}
	for _, e := range events {
		if e.Kind != kindWrite && e.Kind != kindOffer {
			continue
		}
		if n := h.landed(e); n > 0 {
			v := &h.versions[n]
			if !v.ours || e.Start < v.offered {
				v.ours, v.offered = true, e.Start
			}
			v.mayLand = v.mayLand || e.Kind == kindWrite && e.Outcome != refused
		}
	}
	newest := 0
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b *event) int { return cmp.Compare(a.End, b.End) }) {
		if seen := h.place(e); seen > newest {
			newest, h.sightings = seen, append(h.sightings, sighting{e, seen})
		}
	}
	return h
}

// place notes what an event shows, and returns the oldest version that the name must have reached by its end.
func (h *timeline) place(e *event) int {
	switch {
	case e.Kind == kindFinal:
	case e.Outcome == answered || e.Got != nil:
		if h.shown[e] = h.candidates(e); len(h.shown[e]) > 0 {
			return h.shown[e][0]
		}
	case e.Outcome == saved:
		return h.landed(e)
	}
	return 0
}

// landed returns the version that a write became, or 0.
func (h *timeline) landed(e *event) int {
	if e.Sent == nil {
		return max(0, slices.IndexFunc(h.versions, func(v version) bool { return v.token == e.Token }))
	}
	if n := int(get(record.Parse(e.Sent)).Version); n < len(h.versions) && e.mayHaveMade(h.versions[n].Record) {
		return n
	}
	return 0
}

// candidates returns the versions that an answer may stand for, oldest first. None can be shown before it was sent.
func (h *timeline) candidates(e *event) (versions []int) {
	for n, v := range h.versions {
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
		case e.Owned:
			fits = !v.unowned()
		case e.Via == viaIncluded:
			fits = n >= e.IncludedFrom && h.includedToken(e.IncludedFrom, n) == e.Token
		case e.Via == viaDNS || e.Via == viaCopy || e.Via == viaCached || e.Via == viaTransfer:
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

// includedToken returns the token of the data that an $INCLUDE line brings in, if the line names the version named
// while newest is the newest. A release in between ends the line for good.
func (h *timeline) includedToken(named, newest int) string {
	if named > newest || slices.ContainsFunc(h.versions[named:newest+1], version.unowned) {
		return ""
	}
	return h.versions[newest].token
}

// offerOf returns the first record that a call of Claim has signed, or nil.
func (h *timeline) offerOf(call *event) *record.Record {
	for _, e := range h.events {
		if e.Kind == kindOffer && e.Start >= call.Start && e.Start <= call.End {
			if r := get(record.Parse(e.Sent)); tokenOf(r) == call.Token {
				return r
			}
		}
	}
	return nil
}

// wasOvertaken reports whether the version after n had been sent by some moment. A liar's may have been sent at any time.
func (h *timeline) wasOvertaken(n int, moment time.Duration) bool {
	return n+1 < len(h.versions) && h.versions[n+1].offered <= moment
}

// newestBefore returns the sighting of the newest version that anybody had been shown by some moment.
func (h *timeline) newestBefore(moment time.Duration) sighting {
	if i, _ := slices.BinarySearchFunc(h.sightings, moment, func(s sighting, at time.Duration) int { return cmp.Compare(s.End, at) }); i > 0 {
		return h.sightings[i-1]
	}
	return sighting{}
}
