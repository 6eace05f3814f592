package home

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/dev"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/heard"
	"github.com/ark-registry/ark/roster"
)

// genesisFile returns the path of the genesis file that is in use.
func (h *Home) genesisFile() (string, error) {
	if h.GenesisPath != "" {
		return h.GenesisPath, nil
	}
	for _, path := range []string{filepath.Join(h.Dir, "genesis.json"), dev.GenesisPath(h.DevDir())} {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return path, nil
		}
	}
	installed := filepath.Join(SystemDir, "genesis.json")
	if _, err := os.Stat(installed); err == nil && runtime.GOOS != "windows" { // On Windows any user could have made that directory, so it is not trusted.
		return installed, nil
	}
	return "", exit.Errorf(exit.Usage, "there is no registry in %s.\nStart one with \"ark dev\", or name a genesis file with --genesis.", h.Dir)
}

// Genesis reads the genesis file that is in use.
func (h *Home) Genesis() (*roster.Genesis, error) {
	path, err := h.genesisFile()
	if err != nil {
		return nil, err
	}
	genesis := new(roster.Genesis)
	return genesis, files.ReadJSON(path, genesis)
}

// HandedOutWith returns the path of the changes of roster that go with a genesis file: genesis.rosters for genesis.json.
func HandedOutWith(genesisPath string) string {
	return strings.TrimSuffix(genesisPath, ".json") + ".rosters"
}

// ReadRegistry reads a genesis file, and follows the changes of roster that are in it or beside it. With only the first
// roster, a command would believe keys that have since retired, and dial addresses that may be gone.
func ReadRegistry(genesisPath string) (*cert.Verifier, error) {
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
		return nil, exit.Errorf(exit.Invalid, "%s: %w", genesisPath, err)
	}
	if _, err := certfile.ReadAll(v, HandedOutWith(genesisPath)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return v, nil
}

// Verifier returns a verifier at the newest roster that was handed out or has ever been seen here, so that retired keys
// cannot fool it.
func (h *Home) Verifier() (*cert.Verifier, error) {
	v, _, err := h.recall()
	return v, err
}

// recall is Verifier, and also returns the memory that it has read.
func (h *Home) recall() (*cert.Verifier, *heard.Memory, error) {
	path, err := h.genesisFile()
	if err != nil {
		return nil, nil, err
	}
	handed, err := ReadRegistry(path)
	if err != nil {
		return nil, nil, err
	}
	v, err := cert.NewReader(handed.Genesis(), handed.Changes(0)...)
	if err != nil {
		return nil, nil, err
	}
	switch memory, err := heard.Recall(h.Dir, v); {
	case errors.Is(err, cert.ErrForked):
		return nil, nil, h.explainFork()
	case errors.Is(err, heard.ErrDamaged):
		return nil, nil, h.explainDamagedMemory(err)
	default:
		return v, memory, err
	}
}

// explainDamagedMemory turns the error of a damaged file of changes of roster into advice on how to go on. The file is
// not simply ignored, since it may be all that tells the home of a retired key.
func (h *Home) explainDamagedMemory(err error) error {
	path, _ := h.genesisFile() // it has been read
	return exit.Errorf(exit.Invalid, "%w\nThat file remembers the changes of roster, without which keys that have left could be believed. Save the changes with\n"+
		"\"ark roster show --out\" in a home that you trust, put them in %s, and then remove the damaged file.", err, HandedOutWith(path))
}

func (h *Home) explainFork() error {
	path, _ := h.genesisFile() // it has been read
	return exit.Errorf(exit.Invalid, "what servers have shown %w.\nPut them in %s. Until then nothing can be proven.", cert.ErrForked, HandedOutWith(path))
}

// HandedChanges returns those of v's changes to the roster that came with the genesis file.
func HandedChanges(v *cert.Verifier) []*cert.Certified { return v.Changes(0)[:v.Handed()-1] }

// KeepChanges stores what has been heard of the roster in the home directory, and tells the user if that includes a rescue.
func (h *Home) KeepChanges(changes []*cert.Certified) error {
	known, memory, err := h.recall()
	if err != nil {
		return err
	}
	rescue := known.LastRescue()
	return memory.Add(changes, func() {
		if rescues := shell.ViewRescues(known); rescue < known.LastRescue() {
			h.Notef("the registry has been rescued, %v.\nThe last writes before that may have been given up. \"ark renew\" checks yours.", rescues[len(rescues)-1])
		}
	})
}

// Remember is like KeepChanges, but only warns if the home cannot be written to. To refuse the change would leave the
// command trusting retired keys.
func (h *Home) Remember(changes []*cert.Certified) {
	if len(changes) == 0 {
		return
	}
	if err := h.KeepChanges(changes); err != nil && !errors.Is(err, cert.ErrForked) {
		h.Notef("warning: cannot remember roster %d: %v", changes[len(changes)-1].Record.Version, err)
	}
}

// KeepRemembering stores each change to the roster before v follows it, until stop is called. A server runs for months, and may
// then be killed, or lose its power.
func (h *Home) KeepRemembering(v *cert.Verifier) (stop func()) {
	warnOfFork := sync.OnceFunc(func() { h.Notef("warning: %v", h.explainFork()) })
	store := func(changes []*cert.Certified) error {
		if v.Forked() != nil {
			defer warnOfFork()
		}
		if len(changes) == 0 {
			return nil
		}
		return h.KeepChanges(changes)
	}
	warn := func(err error) {
		h.Notef("warning: cannot remember the roster, so a later run may trust retired keys: %v", err)
	}
	storeLast := follow.Remember(v, store, warn)
	return func() {
		if err := storeLast(); err != nil {
			warn(err)
		}
	}
}
