package rescue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A rank is how well the surveys show that a record was saved.
//
// Endorsements are not simply counted. With four survivors and four liars, a count would award names to thieves. What matters is
// whether the endorsers are too many to all be liars.
//
// An honest endorser is not always right. With a retired key, the liars can lead operators that have not heard of its retirement to
// endorse and certify anything under the old roster. What may have come about in that way is in doubt, and never settles a slot.
type rank int

const (
	marked   rank = iota // good, by some operator
	endorsed             // by so few that they may all be liars
	earlyInDoubt
	wonInDoubt
	// early means that an honest operator endorsed it ahead of the log. No rival was then certified ahead of the log in that
	// epoch, but the fold may have taken one.
	early
	// won means that an honest operator's fold took it, as every other's would have.
	won
	certified
)

// inDoubt returns what is left of a rank if those behind it may have been misled.
func (r rank) inDoubt() rank {
	if r == early {
		return earlyInDoubt
	}
	return wonInDoubt
}

// An endorsement is one record, endorsed in one of the two ways. Its rank is what it has once five operators are behind it.
type endorsement struct {
	record record.Digest
	rank   rank
}

// A tally gathers what the surveys show of one shard's slots.
type tally struct {
	verifier    *cert.Verifier
	base        *cert.CertifiedCheckpoint
	baseInDoubt bool
	frozen      frozen.Set // by earlier rescues
	surveys     []*Survey
	records     map[record.Digest]*record.Record
	ranks       map[record.Digest]rank
	endorsers   map[endorsement]roster.Set
	copies      map[record.Digest]int // of the ledger, that have it in a page beyond the base
	succeeded   map[record.Slot]rank  // what the next version shows of the record that it follows, which may itself be missing
}

func newTally(v *cert.Verifier, l *ledger.Ledger) *tally {
	base := l.Checkpoint()
	return &tally{
		verifier: v, base: base, baseInDoubt: hasRetiredSigner(v, base), frozen: frozen.In(l, v, base.Shard),
		records: map[record.Digest]*record.Record{}, ranks: map[record.Digest]rank{},
		endorsers: map[endorsement]roster.Set{}, succeeded: map[record.Slot]rank{},
	}
}

func (t *tally) isFrozen(r *record.Record) bool { return t.frozen.Since(r) != 0 }

func (t *tally) raise(digest record.Digest, to rank) { t.ranks[digest] = max(t.ranks[digest], to) }

// add notes that a record has at least some rank.
func (t *tally) add(r *record.Record, least rank) {
	if r.Slot().Name.Shard(t.verifier.Shards()) == t.base.Shard {
		t.records[r.Digest()] = r
		t.raise(r.Digest(), least)
	}
}

// addCertificates passes over those that do not verify: a liar must not be able to stop a plan. Plan.Omissions tells of them.
func (t *tally) addCertificates(certificates []*cert.Certified) {
	for _, c := range certificates {
		verdict, q, shown := t.verifier.Certified(c), c.Certificate, certified
		if c.Checkpoint != nil {
			q = c.Checkpoint.Certificate
		}
		if !isCredible(t.verifier, verdict, q) || t.supersedes(c) {
			continue
		}
		if verdict != nil {
			if shown = wonInDoubt; q.Kind == cert.KindEarly {
				shown = earlyInDoubt
			}
		}
		for _, r := range append([]*record.Record{c.Record}, c.Later...) {
			t.add(r, shown)
		}
	}
}

// supersedes reports whether the base has the record of a credible certificate, unless retired keys have forged that certificate.
func (t *tally) supersedes(c *cert.Certified) bool {
	switch {
	case t.baseInDoubt:
		return false
	case c.Checkpoint != nil:
		return compareAge(t.verifier, c.Checkpoint, t.base) <= 0
	}
	return c.Certificate != nil && c.Certificate.Members[0].Header.Roster < trust.RosterOf(t.verifier, t.base)
}

// addSurvey takes the records of one whose signature has been checked. Its endorsements wait for hearSurveys.
func (t *tally) addSurvey(s *Survey) {
	t.addCertificates(s.Certificates)
	if s.missedRescue(t.verifier) {
		return
	}
	for _, r := range slices.Concat(s.Marked, s.Early, s.Won) {
		t.add(r, marked)
	}
	t.surveys = append(t.surveys, s)
}

// hearSurveys counts the surveys' endorsements, once all records are known.
func (t *tally) hearSurveys() {
	for _, s := range t.surveys {
		isOverruled := t.overruledIn(s)
		t.addEndorsements(s, slices.DeleteFunc(slices.Clone(s.Early), isOverruled), early)
		t.addEndorsements(s, slices.DeleteFunc(slices.Clone(s.Won), isOverruled), won)
	}
}

// overruledIn returns a test for the records that a survey endorses, and by its own account were not saved. Without it one liar could freeze a
// slot, by endorsing two rivals. An honest operator's last word on a slot is the record that its later versions follow, or else the winner of
// its fold, or else the last that it has endorsed early. That does not hold for one that retired keys may have misled.
func (t *tally) overruledIn(s *Survey) func(*record.Record) bool {
	if !s.isInformed(t.verifier) {
		return func(*record.Record) bool { return false }
	}
	words, last := slices.Concat(s.Early, s.Won), map[record.Slot]record.Digest{}
	slices.SortStableFunc(words, func(a, b *record.Record) int { return cmp.Compare(a.Version, b.Version) })
	for _, r := range slices.Backward(words) {
		for ; r != nil && last[r.Slot()].IsZero(); r = t.before(r) {
			last[r.Slot()] = r.Digest()
		}
	}
	return func(r *record.Record) bool { return last[r.Slot()] != r.Digest() }
}

// before returns the record that r follows, or nil if no source has it.
func (t *tally) before(r *record.Record) *record.Record {
	if prev := t.records[r.Prev]; r.Follows(prev) == nil {
		return prev
	}
	return nil
}

// addPages takes the records that some copies of a ledger have beyond the base. No checkpoint vouches for them, and a copy may be a liar's.
// What seems a page may also be a stranger's data. That shows only in a copy which is damaged just there, so among rivals of the lowest rank
// the one in most copies wins. Liars gain nothing by that, since their endorsement would outrank either.
func (t *tally) addPages(base *ledger.Ledger, dirs []disk.FS, a *Account) error {
	t.copies = map[record.Digest]int{}
	for _, dir := range dirs {
		view, err := disk.Scratch(dir)
		if err != nil {
			return fmt.Errorf("%s: %w", nameOf(dir), err)
		}
		if !t.followsLastRescue(base, view) { // That rescue has settled what became of its records.
			a.PassedOver = append(a.PassedOver, fmt.Sprintf("the pages of %s, which do not show that they are from since the last rescue", nameOf(dir)))
			continue
		}
		held := map[record.Digest]bool{}
		err = base.Salvage(view, func(records []*record.Record) {
			for _, r := range records {
				t.add(r, marked)
				held[r.Digest()] = true
			}
		})
		if err != nil {
			return fmt.Errorf("%s: %w", nameOf(dir), err)
		}
		for digest := range held {
			t.copies[digest]++
		}
	}
	slices.Sort(a.PassedOver)
	return nil
}

// followsLastRescue reports whether a copy of the ledger has been through the last rescue, if there was one. Its pages show that by the
// rescue's stamp, whatever has become of its checkpoint. The checkpoint must do if the stamp is damaged, or the rescue has left none.
func (t *tally) followsLastRescue(base *ledger.Ledger, copied disk.FS) bool {
	v := t.verifier
	last := frozen.Rescue{Version: v.LastRescue(), Shard: t.base.Shard, Shards: v.Shards()}
	if last.Version == 0 || base.SharesClaim(copied, record.HashName(last.Name(frozen.Stamp))) {
		return true
	}
	k, err := ledger.Stored(copied, v)
	return err == nil && k.Number >= v.LastRestart(t.base.Shard)
}

// likelierFirst orders two rivals.
func (t *tally) likelierFirst(a, b *record.Record) int {
	x, y := a.Digest(), b.Digest()
	if t.ranks[x] == marked && t.ranks[y] == marked {
		return cmp.Compare(t.copies[y], t.copies[x])
	}
	return cmp.Compare(t.ranks[y], t.ranks[x])
}

// addEndorsements hears every survey, but counts only some towards a higher rank. A key that the rescue itself seats could be a
// fifth liar's. An operator that has yet to leave a roster with a retired key, though the base has, is likely to have been misled.
func (t *tally) addEndorsements(s *Survey, records []*record.Record, kind rank) {
	seat, seated := t.verifier.Roster().Seat(s.Operator)
	informed := s.isInformed(t.verifier)
	lags := !informed && s.Checkpoint != nil && trust.SignedBefore(s.Checkpoint, t.base)
	for _, r := range records {
		if t.add(r, endorsed); !seated || lags {
			continue
		}
		if t.count(seat, r, kind.inDoubt()); informed {
			t.count(seat, r, kind)
		}
	}
}

// count gives a record a rank once the seats that support that cannot all be liars.
func (t *tally) count(seat int, r *record.Record, towards rank) {
	e := endorsement{r.Digest(), towards}
	if t.endorsers[e] = t.endorsers[e].With(seat); t.endorsers[e].Len() >= t.verifier.Size().OneHonest() {
		t.add(r, towards)
	}
}

// A contradiction is what a record suggests about a ledger that has another in its slot. The gravest comes last.
type contradiction int

const (
	noContradiction contradiction = iota
	lostRace
	uncheckable // It follows a version that the ledger does not have, so nothing shows who may sign it.
	possibleTheft
)

var contradictionWords = [...]string{
	lostRace: "it has most likely lost a race to the record that is kept, since nobody is known to have endorsed it",
	uncheckable: "it follows a version that is not kept, so its signature cannot be checked, and a liar may have made it up; " +
		"if an owner has its certificate, hand that in",
	possibleTheft: "the checkpoint that is kept has another record, but a retired key may have forged that checkpoint",
}

// noteContradictions lists each slot in which a source shows another record than the ledger does. Misled operators may have certified
// that ledger, and the other record may be the one that was saved. A slot is listed once, for the gravest of its records.
func (t *tally) noteContradictions(l *ledger.Ledger, a *Account) error {
	records, gravest := slices.SortedFunc(maps.Values(t.records), bySlot), noContradiction
	for i, r := range records {
		found, err := t.contradictionBy(l, r)
		if err != nil {
			return err
		}
		gravest = max(gravest, found)
		if endsSlot := i+1 == len(records) || records[i+1].Slot() != r.Slot(); endsSlot && gravest != noContradiction {
			a.giveUp(r, contradictionWords[gravest])
			gravest = noContradiction
		}
	}
	return nil
}

// contradictionBy finds none unless a ledger has another record in r's slot, nor if it also shows that r is forged.
func (t *tally) contradictionBy(l *ledger.Ledger, r *record.Record) (contradiction, error) {
	kept, err := l.History(r.Slot(), 1)
	if err != nil || len(kept) == 0 || kept[0].Digest() == r.Digest() {
		return noContradiction, err
	}
	var prev *record.Record
	if r.Name == record.RosterName && r.Version == 2 { // The first roster is in the genesis file, and not in the ledger.
		prev = t.verifier.RosterAt(1).Record
	} else if r.Version > 1 {
		before, err := l.History(record.Slot{Name: r.Slot().Name, Version: r.Version - 1}, 1)
		if err != nil {
			return noContradiction, err
		}
		prev = before[0]
	}
	switch follows, rank := r.Follows(prev) == nil, t.ranks[r.Digest()]; {
	case follows && r.Verify(t.verifier.ID(), prev) != nil:
		return noContradiction, nil
	case !follows && rank <= endorsed:
		return uncheckable, nil
	case rank == marked:
		return lostRace, nil
	}
	return possibleTheft, nil
}

func bySlot(a, b *record.Record) int {
	return cmp.Or(a.Slot().Compare(b.Slot()), slices.Compare(a.Bytes(), b.Bytes()))
}

// beyond returns, in the order of their slots, the records that a ledger lacks.
func (t *tally) beyond(l *ledger.Ledger) []*record.Record {
	records := slices.DeleteFunc(slices.Collect(maps.Values(t.records)), func(r *record.Record) bool {
		return r.Version <= l.Newest(r.Slot().Name).Slot.Version
	})
	slices.SortFunc(records, bySlot)
	// An honest operator endorses a record only once the version before it has won for good, or so it has been led to believe.
	for _, r := range slices.Backward(records) {
		own, implied := t.ranks[r.Digest()], certified
		if own < earlyInDoubt {
			if t.before(r) != nil {
				t.raise(r.Prev, own) // If its one endorser is honest, the version before has won too.
			}
			continue
		}
		if own < early {
			implied = wonInDoubt
		}
		before := record.Slot{Name: r.Slot().Name, Version: r.Version - 1}
		t.raise(r.Prev, implied)
		t.succeeded[before] = max(t.succeeded[before], implied)
	}
	return records
}

// carry chooses, for each slot after a ledger's checkpoint, the valid record that outranks all others. It notes the rest in a.
func (t *tally) carry(l *ledger.Ledger, a *Account) (carried []*record.Record, _ error) {
	if t.baseInDoubt {
		if err := t.noteContradictions(l, a); err != nil {
			return nil, err
		}
	}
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
//
// Five folds include an honest one, which has taken the only record that can have been saved. Nothing less rules out a rival that one
// operator has endorsed, since that operator may be the last honest signer of a certificate.
func (t *tally) choose(prev *record.Record, rivals []*record.Record, a *Account) *record.Record {
	first := rivals[0]
	orphans := slices.ContainsFunc(rivals, func(r *record.Record) bool { return r.Follows(prev) != nil })
	rivals = slices.DeleteFunc(rivals, func(r *record.Record) bool { return r.Verify(t.verifier.ID(), prev) != nil })
	valid := len(rivals)
	// Unless an honest operator has endorsed a frozen record, nothing shows that its certificate was ever brought.
	rivals = slices.DeleteFunc(rivals, func(r *record.Record) bool { return t.isFrozen(r) && t.ranks[r.Digest()] < earlyInDoubt })
	if len(rivals) == 0 {
		if valid > 0 {
			a.giveUp(first, "an earlier rescue has frozen it, and nothing shows that it was restored")
		} else if orphans {
			a.giveUp(first, "the version before it is not carried over")
		}
		return nil
	}
	slices.SortStableFunc(rivals, t.likelierFirst)
	switch best := t.ranks[rivals[0].Digest()]; {
	case len(rivals) > 1 && t.likelierFirst(rivals[0], rivals[1]) == 0,
		len(rivals) > 1 && best < won && best != wonInDoubt && t.ranks[rivals[1].Digest()] >= endorsed:
		a.giveUp(first, "it has rivals, and nothing shows which one won")
		return nil
	case best == certified:
		a.Certified++
		return rivals[0]
	case t.succeeded[first.Slot()] > best:
		a.giveUp(first, "the record that won is in no survey")
		return nil
	case len(rivals) > 1 || orphans:
		a.giveUp(first, "it has rivals, and the likeliest is carried over without a certificate")
	}
	a.Unproven++
	return rivals[0]
}
