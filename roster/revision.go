package roster

import (
	"errors"
	"strings"

	"github.com/ark-registry/ark/record"
)

// The revisions of the rules, which docs/protocol.md describes. Operators that judged writes by different rules would sign
// different checkpoints, so a new rule must begin for all of them at one point in the log. A change of roster is such a point.
const (
	// Revision1 is that of the first registries.
	Revision1 = 1 + iota
	// Revision2 has allowances that outlast a jump of the clocks.
	Revision2
	// Revision3 has records of format 2.
	Revision3
	// Revision4 has an agreed time that leaves absent operators' clocks out, and statements that a rejoin voids.
	Revision4

	// NewestRevision is the highest that this release knows. New registries are founded with it.
	NewestRevision = Revision4
)

// Revised reports whether draws and allowances follow the rules that came with Revision2.
func (r Rules) Revised() bool { return r.Revision >= Revision2 }

// NeedsUpgrade reports whether the revision is later than any that this release can run.
func (r Rules) NeedsUpgrade() bool { return r.Revision > NewestRevision }

// Known reports whether this release can judge claims by these rules.
func (r Rules) Known() bool { return r.Unicode == record.UnicodeVersion && !r.NeedsUpgrade() }

// RecordFormat returns the format in which writers make their records.
func (r Rules) RecordFormat() record.Format {
	if r.Revision < Revision3 {
		return record.Format1
	}
	return record.Format2
}

// ErrOldClaim is the error for a claim of a released name in format 1, once a registry has format 2.
var ErrOldClaim = errors.New("a released name can no longer be claimed in format 1; make the claim again with this release")

// TakesClaim returns an error unless operators take a claim in the format of t.
//
// Format 1 stays good, so that drafts which were signed in it do. But all its claims share one tenure, so whoever claimed a
// released name in it would pass for the former holder, and get the names that are delegated into it.
func (r Rules) TakesClaim(t *record.Content) error {
	switch {
	case t.Format > r.RecordFormat():
		return record.ErrNeedsFormat2
	case t.Format < r.RecordFormat() && t.Version > 1:
		return ErrOldClaim
	}
	return nil
}

// Rosters had no field for the revision before Revision3. They stated Revision2 by this suffix on the version of Unicode.
const revision2Suffix = "+2"

// spelt returns the rules in the form that rosters and genesis files store. Below Revision3 that has a Revision of 0,
// and states Revision2 by revision2Suffix.
func (r Rules) spelt() Rules {
	if r.Revision == Revision2 {
		r.Unicode += revision2Suffix
	}
	if r.Revision < Revision3 {
		r.Revision = 0
	}
	return r
}

// meant is the inverse of spelt.
func (r Rules) meant() Rules {
	if r.Revision != 0 {
		return r
	}
	r.Revision = Revision1
	if version, found := strings.CutSuffix(r.Unicode, revision2Suffix); found && version != "" {
		r.Unicode, r.Revision = version, Revision2
	}
	return r
}
