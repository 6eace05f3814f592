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
	return &cobra.Command{
		Use:   "renew [FILE...]",
		Short: "Renew certificates from before an operator was replaced",
		Long: `When an operator's key leaves the roster, all earlier certificates stop verifying. This replaces
each with one from today's operators, for the same version of the same name. It needs no key, and
writes nothing to the registry. The name itself is never affected: names do not expire.

The renewed certificate of an old version holds all the later versions. So without FILE this renews, of
each name in --home, the newest certificate and those that are at most 16 versions old. To renew an
older one, name its file.

A rescue of the registry also ends every certificate, and may have lost the last writes before it. This
names each such write, with the command that submits it again, and exits with 3.`,
		Example: "  ark renew\n  ark renew example.cert",
		RunE: func(cmd *cobra.Command, paths []string) error {
			a.Form = namefiles.Packed
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				return a.renew(ctx, c, paths)
			})
		},
	}
}

func (a *App) renew(ctx context.Context, c *client.Client, paths []string) error {
	// Fetch the newest roster first, since only that says which keys have retired.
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

// oldestFirst orders some files by the version in each, since a name's lost writes are submitted in order.
func oldestFirst(paths []string) []string {
	versions := map[string]uint64{}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // A pipe can be read only once.
			continue
		}
		if file, _ := certfile.Parse(path); len(file.Certificates) > 0 { // An error is ignored here, and reported when the file is renewed.
			versions[path] = file.Certificates[0].Record.Version
		}
	}
	return slices.SortedStableFunc(slices.Values(paths), func(a, b string) int { return cmp.Compare(versions[a], versions[b]) })
}

// maxLater is how many later versions a renewed certificate may include, unless that certificate is wanted in
// particular. If each of a name's certificates held all the later versions, their size would grow with the square of
// their number.
const maxLater = 16

// A renewal is one run of "ark renew". Its exported fields are the result.
type renewal struct {
	Renewed []string    `json:"renewed"`
	Current []string    `json:"current"`
	Left    []string    `json:"left,omitempty"` // in the home, and more than maxLater versions old
	Lost    []lostWrite `json:"lost,omitempty"`

	app      *App
	client   *client.Client
	inHome   string          // the name whose files these are, unless the user has named them
	failures []error         // one bad file does not keep the others from being renewed
	chain    *cert.Certified // the last that was fetched, from which those of its name's later versions are cut
}

// renewalsAtOnce is how many names are renewed side by side.
const renewalsAtOnce = 512

// home renews the certificates of every name in the home, in parallel. It stops once a whole window of names has had no
// answer, so that an outage is reported in seconds however many names there are.
func (r *renewal) home(ctx context.Context) {
	store := r.app.Files(r.client.Verifier())
	found, err := store.Scan("*.cert")
	r.failures = append(r.failures, err)
	var parts []*renewal
	var all errgroup.Group
	var unanswered atomic.Int64
	all.SetLimit(renewalsAtOnce)
	for i, name := range slices.Sorted(maps.Keys(found)) {
		if unanswered.Load() >= renewalsAtOnce || ctx.Err() != nil {
			r.failures = append(r.failures, exit.Errorf(exit.Unavailable, "%d more names have not been tried", len(found)-i))
			break
		}
		part := &renewal{app: r.app, client: r.client, inHome: name}
		parts = append(parts, part)
		all.Go(func() error {
			var paths []string
			for _, file := range found[name] {
				if home.IsCertificateFile(file) {
					paths = append(paths, store.Path(name, file))
				}
			}
			if len(paths) == 0 {
				return nil
			}
			if part.name(ctx, paths); exit.Of(errors.Join(part.failures...)) == exit.Unavailable {
				unanswered.Add(1)
			} else if len(part.Renewed) > 0 {
				unanswered.Store(0)
			}
			if err := store.Commit(name); err != nil {
				part.Renewed, part.failures = nil, append(part.failures, err)
			}
			part.chain = nil
			return nil
		})
	}
	_ = all.Wait() // The failures are in the parts.
	for _, part := range parts {
		r.Renewed, r.Current = append(r.Renewed, part.Renewed...), append(r.Current, part.Current...)
		r.Left, r.Lost = append(r.Left, part.Left...), append(r.Lost, part.Lost...)
		r.failures = append(r.failures, part.failures...)
	}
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

// name renews the certificates in one name's directory. The newest goes first, since its renewal shows how far behind
// the others are. The rest follow from the oldest, so that the name's history is fetched only once.
func (r *renewal) name(ctx context.Context, paths []string) {
	version := func(path string) (number uint64) {
		_, _ = fmt.Sscanf(filepath.Base(path), "%d", &number) // A file that the user has put there counts as the oldest.
		return number
	}
	// A certificate that was set aside for a later one of its version has the longer name.
	slices.SortFunc(paths, func(a, b string) int { return cmp.Or(cmp.Compare(version(a), version(b)), cmp.Compare(len(a), len(b))) })
	at := slices.IndexFunc(paths, func(path string) bool { return version(path) == version(paths[len(paths)-1]) })
	newest := paths[at]
	if at > 0 && !r.isFromBeforeARescue(newest) { // After a rescue, keep the order, so that lost writes are named in the order in which to submit them.
		paths = slices.Concat([]string{newest}, paths[:at], paths[at+1:])
	}
	for _, path := range paths {
		if r.file(ctx, path, path == newest) == exit.Unavailable {
			return
		}
	}
}

func (r *renewal) isFromBeforeARescue(path string) bool {
	file, _ := r.read(path) // An error is ignored here, and reported when the file is renewed.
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
	if isLookup { // A saved lookup may be its owner's only copy of a write that a rescue has lost.
		file.Certificates = slices.DeleteFunc(certfile.CertificatesIn(file.Lookups), func(c *cert.Certified) bool { return !errors.Is(v.Certified(c), cert.ErrRescued) })
	}
	if len(file.Certificates) == 0 {
		return nil, exit.Errorf(exit.Usage, "%s holds no certificate. A saved lookup speaks of a moment that is past, and cannot be renewed.", path)
	}
	changed := false
	var lost []error
	for i, old := range file.Certificates {
		err := v.Certified(old)
		if err == nil {
			continue
		}
		if !errors.Is(err, cert.ErrRetired) {
			return nil, exit.Errorf(exit.Invalid, "%s is not valid in registry %.16s: %w", path, v.ID(), err)
		}
		// A certificate from before a rescue is renewed however old it is, since its owner must be told if the write is
		// lost.
		rescued := errors.Is(err, cert.ErrRescued)
		if !wanted && !rescued && r.isOld(old.Record) {
			return &r.Left, nil
		}
		file.Certificates[i], err = r.certify(ctx, old.Record)
		switch gone := exit.IsAny(err, client.ErrLost, client.ErrNotCertified); {
		case gone && rescued:
			lost = append(lost, r.noteLost(ctx, path, old.Record))
			file.Certificates[i] = old
			continue
		case gone:
			return nil, exit.Errorf(exit.Invalid, "%s is left as it is, because the registry contradicts it: %w.\n%s", path, err, certfile.BrokenRegistry(v))
		case err != nil:
			return nil, exit.Errorf(exit.Unavailable, "%s cannot be renewed now: %w\nSee \"ark status\".", path, err)
		case !wanted && r.isOld(old.Record):
			return &r.Left, nil
		}
		changed = true
	}
	if len(lost) > 0 {
		return nil, errors.Join(lost...)
	}
	if !changed || isLookup {
		return &r.Current, nil
	}
	return &r.Renewed, r.write(path, file)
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
	if !renewed.Record.SameButForDate(old) {
		return nil, &client.LostError{Certified: &renewed}
	}
	return &renewed, nil
}
