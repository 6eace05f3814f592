package rescue

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A rank is how well the surveys show that a record was saved. A rank between named and certified is one more than the last
// round in which the record had a proof. By the lock rule, a proof shows that no rival was certified in an earlier round. An
// endorsement by an honest operator shows that there was a proof in its round.
type rank int

const (
	unnamed   rank = -1
	named     rank = 0 // in a vote, or in so few endorsements that they may all be liars'
	certified rank = math.MaxInt32
)

// A tally gathers what the surveys show of one shard's slots.
type tally struct {
	verifier  *cert.Verifier
	shard     int
	records   map[record.Digest]*record.Record
	ranks     map[record.Digest]rank
	endorsers map[cert.Entry]roster.Set
	succeeded map[record.Slot]bool // the next version shows which record was certified, which may itself be missing
}

func newTally(v *cert.Verifier, shard int) *tally {
	return &tally{v, shard, map[record.Digest]*record.Record{}, map[record.Digest]rank{}, map[cert.Entry]roster.Set{}, map[record.Slot]bool{}}
}

func (t *tally) rank(digest record.Digest) rank {
	if r, ok := t.ranks[digest]; ok {
		return r
	}
	return unnamed
}

func (t *tally) raise(digest record.Digest, to rank) { t.ranks[digest] = max(t.rank(digest), to) }

func (t *tally) addRecords(records ...*record.Record) {
	for _, r := range records {
		if r.Slot().Name.Shard(t.verifier.Shards()) == t.shard {
			t.records[r.Digest()] = r
		}
	}
}

// addCertificates passes over those that do not verify, as addSurvey does over batches: a liar must not be able to stop a plan.
func (t *tally) addCertificates(certificates []*cert.Certified) {
	for _, c := range certificates {
		verdict, q, shown := t.verifier.Certified(c), c.Certificate, certified
		if c.Checkpoint != nil {
			q = c.Checkpoint.Certificate
		} else if verdict != nil && q != nil {
			shown = rank(q.Round) + 1 // retired keys could have completed it
		}
		if !hasHonestSigner(t.verifier, verdict, q) {
			continue
		}
		for _, r := range append([]*record.Record{c.Record}, c.Later...) {
			t.addRecords(r)
			t.raise(r.Digest(), shown)
		}
	}
}

func (t *tally) addSurvey(s *Survey) {
	t.addCertificates(s.Certificates)
	t.addRecords(s.Records...)
	for _, proof := range s.Proofs {
		if t.verifier.Quorum(proof, t.shard) == nil {
			t.raise(proof.Digest, rank(proof.Round)+1)
		}
	}
	bundles := map[record.Digest]*cert.Bundle{}
	for _, b := range s.Bundles {
		bundles[b.Root()] = b
		t.addRecords(b.Records...)
	}
	for _, b := range s.Batches {
		if b.Header.Shard != t.shard || !authentic(t.verifier.Batch(b)) {
			continue
		}
		for _, e := range b.Entries {
			t.addEntry(b.Header, e)
		}
		for _, run := range b.Runs {
			if bundle := bundles[run.Bundle]; bundle != nil && len(bundle.Records) == run.Count {
				for i := range run.Selected.All() {
					t.addEntry(b.Header, run.Entry(bundle.Records[i]))
				}
			}
		}
	}
}

func (t *tally) addEntry(h *cert.Header, e cert.Entry) {
	t.raise(e.Digest, named)
	if e.Kind != cert.Endorsement || t.verifier.Unseated(h) {
		return
	}
	t.endorsers[e] = t.endorsers[e].With(h.Seat)
	if t.endorsers[e].Len() >= t.verifier.Size().OneHonest() {
		t.raise(e.Digest, rank(e.Round)+1)
	}
}

// beyond returns, in the order of their slots, the records with any rank that a ledger lacks.
func (t *tally) beyond(l *ledger.Ledger) []*record.Record {
	records := slices.DeleteFunc(slices.Collect(maps.Values(t.records)), func(r *record.Record) bool {
		return r.Version <= l.Newest(r.Slot().Name).Slot.Version
	})
	slices.SortFunc(records, func(a, b *record.Record) int {
		return cmp.Or(a.Slot().Compare(b.Slot()), slices.Compare(a.Bytes(), b.Bytes()))
	})
	// An honest operator votes for a record only after the version before it is certified.
	for _, r := range slices.Backward(records) {
		if t.rank(r.Digest()) > named {
			t.raise(r.Prev, certified)
			t.succeeded[record.Slot{Name: r.Slot().Name, Version: r.Version - 1}] = true
		}
	}
	return slices.DeleteFunc(records, func(r *record.Record) bool { return t.rank(r.Digest()) == unnamed })
}

// carry chooses, for each slot after a ledger's checkpoint, the valid record that outranks all others. It notes the rest in a.
func (t *tally) carry(l *ledger.Ledger, a *Account) (carried []*record.Record, _ error) {
	for records := t.beyond(l); len(records) > 0; {
		slot, count := records[0].Slot(), 1
		for count < len(records) && records[count].Slot() == slot {
			count++
		}
		rivals := records[:count]
		records = records[count:]
		if rivals[0].Name == record.RosterName {
			a.noteRosters(t.verifier, rivals)
			continue
		}
		prev, err := l.Record(slot.Name)
		if err != nil {
			return nil, err
		}
		if last := len(carried) - 1; last >= 0 && carried[last].Slot().Name == slot.Name {
			prev = carried[last]
		}
		if winner := t.choose(prev, rivals, a); winner != nil {
			carried = append(carried, winner)
		}
	}
	return carried, nil
}

// choose returns the winner among the records of one slot, or nil. prev is the newest record of their name that is kept. Only a
// certificate shows that the others were not saved, so without one the slot is listed even if it has a winner.
func (t *tally) choose(prev *record.Record, rivals []*record.Record, a *Account) *record.Record {
	first := rivals[0]
	orphans := slices.ContainsFunc(rivals, func(r *record.Record) bool { return r.Follows(prev) != nil })
	rivals = slices.DeleteFunc(rivals, func(r *record.Record) bool { return r.Verify(t.verifier.ID(), prev) != nil })
	if len(rivals) == 0 {
		if orphans {
			a.giveUp(first, "the version before it is not carried over")
		}
		return nil
	}
	slices.SortStableFunc(rivals, func(a, b *record.Record) int { return cmp.Compare(t.rank(b.Digest()), t.rank(a.Digest())) })
	switch best := t.rank(rivals[0].Digest()); {
	case len(rivals) > 1 && t.rank(rivals[1].Digest()) == best:
		a.giveUp(first, "it has rivals, and nothing shows which one won")
		return nil
	case best == certified:
		a.Certified++
		return rivals[0]
	case t.succeeded[first.Slot()]:
		a.giveUp(first, "the record that won is in no survey")
		return nil
	case len(rivals) > 1 || orphans:
		a.giveUp(first, "it has rivals, and the likeliest is carried over without a certificate")
	}
	a.Unproven++
	return rivals[0]
}
