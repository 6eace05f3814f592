package frozen

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Before operators stored proofs, liars could contest a saved write in a rescue. The plan then froze its slot, and only the owner's
// certificate shows which record was saved there. No plan freezes anything now, but to thaw those slots would hand them to the quickest
// thief. So operators still take no record in one until they are shown its certificate, or until each possible owner has released the
// marker that it was given, which is called a thaw token.

// Some is the key of a marker in every restart that has frozen anything. Without that marker, no write has to be
// checked against the frozen slots.
const Some Key = "some"

// Slot returns the key that freezes every record of a slot which follows one record. That is the zero digest for version 1.
func Slot(slot record.Slot, prev record.Digest) Key {
	return Key(fmt.Sprintf("slot %x %d %v", slot.Name[:], slot.Version, prev))
}

// single returns the key that freezes one record.
func single(r *record.Record) Key { return Key("record " + r.Digest().String()) }

// ThawToken returns the key of one of the thaw tokens in a Slot. They are numbered from 0.
func ThawToken(slot Key, number int) Key { return Key(fmt.Sprintf("stake %d %s", number, slot)) }

// belated returns the key for thaw tokens that a later rescue has given in a Slot, because the rescue that froze it
// gave none. The first token is the owner's, and the rest are the seats'. The slot thaws once the owner and a quorum
// have released theirs.
func belated(slot Key) Key { return "belated " + slot }

// thawTokenGiven is the version at which a thaw token has its holder. Any next version gives the thaw token up, since only the holder can sign one.
const thawTokenGiven = 2

// A Set is what the rescues that a ledger has been through have frozen there. The zero Set has nothing.
type Set struct {
	newest  func(record.NameHash) cert.Leaf
	size    roster.Size
	rescues []Rescue // those that have frozen anything, oldest first
	last    uint64   // the version of the last rescue
}

// In returns the Set of a ledger.
func In(l *ledger.Ledger, v *cert.Verifier, shard int) Set {
	s := Set{newest: l.Newest, size: v.Size(), last: v.LastRescue()}
	for _, change := range v.Rescues() {
		if r := (Rescue{change.Record.Version, shard, v.Shards()}); s.version(r, Some) > 0 {
			s.rescues = append(s.rescues, r)
		}
	}
	return s
}

// After returns the Set as it stands after some records that are beyond its ledger. newest gives a name's newest leaf, with those.
func (s Set) After(newest func(record.NameHash) cert.Leaf) Set {
	s.newest = newest
	return s
}

func (s Set) version(r Rescue, key Key) uint64 {
	return s.newest(record.HashName(r.Name(key))).Slot.Version
}

// holds reports whether a rescue has frozen a slot, and those with a thaw token in it have not all given it up.
func (s Set) holds(r Rescue, slot Key) bool {
	if s.version(r, slot) == 0 {
		return false
	}
	if s.hasThawTokens(r, slot) {
		return len(s.keptThawTokens(r, slot)) > 0
	}
	for _, later := range slices.Backward(s.rescues) {
		if later.Version > r.Version && s.hasThawTokens(later, belated(slot)) {
			kept := s.keptThawTokens(later, belated(slot))
			return slices.Contains(kept, 0) || len(kept) > int(s.size)-s.size.Quorum()
		}
	}
	return true
}

func (s Set) hasThawTokens(r Rescue, slot Key) bool { return s.version(r, ThawToken(slot, 0)) > 0 }

// keptThawTokens returns the numbers of those that have not been released.
func (s Set) keptThawTokens(r Rescue, slot Key) (numbers []int) {
	for number := 0; ; number++ {
		if version := s.version(r, ThawToken(slot, number)); version == 0 {
			return numbers
		} else if version <= thawTokenGiven {
			numbers = append(numbers, number)
		}
	}
}

// Since returns the version of the first rescue that keeps a record frozen, or 0 if none does.
func (s Set) Since(r *record.Record) uint64 {
	if r.Version == thawTokenGiven && IsMarker(r.Name) { // Anyone can sign as the notary, and only a rescue may give a marker away.
		return s.last
	}
	for _, rescue := range s.rescues {
		if s.holds(rescue, Slot(r.Slot(), r.Prev)) || s.version(rescue, single(r)) > 0 {
			return rescue.Version
		}
	}
	return 0
}

// A Proof is a record that is known to have been saved before a rescue.
type Proof struct {
	Record *record.Record
	rescue uint64 // the first rescue that followed it
}

// Thaws reports whether a proof lets a frozen record in. One from before an earlier rescue does not, since that rescue has given it up.
func (s Set) Thaws(p Proof) bool {
	since := s.Since(p.Record)
	return since != 0 && since <= p.rescue
}

// Prove checks a certificate from before a rescue. Retired keys can sign anything, so five of its signers must still have their seats.
func Prove(v *cert.Verifier, c *cert.Certified) (_ Proof, ok bool) {
	q := c.Certificate
	if c.Checkpoint != nil {
		q = c.Checkpoint.Certificate
	}
	if q == nil || !errors.Is(v.Certified(c), cert.ErrRescued) {
		return Proof{}, false
	}
	seated := slices.DeleteFunc(slices.Clone(q.Members), func(m cert.Member) bool { return v.Unseated(m.Header) })
	for _, change := range v.Rescues() {
		if change.Record.Version > q.Members[0].Header.Roster {
			return Proof{c.Record, change.Record.Version}, len(seated) >= v.Size().OneHonest()
		}
	}
	return Proof{}, false
}
