package wide

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

const (
	// entryTime is how long a claim may need to enter a draw. The documents say some 4 s.
	entryTime = 4*time.Second + grace
	// noteEntrant marks a claim whose caller waits for its draw.
	noteEntrant = "entrant"
)

// A purse is the allowance of one seat, or of all the seats of one shard, during one window.
type purse struct {
	whose string
	most  int
	since time.Duration
}

// claimsWithin returns the versions that are claims, and were both first sent and shown to somebody during a window.
func (h *timeline) claimsWithin(w *event) (claims []int) {
	for n := 1; n <= h.newestBefore(w.End).version; n++ {
		if v := h.versions[n]; h.versions[n-1].unowned() && v.ours && v.offered >= w.Start {
			claims = append(claims, n)
		}
	}
	return claims
}

// blamesARuleInForce reports whether the rule of an opening that a refusal blames was in force then. It is true of an
// event that blames no rule. A rule begins some seconds before its window, and ends some after it.
func (j *judge) blamesARuleInForce(e *event) bool {
	return e.Blames == "" || slices.ContainsFunc(j.windows, func(w event) bool {
		return w.Kind == e.Blames && e.End > w.Start-prompt && e.Start < w.End+prompt
	})
}

// underOpening checks one name against the rules of an opening that were in force during a window.
func (j *judge) underOpening(h *timeline, w *event) {
	during := func(e *event) bool { return e.Start >= w.Start && e.Start <= w.End }
	switch w.Kind {
	case kindClosed:
		if slices.ContainsFunc(h.events, during) {
			early := h.claimsWithin(w)
			j.require(nothingBeforeTheBell, early == nil, "the versions %v of %s were claimed while %s", early, h.events[0].Name, w.Note)
		}
	case kindRationed:
		for _, n := range h.claimsWithin(w) {
			j.spent[purse{fmt.Sprint("in shard ", h.versions[n].Slot().Name.Shard(w.Shards)), seats * w.Allowance, w.Start}]++
			for _, e := range h.events {
				if strings.HasPrefix(e.Call, callAtSeat) && h.landed(e) == n {
					j.spent[purse{e.Call, w.Allowance, w.Start}]++
				}
			}
		}
	case kindDrawing:
		for _, e := range h.events {
			if e.Note == noteEntrant && e.Outcome == lost && slices.Equal(h.shown[e], []int{1}) && during(e) && e.Start+entryTime < min(w.End, h.sightings[0].End) {
				j.lostByLot(h, e)
			}
		}
	}
}

// lostByLot checks a claim that lost a draw for which it was made in good time. If it outranks the winner, that draw
// has wrongly left it out. A loser who is shown only a checkpoint has no lot to check by.
func (j *judge) lostByLot(h *timeline, e *event) {
	var winner cert.Certified
	loser := h.offerOf(e)
	if codec.Decode(e.Proof, &winner) != nil || loser == nil {
		return
	}
	if lot, stated := winner.Certificate.Lot(); stated {
		j.require(drawsAreByLot, bytes.Compare(rank(lot, winner.Record), rank(lot, loser)) < 0, "%v outranks the winner, who was first shown by %v", e, h.sightings[0].event)
	}
}

// rank computes a claim's rank in a draw. It follows docs/protocol.md, and does not use the registry's code.
func rank(lot cert.Lot, claim *record.Record) []byte {
	digest := claim.AsSigned().Digest()
	sum := sha256.Sum256(slices.Concat([]byte("ark/rank\x00"), binary.BigEndian.AppendUint64(nil, uint64(lot)), digest[:]))
	return sum[:]
}

// closeOpenings is for what can be judged only once every name has been.
func (j *judge) closeOpenings() {
	for _, p := range slices.SortedFunc(maps.Keys(j.spent), func(a, b purse) int { return strings.Compare(a.whose, b.whose) }) {
		j.require(allowancesHold, j.spent[p] <= p.most, "%d claims were saved %s, where the allowance was %d", j.spent[p], p.whose, p.most)
	}
	// Check that some claim was judged by a lot. A registry that held no draws would decide each name at once, and so
	// would pass with none.
	if slices.ContainsFunc(j.windows, func(w event) bool { return w.Kind == kindDrawing }) {
		j.require(drawsAreByLot, j.checked[drawsAreByLot] > 0, "no loser has waited for a draw and been shown its lot")
	}
}
