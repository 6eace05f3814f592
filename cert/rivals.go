package cert

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/roster"
)

// Whoever has a quorum of an old roster's keys can forge a branch of the chain of rosters that starts at that roster.
// The attacker can choose which branch a Verifier is shown first, so the order must not decide what the Verifier
// believes. "Retired keys" in docs/protocol.md has the rule, and journal/impossible.md the proof that no rule does
// better.

var (
	// ErrRivalRoster means that a change of roster differs from the one already known for its version, and gives no
	// reason to doubt the known one.
	ErrRivalRoster = fmt.Errorf("%w: a roster is not the one already known", ErrInvalid)
	// ErrForked means that a quorum of offline keys has signed two chains of rosters. Nothing in them shows which is true.
	ErrForked = fmt.Errorf("%w: the registry's offline keys have signed two chains of rosters, so retired ones have leaked; "+
		"get the changes of roster from whoever gave you the genesis file", ErrInvalid)
)

// NewReader returns a Verifier for one who has to take servers' word for the changes of roster. Once it has been shown a fork it
// verifies nothing more, since the branch that it holds may be the forged one.
//
// It follows the changes that are in the genesis file, and then those that are handed to it. These are trusted as that file is, so they
// must come from where it did. No branch that leaves them is ever heeded.
func NewReader(genesis *roster.Genesis, handed ...*Certified) (*Verifier, error) {
	v, inFile := NewOperatorVerifier(genesis), make([]*Certified, len(genesis.Changes))
	for i, encoded := range genesis.Changes {
		inFile[i] = new(Certified)
		if err := inFile[i].UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("%w: the genesis file's change to roster %d: %w", ErrInvalid, i+2, err)
		}
	}
	if err := v.Follow(inFile...); err != nil {
		return nil, retiredIsInvalid(err)
	}
	v.handed = v.Roster().Version()
	if err := v.Follow(handed...); err != nil {
		return nil, err
	}
	v.handed, v.stopsAtFork = v.Roster().Version(), true
	return v, nil
}

// Handed returns the version of the newest roster that is taken on trust.
func (v *Verifier) Handed() uint64 { return v.handed }

// Forked returns ErrForked if the Verifier has stopped at a fork. If the genesis file's own changes of roster do not
// verify, it returns that error. Otherwise it returns nil.
func (v *Verifier) Forked() error {
	if v.disputed.Load() != nil {
		return ErrForked
	}
	return v.badGenesis
}

// Heard returns what a reader must remember between runs, and give to Recall: all the changes, and then those that dispute them.
func (v *Verifier) Heard() []*Certified {
	heard := v.Changes(0)
	if rival := v.disputed.Load(); rival != nil {
		heard = append(heard, *rival...)
	}
	return heard
}

// Recall follows what a reader heard in an earlier run, as far as that agrees with the changes that it has been handed since.
func (v *Verifier) Recall(heard ...*Certified) error {
	if err := v.Follow(heard...); !errors.Is(err, ErrRivalRoster) {
		return err
	}
	return nil
}

// firm reports whether a branch can have been forged only by a quorum of offline keys.
//
// One ordinary change needs less. A liar can put its own signature in the place of another, or use a draft that was signed and
// then dropped, and retired operators' keys can certify that. But honest offline keys sign nothing that follows it.
func firm(branch []knownRoster) bool {
	return len(branch) > 1 || len(branch) == 1 && branch[0].change.Rescue != nil
}

// accountsFor reports whether this change could explain how a rival of it came to be certified: it retires a key that
// has signed the rival's certificate. Both changes follow the roster before.
//
// It takes five lying keys to certify two changes of one version. While the true change is the newest, those can only
// be the four liars' and the one that it retires. So the true change then accounts for every rival.
func (l *knownRoster) accountsFor(rival *knownRoster, before *roster.Roster) bool {
	q := rival.change.Certificate
	if q == nil {
		q = rival.change.Checkpoint.Certificate
	}
	return q != nil && slices.ContainsFunc(q.Members, func(m Member) bool {
		return l.roster.Operators[m.Header.Seat].Key != before.Operators[m.Header.Seat].Key
	})
}

// weigh chooses between the known chain of rosters and a rival branch, whose first change differs from the one known
// for its version. It returns nil if the Verifier has gone over to the rival, or if the two come to the same.
func (v *Verifier) weigh(changes []*Certified) error {
	chain, version := *v.chain.Load(), changes[0].Record.Version
	if version <= v.handed {
		return fmt.Errorf("roster %d: %w", version, ErrRivalRoster)
	}
	common := chain[:version-1]
	other := v.knowing(common)
	for _, change := range changes[:min(2, len(changes))] {
		if other.extend(change) != nil {
			break // What does not verify is no part of the branch.
		}
	}
	rival := *other.chain.Load()
	ours, theirs := chain[len(common):], rival[len(common):]
	oursMayBeTrue, theirsMayBeTrue := firm(ours), firm(theirs)
	if len(theirs) == 1 && !oursMayBeTrue && !theirsMayBeTrue {
		if ours[0].roster.Terms == theirs[0].roster.Terms {
			return nil
		}
		before := common[len(common)-1].roster
		oursMayBeTrue, theirsMayBeTrue = ours[0].accountsFor(&theirs[0], before), theirs[0].accountsFor(&ours[0], before)
	}
	switch {
	case !theirsMayBeTrue:
		return fmt.Errorf("roster %d: %w", version, ErrRivalRoster)
	case !oursMayBeTrue:
		v.chain.Store(new(slices.Clip(rival)))
		return nil
	case v.stopsAtFork:
		v.disputed.Store(new(other.Changes(version - 1)))
	}
	return fmt.Errorf("roster %d: %w", version, ErrForked)
}
