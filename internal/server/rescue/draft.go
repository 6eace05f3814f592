package rescue

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A change of roster may have been certified just as the disks were lost, so that no source has its certificate. The
// rescue's roster then gets the same version number, and must not undo the change. So the rescue's roster makes that
// change too.

// errWonChange means that the log proves a change of roster which has no certificate, and which the plan has yet to
// include.
type errWonChange struct{ *record.Record }

func (errWonChange) Error() string { return "a change of roster has won in the log" }

// nextRoster returns the roster that the rescue makes. It also returns the uncertified change that this includes, if
// there is one.
func nextRoster(v *cert.Verifier, from Sources) (*roster.Roster, *record.Record, error) {
	before := v.Roster()
	if from.Draft == nil || isFollowed(v, from.Draft) {
		next, err := before.Rescue(from.Operators)
		return next, nil, err
	}
	drafted, err := before.Admit(from.Draft)
	if err != nil {
		return nil, nil, fmt.Errorf("the draft is no change of roster %d: %w", before.Version(), err)
	}
	amended := *before
	amended.Rules, amended.Extensions = drafted.Rules, drafted.Extensions
	next, err := amended.Rescue(rebase(from.Operators, before, drafted))
	return next, from.Draft, err
}

// isFollowed reports whether the certificate of a draft has turned up after all.
func isFollowed(v *cert.Verifier, draft *record.Record) bool {
	known := v.RosterAt(draft.Version)
	return known != nil && sameDraft(v, known.Record, draft)
}

func sameDraft(v *cert.Verifier, a, b *record.Record) bool {
	return string(a.Message(v.ID())) == string(b.Message(v.ID()))
}

// takeChange deals with a change of roster that has won in the log.
func (p *Plan) takeChange(v *cert.Verifier, won *record.Record) error {
	switch {
	case won == nil:
	case p.Draft == nil:
		return errWonChange{won}
	case !sameDraft(v, won, p.Draft):
		return errors.New("another change of roster than the draft has won in the log. Leave the draft out")
	}
	return nil
}

// Makes reports whether the roster of a rescue has all that a draft changes. A seat that the draft gives away may have gone to yet another.
func Makes(before, rescued *roster.Roster, draft *record.Record) bool {
	drafted, err := before.Admit(draft)
	if err != nil || rescued.Rules != drafted.Rules {
		return false
	}
	return reflect.DeepEqual(rebase(rescued.Operators, before, drafted), rescued.Operators)
}
