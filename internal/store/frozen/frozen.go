// Package frozen keeps, in the ledger itself, the slots that a rescue has frozen.
//
// If one honest operator says that a record has won, and liars say that its rival has, a rescue cannot tell which was saved. Only the
// owner's certificate can. To give the slot up would hand it to the quickest thief, so the rescue freezes it: operators take no
// record there unless they are shown its certificate from before the rescue.
//
// Every operator must agree on what is frozen, also after it has lost its disk, and after a second rescue. So the rescue adds a marker
// to its restart for each thing that it freezes. A marker is the claim of a name that is well spelt, so that any reader can parse it,
// and that is no valid international name, so that nobody can claim it. Only its presence in the tree of names counts.
//
// It may be that neither record was saved, and then no certificate will come. So each owner who could lose a write there is given a
// marker of its own, called a stake. The slot thaws once they have all released theirs.
package frozen

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Key is what a marker stands for.
type Key string

const (
	// Stamp is in every restart, so that a copy of the pages shows by itself which rescues it has been through.
	Stamp Key = "stamp"
	// Some is in a restart that freezes anything. Without it, no write has to be looked up.
	Some Key = "some"
)

// Slot returns the key that freezes every record of a slot which follows one record. That is the zero digest for version 1.
func Slot(slot record.Slot, prev record.Digest) Key {
	return Key(fmt.Sprintf("slot %x %d %v", slot.Name[:], slot.Version, prev))
}

// Record returns the key that freezes one record. No plan makes such a marker, but stored ledgers may have them.
func Record(r *record.Record) Key { return Key("record " + r.Digest().String()) }

// Stake returns the key of one of the stakes in a Slot. They are numbered from 0.
func Stake(slot Key, number int) Key { return Key(fmt.Sprintf("stake %d %s", number, slot)) }

// Belated returns what stands for a Slot in the stakes that a later rescue gives, if the one that froze it gave none. The first is the
// owner's, and the rest are the seats'. The slot thaws once the owner and a quorum have released theirs.
func Belated(slot Key) Key { return "belated " + slot }

// stakeGiven is the version at which a stake has its holder. Any next version gives the stake up, since only the holder can sign one. It
// would not do to ask whether the stake is released now, because a stranger can claim a released name.
const stakeGiven = 2

// In Punycode a 9 can never be the last digit of a number, so no version of Unicode makes such a label valid.
const prefix, suffix = "xn--rescue-", "-9" + record.Suffix

// notary signs the markers, since a claim needs a signature. Its key is no secret, and nothing rests on it.
var notary = record.KeyFromSeed(sha256.Sum256([]byte("ark/marker")))

// A Rescue is one rescue in one shard.
type Rescue struct {
	Version       uint64 // of the roster that it makes
	Shard, Shards int
}

// Name returns that of a key's marker: the first in a series that falls in the shard.
func (r Rescue) Name(key Key) string {
	for try := 0; ; try++ {
		sum := sha256.Sum256(fmt.Appendf(nil, "ark/marker\x00%d %d %s", r.Version, try, key))
		if name := fmt.Sprintf("%s%x%s", prefix, sum[:24], suffix); record.HashName(name).Shard(r.Shards) == r.Shard {
			return name
		}
	}
}

// Marker returns the record that a rescue adds for a key.
func (r Rescue) Marker(registry record.Digest, key Key) (*record.Record, error) {
	return r.markerWith(registry, key, nil)
}

func (r Rescue) markerWith(registry record.Digest, key Key, data []byte) (*record.Record, error) {
	content := record.Content{Name: r.Name(key), Version: 1, Owner: record.Sole(notary.Public()), Data: data}
	return content.With([]record.Share{{Signature: notary.Sign(content.Message(registry))}})
}

// GiveStake returns the records by which a rescue gives a stake to its holder. They say which version of which name it is in.
func (r Rescue) GiveStake(registry record.Digest, key Key, holder record.Owner, name string, version uint64) ([]*record.Record, error) {
	marker, err := r.Marker(registry, key)
	if err != nil {
		return nil, err
	}
	next := marker.Next()
	next.Owner = holder
	next.Data = fmt.Appendf(nil, "; A rescue has frozen %s version %d. To release or change this name gives up any write that was saved there.\n", name, version)
	gift, err := next.Sign(registry, marker, notary)
	return []*record.Record{marker, gift}, err
}

// IsIn reports whether a ledger has the marker of a key.
func (r Rescue) IsIn(l *ledger.Ledger, key Key) bool {
	return Set{newest: l.Newest}.version(r, key) > 0
}

// IsMarker reports whether a name has the form of a marker's.
func IsMarker(name string) bool {
	return strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix)
}

// A Set is what the rescues that a ledger has been through have frozen there. The zero Set has nothing.
type Set struct {
	newest  func(record.NameHash) cert.Leaf
	size    roster.Size
	rescues []Rescue // that have frozen anything, oldest first
	last    uint64   // the version of the last rescue
}

// In returns the Set of a ledger.
func In(l *ledger.Ledger, v *cert.Verifier, shard int) Set {
	s := Set{newest: l.Newest, size: v.Size(), last: v.LastRescue()}
	for _, change := range v.Rescues() {
		if r := (Rescue{change.Record.Version, shard, v.Shards()}); r.IsIn(l, Some) {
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

// holds reports whether a rescue has frozen a slot, and those with a stake in it have not all given it up.
func (s Set) holds(r Rescue, slot Key) bool {
	if s.version(r, slot) == 0 {
		return false
	}
	if s.hasStakes(r, slot) {
		return len(s.keptStakes(r, slot)) > 0
	}
	for _, later := range slices.Backward(s.rescues) {
		if later.Version > r.Version && s.hasStakes(later, Belated(slot)) {
			kept := s.keptStakes(later, Belated(slot))
			return slices.Contains(kept, 0) || len(kept) > int(s.size)-s.size.Quorum()
		}
	}
	return true
}

func (s Set) hasStakes(r Rescue, slot Key) bool { return s.version(r, Stake(slot, 0)) > 0 }

// keptStakes returns the numbers of those that have not been released.
func (s Set) keptStakes(r Rescue, slot Key) (numbers []int) {
	for number := 0; ; number++ {
		if version := s.version(r, Stake(slot, number)); version == 0 {
			return numbers
		} else if version <= stakeGiven {
			numbers = append(numbers, number)
		}
	}
}

// IsEmpty reports whether no rescue has frozen anything.
func (s Set) IsEmpty() bool { return len(s.rescues) == 0 }

// LacksStakes reports whether a Slot is kept frozen by a rescue that gave no stakes in it.
func (s Set) LacksStakes(slot Key) bool {
	return slices.ContainsFunc(s.rescues, func(r Rescue) bool { return s.holds(r, slot) && !s.hasStakes(r, slot) })
}

// Since returns the version of the first rescue that keeps a record frozen, or 0 if none does.
func (s Set) Since(r *record.Record) uint64 {
	if r.Version == stakeGiven && IsMarker(r.Name) { // Anyone can sign as the notary, and only a rescue may give a marker away.
		return s.last
	}
	for _, rescue := range s.rescues {
		if s.holds(rescue, Slot(r.Slot(), r.Prev)) || s.version(rescue, Record(r)) > 0 {
			return rescue.Version
		}
	}
	return 0
}

// A Proof is a record that is known to have been saved before a rescue.
type Proof struct {
	Record *record.Record
	rescue uint64 // the first that followed
}

// Thaws reports whether a proof lets a frozen record in. One from before an earlier rescue does not, since that rescue has given it up.
func (s Set) Thaws(p Proof) bool {
	since := s.Since(p.Record)
	return since != 0 && since <= p.rescue
}

// ErrNoProof means that a certificate cannot show that its record was saved before a rescue.
var ErrNoProof = errors.New("the certificate does not show that its record was saved before a rescue")

var errNoRescue = errors.New("no rescue is known to have followed the certificate")

// Prove checks a certificate from before a rescue. Retired keys can sign anything, so five of its signers must still have their seats.
func Prove(v *cert.Verifier, c *cert.Certified) (Proof, error) {
	verdict, q := v.Certified(c), c.Certificate
	if c.Checkpoint != nil {
		q = c.Checkpoint.Certificate
	}
	switch {
	case errors.Is(verdict, cert.ErrInvalid) || q == nil:
		return Proof{}, ErrNoProof
	case !errors.Is(verdict, cert.ErrRescued):
		return Proof{}, errNoRescue
	}
	if seated := slices.DeleteFunc(slices.Clone(q.Members), func(m cert.Member) bool { return v.Unseated(m.Header) }); len(seated) < v.Size().OneHonest() {
		return Proof{}, fmt.Errorf("%w: only %d of its signers still have their seats", ErrNoProof, len(seated))
	}
	for _, change := range v.Rescues() {
		if change.Record.Version > q.Members[0].Header.Roster {
			return Proof{c.Record, change.Record.Version}, nil
		}
	}
	return Proof{}, ErrNoProof
}
