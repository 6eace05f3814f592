package judge

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/proof"
)

// A chain holds every certified record of one name that anyone was shown, by version.
type chain map[uint64]*proof.Record

func (j *judge) name(name string, requests []request) {
	records := j.oneRecord(requests)
	j.ownerSigned(records)
	j.secret(name, records)
	j.certified(requests, records)
	j.refusals(requests, records)
	j.freshness(requests)
	j.durable(name, requests)
	j.linearizable(name, requests, records)
}

// find returns the version that operators have made of a record, or nil.
func (c chain) find(sent *proof.Record) *proof.Record {
	for _, r := range c {
		if r.AsSigned == sent.AsSigned {
			return r
		}
	}
	return nil
}

func (j *judge) oneRecord(requests []request) chain {
	records := chain{}
	for _, r := range requests {
		for _, got := range r.got {
			first := cmp.Or(records[got.Version], got)
			records[got.Version] = first
			j.require(OneRecord, got.Name == r.Name && got.Digest == first.Digest,
				"%v shows %v for %s version %d, which is also %v", r, got.Digest, got.Name, got.Version, first.Digest)
		}
	}
	return records
}

// ownerSigned checks each record's signature, and that a name passes out of our hands only by a record that we sent.
// Anyone may claim a free name.
func (j *judge) ownerSigned(records chain) {
	ours := false
	for _, version := range slices.Sorted(maps.Keys(records)) {
		r, prev := records[version], records[version-1]
		if prev == nil && version > 1 {
			continue // durable reports the gap
		}
		sent := j.wasOffered(r)
		err := j.registry.Valid(r, prev)
		j.require(OwnerSigned, err == nil, "%s version %d is certified, but %v", r.Name, version, err)
		if ours && !prev.Unowned() && !sent {
			j.require(OwnerSigned, false, "%s version %d is certified, but its owner never sent it", r.Name, version)
		}
		ours = sent
	}
}

// secret checks that a secret name goes to one of our claims. A stranger could have learnt the name only by reading a
// sealed claim too early.
func (j *judge) secret(name string, records chain) {
	if first := records[1]; first != nil && strings.HasPrefix(name, history.SecretPrefix) {
		_, sent := j.offered[first.Digest]
		j.require(Secret, sent, "%s went to a stranger's claim, %v", name, first.Digest)
	}
}

func (j *judge) certified(requests []request, records chain) {
	for _, r := range requests {
		if !r.Decided() || r.Imported() && j.registry.HasImport() {
			continue
		}
		shown, err := j.registry.Certified(r.Proof, r.KnownRoster)
		j.require(Certified, err == nil, "%v: %v", r, err)
		if err != nil {
			continue
		}
		// A call of Claim that has lost may be shown the name's newest record. In that case another claim must have the
		// first version, and the name must not be exactly as the claimant asked.
		winner := shown
		if r.isLostClaim() && records[1] != nil && shown.Version > 1 && !shown.SameState(r.sent) {
			winner = records[1]
		}
		sameSlot := shown.Name == r.sent.Name && winner.Version == r.sent.Version && shown.Digest == r.newest().digest
		if r.sent.Version == 1 && r.sent.Since > 0 { // It may have any version of its name.
			winner, sameSlot = cmp.Or(records.find(r.sent), shown), shown.Name == r.sent.Name && shown.Digest == r.newest().digest
			sameSlot = sameSlot && (r.Outcome != history.Saved || shown.Digest == winner.Digest)
		}
		if !sameSlot || (winner.AsSigned == r.sent.AsSigned) != (r.Outcome == history.Saved) {
			j.require(Certified, false, "%v sent %v, and the certificate is for %v", r, r.sent.Digest, shown.Digest)
		}
	}
}

func (j *judge) refusals(requests []request, records chain) {
	mayLand := map[proof.Digest]bool{}
	for _, r := range requests {
		if r.Kind == history.Write && r.Outcome != history.Refused {
			mayLand[r.sent.AsSigned] = true
		}
	}
	for _, r := range requests {
		switch {
		case r.Outcome == history.Undocumented:
			j.require(Refusal, false, "%v failed with neither a refusal nor an unknown outcome: %s", r, r.Error)
		case r.Kind == history.Write && !mayLand[r.sent.AsSigned]:
			j.require(Refusal, records.find(r.sent) == nil, "%v was certified all the same (%s)", r, r.Error)
		case r.Kind == history.Stale && r.Outcome == history.Answered:
			j.require(StaleReads, !r.Fresh, "%v claims to be fresh", r)
		}
	}
}

// freshness checks that each fresh answer is at least as new as the newest version that anyone had been shown when it
// was asked for.
func (j *judge) freshness(requests []request) {
	ended := slices.SortedFunc(slices.Values(requests), func(a, b request) int { return cmp.Compare(a.End, b.End) })
	begun := slices.SortedFunc(slices.Values(requests), func(a, b request) int { return cmp.Compare(a.Start, b.Start) })
	var floor request
	for _, r := range begun {
		for ; len(ended) > 0 && ended[0].End < r.Start; ended = ended[1:] {
			if ended[0].newest().version > floor.newest().version {
				floor = ended[0]
			}
		}
		if r.fresh() {
			j.require(Fresh, r.newest().version >= floor.newest().version, "%v came after %v", r, floor)
		}
		if r.fresh() && r.Kind != history.Write && !r.Fresh {
			j.require(Fresh, false, "%v is not marked fresh, and was not refused", r)
		}
	}
}

// durable looks for every record that was ever certified in the last listing of the name's versions.
func (j *judge) durable(name string, requests []request) {
	var last request
	for _, r := range requests {
		if r.Kind == history.Versions && (last.Event == nil || r.Start > last.Start) {
			last = r
		}
	}
	if last.Event == nil || !last.fresh() {
		j.require(Durable, false, "the versions of %s could not be read at the end", name)
		return
	}
	for _, r := range requests {
		for _, got := range r.got {
			kept := got.Version <= uint64(len(last.got)) && last.got[got.Version-1].Digest == got.Digest
			j.require(Durable, kept, "version %d from %v is missing from %v", got.Version, r, last)
		}
	}
}
