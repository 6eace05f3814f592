package rescue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A rank is how well the surveys show that a record was saved.
//
// Endorsements are not simply counted. With four survivors and four liars, a count would award names to thieves. What matters is
// whether the endorsers are too many to all be liars.
type rank int

const (
	marked   rank = iota // good, by some operator
	endorsed             // by so few that they may all be liars
	// early means that an honest operator endorsed it ahead of the log. No rival was then certified ahead of the log in that
	// epoch, but the fold may have taken one.
	early
	// won means that an honest operator's fold took it, as every other's would have.
	won
	certified
)

// An endorsement is one record, endorsed in one of the two ways. Its rank is what it has once an honest operator is behind it.
type endorsement struct {
	record record.Digest
	rank   rank
}

// A tally gathers what the surveys show of one shard's slots.
type tally struct {
	verifier  *cert.Verifier
	base      *cert.CertifiedCheckpoint
	records   map[record.Digest]*record.Record
	ranks     map[record.Digest]rank
	endorsers map[endorsement]roster.Set
	succeeded map[record.Slot]bool // the next version shows which record was certified, which may itself be missing
}

func newTally(v *cert.Verifier, base *cert.CertifiedCheckpoint) *tally {
	return &tally{v, base, map[record.Digest]*record.Record{}, map[record.Digest]rank{}, map[endorsement]roster.Set{}, map[record.Slot]bool{}}
}

func (t *tally) raise(digest record.Digest, to rank) { t.ranks[digest] = max(t.ranks[digest], to) }

// add notes that a record has at least some rank.
func (t *tally) add(r *record.Record, least rank) {
	if r.Slot().Name.Shard(t.verifier.Shards()) == t.base.Shard {
		t.records[r.Digest()] = r
		t.raise(r.Digest(), least)
	}
}

// addCertificates passes over those that do not verify: a liar must not be able to stop a plan.
func (t *tally) addCertificates(certificates []*cert.Certified) {
	for _, c := range certificates {
		verdict, q, shown := t.verifier.Certified(c), c.Certificate, certified
		if c.Checkpoint != nil {
			if compareAge(t.verifier, c.Checkpoint, t.base) <= 0 {
				continue // The ledger has the record, unless retired keys have forged that checkpoint.
			}
			if verdict != nil {
				shown = won
			}
			q = c.Checkpoint.Certificate
		} else if verdict != nil && q != nil { // Retired keys could have completed it.
			if shown = won; q.Kind == cert.KindEarly {
				shown = early
			}
		}
		if !hasHonestSigner(t.verifier, verdict, q) {
			continue
		}
		for _, r := range append([]*record.Record{c.Record}, c.Later...) {
			t.add(r, shown)
		}
	}
}

// addSurvey takes one whose signature has been checked.
func (t *tally) addSurvey(s *Survey) {
	t.addCertificates(s.Certificates)
	for _, r := range s.Marked {
		t.add(r, marked)
	}
	for _, r := range s.Early {
		t.addEndorsement(s.Operator, r, early)
	}
	for _, r := range s.Won {
		t.addEndorsement(s.Operator, r, won)
	}
}

// addPages takes the records that some copies of a ledger have beyond the base. No checkpoint vouches for them, and a copy may be a liar's.
// What seems a page may also be a stranger's data. Nothing tells those from a true page, so all rank alike, and rivals among them tie.
func (t *tally) addPages(base *ledger.Ledger, dirs []disk.FS) error {
	for _, dir := range dirs {
		if k, err := ledger.Stored(dir, t.verifier); err == nil && k.Number < t.verifier.LastRestart(t.base.Shard) {
			continue // An earlier rescue has settled what became of its records.
		}
		view, err := disk.Scratch(dir)
		if err == nil {
			err = base.Salvage(view, func(records []*record.Record) {
				for _, r := range records {
					t.add(r, marked)
				}
			})
		}
		if err != nil {
			return fmt.Errorf("%s: %w", nameOf(dir), err)
		}
	}
	return nil
}

// addEndorsement counts only the keys of the old roster towards a higher rank. A key that the rescue itself seats could be a
// fifth liar's.
func (t *tally) addEndorsement(by record.PublicKey, r *record.Record, kind rank) {
	t.add(r, endorsed)
	if seat, seated := t.verifier.Roster().Seat(by); seated {
		e := endorsement{r.Digest(), kind}
		if t.endorsers[e] = t.endorsers[e].With(seat); t.endorsers[e].Len() >= t.verifier.Size().OneHonest() {
			t.add(r, kind)
		}
	}
}

// beyond returns, in the order of their slots, the records that a ledger lacks.
func (t *tally) beyond(l *ledger.Ledger) []*record.Record {
	records := slices.DeleteFunc(slices.Collect(maps.Values(t.records)), func(r *record.Record) bool {
		return r.Version <= l.Newest(r.Slot().Name).Slot.Version
	})
	slices.SortFunc(records, func(a, b *record.Record) int {
		return cmp.Or(a.Slot().Compare(b.Slot()), slices.Compare(a.Bytes(), b.Bytes()))
	})
	// An honest operator endorses a record only once the version before it has won for good.
	for _, r := range slices.Backward(records) {
		if t.ranks[r.Digest()] >= early {
			t.raise(r.Prev, certified)
			t.succeeded[record.Slot{Name: r.Slot().Name, Version: r.Version - 1}] = true
		}
	}
	return records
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
	slices.SortStableFunc(rivals, func(a, b *record.Record) int { return cmp.Compare(t.ranks[b.Digest()], t.ranks[a.Digest()]) })
	switch best := t.ranks[rivals[0].Digest()]; {
	case len(rivals) > 1 && t.ranks[rivals[1].Digest()] == best:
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
