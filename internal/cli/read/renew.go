package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

func (a *App) RenewCommand() *cobra.Command {
	var givenUp string
	cmd := a.RegisterSponsor(&cobra.Command{
		Use:   "renew [FILE...]",
		Short: "Renew certificates from before an operator was replaced",
		Long: `When an operator's key leaves the roster, all earlier certificates stop verifying. This replaces
each with one from today's operators, for the same version of the same name. It needs no key.

The renewed certificate of an old version holds all the later versions. So without FILE this renews, of
each name in --home, the newest certificate and those that are at most 16 versions old. To renew an
older one, name its file.

The name itself is never affected: names do not expire. A rescue of the registry also ends every
certificate, and may have left out the last writes before it. This puts back each whose version is still
free or frozen, and otherwise writes nothing. It names any others, and exits with 3.
A saved lookup from before the rescue puts its write back too, and stays as it is.

Until a left-out write is back, no other write from this home may take its place. If the versions
before it are in a home that is lost, it can never come back: then use --give-up.`,
		Example: "  ark renew\n  ark renew example.cert",
		RunE: func(cmd *cobra.Command, paths []string) error {
			if cmd.Flags().Changed("give-up") {
				return a.giveUp(cmd.Context(), givenUp, paths)
			}
			a.Form = namefiles.Packed
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.renew(ctx, c, paths) })
		},
	})
	// --give-up lets a name be written again although a saved write of it is not back. It is off because that write is then lost. Give it
	// when the write cannot be put back, or is not wanted. See journal/bugs/updates-buries-a-write-behind-a-gap.md.
	cmd.Flags().StringVar(&givenUp, "give-up", "", "renew nothing, and give up this `name`'s writes that a rescue has left out")
	return cmd
}

func (a *App) renew(ctx context.Context, c *client.Client, paths []string) error {
	// Only the newest roster says which keys have retired.
	brief, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if _, err := home.NewestRoster(brief, c); err != nil {
		return err
	}
	r := &renewal{app: a, client: c, Renewed: []string{}, Current: []string{}}
	for _, path := range oldestFirst(paths) {
		r.file(ctx, path, true)
	}
	if len(paths) == 0 {
		r.home(ctx)
	}
	a.Report(r, func() {
		for _, path := range r.Renewed {
			a.Printf("Renewed %s.", path)
		}
		a.Printf("%d renewed, and %d needed no renewal.", len(r.Renewed), len(r.Current))
		if len(r.Left) > 0 {
			a.Printf("%d of old versions are left as they are. To renew one, name its file.", len(r.Left))
		}
	})
	return errors.Join(r.failures...)
}

// oldestFirst orders some files by the version in each, since a name's writes can only be put back in order.
func oldestFirst(paths []string) []string {
	versions := map[string]uint64{}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // A pipe can be read only once.
			continue
		}
		if file, _ := certfile.Parse(path); len(file.Certificates) > 0 { // Its turn will show what is wrong with it.
			versions[path] = file.Certificates[0].Record.Version
		}
	}
	return slices.SortedStableFunc(slices.Values(paths), func(a, b string) int { return cmp.Compare(versions[a], versions[b]) })
}

// maxLater is how many later versions a renewed certificate may hold, unless it is wanted in particular. If each of a name's certificates
// held all the later ones, their size would grow with the square of their number.
const maxLater = 16

// A renewal is one run of "ark renew". Its exported fields are the result.
type renewal struct {
	Renewed []string `json:"renewed"`
	Current []string `json:"current"`
	Left    []string `json:"left,omitempty"` // in the home, and more than maxLater versions old

	app      *App
	client   *client.Client
	inHome   string          // the name whose files these are, unless the user has named them
	failures []error         // one bad file does not keep the others from being renewed
	waits    bool            // a write can be put back only after a name that it depends on
	chain    *cert.Certified // the last that was fetched, from which those of its name's later versions are cut
}

// renewalsAtOnce is how many names are renewed side by side.
const renewalsAtOnce = 512

// home renews the certificates of every name in the home. A name that has had to wait for another gets more turns, while any of them helps.
func (r *renewal) home(ctx context.Context) {
	found, err := r.app.Files(r.client.Verifier()).Scan("*.cert")
	r.failures = append(r.failures, err)
	names := slices.Sorted(maps.Keys(found))
	parts := make([]*renewal, len(names))
	for i, name := range names {
		parts[i] = &renewal{app: r.app, client: r.client, inHome: name}
	}
	for waiting := slices.Clone(parts); r.names(ctx, waiting, found); {
		waiting = slices.DeleteFunc(waiting, func(part *renewal) bool { return !part.waits })
	}
	for _, part := range parts {
		r.Renewed, r.Current = append(r.Renewed, part.Renewed...), append(r.Current, part.Current...)
		r.Left, r.failures = append(r.Left, part.Left...), append(r.failures, part.failures...)
	}
}

// names renews some of the home's names side by side, each in its own part. It stops after a whole window of them has had no answer, so
// that an outage is reported in seconds however many names there are. It reports whether it has tried all, and has got further with any.
func (r *renewal) names(ctx context.Context, parts []*renewal, files map[string][]string) bool {
	store := r.app.Files(r.client.Verifier())
	var all errgroup.Group
	var unanswered atomic.Int64
	var gotFurther atomic.Bool
	all.SetLimit(renewalsAtOnce)
	for i, part := range parts {
		if unanswered.Load() >= renewalsAtOnce || ctx.Err() != nil {
			r.failures = append(r.failures, exit.Errorf(exit.Unavailable, "%d more names have not been tried", len(parts)-i))
			_ = all.Wait() // The failures are in the parts.
			return false
		}
		all.Go(func() error {
			var paths []string
			for _, file := range files[part.inHome] {
				if path := store.Path(part.inHome, file); !slices.Contains(part.Renewed, path) {
					paths = append(paths, path)
				}
			}
			had := len(part.Renewed) + len(part.Current) + len(part.Left)
			part.Current, part.Left, part.failures, part.waits = nil, nil, nil, false
			if part.name(ctx, paths); exit.Of(errors.Join(part.failures...)) == exit.Unavailable && !part.waits {
				unanswered.Add(1)
			} else if len(part.Renewed) > 0 {
				unanswered.Store(0)
			}
			if err := store.Commit(part.inHome); err != nil {
				part.Renewed, part.failures = nil, append(part.failures, err)
			}
			if part.chain = nil; len(part.Renewed)+len(part.Current)+len(part.Left) > had {
				gotFurther.Store(true)
			}
			return nil
		})
	}
	_ = all.Wait()
	return gotFurther.Load()
}

func (r *renewal) read(path string) (cert.File, error) {
	if r.inHome == "" {
		return certfile.Parse(path)
	}
	return r.app.ReadCertificate(r.client.Verifier(), r.inHome, filepath.Base(path))
}

func (r *renewal) write(path string, file cert.File) error {
	if r.inHome == "" {
		return certfile.Write(r.client.Verifier(), path, file)
	}
	return r.app.WriteCertificate(r.client.Verifier(), r.inHome, filepath.Base(path), file)
}

// name renews the certificates in one name's directory. The newest goes first, which shows how old the others are if it needs renewing. They follow from the
// oldest, so that the name's history is fetched once.
func (r *renewal) name(ctx context.Context, paths []string) {
	version := func(path string) (number uint64) {
		_, _ = fmt.Sscanf(filepath.Base(path), "%d", &number) // A file that the user has put there counts as the oldest.
		return number
	}
	// A certificate that was set aside for a later one of its version has the longer name. It must not take that version back.
	slices.SortFunc(paths, func(a, b string) int { return cmp.Or(cmp.Compare(version(a), version(b)), cmp.Compare(len(a), len(b))) })
	at := slices.IndexFunc(paths, func(path string) bool { return version(path) == version(paths[len(paths)-1]) })
	newest := paths[at]
	if at > 0 && !r.isFromBeforeARescue(newest) { // Frozen versions can only be put back in order.
		paths = slices.Concat([]string{newest}, paths[:at], paths[at+1:])
	}
	for _, path := range paths {
		if r.file(ctx, path, path == newest) == exit.Unavailable {
			return
		}
	}
}

func (r *renewal) isFromBeforeARescue(path string) bool {
	file, _ := r.read(path) // Its turn will show what is wrong with it.
	return slices.ContainsFunc(file.Certificates, func(c *cert.Certified) bool { return errors.Is(r.client.Verifier().Certified(c), cert.ErrRescued) })
}

// file renews one file, and notes what became of it. Unless the file is wanted, it is left if it is more than maxLater versions old.
func (r *renewal) file(ctx context.Context, path string, wanted bool) exit.Code {
	outcome, err := r.rewrite(ctx, path, wanted)
	if err != nil {
		r.failures = append(r.failures, err)
		return exit.Of(err)
	}
	*outcome = append(*outcome, path)
	return exit.OK
}

// rewrite returns the list of the result to which the file belongs.
func (r *renewal) rewrite(ctx context.Context, path string, wanted bool) (*[]string, error) {
	ctx, cancel := context.WithTimeout(ctx, r.app.Timeout)
	defer cancel()
	v := r.client.Verifier()
	file, err := r.read(path)
	if err != nil {
		return nil, err
	}
	isLookup := len(file.Certificates) == 0
	if isLookup { // It may be its owner's only proof of a frozen write.
		file.Certificates = slices.DeleteFunc(certfile.CertificatesIn(file.Lookups), func(c *cert.Certified) bool { return !errors.Is(v.Certified(c), cert.ErrRescued) })
	}
	if len(file.Certificates) == 0 {
		return nil, exit.Errorf(exit.Usage, "%s holds no certificate. A saved lookup speaks of a moment that is past, and cannot be renewed.", path)
	}
	changed := false
	for i, old := range file.Certificates {
		err := v.Certified(old)
		if err == nil {
			continue
		}
		if !errors.Is(err, cert.ErrRetired) {
			return nil, exit.Errorf(exit.Invalid, "%s is not valid in registry %.16s: %w", path, v.ID(), err)
		}
		// One from before a rescue is fetched however old it is, since its owner must be told if the write was given up.
		rescued := errors.Is(err, cert.ErrRescued)
		if !wanted && !rescued && r.isOld(old.Record) {
			return &r.Left, nil
		}
		file.Certificates[i], err = r.certify(ctx, old.Record)
		if rescued && errors.Is(err, client.ErrNotCertified) && !r.isEnded(path, old) { // The rescue has frozen it, or left it out.
			if err := r.checkOtherNames(ctx, old.Record); err != nil {
				return nil, err
			}
			file.Certificates[i], err = r.client.Restore(ctx, old)
		}
		switch gone := exit.IsAny(err, client.ErrLost, client.ErrNotCertified); {
		case rescued && errors.Is(err, client.ErrFutureVersion):
			return nil, exit.Errorf(exit.Unavailable, "%s version %d cannot be put back until the version before it is. Keep %s, and renew it again once\n"+
				"the owner of that version has. If that one was given up, so is this.", old.Record.Name, old.Record.Version, path)
		case gone && rescued:
			return nil, exit.Errorf(exit.Lost, "%s version %d was given up when the registry was rescued, and %s is left as it is.\n"+
				"See \"ark lookup %[1]s\", and make the change again if it is missing and you still want it. Then remove that file.",
				old.Record.Name, old.Record.Version, path)
		case gone:
			return nil, exit.Errorf(exit.Invalid, "%s is left as it is, because the registry contradicts it: %w.\n%s", path, err, certfile.BrokenRegistry(v))
		case err != nil:
			return nil, exit.Errorf(exit.Unavailable, "%s cannot be renewed now: %w\nSee \"ark status\".", path, err)
		case !wanted && r.isOld(old.Record):
			return &r.Left, nil
		}
		changed = true
	}
	if !changed || isLookup {
		return &r.Current, nil
	}
	return &r.Renewed, r.write(path, file)
}

// isEnded reports whether the home shows that another record has had a write's version, which a later rescue has freed again. Putting
// the write back would end that record, and all that follow it.
func (r *renewal) isEnded(path string, old *cert.Certified) bool {
	return r.inHome != "" && r.app.IsEnded(r.client.Verifier(), filepath.Base(path), old)
}

// isOld reports whether a record is known to be more than maxLater versions behind its name.
func (r *renewal) isOld(old *record.Record) bool {
	return r.chain != nil && r.chain.Record.Name == old.Name && r.chain.Record.Version+uint64(len(r.chain.Later)) > old.Version+maxLater
}

// certify is Client.Renew, but does not fetch again what is in r.chain.
func (r *renewal) certify(ctx context.Context, old *record.Record) (*cert.Certified, error) {
	c := r.chain
	if c == nil || c.Record.Name != old.Name || old.Version < c.Record.Version || old.Version > c.Record.Version+uint64(len(c.Later)) {
		var err error
		if c, err = r.client.Certificate(ctx, old.Name, old.Version); err != nil {
			return nil, err
		}
		r.chain = c
	}
	renewed := *c
	if skipped := old.Version - c.Record.Version; skipped > 0 {
		renewed.Record, renewed.Later = c.Later[skipped-1], c.Later[skipped:]
	}
	if renewed.Record.Digest() != old.Digest() {
		return nil, &client.LostError{Certified: &renewed}
	}
	return &renewed, nil
}
