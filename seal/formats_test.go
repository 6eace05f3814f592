package seal

import (
	"testing"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Before revision 3, format 2 must be void as it was for the releases that could not read it, since their logs are executed again.
func TestTheRevisionSaysWhichFormatsOfClaimAreVoid(t *testing.T) {
	before := newWorld(4)
	rules := before.roster.Rules
	rules.Revision = roster.Revision3
	after := worldOf(before.genesis, before.id, must(roster.Parse(must(must(before.roster.Amend(rules)).With(nil)))))
	release, _ := before.released()
	for _, c := range []struct {
		prev                    *record.Record
		format                  record.Format
		opensBefore, opensAfter bool
	}{
		{nil, record.Format1, true, true},
		{nil, record.Format2, false, true},
		{release, record.Format1, true, false},
		{release, record.Format2, false, true},
	} {
		content := record.After(release.Name, c.prev, c.format)
		content.Owner = record.Sole(ownerKey(1).Public())
		claim := must(content.Sign(before.id, c.prev, ownerKey(1)))
		for w, want := range map[*world]bool{before: c.opensBefore, after: c.opensAfter} {
			opens := w.openers[shardOf(claim)][0].admits(claim, w.sealer.Seal(claim))
			if taken := w.roster.Rules.TakesClaim(&content) == nil; opens != want || taken != want {
				t.Errorf("revision %d, version %d in format %d: it opens: %v, and writers think so: %v",
					w.roster.Rules.Revision, claim.Version, c.format.Number(), opens, taken)
			}
		}
	}
}
