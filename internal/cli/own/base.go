package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// An owner reads a name with one command and replaces its data with another, and somebody else may write in between. So
// the home directory remembers which version was read, and "ark set" is an edit of that version.

const baseHelp = `

The new data replaces the version that "ark lookup" last showed, or that was last written, with this
--home. If the name has changed since, nothing is written, so that the other change is not lost.
Name the version yourself with --from, or replace whatever is there with --force.`

// baseFlags say which version of a name a change was made from.
type baseFlags struct {
	version uint64 // 0 if none was named
	force   bool
}

func (f *baseFlags) register(cmd *cobra.Command) {
	// --from keeps a change from being made on top of a version that its author has not seen, even by a retry from another home. It is off
	// because people would fill in a required version blindly, and "ark set" already compares with the version that this home last saw.
	// Give it in scripts, whose own lookups renew that memory. No gain was measured; journal/cli.md has the reasoning.
	cmd.Flags().Var((*versionFlag)(&f.version), "from", "write only if the name is still at this `version`")
}

// A versionFlag refuses 0. A script may give that for a version which it has failed to read, and it would switch the check off.
type versionFlag uint64

func (v *versionFlag) Type() string   { return "version" }
func (v *versionFlag) String() string { return strconv.FormatUint(uint64(*v), 10) }
func (v *versionFlag) Set(text string) error {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return errors.New("a version is a whole number, from 1 up")
	}
	*v = versionFlag(version)
	return nil
}

func (f *baseFlags) registerForce(cmd *cobra.Command) {
	// --force spares the lookup that "ark set" otherwise demands first. It is off because it can erase an edit that was made elsewhere.
	// Give it when the new data is right whatever the name holds now. No gain was measured; journal/cli.md tells of the lost edit that led
	// to the check.
	cmd.Flags().BoolVar(&f.force, "force", false, "replace the data even if it has not been seen here")
	cmd.MarkFlagsMutuallyExclusive("from", "force")
}

// checkSeen fails if a set would replace data that has not been seen here. Package owner checks a version that --from names.
func (w *writer) checkSeen(ch change, current *record.Record) error {
	if f := w.flags.base; ch.Verb != set || ch.revise != nil || f.force || f.version != 0 {
		return nil
	}
	switch seen := w.lastSeen(w.client.Verifier(), ch.Name); {
	case seen.is(current.Version, current.Digest()):
		return nil
	case seen.version == 0 && len(current.Data) == 0:
		return nil // There is nothing to lose.
	case seen.version == 0, seen.version == current.Version:
		return fail(exitLost, "nothing was written: %s has data that has not been seen here, at version %d.\n"+
			"Read it with \"ark lookup %[1]s\" and run this again, or replace it unseen with --force.", ch.Name, current.Version)
	default:
		return stale(seen.version, current)
	}
}

// stale is the error for a change that was made from another record than a name's newest.
func stale(from uint64, current *record.Record) error {
	if from == current.Version {
		return fail(exitLost, "nothing was written: version %d of %s is another record than the one that was seen here.\n"+
			"Read it with \"ark lookup %[2]s\", and make your change to that.", current.Version, current.Name)
	}
	return fail(exitLost, "nothing was written: your change was made from version %d of %s, which is now at version %d.\n"+
		"Read it with \"ark lookup %[2]s\", and make your change to that.", from, current.Name, current.Version)
}

// namedBase returns the version that --from names. After a rescue that number may belong to another record than the one that was read,
// so it has a digest too if it is the version that was last seen here.
func (w *writer) namedBase() sighting {
	if seen, _ := w.lastSeenEver(w.client.Verifier(), w.target); seen.version == w.flags.base.version {
		return seen
	}
	return sighting{version: w.flags.base.version}
}

// outdatesSighting reports whether r, which is saved, was made with --from and has the number of the version that was last seen here.
// A rescue may have given that one up. Unless r is noted in its place, --from would refuse a change from the home's own write.
func (w *writer) outdatesSighting(r *record.Record) bool {
	seen, _ := w.lastSeenEver(w.client.Verifier(), r.Name)
	from := w.flags.base.version
	return from > 0 && r.Version == from+1 && r.Version == seen.version
}

// A sighting is a version of a name whose data has been shown or written here. Retired keys may have made that version up, so its
// number alone does not say which record it was.
type sighting struct {
	version uint64        // 0 if there is none
	digest  record.Digest // zero if only the number is known
}

func (s sighting) is(version uint64, digest record.Digest) bool {
	return s.version == version && (s.digest.IsZero() || s.digest == digest)
}

func (a *app) lastSeen(v *cert.Verifier, name string) sighting {
	return a.seenSince(v, name, v.LastRescue())
}

// lastSeenEver is lastSeen, be it before a rescue. It also returns the rescue that came last before that sighting.
func (a *app) lastSeenEver(v *cert.Verifier, name string) (seen sighting, rescue uint64) {
	for _, change := range slices.Backward(v.Rescues()) {
		if seen := a.seenSince(v, name, change.Record.Version); seen.version > 0 {
			return seen, change.Record.Version
		}
	}
	return a.seenSince(v, name, 0), 0
}

// seenSince is lastSeen for the time from one rescue to the next. That is named by the version of its roster, or 0 for the genesis.
func (a *app) seenSince(v *cert.Verifier, name string, rescue uint64) (seen sighting) {
	text, _ := readNote(a.namePath(v, name, seenFile(rescue)), seenFormat)
	version, digest, hasDigest := strings.Cut(strings.TrimSpace(text), " ")
	seen.version, _ = strconv.ParseUint(version, 10, 64)
	if hasDigest && seen.digest.UnmarshalText([]byte(digest)) != nil {
		return sighting{}
	}
	return seen
}

// noteSeen remembers that the owner knows r's data. That replaces a higher version too, which may have been a forgery, so the caller
// must not pass a record that could be out of date. A failure is not reported, since it only makes "ark set" more careful, and a
// lookup has to work without a home that can be written to.
func (a *app) noteSeen(v *cert.Verifier, r *record.Record) {
	if r.Name != record.RosterName && a.lastSeen(v, r.Name) != (sighting{r.Version, r.Digest()}) {
		_ = writeNote(a.namePath(v, r.Name, seenFile(v.LastRescue())), seenFormat, fmt.Appendln(nil, r.Version, r.Digest()))
	}
}

// seenFile starts afresh at each rescue, after which a version may be another record than the one that was seen.
func seenFile(rescue uint64) string {
	if rescue == 0 {
		return "seen"
	}
	return fmt.Sprint("seen-", rescue)
}
