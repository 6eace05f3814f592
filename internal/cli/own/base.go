package own

import (
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// An owner reads a name with one command and replaces its data with another, and somebody else may write in between. So
// that "ark set" does not erase that write, the home directory remembers which version was read, and the set is an edit
// of that version.

const baseHelp = `

The new data replaces the version that "ark lookup" or "ark history" last showed, or that was last
written, with this --home. If the name has changed since, nothing is written, so that change is not lost.
Name the version yourself with --from, or replace whatever is there with --force.`

// baseFlags say which version of a name a change was made from.
type baseFlags struct {
	home.Sighting // has no version unless --from named one, and no digest unless that was a token
	force         bool
}

// register gives --from to a command.
func (f *baseFlags) register(cmd *cobra.Command) {
	// --from keeps a change from being made on top of a version that its author has not seen, even by a retry from
	// another home. It is optional, because people would fill in a required version blindly, and "ark set" already
	// compares with the version that this home last saw. That memory does not protect a script, whose own lookups renew
	// it, so give --from in scripts. See journal/cli.md.
	cmd.Flags().Var((*versionFlag)(&f.Sighting), "from",
		"write only if the name is still at this `version`, or token of \"ark lookup\"")
}

type versionFlag home.Sighting

func (v *versionFlag) Type() string { return "version" }

func (v *versionFlag) String() string { return strconv.FormatUint(v.Version, 10) }

func (v *versionFlag) Set(text string) (err error) {
	v.Version, v.Digest, err = shell.ParseToken(text)
	return err
}

func (f *baseFlags) registerForce(cmd *cobra.Command) {
	// --force lets "ark set" or "ark revert" replace data that this home has not looked up. It is off by default because it can erase
	// an edit that was made elsewhere. Give it when the new data is right whatever the name holds now. See
	// journal/cli.md.
	cmd.Flags().BoolVar(&f.force, "force", false, "replace the data even if it has not been seen here")
	cmd.MarkFlagsMutuallyExclusive("from", "force")
}

// checkSeen fails if a change would replace data that has not been seen from this home. With --from, package owner checks
// the version instead.
func (w *writer) checkSeen(ch change, current *record.Record) error {
	if f := w.flags.base; !ch.replacesAll() || f.force || f.Version != 0 {
		return nil
	}
	switch seen := w.LastSeen(w.client.Verifier(), ch.Name); {
	case seen.Is(current.Version, current.Digest()):
		return nil
	case seen.Version == 0 && len(current.Data) == 0:
		return nil // There is nothing to lose.
	case seen.Version == 0, seen.Version == current.Version:
		return exit.Errorf(exit.Lost, "nothing was written: %s has data that has not been seen here, at version %d.\n"+
			"Read it with \"ark lookup %[1]s\" and run this again, or replace it unseen with --force.", ch.Name, current.Version)
	default:
		return stale(seen.Version, current)
	}
}

// stale is the error for a change that was made from another record than a name's newest.
func stale(from uint64, current *record.Record) error {
	if from == current.Version {
		return exit.Errorf(exit.Lost, "nothing was written: version %d of %s is another record than the one that was seen here.\n"+
			"Read it with \"ark lookup %[2]s\", and make your change to that.", current.Version, current.Name)
	}
	return exit.Errorf(exit.Lost, "nothing was written: your change was made from version %d of %s, which is now at version %d.\n"+
		"Read it with \"ark lookup %[2]s\", and make your change to that.", from, current.Name, current.Version)
}

// namedBase returns the version that --from names. If that is a bare number, and is the version last seen here, it adds
// that version's digest.
func (w *writer) namedBase() home.Sighting {
	named := w.flags.base.Sighting
	if seen, _ := w.LastSeenEver(w.client.Verifier(), w.target); named.Digest.IsZero() && seen.Version == named.Version {
		return seen
	}
	return named
}

// checkBase refuses a change for which --from could not work. After a rescue, a bare version number may mean another
// record than the one that was read. And in record format 1, two runs that sign with an agent's key make the same
// record, and cannot be told apart.
func (w *writer) checkBase(base home.Sighting, from *record.Record, keys []record.Signer) error {
	v := w.client.Verifier()
	isInFile := func(key record.Signer) bool { _, is := key.(record.PrivateKey); return is }
	hasNoID := v.Roster().Rules.RecordFormat() == record.Format1
	isKept := func() bool {
		kept, _ := w.KeptRecord(v, w.target, from.Version)
		return kept != nil && kept.Digest() == from.Digest()
	}
	isBare := base.Version != 0 && base.Digest.IsZero()
	switch {
	case isBare && v.LastRescue() != 0 && !isKept():
		return exit.Errorf(exit.Lost, "nothing was written: the registry has been rescued, "+
			"so version %d of %s may be another record than you read.\n"+
			"Read it with \"ark lookup %[2]s\", and give --from the token that it shows.", base.Version, w.target)
	case hasNoID && w.flags.has("from") && w.flags.propose == "" && !slices.ContainsFunc(keys, isInFile):
		return exit.Errorf(exit.Refused, "nothing was written: a key in an agent signs alike in every run, "+
			"so --from needs an id: %w", record.ErrNeedsFormat2)
	}
	return nil
}

// outdatesSighting reports whether the saved record r, made with --from, has the same version number as the record last
// seen here. A rescue may have given that record up. r must then be noted in its place, or --from would refuse a change
// that follows the home's own write.
func (w *writer) outdatesSighting(r *record.Record) bool {
	seen, _ := w.LastSeenEver(w.client.Verifier(), r.Name)
	from := w.flags.base.Version
	return from > 0 && r.Version == from+1 && r.Version == seen.Version
}
