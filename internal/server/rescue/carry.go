package rescue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
)

// This file chooses what a plan carries over: in each slot, the record with the best proof.

// A kind says what shows that a record may have been saved, from the weakest to the strongest. Liars can bring about
// only the first three, which unproven.go admits.
type kind int

const (
	paged kind = iota + 1 // It is in a page that no checkpoint vouches for.
	// marked and endorsed rest on the word of one operator's log, from a release that stored no proofs.
	marked
	endorsed
	// first means that a quorum have marked the record first. No rival can then have been certified on the fast path in
	// that epoch, but the executor may have given the slot to one.
	first
	settled // It has a certificate, or has won in the log.
)

// A standing ranks the rivals for one slot. The roster is compared first, since a retired key can have anything proven
// under an earlier one.
type standing struct {
	roster uint64 // the roster under which the record is proven, or 0
	kind   kind
	order  uint64 // the epoch of the firsts, or the number of copies that have the page
}

func (s standing) compare(other standing) int {
	return cmp.Or(cmp.Compare(s.roster, other.roster), cmp.Compare(s.kind, other.kind), cmp.Compare(s.order, other.order))
}

func (s standing) isProven() bool { return s.kind >= first }

// A candidate is a record that a plan might carry over. It may be known only by its digest, as the version before a proven one.
type candidate struct {
	cert.Leaf
	name string
	standing
	sources []string
}

// candidates gathers those of one shard.
type candidates struct {
	v          *cert.Verifier
	ledger     *ledger.Ledger // at the plan's base
	shard      int
	frozen     frozen.Set
	records    map[record.Digest]*record.Record
	all        map[cert.Leaf]*candidate
	passedOver []string
}

func newCandidates(v *cert.Verifier, l *ledger.Ledger) *candidates {
	return &candidates{
		v: v, ledger: l, shard: l.Checkpoint().Shard, frozen: frozen.In(l, v, l.Checkpoint().Shard),
		records: map[record.Digest]*record.Record{}, all: map[cert.Leaf]*candidate{},
	}
}

// know remembers a record that has no proof of its own, in case it is the version before a proven one.
func (c *candidates) know(r *record.Record) { c.records[r.Digest()] = r }

// add makes a record a candidate. It ignores sheets of bills, which only the replay may add, since anybody can sign
// one.
func (c *candidates) add(r *record.Record, s standing, source string) {
	if r.Slot().Name.Shard(c.v.Shards()) == c.shard && !bills.IsName(r.Name) {
		c.know(r)
		c.raise(candidate{cert.Leaf{Slot: r.Slot(), Digest: r.Digest()}, r.Name, s, []string{source}})
	}
}

// raise adds a candidate, or improves its standing, and reports whether either has happened.
func (c *candidates) raise(to candidate) bool {
	held := c.all[to.Leaf]
	if held == nil || to.compare(held.standing) > 0 {
		c.all[to.Leaf] = &to
		return true
	}
	if to.standing == held.standing && !slices.Contains(held.sources, to.sources[0]) {
		held.sources = append(slices.Clip(held.sources), to.sources[0])
	}
	return false
}

// addCertificates makes candidates of some certified records. It passes over those that do not verify, since a liar
// must not be able to stop a plan. Plan.Omissions tells of them.
func (c *candidates) addCertificates(certificates []*cert.Certified, source string) {
	for _, certified := range certificates {
		q := quorumOf(certified)
		if !isCredible(c.v, c.v.Certified(certified), q) || q == nil || supersedes(c.v, c.ledger.Checkpoint(), certified) {
			continue
		}
		for _, r := range append([]*record.Record{certified.Record}, certified.Later...) {
			c.add(r, standing{roster: q.Members[0].Header.Roster, kind: settled}, source)
		}
	}
}

func quorumOf(c *cert.Certified) *cert.Quorum {
	if c.Checkpoint != nil {
		return c.Checkpoint.Certificate
	}
	return c.Certificate
}

// supersedes reports whether a checkpoint has the record of a credible certificate, unless retired keys have forged that certificate.
func supersedes(v *cert.Verifier, k *cert.CertifiedCheckpoint, c *cert.Certified) bool {
	switch {
	case hasRetiredSigner(v, k):
		return false
	case c.Checkpoint != nil:
		return compareAge(v, c.Checkpoint, k) <= 0
	}
	return c.Certificate.Members[0].Header.Roster < trust.RosterOf(v, k)
}

// addEarlierVersions makes a candidate of the version before each proven record. An honest operator endorses a record,
// or marks it first, only once the version before has won for good.
func (c *candidates) addEarlierVersions() {
	for _, later := range slices.Collect(maps.Values(c.all)) {
		for r := c.records[later.Digest]; later.isProven() && r != nil && r.Version > 1; r = c.records[r.Prev] {
			before := cert.Leaf{Slot: record.Slot{Name: later.Slot.Name, Version: r.Version - 1}, Digest: r.Prev}
			isKept := before.Slot.Version <= c.ledger.Newest(before.Slot.Name).Slot.Version || r.Name == record.RosterName
			if isKept || !c.raise(candidate{before, later.name, standing{roster: later.roster, kind: settled}, later.sources}) {
				break
			}
		}
	}
}

// A choice is what a plan makes of its candidates.
type choice struct {
	carried             []*record.Record // in the order of their slots
	certified, unproven int
	givenUp             []Loss
	change              *record.Record // of the roster, if one has won
	rivals              error          // the first ErrRivals
}

func (ch *choice) giveUp(c *candidate, why string) {
	ch.givenUp = append(ch.givenUp, Loss{Name: c.name, Version: c.Slot.Version, Why: why})
}

// choose decides every slot that has a candidate.
func (c *candidates) choose() (*choice, error) {
	c.addEarlierVersions()
	bestFirst := func(a, b *candidate) int {
		return cmp.Or(a.Slot.Compare(b.Slot), b.compare(a.standing), slices.Compare(a.Digest[:], b.Digest[:]))
	}
	ch := new(choice)
	for sorted := slices.SortedFunc(maps.Values(c.all), bestFirst); len(sorted) > 0; {
		count := 1
		for count < len(sorted) && sorted[count].Slot == sorted[0].Slot {
			count++
		}
		if err := c.decide(sorted[:count], ch); err != nil {
			return nil, err
		}
		sorted = sorted[count:]
	}
	return ch, nil
}

// decide picks the record to carry over for one slot, from its candidates, which are sorted best first.
func (c *candidates) decide(rivals []*candidate, ch *choice) error {
	slot := rivals[0].Slot
	if slot.Version <= c.ledger.Newest(slot.Name).Slot.Version {
		return c.compareWithLedger(rivals, ch)
	}
	prev, err := c.newest(slot.Name, ch)
	if err != nil {
		return err
	}
	strongest := rivals[0]
	rivals = slices.DeleteFunc(slices.Clone(rivals), func(rival *candidate) bool { return !c.mayFollow(rival, prev) })
	switch {
	case strongest.kind == settled && (len(rivals) == 0 || rivals[0].standing != strongest.standing):
		ch.giveUp(strongest, "it does not follow the version before it, or that is not carried over")
	case len(rivals) == 0 && strongest.kind != first: // Firsts imply the version before, and so that is listed.
		if why := c.doubtOf(c.records[strongest.Digest], prev); why != "" {
			ch.giveUp(strongest, why)
		}
	case len(rivals) == 0:
	case len(rivals) > 1 && rivals[0].standing == rivals[1].standing:
		ch.giveUp(rivals[0], "it has a rival, and nothing shows which one won")
		if rivals[0].kind >= endorsed && ch.rivals == nil {
			ch.rivals = fmt.Errorf("%w: %s version %d is one record in %q, and another in %q",
				ErrRivals, rivals[0].name, slot.Version, rivals[0].sources, rivals[1].sources)
		}
	case c.records[rivals[0].Digest] == nil:
		ch.giveUp(rivals[0], "a later version shows that it was saved, but no source has it")
	case rivals[0].name == record.RosterName: // A change of roster that has a certificate has been followed already.
		if slot.Version > c.v.Roster().Version() && rivals[0].isProven() {
			ch.change = c.records[rivals[0].Digest]
		}
	default:
		ch.carry(c.records[rivals[0].Digest], rivals)
	}
	return nil
}

func (ch *choice) carry(r *record.Record, rivals []*candidate) {
	if ch.carried = append(ch.carried, r); rivals[0].isProven() {
		ch.certified++
	} else {
		ch.unproven++
	}
	if len(rivals) > 1 && (!rivals[0].isProven() || rivals[1].kind == settled) {
		ch.giveUp(rivals[0], "it has a rival, and the likelier of the two is carried over")
	}
}

// newest returns the record that a name would have if the plan ended here, or nil. That is the last one that the plan has
// chosen for the name, or else the ledger's.
func (c *candidates) newest(name record.NameHash, ch *choice) (*record.Record, error) {
	if current := c.v.Roster().Record; name == current.Slot().Name {
		return current, nil
	}
	if last := len(ch.carried) - 1; last >= 0 && ch.carried[last].Slot().Name == name {
		return ch.carried[last], nil
	}
	return c.ledger.Record(name)
}

// mayFollow reports whether a candidate is valid after prev. It checks the owner's signature whatever the proof, so
// that not even a forged log can take a name from its owner.
func (c *candidates) mayFollow(rival *candidate, prev *record.Record) bool {
	r := c.records[rival.Digest]
	switch {
	case r == nil || r.Name == record.RosterName && r.Version <= c.v.Roster().Version():
		return true
	case r.Slot() != rival.Slot:
		return false
	case rival.isProven(): // Honest operators have checked the name.
		return r.Authorised(c.v.ID(), prev) == nil
	}
	return c.frozen.Since(r) == 0 && r.Verify(c.v.ID(), prev) == nil
}

// doubtOf says why a record with no proof may have been saved although it cannot be carried over after prev, or returns
// "" if it is simply invalid.
func (c *candidates) doubtOf(r, prev *record.Record) string {
	switch {
	case c.frozen.Since(r) != 0:
		return "an earlier rescue has frozen its version, and only its certificate can put it back"
	case prev == nil && r.Version > 1 || prev != nil && r.Version > prev.Version+1:
		return "the version before it is not carried over"
	}
	return ""
}

// compareWithLedger lists a slot that the ledger has, if another record is proven to have won it. Retired keys have forged one of the two.
func (c *candidates) compareWithLedger(rivals []*candidate, ch *choice) error {
	if rivals[0].kind != settled {
		return nil
	}
	kept, err := c.ledger.History(rivals[0].Slot, 1)
	if err != nil || len(kept) == 0 {
		return err
	}
	contradicts := func(rival *candidate) bool { return rival.kind == settled && rival.Digest != kept[0].Digest() }
	if slices.ContainsFunc(rivals, contradicts) {
		ch.giveUp(rivals[0], "the checkpoint that is kept has another record, but a retired key may have forged that checkpoint")
	}
	return nil
}
