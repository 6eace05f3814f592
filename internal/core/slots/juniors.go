package slots

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/agree"
)

// A junior claim is one whose notice had no lead on its name, so it may have been made on seeing another. Time alone must not let
// it in beside that other, or any honest operator that is late or down would cost the claimant the name. Nor may the word of five,
// who need only be the liars and one honest operator that missed a flag. This file says what does. journal/notices.md has the reasons.

// holdBack reports whether a junior claim must wait, and notes for what.
func (t *Table) holdBack(o *offer) bool {
	s, ripeAt := o.slot, t.Ripeness.At(t.Rules(), o.ripening)
	switch {
	case o.namers.Len() >= t.majority():
		if !s.Active() && t.Now < ripeAt {
			o.ripening.Seen = longAgo // others saw it coming, and this operator may have been away
		}
		return false
	case t.Now < ripeAt:
		t.awaitRipeness(s, t.Ripeness.Recheck(t.Now, t.Rules(), o.ripening))
		return true
	case !s.Active():
		// An operator that has missed the notices takes every claim for junior, and must not put the thief's first.
		i := slices.IndexFunc(s.offers, func(rival *offer) bool {
			return rival.ripening.Junior && rival.namers.Len() > max(o.namers.Len(), t.Size.Liars())
		})
		if i >= 0 {
			t.awaitRipeness(s, t.Ripeness.Recheck(t.Now, t.Rules(), s.offers[i].ripening))
		}
		return i >= 0
	}
	if o.ripening.Seen < s.eldest().ripening.Seen+t.Rules().Lead() || t.yields(s) {
		return false
	}
	if !s.outranked {
		t.wakeBy(s, t.Now)
	}
	s.outranked = true
	return true
}

// keepsOut reports whether the slot has a junior claim that it has not let in.
func (s *slot) keepsOut() bool {
	return slices.ContainsFunc(s.offers, func(o *offer) bool { return o.ripening.Junior && o.state == unchecked })
}

// longAgo is when the notice of a claim counts as having come, if the operator has reason to think it early and cannot tell.
const longAgo time.Duration = 0

// majority is more than the liars and two honest operators, when there are thirteen.
func (t *Table) majority() int { return int(t.Size)/2 + 1 }

// eldest returns the valid claim whose notice came first. The slot must have one.
func (s *slot) eldest() (eldest *offer) {
	for _, o := range s.offers {
		if o.state == valid && (eldest == nil || o.ripening.Seen < eldest.ripening.Seen) {
			eldest = o
		}
	}
	return eldest
}

// yields reports whether a slot has given up keeping later claims out. It never does while only liars may be against its eldest
// claim, however long an honest operator stays away. If a few of the honest are against it too, coordinators are given as many
// rounds as there can be liars to bring those round. The slot must then be decided one way or another: liars can time the notices
// of two claims of their own so that each looks like a copy of the other.
func (t *Table) yields(s *slot) bool {
	against := s.Against(s.eldest().digest).Len()
	if against < t.Size.OneHonest() {
		return false
	}
	if s.yieldIn == 0 {
		s.yieldIn = max(s.Round()+1, agree.FirstCoordinated) + uint32(t.Size.Liars())
		s.Dispute()
	}
	return against >= t.majority() || s.Round() >= s.yieldIn
}
