package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/dev"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/store/heard"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The home directory holds:
//
//	genesis.json          the registry to use; without it, the one in dev/
//	genesis.rosters       changes of roster that were handed out beside it, if any
//	owner.key, owner.pub  the key to sign with when none is named
//	dev/                  the registry of "ark dev"
//	ID/heard-X.rosters    the certified changes to that registry's roster, as far as they have been seen; see package heard
//	ID/signed             the drafts of rosters that offline keys have signed here
//	ID/rescue-N-KEY       the fingerprint of the one plan for the registry's Nth rescue that an offline key has signed here
//	ID/NAME/N.cert        the certificate of version N of a name; N.X.cert is that of a record X which had that version before a rescue
//	ID/NAME/seen          the version and digest of the record last shown or written here; seen-N after a rescue to roster N
//	ID/NAME/wanted        a claim has been drafted or sent here, so the name is not looked up unasked until it is known to be claimed
//	ID/NAME/keys          the public keys that have been used here for a name, which is then one of "ark list"
//	ID/NAME/N.untold      the signed record of version N, which another command has found saved, until a run with --from is told so
//	ID/NAME/pending       a signed record whose outcome is not known yet

func defaultHome() string {
	if home := os.Getenv("ARK_HOME"); home != "" {
		return home
	}
	user, _ := os.UserHomeDir()
	return filepath.Join(user, ".ark")
}

func (a *app) devDir() string     { return filepath.Join(a.home, "dev") }
func (a *app) defaultKey() string { return filepath.Join(a.home, "owner.key") }

// registryPath names a file that belongs to one registry.
func (a *app) registryPath(v *cert.Verifier, parts ...string) string {
	return filepath.Join(heard.Dir(a.home, v.ID()), filepath.Join(parts...))
}

// serverDir returns the directory for a server's data: the one that was chosen, or else one that belongs to the registry. A server
// that runs as root must not make the registry's directory as it makes its own, or the home's owner would be locked out.
func (a *app) serverDir(v *cert.Verifier, chosen, name string) (string, error) {
	if chosen != "" {
		return chosen, nil
	}
	return a.registryPath(v, name), files.MakeDir(a.registryPath(v))
}

// deviceName matches the names that Windows takes for devices, whatever follows the dot.
var deviceName = regexp.MustCompile(`^(con|prn|aux|nul|com[0-9]|lpt[0-9])\.`)

// fileName returns how a name is spelt at the start of a file's name. That is _con.ark for con.ark on every system, so that a
// home can move between them.
func fileName(name string) string {
	if deviceName.MatchString(name) {
		return "_" + name
	}
	return name
}

// namePath names a file in a name's directory.
func (a *app) namePath(v *cert.Verifier, name, file string) string {
	return a.registryPath(v, fileName(name), file)
}

// genesisFile returns the path of the genesis file that is in use.
func (a *app) genesisFile() (string, error) {
	if a.genesisPath != "" {
		return a.genesisPath, nil
	}
	for _, path := range []string{filepath.Join(a.home, "genesis.json"), dev.GenesisPath(a.devDir())} {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return path, nil
		}
	}
	return "", fail(exitUsage, "there is no registry in %s.\nStart one with \"ark dev\", or name a genesis file with --genesis.", a.home)
}

func (a *app) genesis() (*roster.Genesis, error) {
	path, err := a.genesisFile()
	if err != nil {
		return nil, err
	}
	genesis := new(roster.Genesis)
	return genesis, files.ReadJSON(path, genesis)
}

// handedOutWith returns the path of the changes of roster that go with a genesis file: genesis.rosters for genesis.json.
func handedOutWith(genesisPath string) string {
	return strings.TrimSuffix(genesisPath, ".json") + ".rosters"
}

// readRegistry reads a genesis file, and follows the changes of roster that are in it or beside it. Whoever knows only the
// first roster believes keys that have left it since, and dials addresses that may be gone.
func readRegistry(genesisPath string) (*cert.Verifier, error) {
	genesis := new(roster.Genesis)
	if err := files.ReadJSON(genesisPath, genesis); err != nil {
		return nil, err
	}
	v := cert.NewOperatorVerifier(genesis) // An operator starts from it too.
	inFile, err := cert.NewReader(genesis)
	if err == nil {
		err = v.Follow(inFile.Changes(0)...)
	}
	if err != nil {
		return nil, fail(exitInvalid, "%s: %w", genesisPath, err)
	}
	if _, err := readCertFiles(v, handedOutWith(genesisPath)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return v, nil
}

// verifier starts from the newest roster that was handed out or has ever been seen, so that retired keys cannot fool it.
func (a *app) verifier() (*cert.Verifier, error) {
	v, _, err := a.recall()
	return v, err
}

// recall is verifier, and also returns the memory that it has read.
func (a *app) recall() (*cert.Verifier, *heard.Memory, error) {
	path, err := a.genesisFile()
	if err != nil {
		return nil, nil, err
	}
	handed, err := readRegistry(path)
	if err != nil {
		return nil, nil, err
	}
	v, err := cert.NewReader(handed.Genesis(), handed.Changes(0)...)
	if err != nil {
		return nil, nil, err
	}
	switch memory, err := heard.Recall(a.home, v); {
	case errors.Is(err, cert.ErrForked):
		return nil, nil, a.explainFork()
	case errors.Is(err, heard.ErrDamaged):
		return nil, nil, a.explainDamagedMemory(err)
	default:
		return v, memory, err
	}
}

// locate is verifier for a command that talks to the operators alone. Every address that it has for them may be gone, so it first asks any
// mirror that the user has named for the changes of roster.
func (a *app) locate(ctx context.Context) (*cert.Verifier, error) {
	v, err := a.verifier()
	if err != nil || len(a.mirrors) == 0 {
		return v, err
	}
	return v, a.briefly(ctx, func(ctx context.Context, c *client.Client) error {
		c.LookupStale(ctx, record.RosterName) // Only the changes that it brings are wanted, and they prove themselves.
		return v.Recall(c.Verifier().Heard()...)
	})
}

// explainDamagedMemory says how to go on without a file of the changes that this home has heard. The file is not simply passed over, since
// it may be all that tells the home of a retired key.
func (a *app) explainDamagedMemory(err error) error {
	path, _ := a.genesisFile() // it has been read
	return fail(exitInvalid, "%w\nThat file remembers the changes of roster, without which keys that have left could be believed. Save the changes with\n"+
		"\"ark roster show --out\" in a home that you trust, put them in %s, and then remove the damaged file.", err, handedOutWith(path))
}

func (a *app) explainFork() error {
	path, _ := a.genesisFile() // it has been read
	return fail(exitInvalid, "what servers have shown %w.\nPut them in %s. Until then nothing can be proven.", cert.ErrForked, handedOutWith(path))
}

// handedChanges returns those of v's changes to the roster that came with the genesis file.
func handedChanges(v *cert.Verifier) []*cert.Certified { return v.Changes(0)[:v.Handed()-1] }

// keepChanges stores what has been heard of the roster in the home directory, and tells the user if that includes a rescue.
func (a *app) keepChanges(changes []*cert.Certified) error {
	known, memory, err := a.recall()
	if err != nil {
		return err
	}
	rescue := known.LastRescue()
	return memory.Add(changes, func() {
		if rescues := viewRescues(known); rescue < known.LastRescue() {
			a.notef("the registry has been rescued, %v.\nThe last writes before that may have been given up. \"ark renew\" checks yours.", rescues[len(rescues)-1])
		}
	})
}

// remember is keepChanges for a command that goes on without a home to write to. To refuse a change would leave it with retired keys.
func (a *app) remember(changes []*cert.Certified) {
	if len(changes) == 0 {
		return
	}
	if err := a.keepChanges(changes); err != nil && !errors.Is(err, cert.ErrForked) {
		a.notef("warning: cannot remember roster %d: %v", changes[len(changes)-1].Record.Version, err)
	}
}

// keepRemembering stores each change to the roster before v follows it, until stop is called. A server runs for months, and may
// then be killed, or lose its power.
func (a *app) keepRemembering(v *cert.Verifier) (stop func()) {
	v.Keep(func(changes []*cert.Certified) error {
		a.remember(changes)
		if v.Forked() != nil {
			a.notef("warning: %v", a.explainFork())
		}
		return nil
	})
	return func() {
		v.Keep(nil)
		a.remember(v.Heard()) // A disk that was full may have room by now.
	}
}

// connected runs use with a client, for as long as ctx lasts.
func (a *app) connected(ctx context.Context, use func(context.Context, *client.Client) error) error {
	v, err := a.verifier()
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, client.Config{
		Genesis: v.Genesis(), Mirrors: a.mirrors, HandedChanges: handedChanges(v), RosterChanges: v.Changes(0),
		Progress: a.onProgress,
	})
	if err != nil {
		return err
	}
	defer c.Close()
	defer a.keepRemembering(c.Verifier())()
	err = use(ctx, c)
	// What a write has sent may yet be saved, and its exit code must go on saying so.
	if c.Verifier().Forked() != nil && exitCode(err) != exitUnknown {
		return a.explainFork()
	}
	return err
}

// briefly is like connected, but lasts no longer than --timeout.
func (a *app) briefly(ctx context.Context, use func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	return a.connected(ctx, use)
}

// filesOf returns the files of a name in the home directory that match a pattern.
func (a *app) filesOf(v *cert.Verifier, name, pattern string) (paths []string) {
	matches, _ := fs.Glob(os.DirFS(a.namePath(v, name, "")), pattern)
	for _, match := range matches {
		paths = append(paths, a.namePath(v, name, match))
	}
	return paths
}

// namesWith returns, in order, the names that have such a file.
func (a *app) namesWith(v *cert.Verifier, pattern string) (names []string) {
	entries, _ := os.ReadDir(a.registryPath(v))
	for _, entry := range entries {
		if name := strings.TrimPrefix(entry.Name(), "_"); len(a.filesOf(v, name, pattern)) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
