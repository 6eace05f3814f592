package roster

import (
	"strings"

	"github.com/ark-registry/ark/record"
)

// Operators that judged claims by different rules would sign different checkpoints, so new rules must begin for all of them at one
// point in the log. A change of roster is such a point. The revision is written after the version of Unicode, as in "15.0.0+2",
// because every release already stays out of claims under a version that it lacks, and no reader of names looks into that text.
const revision = "+2"

// Tables returns the version of Unicode, without any revision.
func (r Rules) Tables() string {
	version, _, _ := strings.Cut(r.Unicode, "+")
	return version
}

// Revised reports whether draws and allowances follow revision 2 of their rules, which docs/protocol.md describes.
func (r Rules) Revised() bool { return strings.HasSuffix(r.Unicode, revision) }

// Revise returns the same rules in revision 2.
func (r Rules) Revise() Rules {
	r.Unicode = r.Tables() + revision
	return r
}

// Known reports whether this release can judge claims by these rules.
func (r Rules) Known() bool { return strings.TrimSuffix(r.Unicode, revision) == record.UnicodeVersion }
