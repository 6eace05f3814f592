// Package roster says who the operators are, and how many of them make a quorum.
//
// The roster is the name "@roster", owned by a quorum of the operators' offline keys. Its first version is in the genesis
// file, whose hash is the registry's id.
package roster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// MaxShards bounds the number of shards.
const MaxShards = 64

// MaxRelays bounds the addresses of one seat's relays. A host name may stand for any number of machines.
const MaxRelays = 8

// ErrBadRoster is wrapped by the error for a roster that is not usable, or not a lawful successor.
var ErrBadRoster = errors.New("bad roster")

// An Operator holds one seat.
type Operator struct {
	Name       string           `json:"name"`
	Country    string           `json:"country"`     // ISO 3166 code
	Key        record.PublicKey `json:"key"`         // signs batches, statements and TLS handshakes
	SealingKey SealingKey       `json:"sealing_key"` // unwraps this operator's shares of sealed claims
	OfflineKey record.PublicKey `json:"offline_key"` // signs changes to the roster
	Addrs      []string         `json:"addrs"`       // host:port, one for each shard
	// Relays are where clients try first, as host:port. A server there counts as this seat if it shows a warrant from
	// Key. They keep clients off the operator's own link: see journal/finding-relays.md. List them before a landrush,
	// and best at the genesis, since adding them takes a change of roster.
	Relays []string `json:"relays,omitempty"`
}

// Code is the layout in the roster's data. The offline keys are the record's owner, and the relays follow the last operator.
func (o *Operator) Code(c *codec.Codec) {
	c.String(&o.Name, 64)
	c.String(&o.Country, 8)
	o.Key.Code(c)
	o.SealingKey.Code(c)
	codec.List(c, &o.Addrs, MaxShards, codeAddr)
}

func codeAddr(addr *string, c *codec.Codec) { c.String(addr, 255) }

// A Roster is one version of the list of operators. It must not be modified.
type Roster struct {
	Label     string // tells registries with the same operators apart
	Rules     Rules
	Operators []Operator // by seat
	// Extensions hold Rules.DailyMB. A change of roster keeps any other that it finds.
	Extensions record.Extensions
	Record     *record.Record
	// Terms is the digest of the record's content and the number of its signatures. So it is the same whichever offline
	// keys have signed. A rescue's record has no signatures, so its Terms never equal an ordinary change's.
	Terms record.Digest
}

// layout reads or writes a roster's data. The relays, the rules of an opening and the revision were added later, so the
// data ends before them if they are empty.
func (r *Roster) layout(c *codec.Codec) {
	rules := r.Rules.spelt()
	c.String(&r.Label, 255)
	rules.layout(c)
	codec.List(c, &r.Operators, MaxSeats, (*Operator).Code)
	goesOn := func(hasMore bool) bool { return hasMore || c.Reading() && c.More() }
	hasRevision := rules.Revision != 0 || len(r.Extensions) > 0
	hasOpening := rules.Opening != Opening{}
	hasRelays := slices.ContainsFunc(r.Operators, func(o Operator) bool { return len(o.Relays) > 0 })
	if goesOn(hasRelays || hasOpening || hasRevision) {
		for seat := range r.Operators {
			codec.List(c, &r.Operators[seat].Relays, MaxRelays, codeAddr)
		}
	}
	if goesOn(hasOpening || hasRevision) {
		if rules.Opening.layout(c); rules.Opening == (Opening{}) && !goesOn(hasRevision) {
			c.Fail(errors.New("rules of an opening that are all absent must be left out"))
		}
	}
	if goesOn(hasRevision) {
		if c.Int(&rules.Revision); rules.Revision < Revision3 {
			c.Fail(errors.New("a revision before the third has no field, and no extensions"))
		}
		r.Extensions.Code(c)
	}
	if c.Reading() {
		r.Rules = rules.meant()
		r.Rules.DailyMB = dailyIn(r.Extensions)
	}
}

// Version is 1 at genesis, and grows with each change.
func (r *Roster) Version() uint64 { return r.Record.Version }

// Size is the number of seats, which never changes.
func (r *Roster) Size() Size { return Size(len(r.Operators)) }

// Shards is the number of shards, which never changes.
func (r *Roster) Shards() int { return len(r.Operators[0].Addrs) }

// Seat finds the operator that signs with key.
func (r *Roster) Seat(key record.PublicKey) (seat int, ok bool) {
	seat = slices.IndexFunc(r.Operators, func(o Operator) bool { return o.Key == key })
	return seat, seat >= 0
}

func (r *Roster) content() record.Content {
	r.Extensions = withDaily(r.Extensions, r.Rules.DailyMB)
	owner := record.Owner{Threshold: r.Size().Quorum()}
	for _, o := range r.Operators {
		owner.Keys = append(owner.Keys, o.OfflineKey)
	}
	return record.Content{Name: record.RosterName, Version: 1, Owner: owner, Data: codec.Append(nil, codec.Func(r.layout))}
}

// New returns the first roster of a registry, with the default rules.
func New(label string, operators []Operator) (*Roster, error) {
	return NewWithRules(label, DefaultRules(), operators)
}

// NewWithRules returns the first roster of a registry.
func NewWithRules(label string, rules Rules, operators []Operator) (*Roster, error) {
	return (&Roster{Label: label, Rules: rules, Operators: operators}).first()
}

func (r *Roster) first() (*Roster, error) {
	if err := r.Rules.Opening.check(); err != nil {
		return nil, err
	}
	rec, err := r.content().With(nil)
	if err != nil {
		return nil, err
	}
	return Parse(rec)
}

// Parse reads the roster in a record, and checks its form.
func Parse(rec *record.Record) (*Roster, error) {
	r := &Roster{Record: rec, Terms: sha256.Sum256(append(codec.Append(nil, &rec.Content), byte(len(rec.Shares))))}
	if err := codec.Decode(rec.Data, codec.Func(r.layout)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadRoster, err)
	}
	if rec.Name != record.RosterName || r.Size() < 4 || len(rec.Owner.Keys) != len(r.Operators) || rec.Owner.Threshold != r.Size().Quorum() {
		return nil, fmt.Errorf("%w: needs 4 to %d operators, and a quorum of their offline keys as its owner", ErrBadRoster, MaxSeats)
	}
	if err := r.Rules.Check(); err != nil {
		return nil, err
	}
	if err := checkSealingKeys(r.Operators); err != nil {
		return nil, err
	}
	for seat := range r.Operators {
		o := &r.Operators[seat]
		o.OfflineKey = rec.Owner.Keys[seat]
		if first, _ := r.Seat(o.Key); first != seat || o.Key.SmallOrder() {
			return nil, fmt.Errorf("%w: the key of seat %d is repeated or of small order", ErrBadRoster, seat)
		}
		if len(o.Addrs) == 0 || len(o.Addrs) != r.Shards() {
			return nil, fmt.Errorf("%w: seat %d needs one address for each shard", ErrBadRoster, seat)
		}
	}
	return r, nil
}

// Replace returns the content of the next roster, in which newcomer holds seat, for the offline keys to sign.
func (r *Roster) Replace(seat int, newcomer Operator) (record.Content, error) {
	if seat < 0 || seat >= len(r.Operators) {
		return record.Content{}, fmt.Errorf("%w: there is no seat %d", ErrBadRoster, seat)
	}
	next := Roster{Label: r.Label, Rules: r.Rules, Operators: slices.Clone(r.Operators)}
	next.Operators[seat] = newcomer
	return r.followedBy(&next)
}

// Amend returns the content of the next roster, which has other rules, for the offline keys to sign.
func (r *Roster) Amend(rules Rules) (record.Content, error) {
	return r.followedBy(&Roster{Label: r.Label, Rules: rules, Operators: r.Operators})
}

// Rescue returns the roster that a rescue makes, with these operators. Its record has no signatures: see cert.Rescue.
func (r *Roster) Rescue(operators []Operator) (*Roster, error) {
	rec, err := r.next(&Roster{Label: r.Label, Rules: r.Rules, Operators: operators}).With(nil)
	if err != nil {
		return nil, err
	}
	next, err := r.SuccessorInRescue(rec)
	if err != nil {
		return nil, err
	}
	return next, next.checkSeatsAfter(r)
}

func (r *Roster) next(next *Roster) record.Content {
	next.Extensions = r.Extensions
	content := next.content()
	content.Version, content.Prev = r.Version()+1, r.Record.Digest()
	return content
}

func (r *Roster) followedBy(next *Roster) (record.Content, error) {
	content := r.next(next)
	unsigned, err := content.With(nil)
	if err == nil {
		_, err = r.Successor(unsigned)
	}
	return content, err
}

// SuccessorInRescue is Successor for a rescue, in which any number of seats may change hands: keys may be lost with the disks.
func (r *Roster) SuccessorInRescue(rec *record.Record) (*Roster, error) {
	if err := rec.Follows(r.Record); err != nil {
		return nil, err
	}
	next, err := Parse(rec)
	if err != nil {
		return nil, err
	}
	if next.Label != r.Label || next.Size() != r.Size() || next.Shards() != r.Shards() {
		return nil, fmt.Errorf("%w: the label, seats and shards are fixed at genesis", ErrBadRoster)
	}
	return next, nil
}

// Successor reads the roster in rec and checks that it may follow r: one seat changes, at most. It does not verify the
// record's signatures.
func (r *Roster) Successor(rec *record.Record) (*Roster, error) {
	next, err := r.SuccessorInRescue(rec)
	if err != nil {
		return nil, err
	}
	changed := 0
	for seat, o := range r.Operators {
		if !sameKeys(o, next.Operators[seat]) {
			changed++
		}
	}
	if changed > 1 {
		return nil, fmt.Errorf("%w: seats change hands one at a time", ErrBadRoster)
	}
	return next, nil
}

func sameKeys(o, p Operator) bool {
	return o.Key == p.Key && o.SealingKey == p.SealingKey && o.OfflineKey == p.OfflineKey
}
