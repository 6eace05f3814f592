package serve

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// An operator renews the warrants whose files are in this directory, beside its configuration.
const renewedDir, warrantSuffix = "relays", ".warrant"

// A renewer signs anew the warrants in renewedDir. A file there is trusted because the administrator has put it there,
// as the configuration is. So even an expired warrant is renewed, and so is one that the seat's previous key has
// signed.
type renewer struct {
	setup *OperatorSetup
	log   *slog.Logger

	mu      sync.Mutex
	read    time.Time
	listed  map[record.PublicKey]warrantFile // by the mirror's key
	trouble string                           // the last that was logged
}

// renew implements operator.Config.Renew. Anybody can ask, so the directory is read once a second at most.
func (r *renewer) renew(mirror record.PublicKey) *warrant.Warrant {
	r.mu.Lock()
	if time.Since(r.read) >= time.Second {
		var err error
		r.listed, err = r.setup.readRenewed()
		if err != nil && err.Error() != r.trouble {
			r.log.Warn("some relays' warrants are not renewed", "err", err)
		}
		r.read, r.trouble = time.Now(), fmt.Sprint(err)
	}
	file, isListed := r.listed[mirror]
	r.mu.Unlock()
	if !isListed {
		return nil
	}
	return file.terms().sign(r.setup.Registry.ID(), r.setup.PrivateKey, mirror).Warrant
}

// terms returns the flags that would make the warrant again.
func (f warrantFile) terms() certifyFlags {
	return certifyFlags{addr: f.Warrant.Addr, url: f.Warrant.URL, days: cmp.Or(f.Days, defaultWarrantDays)}
}

func (s *OperatorSetup) renewedDir() string {
	dir, _ := filepath.Abs(filepath.Join(filepath.Dir(s.path), renewedDir))
	return dir
}

// readRenewed returns the warrants that can be read, beside the error for any that cannot.
func (s *OperatorSetup) readRenewed() (map[record.PublicKey]warrantFile, error) {
	dir, listed := s.renewedDir(), map[record.PublicKey]warrantFile{}
	entries, problems := os.ReadDir(dir)
	if errors.Is(problems, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), warrantSuffix) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		file, err := readWarrantFile(path, s.Registry.ID())
		if err == nil && file.terms().check() != nil {
			err = fmt.Errorf("%s: %w", path, file.terms().check())
		}
		if err != nil {
			problems = errors.Join(problems, err)
		} else if other, twice := listed[file.Warrant.Mirror]; !twice || other.Warrant.Expires < file.Warrant.Expires {
			listed[file.Warrant.Mirror] = file
		}
	}
	return listed, problems
}

// readWarrant reads a certified mirror's key and warrant. One that has expired will do, since the operator may renew it.
func readWarrant(v *cert.Verifier, keyPath, warrantPath string) (*relay.Seat, error) {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return nil, err
	}
	file, err := readWarrantFile(warrantPath, v.ID())
	if err != nil {
		return nil, err
	}
	if file.Warrant.Mirror != key.Public() {
		return nil, fmt.Errorf("%s certifies another key than the one in %s", warrantPath, keyPath)
	}
	return relay.NewSeat(key, file.Warrant, v.Shards(), v.Size()), nil
}

// keepWarrants has a relay store its renewed warrant at path. One that is lost or damaged is only asked for again.
func keepWarrants(settings *mirror.Config, path string) {
	if file, err := readWarrantFile(path, settings.Genesis.ID()); err == nil {
		settings.Renewed = file.Warrant
	}
	settings.KeepWarrant = func(w *warrant.Warrant) error {
		return files.Replace(path, warrantFile{Format: warrantFormat, Warrant: w}.text(), 0o644)
	}
}
