package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
)

// A Chain is the changes of roster that one source shows, oldest first.
type Chain struct {
	Source  string
	Changes []*cert.Certified
}

// Learn has v follow all the changes of roster that the sources show. Nothing may be judged before that, or keys that a later source
// shows to be retired would count. It warns of the changes that are false, since a liar must not be able to stop a plan with those.
//
// Retired keys can also sign a chain of their own that verifies as well as the true one. Then Learn fails, whichever it read first.
func Learn(v *cert.Verifier, from Sources) (warnings []string, _ error) {
	chains := append(slices.Clone(from.Chains), Chain{"what was known here before", v.Changes(0)})
	for _, s := range from.Surveys {
		chains = append(chains, Chain{s.name(), s.Changes})
	}
	for _, dir := range from.Ledgers {
		changes, err := members.StoredChanges(dir, v.Genesis())
		if err != nil {
			warnings = append(warnings, fmt.Sprintf("the changes to the roster beside %s cannot be used: %v", nameOf(dir), err))
		}
		chains = append(chains, Chain{nameOf(dir), changes})
	}
	// Of two proofs of one change, v keeps the first that it is shown.
	slices.SortStableFunc(chains, func(a, b Chain) int { return slices.CompareFunc(a.Changes, b.Changes, compareEncodings) })
	for _, chain := range chains {
		_ = v.Follow(chain.Changes...) // What it refuses is looked at below, when all else is known.
	}
	var agree, differ []string
	for _, chain := range chains {
		alone := cert.NewOperatorVerifier(v.Genesis())
		if err := alone.Follow(chain.Changes...); err != nil {
			warnings = append(warnings, fmt.Sprintf("%s has a change to the roster that is false: %v", chain.Source, err))
		}
		if rivals(v, alone) {
			differ = append(differ, chain.Source)
		} else if alone.Roster().Record.Digest() == v.Roster().Record.Digest() {
			agree = append(agree, chain.Source)
		}
	}
	if len(differ) > 0 {
		return warnings, fmt.Errorf("%w: one is in %q, and another in %q. Retired keys have signed one of them. Ask the other parties for the "+
			"true changes, and leave out the sources that contradict those", ErrTwoChains, agree, differ)
	}
	return warnings, cmp.Or(followCertificates(v, from), v.Forked())
}

// ErrTwoChains means that the sources of a plan disagree about the changes of roster, and nothing in them shows which are true.
var ErrTwoChains = errors.New("there are two chains of rosters")

// rivals reports whether another verifier's chain of rosters branches off v's, and could be the true one. It cannot be
// if it contradicts the changes that were handed out with the genesis file. Nor can it if the branch is a single
// ordinary change and v's chain goes further: one liar's offline key can make a rival of a change, but honest keys sign
// nothing that follows the rival.
func rivals(v, other *cert.Verifier) bool {
	ours, theirs := v.Changes(0), other.Changes(0)
	for i, change := range theirs[:min(len(ours), len(theirs))] {
		if !sameChange(ours[i], change) {
			outgrown := change.Rescue == nil && i == len(theirs)-1 && (i < len(ours)-1 || ours[i].Rescue != nil)
			return change.Record.Version > v.Handed() && !outgrown
		}
	}
	return false
}

func sameChange(a, b *cert.Certified) bool {
	if a.Rescue != nil && b.Rescue != nil && !slices.Equal(a.Rescue.Restarts, b.Rescue.Restarts) {
		return false
	}
	return a.Record.Digest() == b.Record.Digest()
}

// followCertificates has v follow the next changes of roster, if a survivor or an owner holds their certificates. It fails if two
// that verify are rivals.
func followCertificates(v *cert.Verifier, from Sources) error {
	for {
		// A liar must not be able to stop a plan with one that is false.
		next := slices.DeleteFunc(from.certificates(), func(c *cert.Certified) bool { return !isNextChange(v, c) })
		if len(next) == 0 {
			return nil
		}
		if slices.ContainsFunc(next, func(c *cert.Certified) bool { return !sameChange(c, next[0]) }) {
			return fmt.Errorf("%w: two changes to roster %d have certificates. Retired keys have signed one of them. Ask the other parties "+
				"for the true change, and leave out the certificate of the other, or the survey that has it", ErrTwoChains, next[0].Record.Version)
		}
		if err := v.Follow(slices.MinFunc(next, compareEncodings)); err != nil {
			return err
		}
	}
}

// isNextChange reports whether a certificate proves an ordinary change to v's newest roster.
func isNextChange(v *cert.Verifier, c *cert.Certified) bool {
	return c.Rescue == nil && len(c.Later) == 0 && c.Record.Verify(v.ID(), v.Roster().Record) == nil && v.Certified(c) == nil
}

func nameOf(dir disk.FS) string {
	if named, ok := dir.(fmt.Stringer); ok {
		return "the ledger in " + named.String()
	}
	return "a ledger"
}
